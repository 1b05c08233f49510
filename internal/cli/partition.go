package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

var partitionListing = listing[api.Partition]{
	plural:  "partitions",
	filters: []string{"state", "job", "partition-prefix"},
	columns: []any{"PARTITION", "STATE", "JOB", "RUN", "UPDATED", "CODE VERSION"},
	formatRow: func(partition api.Partition) []any {
		return []any{partition.Partition, partition.State, partition.Job, partition.RunID, formatTime(partition.UpdatedAt), partition.CodeVersion}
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
	var lastGood bool
	cat := &cobra.Command{
		Use:   "cat REALM/PATH",
		Short: "Print a partition's output, or a tar archive of a directory",
		Args:  requireArgument("REALM/PATH"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return printOutput(command, api.PartitionRequest{Partition: arguments[0], LastGood: lastGood})
		},
	}
	cat.Flags().BoolVar(&lastGood, "last-good", false, "print the output of the last successful run if there is no current one")
	return newGroupCommand("partition", "Inspect partitions and their outputs", partitionListing.newCommand(), show, cat, newPartitionLogsCommand())
}

func printOutput(command *cobra.Command, request api.PartitionRequest) error {
	return withClient(command, extractRealm(request.Partition), func(ctx context.Context, builds *client.Client) error {
		output, err := builds.GetOutput(ctx, request)
		if err == nil && output.Outdated != "" {
			command.PrintErrf("warning: this output of run %s is outdated; the partition is %s\n", output.RunID, output.Outdated)
		}
		switch {
		case err != nil:
			return err
		case isJSONOutput(command):
			return printJSON(command, output)
		}
		content, err := builds.OpenOutput(ctx, output)
		if err != nil {
			return err
		}
		defer content.Close()
		_, err = io.Copy(command.OutOrStdout(), content)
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
