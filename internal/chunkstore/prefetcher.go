package chunkstore

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	pb "github.com/kolvana/realmlog/internal/chunkstore/chunkstorepb"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	prefetchInterval = 2 * time.Second
	// maxInstanceFetches bounds the outputs that are fetched at once. At most one of them is one that no run waits for.
	maxInstanceFetches = 4
	// demandTimeout is how long a call of AwaitsOutput keeps the fetch of its output running.
	demandTimeout = time.Minute
	// failureDelay follows a failure that the return of a link does not repair.
	failureDelay = time.Minute
)

// fetchState describes an output of another realm that this realm needs and lacks.
type fetchState struct {
	input model.Input
	// rank is the position of a declared input's record. The latest is fetched first.
	rank       api.Position
	demandedAt time.Time
	isDeclared bool
	// storedHashes has the chunks of data that earlier attempts have stored, so that a resumption reads none again.
	storedHashes sync.Map
	// cancel is set while the fetch runs.
	cancel context.CancelFunc
	// failure is the last error, unless it was transient.
	failure error
	retryAt time.Time
}

// declaredPartition is the last success of a partition when its stream had eventCount events.
type declaredPartition struct {
	eventCount api.Version
	input      model.Input
	rank       api.Position
	// isConstant is true if a job names the partition without a variable.
	isConstant bool
}

type prefetcher struct {
	requested chan struct{}
	mutex     sync.Mutex
	states    map[api.Instance]*fetchState
	// usedAt is keyed by partition.
	usedAt map[string]time.Time
	// unobservedAt is the last time for which usedAt may lack a use.
	unobservedAt time.Time
}

// findState requires mutex.
func (p *prefetcher) findState(input model.Input) *fetchState {
	if p.states == nil {
		p.states = map[api.Instance]*fetchState{}
	}
	if p.states[input.Instance] == nil {
		p.states[input.Instance] = &fetchState{input: input}
		notify.Signal(p.requested)
	}
	return p.states[input.Instance]
}

// ListUpstreams returns Config.Upstreams.
func (s *Store) ListUpstreams() []string { return s.config.Upstreams }

func (s *Store) isUpstream(name string) bool {
	return slices.Contains(s.config.Upstreams, partition.Realm(name))
}

// isDeclared reports whether the realm fetches the output of the partition name ahead, and keeps it.
func (s *Store) isDeclared(jobs model.JobSet, name string) bool {
	return s.isUpstream(name) && (s.config.IsStandby || slices.ContainsFunc(jobs, func(job *model.Job) bool {
		return job.Spec.MayReadRemoteInput(s.config.Realm, name)
	}))
}

// LacksOutput reports whether input is a chunked output of another realm that has not been fetched whole.
func (s *Store) LacksOutput(input model.Input) bool {
	return input.Output.IsChunked() && !s.isLocal(input.Instance) && !s.disk.hasFile(input.Instance, fetchedFileName)
}

// AwaitsOutput reports whether a run must wait, because the realm lacks input and is fetching it.
// After a failure that waiting does not repair it returns false, so that the run fails and names the cause.
func (s *Store) AwaitsOutput(input model.Input) bool {
	if input.Output.IsChunked() && !s.isLocal(input.Instance) {
		s.prefetcher.recordUse(input, time.Now())
	}
	if !s.LacksOutput(input) {
		return false
	}
	s.prefetcher.mutex.Lock()
	defer s.prefetcher.mutex.Unlock()
	state := s.prefetcher.findState(input)
	state.demandedAt = time.Now()
	return state.failure == nil
}

