package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
)

var runResource = resource[api.Run]{
	noun:          "run",
	get:           (*client.Client).GetRun,
	describeState: func(run api.Run) (string, bool) { return string(run.State), run.State == api.RunSucceeded },
}

var runListing = listing[api.Run]{
	plural:  "runs",
	filters: []string{"state", "job", "partition-prefix"},
	columns: []any{"ID", "PARTITION", "STATE", "ATTEMPT", "WORKER", "SCHEDULED", "REASON"},
	formatRow: func(run api.Run) []any {
		return []any{run.ID, run.Partition, formatState(run.State, run.PendingDelivery), run.Attempt, run.Worker, formatTime(run.ScheduledAt), run.Reason}
	},
	fetchPage: func(ctx context.Context, builds api.Builds, request api.BuildListRequest) ([]api.Run, string, error) {
		list, err := builds.ListRuns(ctx, request)
		return list.Runs, list.Next, err
	},
}

func newRunCommand() *cobra.Command {
	return newGroupCommand("run", "Inspect and cancel job runs",
		runListing.newCommand(), runResource.newShowCommand(), newRunLogsCommand(), runResource.newWaitCommand(),
		runResource.newCancelCommand("Cancel a run and the wants that wait for it", (*client.Client).CancelRun))
}

func newRunLogsCommand() *cobra.Command {
	var request api.RunLogsRequest
	command := runResource.newIDCommand("logs", "Print a run's captured standard output and error", func(command *cobra.Command, realm, id string) error {
		request.ID = id
		return withClient(command, realm, func(_ context.Context, builds *client.Client) error { return printRunLogs(command, builds, request) })
	})
	command.Flags().BoolVarP(&request.Wait, "follow", "f", false, "continue until the run ends")
	return command
}

const logRetryInterval = 100 * time.Millisecond

func printRunLogs(command *cobra.Command, builds api.Builds, request api.RunLogsRequest) error {
	for {
		logs, err := builds.GetRunLogs(command.Context(), request)
		if request.Wait && api.IsTransient(err) && notify.Sleep(command.Context(), logRetryInterval) == nil {
			continue
		}
		if err != nil {
			return err
		}
		if isJSONOutput(command) {
			err = printJSON(command, logs)
		} else {
			_, err = command.OutOrStdout().Write(logs.Data)
		}
		if err != nil || logs.End || !request.Wait && len(logs.Data) == 0 {
			return err
		}
		request.From = logs.Next
	}
}
