package cli

import (
	"context"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

var wantResource = resource[api.Want]{
	noun: "want",
	get:  (*client.Client).GetWant,
	describeState: func(want api.Want) (string, bool) {
		return string(want.State) + formatProgress(want.Progress), want.State == api.WantSatisfied
	},
}

var wantListing = listing[api.Want]{
	plural:  "wants",
	filters: []string{"state", "source", "partition-prefix"}, hasRequests: true,
	columns: []any{"ID", "PARTITION", "STATE", "SOURCE", "CREATED"},
	formatRow: func(want api.Want) []any {
		return []any{want.Realm + "/" + want.ID, want.Partition, formatWantState(want), want.Source, formatTime(want.CreatedAt)}
	},
	fetchPage: func(ctx context.Context, builds api.Builds, request api.BuildListRequest) ([]api.Want, string, error) {
		list, err := builds.ListWants(ctx, request)
		return list.Wants, list.Next, err
	},
}

func formatWantState(want api.Want) string {
	switch {
	case want.Stale:
		return string(want.State) + " (stale)"
	case want.Unconfirmed:
		return string(want.State) + " (unconfirmed)"
	}
	return formatState(want.State, want.PendingDelivery)
}

func formatState[State ~string](state State, isPendingDelivery bool) string {
	if isPendingDelivery {
		return string(state) + " (pending delivery)"
	}
	return string(state)
}

func newWantCommand() *cobra.Command {
	why := wantResource.newIDCommand("why", "Show what keeps a want from being satisfied", func(command *cobra.Command, realm, id string) error {
		return callAndPrint(command, realm, (*client.Client).ExplainWant, api.GetRequest{ID: id}, writeExplanation)
	})
	return newGroupCommand("want", "Ask for partitions to be built",
		newWantCreateCommand(), wantListing.newCommand(), wantResource.newShowCommand(), why, wantResource.newWaitCommand(),
		wantResource.newCancelCommand("Cancel a want, and its run unless another want needs it", (*client.Client).CancelWant))
}

func newWantCreateCommand() *cobra.Command {
	var request api.CreateWantRequest
	command := wantResource.newCreateCommand("Ask for one partition, in one realm or in all that match a pattern",
		"  realmlog want create site-01/forecast/2027-01-08 --wait\n  realmlog want create 'site-*/forecast/2027-01-08'",
		func(command *cobra.Command, builds api.Builds, id, partition string) (api.Want, error) {
			request.ID, request.Partition = id, partition
			return builds.CreateWant(command.Context(), request)
		})
	command.Flags().IntVar(&request.Priority, "priority", 0, "higher runs first")
	command.Flags().DurationVar((*time.Duration)(&request.TTL), "ttl", 0, "expire the want after this long (default: never)")
	return command
}

func writeExplanation(output io.Writer, explanation api.WantExplanation) {
	want := explanation.Want
	writeRow(output, "want "+want.Realm+"/"+want.ID+" for "+want.Partition+" is "+formatWantState(want))
	for _, blocker := range explanation.Blockers {
		writeRow(output, strings.Repeat("  ", blocker.Depth+1)+blocker.Partition, blocker.Kind, blocker.Message)
	}
	if explanation.BlockersTruncated {
		writeRow(output, "further blockers are omitted")
	}
}