func (s *Store) runPrefetcher(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	var declared map[string]declaredPartition
	var evictedAt time.Time
	s.prefetcher.recordUnobservedUses(time.Now())
	for nextListAt := time.Now(); ctx.Err() == nil; {
		if !s.config.IsLeader() {
			declared = nil
			s.prefetcher.recordUnobservedUses(time.Now())
		} else if start := time.Now(); !start.Before(nextListAt) {
			if listed, err := s.listDeclared(ctx, declared); err == nil || declared == nil {
				declared = listed
			} else {
				maps.Copy(declared, listed) // A listing that exceeds logReadTimeout gets further the next time.
			}
			// Many declared partitions cost at most a hundredth of a core, unless that delays a fetch by more than logReadTimeout.
			nextListAt = start.Add(min(max(100*time.Since(start), prefetchInterval), logReadTimeout))
		}
		plan := s.planSpace(declared, time.Now())
		// The free space is a periodic sample.
		if len(plan.evicted) > 0 && time.Since(evictedAt) >= maintenanceInterval {
			s.evictOutputs(ctx, plan.evicted)
			evictedAt = time.Now()
		}
		s.startFetches(ctx, &fetches, plan.prefetched)
		select {
		case <-s.prefetcher.requested:
		case <-notify.AfterTick(prefetchInterval):
		case <-ctx.Done():
		}
	}
}

// listDeclared returns the partitions of the upstream realms that a job declares. It reads only the records that are not in previous.
// With an error, it returns those that it has listed.
func (s *Store) listDeclared(ctx context.Context, previous map[string]declaredPartition) (map[string]declaredPartition, error) {
	if len(s.config.Upstreams) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, logReadTimeout)
	defer cancel()
	jobs, err := s.config.ReadActiveJobs(ctx)
	if err != nil {
		return nil, err
	}
	declared, isConstant := map[string]declaredPartition{}, map[string]bool{}
	for _, job := range jobs {
		for _, name := range job.Spec.ListConstantInputs(s.config.Realm) {
			isConstant[name] = true
		}
	}
	for _, prefix := range s.listInputPrefixes(jobs) {
		for stream, err := range s.listPartitions(ctx, prefix, true) {
			if err != nil && (api.IsTransient(err) || ctx.Err() != nil) {
				return declared, err
			} else if err != nil {
				break // A prefix that is not exported must not stop the others.
			}
			if name := stream.name; s.isDeclared(jobs, name) {
				known, _ := refreshDeclared(s.newReader(ctx), stream, previous[name]) // The next listing repeats a failed read.
				known.isConstant = isConstant[name]
				declared[name] = known
			}
		}
	}
	return declared, nil
}

// partitionStream is a partition, and the count of its records.
type partitionStream struct {
	name       string
	eventCount api.Version
}

// listPartitions yields the partitions whose names start with prefix, which includes their realm. An error is the last item.
func (s *Store) listPartitions(ctx context.Context, prefix string, isStale bool) iter.Seq2[partitionStream, error] {
	return func(yield func(partitionStream, error) bool) {
		realm, path := api.SplitStream(prefix)
		for request := (api.ListStreamsRequest{Prefix: model.KindPartition.Stream(realm, path), Stale: isStale}); ; {
			list, err := s.config.Log.ListStreams(ctx, request)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(partitionStream{}, err)
				return
			}
			for _, stream := range list.Streams {
				request.After = stream.Stream
				if _, path := model.SplitStream(stream.Stream); !yield(partitionStream{realm + "/" + path, stream.LastVersion + 1}, nil) {
					return
				}
			}
			if list.End {
				return
			}
		}
	}
}

// refreshDeclared returns known if stream has not changed, and with an error.
func refreshDeclared(reader model.Reader, stream partitionStream, known declaredPartition) (declaredPartition, error) {
	if known.eventCount == stream.eventCount {
		return known, nil
	}
	input, err := readLastSuccess(reader, stream.name)
	if model.IgnoreDeleted(err) != nil {
		return known, err
	}
	known = declaredPartition{eventCount: stream.eventCount, input: input}
	if input.Output.IsChunked() {
		last, _, _ := reader.ReadEvent(model.PartitionStream(stream.name), api.StreamEnd) // It only orders the fetches.
		known.rank = last.Position
	}
	return known, nil
}

