package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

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
