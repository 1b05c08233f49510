package orchestrator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxSourceFetches bounds the concurrent reads of one source, so a stalled one delays no other.
	maxSourceFetches = 16
	// abandonedStepAge frees the reads of a step that the scheduler no longer repeats.
	abandonedStepAge = time.Minute
)

// prefetcher runs in the background each read of a scheduler that could wait for a peer or the archive. Such a read
// returns model.ErrPending and suspends its step, which the scheduler repeats once the results have arrived.
//
//  1. A result is kept until each step that has asked for it has run without a pending read.
//  2. All results for one mirror are those at one position, so a step sees a prefix of the origin's log.
//  3. That position advances only once the kept reads have been repeated at the new one. So a step completes however
//     often the origin appends, unless it requires a later position itself.
//
// The lock of the fold guards all fields except completed.
type prefetcher struct {
	ctx   context.Context
	tasks *sync.WaitGroup
	// wakeup is signaled when completed has grown.
	wakeup         chan struct{}
	completedMutex sync.Mutex
	completed      []func()

	// sources is keyed by mirrored realm, or by "" for all other reads.
	sources map[string]*readSource
	steps   map[model.Key]*trackedStep
	resumed []model.Key
	// running is the step whose reads follow.
	running stepAttempt
	// position and now are those of the round. mirrors is read at its first use in the round.
	position        api.Position
	now             time.Duration
	describeMirrors func() map[string]event.MirrorProgress
	mirrors         map[string]event.MirrorProgress
}

// readKey is a comparable description of a request.
type readKey any

// readFunction ignores the events of a mirror after the position limit.
type readFunction func(ctx context.Context, limit api.Position) (any, error)

// readSource exists while a step keeps one of its reads.
type readSource struct {
	name string
	kept map[readKey]*keptRead
	// next is nil unless the kept reads are being repeated at a later position.
	current, next *snapshot
	slots         chan struct{}
}

type keptRead struct {
	read      readFunction
	stepCount int
}

// snapshot has the results of a source at one position. It has every watched event that precedes currentUntil in the merged order.
type snapshot struct {
	event.MirrorProgress
	currentUntil api.Position
	fetches      map[readKey]*fetch
	// pendingCount and waiters apply until it is the current one.
	pendingCount int
	waiters      stepSet
}

type fetch struct {
	isDone  bool
	result  any
	err     error
	waiters stepSet
}

type stepSet map[*trackedStep]struct{}

type stepAttempt struct {
	key model.Key
	// required is the position of the own log at which a snapshot must be current.
	required    api.Position
	isSuspended bool
}

// trackedStep is a step that has asked for a background read.
type trackedStep struct {
	key  model.Key
	kept map[*readSource]map[readKey]struct{}
	// waitCount counts the fetches and snapshots that it waits for.
	waitCount int
	// isSuspended and attemptedAt describe its last attempt.
	isSuspended bool
	attemptedAt time.Duration
}

func newPrefetcher(ctx context.Context, tasks *sync.WaitGroup) *prefetcher {
	return &prefetcher{
		ctx: ctx, tasks: tasks, wakeup: make(chan struct{}, 1),
		sources: make(map[string]*readSource), steps: make(map[model.Key]*trackedStep),
	}
}

// startRound frees the reads of the steps that have ended, and takes the results that have arrived.
func (p *prefetcher) startRound(position api.Position, now time.Duration, describeMirrors func() map[string]event.MirrorProgress) {
	p.position, p.now = position, now
	p.describeMirrors, p.mirrors = describeMirrors, nil
	for _, step := range p.steps {
		if !step.isSuspended || step.waitCount == 0 && now-step.attemptedAt > abandonedStepAge {
			p.releaseStep(step)
		}
	}
	p.completedMutex.Lock()
	completed := p.completed
	p.completed = nil
	p.completedMutex.Unlock()
	for _, record := range completed {
		record()
	}
}

func (p *prefetcher) releaseStep(step *trackedStep) {
	delete(p.steps, step.key)
	for source, keys := range step.kept {
		for key := range keys {
			if source.kept[key].stepCount--; source.kept[key].stepCount == 0 {
				delete(source.kept, key)
				delete(source.current.fetches, key)
			}
		}
		if len(source.kept) == 0 && p.sources[source.name] == source {
			delete(p.sources, source.name)
		}
	}
}

// TrackReads implements scheduler.Prefetcher.
func (p *prefetcher) TrackReads(key model.Key, run func()) {
	outer := p.running
	p.running = stepAttempt{key: key}
	defer func() {
		if step := p.steps[key]; step != nil {
			step.isSuspended, step.attemptedAt = p.running.isSuspended, p.now
		}
		p.running = outer
	}()
	run()
}

// RequirePosition implements scheduler.Prefetcher.
func (p *prefetcher) RequirePosition(position api.Position) {
	p.running.required = max(p.running.required, position)
}

// TakeResumedSteps implements scheduler.Prefetcher.
func (p *prefetcher) TakeResumedSteps() []model.Key {
	resumed := slices.SortedFunc(slices.Values(p.resumed), model.Key.Compare)
	p.resumed = nil
	return resumed
}

