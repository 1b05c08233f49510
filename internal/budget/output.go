package budget

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
)

const (
	// maxOutputReads and maxListReads leave memory for other reads, because a build query keeps its reservation while it waits for a majority.
	maxOutputReads = 4
	maxListReads   = 8
	// maxLiveLogBytes is the size up to which a part of a run's log needs no reservation, as for a follower of a live run.
	maxLiveLogBytes = 16 << 10
)

// ChargeOutputReads returns builds.GetOutput with each output charged as one page.
func ChargeOutputReads(builds api.Builds) func(context.Context, api.PartitionRequest) (api.OutputContent, error) {
	return func(ctx context.Context, request api.PartitionRequest) (output api.OutputContent, err error) {
		// The reservation for this many items covers the largest output.
		err = runBuildQuery(ctx, func(b *Budget) *semaphore.Weighted { return b.outputReads }, api.MaxOutputBytes/itemOverheadBytes, func(ctx context.Context) (_ int, err error) {
			output, err = builds.GetOutput(ctx, request)
			return len(output.Data), err
		})
		return output, err
	}
}

// ChargeListReads returns read with each answer charged as a full page, which the caller replaces with HoldEncodedPage.
func ChargeListReads[Request, List any](read func(context.Context, Request) (List, error)) func(context.Context, Request) (List, error) {
	return func(ctx context.Context, request Request) (list List, err error) {
		err = runBuildQuery(ctx, func(b *Budget) *semaphore.Weighted { return b.listReads }, 0, func(ctx context.Context) (_ int, err error) {
			list, err = read(ctx, request)
			return api.MaxPageBytes, err
		})
		return list, err
	}
}

// ChargeLogReads is ChargeListReads for builds.GetRunLogs. Its wait for new chunks holds no reservation, so a long log is read twice.
func ChargeLogReads(builds api.Builds) func(context.Context, api.RunLogsRequest) (api.RunLogs, error) {
	return func(ctx context.Context, request api.RunLogsRequest) (api.RunLogs, error) {
		if logs, err := builds.GetRunLogs(detachCall(ctx), request); err != nil || len(logs.Data) <= maxLiveLogBytes {
			return logs, err
		}
		request.Wait = false
		return ChargeListReads(builds.GetRunLogs)(ctx, request)
	}
}

// detachCall returns the context for a build query, which reads pages itself. Nested reservations could wait for each other.
func detachCall(ctx context.Context) context.Context { return context.WithValue(ctx, callKey{}, nil) }

// runBuildQuery is ReadPage for query, within the limit that selectSlots returns.
func runBuildQuery(ctx context.Context, selectSlots func(*Budget) *semaphore.Weighted, maxItems int, query func(context.Context) (byteCount int, err error)) error {
	if c := findCall(ctx); c != nil {
		slots := selectSlots(c.owner.budget)
		if slots.Acquire(ctx, 1) != nil {
			return newWaitError(ctx)
		}
		defer slots.Release(1)
	}
	return ReadPage(ctx, maxItems, func(PageLimit) (int, error) { return query(detachCall(ctx)) })
}
