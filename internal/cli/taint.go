package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

var taintResource = resource[api.Taint]{
	noun: "taint",
	get:  (*client.Client).GetTaint,
	describeState: func(taint api.Taint) (string, bool) {
		return string(taint.State) + formatProgress(taint.Progress), taint.State == api.TaintApplied
	},
}

var taintListing = listing[api.Taint]{
	plural:  "taints",
	filters: []string{"state", "partition-prefix"}, hasRequests: true,
	columns: []any{"ID", "PARTITION", "STATE", "CREATED", "REASON"},
	formatRow: func(taint api.Taint) []any {
		return []any{taint.Realm + "/" + taint.ID, taint.Partition, formatState(taint.State, taint.PendingDelivery), formatTime(taint.CreatedAt), taint.Reason}
	},
	fetchPage: func(ctx context.Context, builds api.Builds, request api.BuildListRequest) ([]api.Taint, string, error) {
		list, err := builds.ListTaints(ctx, request)
		return list.Taints, list.Next, err
	},
}

func newTaintCommand() *cobra.Command {
	return newGroupCommand("taint", "Invalidate partitions and what was built from them",
		newTaintCreateCommand(), taintListing.newCommand(), taintResource.newShowCommand(), taintResource.newWaitCommand())
}

func newTaintCreateCommand() *cobra.Command {
	var request api.CreateTaintRequest
	command := taintResource.newCreateCommand("Invalidate and rebuild a partition or range, and everything built from it",
		"  realmlog taint create 'site-01/rollup/{2027-01-01T00..2027-01-07T23}' --reason 'sensor 17 was miscalibrated' --dry-run",
		func(command *cobra.Command, builds api.Builds, id, partition string) (api.Taint, error) {
			request.ID, request.Partition = id, partition
			return builds.CreateTaint(command.Context(), request)
		})
	command.Flags().StringVar(&request.Reason, "reason", "", "why the partitions are invalid")
	command.Flags().BoolVar(&request.NoRebuild, "no-rebuild", false, "leave the partitions unbuilt until a want names them")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "list the affected partitions and change nothing")
	command.MarkFlagsMutuallyExclusive("dry-run", "wait")
	return command
}
