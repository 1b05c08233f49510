package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

var backfillResource = resource[api.Backfill]{
	noun: "backfill",
	get:  (*client.Client).GetBackfill,
	describeState: func(backfill api.Backfill) (string, bool) {
		if backfill.Message != "" {
			return fmt.Sprintf("%s%s: %s", backfill.State, formatProgress(backfill.Progress), backfill.Message), false
		}
		return fmt.Sprintf("%s, with %d of %d satisfied and %d failed", backfill.State, backfill.SatisfiedCount, backfill.TotalCount, backfill.FailedCount) + formatProgress(backfill.Progress),
			backfill.State == api.BackfillSucceeded
	},
}

var backfillListing = listing[api.Backfill]{
	plural:  "backfills",
	filters: []string{"state", "partition-prefix"}, hasRequests: true,
	columns: []any{"ID", "PARTITIONS", "STATE", "TOTAL", "SATISFIED", "FAILED", "ACTIVE", "CREATED"},
	formatRow: func(backfill api.Backfill) []any {
		return []any{
			backfill.Realm + "/" + backfill.ID, backfill.Partition, formatState(backfill.State, backfill.PendingDelivery),
			backfill.TotalCount, backfill.SatisfiedCount, backfill.FailedCount, backfill.ActiveCount, formatTime(backfill.CreatedAt),
		}
	},
	fetchPage: func(ctx context.Context, builds api.Builds, request api.BuildListRequest) ([]api.Backfill, string, error) {
		list, err := builds.ListBackfills(ctx, request)
		return list.Backfills, list.Next, err
	},
}

func newBackfillCommand() *cobra.Command {
	return newGroupCommand("backfill", "Build ranges of partitions",
		newBackfillCreateCommand(), backfillListing.newCommand(), backfillResource.newShowCommand(), backfillResource.newWaitCommand(),
		backfillResource.newCancelCommand("Cancel a backfill and its wants", (*client.Client).CancelBackfill))
}

func newBackfillCreateCommand() *cobra.Command {
	var request api.CreateBackfillRequest
	command := backfillResource.newCreateCommand("Ask for every partition of a range",
		"  realmlog backfill create 'site-*/forecast/{2027-01-01..2027-01-31}' --wait",
		func(command *cobra.Command, builds api.Builds, id, partition string) (api.Backfill, error) {
			request.ID, request.Partition = id, partition
			return builds.CreateBackfill(command.Context(), request)
		})
	command.Flags().IntVar(&request.Priority, "priority", 0, "order among backfills; higher runs first")
	command.Flags().IntVar(&request.MaxActive, "max-active", 0, "bound on the wants that have not ended (default 256)")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "preview the range and change nothing")
	command.MarkFlagsMutuallyExclusive("dry-run", "wait")
	return command
}
