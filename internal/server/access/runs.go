package access

import (
	"context"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// A run is bound to a user in three steps. The node that receives a worker's registration records the user in its
// metadata, which the worker role cannot write. The scheduler copies that user into RunScheduled, which the worker
// role cannot write either. Each later append for the run is checked against that immutable event.

// ownRunCacheSize exceeds the count of live runs of the largest realm.
const ownRunCacheSize = 16_384

type ownRun struct{ stream, user string }

// ownRunCache has the successes of readOwnRun, so that a heartbeat does not depend on a read.
type ownRunCache = lru.Cache[ownRun, struct{}]

func newOwnRunCache() *ownRunCache {
	cache, _ := lru.New[ownRun, struct{}](ownRunCacheSize) // Fails only for a size below 1.
	return cache
}

// recordRegisteringUser modifies appends. A retry is still a duplicate, because the store does not compare metadata.
func recordRegisteringUser(principal *auth.Principal, appends []api.StreamAppend) {
	for _, part := range appends {
		kind, _ := model.SplitStream(part.Stream)
		for index, added := range part.Events {
			if isBuildStream(part.Stream) && kind == model.KindWorker && added.Type == model.TypeWorkerRegistered && len(added.Metadata) == 0 {
				part.Events[index].Metadata = model.Encode(model.RegistrationMetadata{User: principal.Name})
			}
		}
	}
}

// authorizeRunEvents limits the worker role to its own runs. It may write a partition or
// lineage only in the append that ends the run which builds that partition or reads that input.
func (b backend) authorizeRunEvents(ctx context.Context, principal *auth.Principal, appends []api.StreamAppend) error {
	var resultStreams, allowedStreams []string
	for _, part := range appends {
		if !isBuildStream(part.Stream) || len(part.Events) == 0 || principal.Allows(auth.RoleAdmin, part.Stream) {
			continue
		}
		realm, _ := api.SplitStream(part.Stream)
		switch kind, name := model.SplitStream(part.Stream); kind {
		case model.KindPartition, model.KindConsumer:
			resultStreams = append(resultStreams, part.Stream)
		case model.KindCopy:
			if err := b.authorizeCopy(ctx, principal, appends, part.Stream); err != nil {
				return err
			}
		case model.KindRun, model.KindLog, model.KindOutput:
			// authorizeAppend lets the worker role seal only the stream of a run.
			runStream, endsRun := model.KindRun.Stream(realm, name), part.Events[len(part.Events)-1].Seal
			if _, isCached := b.ownRuns.Get(ownRun{runStream, principal.Name}); isCached && !endsRun {
				continue
			}
			run, err := b.readOwnRun(ctx, principal, runStream)
			if err != nil {
				return err
			}
			if endsRun {
				allowedStreams = append(allowedStreams, listResultStreams(realm, run)...)
			}
		}
	}
	slices.Sort(allowedStreams)
	for _, stream := range resultStreams {
		if _, isAllowed := slices.BinarySearch(allowedStreams, stream); !isAllowed {
			return api.Errorf(api.CodePermissionDenied, "user %q may append to %.300q only together with the end of its own run for that stream", principal.Name, stream)
		}
	}
	return nil
}

// authorizeCopy requires appends to start with the stream of a run of principal that has the output in stream as an input.
func (b backend) authorizeCopy(ctx context.Context, principal *auth.Principal, appends []api.StreamAppend, stream string) error {
	realm, _ := api.SplitStream(stream)
	if strings.HasPrefix(appends[0].Stream, model.KindRun.Stream(realm, "")) {
		run, err := b.readOwnRun(ctx, principal, appends[0].Stream)
		if err != nil || slices.ContainsFunc(run.Inputs, func(input model.Input) bool { return model.NameCopyStream(realm, input) == stream }) {
			return err
		}
	}
	return api.Errorf(api.CodePermissionDenied, "user %q may append to %.300q only after a condition on its own run that reads that output", principal.Name, stream)
}

func listResultStreams(realm string, run model.RunScheduled) []string {
	streams := []string{model.PartitionStream(run.Partition)}
	for _, input := range run.Inputs {
		streams = append(streams, model.KindConsumer.Stream(realm, input.RunID))
	}
	return streams
}

// readOwnRun returns the first event of stream, unless the run is bound to a user other than principal.
// A run is bound to no user if a node of format version 1 has received its worker's registration or scheduled it.
func (b backend) readOwnRun(ctx context.Context, principal *auth.Principal, stream string) (run model.RunScheduled, err error) {
	page, err := b.inner.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, Limit: 1, Stale: true})
	if api.CodeOf(err) == api.CodeNotFound {
		// The worker may have received the assignment from a node that is ahead of this one.
		page, err = b.inner.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, Limit: 1})
	}
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		return run, err
	}
	if len(page.Events) > 0 {
		_, run, err = model.DecodeFirst[model.RunScheduled](page.Events[0], model.TypeRunScheduled)
		if err == nil && (run.WorkerUser == "" || run.WorkerUser == principal.Name) {
			b.ownRuns.Add(ownRun{stream, principal.Name}, struct{}{})
			return run, nil
		}
	}
	return run, api.Errorf(api.CodePermissionDenied, "stream %.300q is not a run of a worker that user %q has registered", stream, principal.Name)
}
