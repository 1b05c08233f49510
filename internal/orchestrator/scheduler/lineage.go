package scheduler

import (
	"errors"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	// maxRoundLineageReads bounds the reads of the model.Evaluator in one phase of a round.
	maxRoundLineageReads = 4096
	// minLineageSizeLimit is the model.Evaluator.Size of about 30,000 partitions.
	minLineageSizeLimit = 500_000
	// maxMirrorChanges is the count of changes of a mirror above which all its records are read again.
	maxMirrorChanges = 1000
)

// lineageTracker keeps the memoized results of a model.Evaluator equal to those that it would compute anew.
// The State reports each local change, and refreshMirrors reads those of other realms.
type lineageTracker struct {
	*model.Evaluator
	core        *schedulerCore
	retirements retirementRecorder
	deliveries  *deliveryTracker
	// hasOutdatedFacts is true after a change of the taints, the jobs, the retirements or the deliveries.
	hasOutdatedFacts bool
	// changeRequests continue, by origin, the read of the changes of its partitions.
	changeRequests map[string]api.ReadEventsRequest
	// mirrorVersions has, by origin, a version of its mirror that its records include.
	mirrorVersions map[string]event.MirrorVersion
	// refreshedPosition is that of the State at the last refreshMirrors. It is 0 if another one is due.
	refreshedPosition api.Position
	// sizeLimit follows the size of the first evaluation after a reset, so that a large lineage stays in memory.
	sizeLimit   int
	isRefilling bool
	// isIncomplete is true if an evaluation has used the budget of this round.
	isIncomplete bool
	// blocked are examined again after a change of the facts, and unfinished in the next round.
	blocked, unfinished keyQueue
}

func newLineageTracker(core *schedulerCore) *lineageTracker {
	tracker := &lineageTracker{core: core, sizeLimit: minLineageSizeLimit}
	tracker.reset()
	return tracker
}

func (l *lineageTracker) reset() {
	l.Evaluator = model.NewEvaluator(l.newFacts(), l.core.readPastInvalidations, 0)
	l.changeRequests = make(map[string]api.ReadEventsRequest)
	l.mirrorVersions = make(map[string]event.MirrorVersion)
	l.isRefilling = true
}

// startRound moves the partitions that can continue to the dirty ones. It precedes every evaluation of a round.
func (l *lineageTracker) startRound() {
	dirty, state := &l.core.dirty, l.core.state
	if l.isRefilling {
		l.sizeLimit = max(minLineageSizeLimit, 2*l.Size())
		l.isRefilling = l.isIncomplete
	}
	if !l.isIncomplete && l.Size() > l.sizeLimit {
		l.reset()
	}
	l.isIncomplete = false
	l.unfinished.moveTo(dirty)
	if !l.hasOutdatedFacts {
		return
	}
	l.hasOutdatedFacts = false
	l.SetFacts(l.newFacts())
	l.blocked.moveTo(dirty)
	if l.HasLocalTaints() {
		return
	}
	// The steps of a local taint cancel the runs that it reaches in this realm, but not those that it reaches through another.
	for _, run := range model.SortByCreation(state.Runs) {
		if len(run.Inputs) > 0 && run.CheckedPosition < state.LastTaintPosition {
			dirty.push(newPartitionKey(run.Partition))
		}
	}
}

// isExhausted reports whether err has ended an evaluation that the next round continues.
func (l *lineageTracker) isExhausted(err error) bool {
	isExhausted := errors.Is(err, model.ErrBudgetExhausted)
	l.isIncomplete = l.isIncomplete || isExhausted
	return isExhausted
}

// refreshMirrors makes the results include what the mirrors had received when the State was at required, and at the last poll.
func (l *lineageTracker) refreshMirrors(required api.Position) {
	prefetcher := l.core.environment.Prefetcher
	if prefetcher != nil {
		prefetcher.RequirePosition(required)
	}
	if l.refreshedPosition >= max(required, 1) {
		return
	}
	l.refreshedPosition = l.core.state.Position
	l.ForgetUnreadable()
	for _, origin := range l.core.topology.Mirrored {
		if prefetcher == nil {
			l.refreshLocalMirror(origin)
			continue
		}
		visible, currentUntil := prefetcher.DescribeMirror(origin)
		l.refreshedPosition = min(l.refreshedPosition, currentUntil)
		switch previous, isKnown := l.mirrorVersions[origin]; {
		case isKnown && previous == visible.MirrorVersion && currentUntil >= required:
		case previous.HistoryNumber != visible.HistoryNumber:
			// A record can be later than the cursor of the changes, and no change reports that a fork has removed it.
			l.ForgetRealm(origin)
			delete(l.changeRequests, origin)
		case visible.IsLocal:
			l.refreshLocalMirror(origin)
		default:
			l.ForgetRealm(origin)
		}
		l.mirrorVersions[origin] = visible.MirrorVersion
	}
}

func (l *lineageTracker) refreshLocalMirror(origin string) {
	if l.HasRecordsOf(origin) && !l.forgetChanges(origin) {
		l.ForgetRealm(origin)
		l.skipChanges(origin)
	}
}

// forgetChanges reports whether it has read every change of origin since the last call.
func (l *lineageTracker) forgetChanges(origin string) (isComplete bool) {
	request, found := l.changeRequests[origin]
	if !found {
		return false
	}
	page, err := l.core.environment.ReadEvents(request)
	if err != nil || !page.End {
		return false
	}
	for _, event := range page.Events {
		if event.Type == model.TypeCatalogPublished {
			l.ForgetRealm(origin)
			break
		}
		_, path := model.SplitStream(event.Stream)
		l.Forget(origin + "/" + path)
	}
	request.After = max(request.After, page.Cursor)
	l.changeRequests[origin] = request
	return true
}

// skipChanges makes forgetChanges continue at the end of the mirror of origin.
func (l *lineageTracker) skipChanges(origin string) {
	delete(l.changeRequests, origin)
	page, err := l.core.environment.ReadEvents(api.ReadEventsRequest{Realm: origin, Backward: true, Limit: 1, Stale: true})
	if err != nil || len(page.Events) == 0 {
		return
	}
	types := append(slices.Sorted(maps.Values(model.PartitionTypes)), model.TypePartitionStale, model.TypeCatalogPublished)
	l.changeRequests[origin] = api.ReadEventsRequest{
		Realm: origin, After: page.Events[0].Cursor, History: page.History, Limit: maxMirrorChanges, Stale: true,
		Filter: api.Filter{StreamPrefix: model.StreamPrefix(origin), Types: types},
	}
}

func (l *lineageTracker) newFacts() model.Facts {
	facts := l.core.state.NewFacts()
	facts.MayHaveMark = func(name string) bool {
		return l.core.state.LastStalePosition > 0 || partition.Realm(name) != l.core.state.Realm
	}
	facts.LacksOutput = l.core.demandOutput
	l.deliveries = newDeliveryTracker(l.core)
	facts.HasLaggingMirror = l.deliveries.hasLaggingMirror
	facts.IsUndelivered, facts.Upstreams = l.deliveries.isUndelivered, l.core.config.Upstreams
	facts.ReadUndoneRetirements, facts.ListActiveRealms = l.retirements.getUndone, l.retirements.getActive
	facts.FindPublishedJob = func(imported *model.Job) *model.Job {
		return l.core.publishedJobs[imported.Info.Realm].FindByName(imported.Info.Name)
	}
	facts.FindImport = func(stream string) (model.ImportCursor, error) { return l.core.state.Imports[stream], nil }
	return facts
}
