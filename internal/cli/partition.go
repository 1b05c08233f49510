package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

var partitionListing = listing[api.Partition]{
	plural:  "partitions",
	filters: []string{"state", "job", "partition-prefix"},
	columns: []any{"PARTITION", "STATE", "JOB", "RUN", "UPDATED"},
	formatRow: func(partition api.Partition) []any {
		return []any{partition.Partition, partition.State, partition.Job, partition.RunID, formatTime(partition.UpdatedAt)}
	},
	fetchPage: func(ctx context.Context, builds api.Builds, request api.BuildListRequest) ([]api.Partition, string, error) {
		list, err := builds.ListPartitions(ctx, request)
		return list.Partitions, list.Next, err
	},
}

func newPartitionCommand() *cobra.Command {
	show := &cobra.Command{
		Use:   "show REALM/PATH",
		Short: "Show a partition's state and lineage",
		Args:  requireArgument("REALM/PATH"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return callAndPrint(command, extractRealm(arguments[0]), (*client.Client).GetPartition, api.PartitionRequest{Partition: arguments[0]}, writeFields)
		},
	}
	cat := &cobra.Command{
		Use:   "cat REALM/PATH",
		Short: "Print a partition's output",
		Args:  requireArgument("REALM/PATH"),
		RunE:  func(command *cobra.Command, arguments []string) error { return printOutput(command, arguments[0]) },
	}
	return newGroupCommand("partition", "Inspect partitions and their outputs", partitionListing.newCommand(), show, cat, newPartitionLogsCommand())
}

func printOutput(command *cobra.Command, partition string) error {
	return withClient(command, extractRealm(partition), func(ctx context.Context, builds *client.Client) error {
		output, err := builds.GetOutput(ctx, api.PartitionRequest{Partition: partition})
		switch {
		case err != nil:
			return err
		case isJSONOutput(command):
			return printJSON(command, output)
		case output.URI != "":
			return fmt.Errorf("the output of partition %q is not in the store but at %q", partition, output.URI)
		}
		_, err = command.OutOrStdout().Write(output.Data)
		return err
	})
}

func newPartitionLogsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "logs REALM/PATH",
		Short: "Print the captured standard output and error of a partition's latest run",
		Args:  requireArgument("REALM/PATH"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return withClient(command, extractRealm(arguments[0]), func(ctx context.Context, builds *client.Client) error {
				partition, err := builds.GetPartition(ctx, api.PartitionRequest{Partition: arguments[0]})
				if err != nil {
					return err
				}
				if partition.RunID == "" {
					return fmt.Errorf("partition %q has had no run", arguments[0])
				}
				return printRunLogs(command, builds, api.RunLogsRequest{ID: partition.RunID})
			})
		},
	}
}
