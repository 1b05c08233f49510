package budget

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

// maxOutputReads leaves memory for other reads, because the read of an output keeps its reservation while it waits for a majority.
const maxOutputReads = 4

// ChargeOutputReads returns builds.GetOutput with each output charged as one page.
func ChargeOutputReads(builds api.Builds) func(context.Context, api.PartitionRequest) (api.OutputContent, error) {
	return func(ctx context.Context, request api.PartitionRequest) (output api.OutputContent, err error) {
		if c := findCall(ctx); c != nil {
			if c.owner.budget.outputReads.Acquire(ctx, 1) != nil {
				return output, newWaitError(ctx)
			}
			defer c.owner.budget.outputReads.Release(1)
		}
		// The reservation for this many items covers the largest output.
		err = ReadPage(ctx, api.MaxOutputBytes/itemOverheadBytes, func(PageLimit) (_ int, err error) {
			// GetOutput reads pages itself, and nested reservations could wait for each other.
			output, err = builds.GetOutput(context.WithValue(ctx, callKey{}, nil), request)
			return len(output.Data), err
		})
		return output, err
	}
}