// listInputPrefixes returns the text before the first variable or range of each input in an upstream realm.
func (s *Store) listInputPrefixes(jobs model.JobSet) (prefixes []string) {
	if s.config.IsStandby {
		for _, realm := range s.config.Upstreams {
			prefixes = append(prefixes, realm+"/")
		}
		return prefixes
	}
	for _, job := range jobs {
		for _, input := range slices.Concat(job.Info.Inputs, job.Info.OptionalInputs) {
			name, isForeign := strings.CutPrefix(input, "@")
			if prefix, _, _ := strings.Cut(name, "{"); isForeign && strings.Contains(prefix, "/") && s.isUpstream(prefix) {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

// startFetches also cancels the fetches that are no longer needed.
func (s *Store) startFetches(ctx context.Context, fetches *sync.WaitGroup, lacked []declaredPartition) {
	p := &s.prefetcher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, state := range p.states {
		state.isDeclared = false
	}
	for _, known := range lacked {
		state := p.findState(known.input)
		state.isDeclared, state.rank = true, known.rank
	}
	runningCount := 0
	for instance, state := range p.states {
		isNeeded := state.isDeclared || time.Since(state.demandedAt) < demandTimeout
		if state.cancel != nil {
			if runningCount++; !isNeeded {
				state.cancel()
			}
		} else if !isNeeded {
			delete(p.states, instance)
		}
	}
	for _, state := range slices.SortedFunc(maps.Values(p.states), func(a, b *fetchState) int {
		return cmp.Or(a.retryAt.Compare(b.retryAt), cmp.Compare(b.rank, a.rank))
	}) {
		isDemanded := time.Since(state.demandedAt) < demandTimeout
		if state.cancel != nil || time.Now().Before(state.retryAt) || runningCount >= maxInstanceFetches || runningCount > 0 && !isDemanded {
			continue
		}
		runningCount++
		fetchContext, cancel := context.WithCancel(ctx)
		state.cancel = cancel
		fetches.Go(func() {
			defer cancel()
			err := s.fetchInstance(fetchContext, state.input, &state.storedHashes)
			p.recordResult(state, err, fetchContext.Err() != nil)
		})
	}
}

func (p *prefetcher) recordResult(state *fetchState, err error, isCanceled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer notify.Signal(p.requested)
	state.cancel, state.failure, state.retryAt = nil, nil, time.Now().Add(prefetchInterval)
	if err == nil {
		slog.Info("fetched an output", "partition", state.input.Partition, "run", state.input.RunID, "size_bytes", state.input.Output.SizeBytes)
		delete(p.states, state.input.Instance)
	} else if !isCanceled && !api.IsTransient(err) && api.CodeOf(err) != api.CodeOwnerUnreachable {
		slog.Warn("could not fetch an output", "partition", state.input.Partition, "run", state.input.RunID, "error", err)
		state.failure, state.retryAt = err, time.Now().Add(failureDelay)
	}
}

// fetchInstance stores every chunk of input in this realm, and then tells the nodes. It fetches only the chunks that the realm lacks.
func (s *Store) fetchInstance(ctx context.Context, input model.Input, storedHashes *sync.Map) error {
	acquireChunk := func(ctx context.Context, request api.ChunkRequest) (chunk api.Chunk, err error) {
		if err := validatePath(input.Instance, request.Path); err != nil {
			return chunk, err
		}
		if chunk.Data, err = s.loadFromRealm(ctx, input.Instance, request.Path[len(request.Path)-1]); err == nil {
			_, err = s.storeCopies(ctx, input.Instance, chunk.Data) // It may belong to another instance only.
		} else {
			chunk.Data, err = s.fetchFromOwner(ctx, input.Instance, request.Path)
		}
		return chunk, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(chunktree.Concurrency)
	tree, _ := input.Output.FindChunkTree()
	for request, err := range chunktree.ListData(groupContext, acquireChunk, input.Instance, tree.Root) {
		if err = cmp.Or(err, groupContext.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		hash := request.Path[len(request.Path)-1]
		if _, isStored := storedHashes.Load(hash); isStored {
			continue
		}
		group.Go(func() error {
			_, err := acquireChunk(groupContext, request)
			if err == nil {
				storedHashes.Store(hash, nil)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, member := range s.config.ListMembers() {
		// A node without the mark repeats this function when it leads, which needs no link.
		_, _ = s.callMember(member, newRequest(pb.Operation_OPERATION_MARK_FETCHED, input.Instance))
	}
	return s.disk.markFetched(input.Instance)
}
