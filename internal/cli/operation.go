package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

var operationListing = listing[api.Operation]{
	plural:  "operations",
	filters: []string{"partition-prefix"}, hasRequests: true,
	columns: []any{"ID", "KIND", "PARTITIONS", "CREATED"},
	formatRow: func(operation api.Operation) []any {
		return []any{operation.ID, operation.Kind, operation.Partition, formatTime(operation.CreatedAt)}
	},
	fetchPage: func(ctx context.Context, builds api.Builds, request api.BuildListRequest) ([]api.Operation, string, error) {
		list, err := builds.ListOperations(ctx, request)
		return list.Operations, list.Next, err
	},
}

func newOperationCommand() *cobra.Command {
	var request api.GetOperationRequest
	show := &cobra.Command{
		Use:     "show ID",
		Short:   "Show the progress of an operation in each realm",
		Example: "  realmlog backfill create 'site-*/forecast/{2027-01-01..2027-01-31}' --id january\n  realmlog operation show january --state failed",
		Args:    requireArgument("ID"),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.ID = arguments[0]
			return callAndPrint(command, extractRealm(request.ID), (*client.Client).GetOperation, request, writeOperation)
		},
	}
	show.Flags().StringVar((*string)(&request.State), "state", "", "only realms that are pending, running, succeeded, failed, canceled or unknown")
	show.Flags().StringVar(&request.After, "after", "", "continue after this `realm`")
	show.Flags().IntVar(&request.Limit, "limit", api.DefaultBuildListLimit, "show at most this many realms")
	return newGroupCommand("operation", "Follow the wants, backfills and taints for a realm pattern such as site-*", operationListing.newCommand(), show)
}

// formatProgress returns a suffix for the state of an operation, or "" if progress is nil.
func formatProgress(progress *api.OperationProgress) string {
	if progress == nil {
		return ""
	}
	return fmt.Sprintf(" (%d realms: %d succeeded, %d failed, %d canceled, %d running, %d pending, %d unknown)", progress.RealmCount,
		progress.SucceededCount, progress.FailedCount, progress.CanceledCount, progress.RunningCount, progress.PendingCount, progress.UnknownCount)
}

func writeOperation(output io.Writer, operation api.Operation) {
	writeRow(output, operation.Kind+" "+operation.ID+" for "+operation.Partition+" is "+string(operation.State)+formatProgress(operation.Progress))
	writeRow(output, "REALM", "STATE", "ID", "SATISFIED", "MESSAGE")
	for _, request := range operation.Requests {
		satisfied := ""
		if request.TotalCount > 0 {
			satisfied = fmt.Sprintf("%d of %d", request.SatisfiedCount, request.TotalCount)
		}
		state := formatWantState(api.Want{State: api.WantState(request.State), Stale: request.Stale, Unconfirmed: request.Unconfirmed})
		writeRow(output, request.Realm, state, request.ID, satisfied, request.Message)
	}
	if operation.Next != "" {
		fmt.Fprintf(output, "continue with --after %q\n", operation.Next)
	}
}