// DescribeMirror implements scheduler.Prefetcher.
func (p *prefetcher) DescribeMirror(origin string) (visible event.MirrorProgress, currentUntil api.Position) {
	latest := p.listMirrors()[origin]
	if source := p.findSource(origin, latest); source != nil {
		return source.current.MirrorProgress, source.current.currentUntil
	}
	return latest, p.position
}

// GetLatestMirror implements scheduler.Prefetcher.
func (p *prefetcher) GetLatestMirror(origin string) event.MirrorProgress {
	return p.listMirrors()[origin]
}

func (p *prefetcher) listMirrors() map[string]event.MirrorProgress {
	if p.mirrors == nil {
		p.mirrors = p.describeMirrors()
	}
	return p.mirrors
}

// findSource returns the source name, or nil if it has no result that is valid for a mirror with the progress latest.
func (p *prefetcher) findSource(name string, latest event.MirrorProgress) *readSource {
	source := p.sources[name]
	switch {
	case source == nil:
	case latest.IsLocal || latest.HistoryNumber != source.current.HistoryNumber:
		delete(p.sources, name)
		return nil
	case latest.MirrorVersion == source.current.MirrorVersion:
		source.current.currentUntil = p.position
	}
	return source
}

// readInBackground returns the result of read for the source name, whose progress is latest, or model.ErrPending.
func (p *prefetcher) readInBackground(name string, latest event.MirrorProgress, key readKey, read readFunction) (any, error) {
	source := p.findSource(name, latest)
	if source == nil {
		source = &readSource{name: name, kept: make(map[readKey]*keptRead), slots: make(chan struct{}, maxSourceFetches)}
		source.current = p.newSnapshot(latest)
		p.sources[name] = source
	}
	step := p.keepRead(source, key, read)
	if source.next == nil && source.current.MirrorVersion != latest.MirrorVersion {
		p.refreshSource(source, latest)
	}
	if source.next != nil && source.current.currentUntil < p.running.required {
		return nil, p.suspendStep(step, source.next.waiters)
	}
	if source.current.fetches[key] == nil {
		p.startFetch(source, source.current, key, func() {})
	}
	found := source.current.fetches[key]
	if !found.isDone {
		return nil, p.suspendStep(step, found.waiters)
	}
	return found.result, found.err
}

func (p *prefetcher) newSnapshot(progress event.MirrorProgress) *snapshot {
	return &snapshot{MirrorProgress: progress, currentUntil: p.position, fetches: make(map[readKey]*fetch), waiters: stepSet{}}
}

// keepRead adds a read to the running step, and returns that.
func (p *prefetcher) keepRead(source *readSource, key readKey, read readFunction) *trackedStep {
	step := p.steps[p.running.key]
	if step == nil {
		step = &trackedStep{key: p.running.key, kept: make(map[*readSource]map[readKey]struct{})}
		p.steps[step.key] = step
	}
	if step.kept[source] == nil {
		step.kept[source] = make(map[readKey]struct{})
	}
	if source.kept[key] == nil {
		source.kept[key] = &keptRead{read: read}
	}
	if _, isKept := step.kept[source][key]; !isKept {
		step.kept[source][key] = struct{}{}
		source.kept[key].stepCount++
	}
	return step
}

func (p *prefetcher) suspendStep(step *trackedStep, waiters stepSet) error {
	p.running.isSuspended = true
	if _, isWaiting := waiters[step]; !isWaiting {
		waiters[step] = struct{}{}
		step.waitCount++
	}
	return model.ErrPending
}

func (p *prefetcher) resumeSteps(waiters stepSet) {
	for step := range waiters {
		if step.waitCount--; step.waitCount == 0 {
			p.resumed = append(p.resumed, step.key)
		}
	}
}

// refreshSource repeats the kept reads at the position of latest, and then makes that the current snapshot.
func (p *prefetcher) refreshSource(source *readSource, latest event.MirrorProgress) {
	next := p.newSnapshot(latest)
	source.next, next.pendingCount = next, len(source.kept)
	for key := range source.kept {
		p.startFetch(source, next, key, func() {
			if next.pendingCount--; next.pendingCount > 0 {
				return
			}
			maps.DeleteFunc(next.fetches, func(key readKey, _ *fetch) bool { return source.kept[key] == nil })
			source.current, source.next = next, nil
			p.resumeSteps(next.waiters)
		})
	}
}

// startFetch calls onDone at the start of the round that first has the result.
func (p *prefetcher) startFetch(source *readSource, target *snapshot, key readKey, onDone func()) {
	started, read, limit := &fetch{waiters: stepSet{}}, source.kept[key].read, target.Position
	target.fetches[key] = started
	p.tasks.Go(func() {
		var result any
		var err error
		defer p.reportCompletion(func() {
			started.isDone, started.result, started.err = true, result, err
			p.resumeSteps(started.waiters)
			onDone()
		})
		defer model.RecoverPanic(&err)
		source.slots <- struct{}{}
		defer func() { <-source.slots }()
		if err = p.ctx.Err(); err == nil {
			result, err = read(p.ctx, limit)
		}
	})
}

func (p *prefetcher) reportCompletion(record func()) {
	p.completedMutex.Lock()
	defer p.completedMutex.Unlock()
	p.completed = append(p.completed, record)
	notify.Signal(p.wakeup)
}
