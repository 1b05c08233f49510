package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Repair the archive"}
	command.AddCommand(newArchiveRepairCommand())
	return command
}

func newArchiveRepairCommand() *cobra.Command {
	var request api.RepairArchiveRequest
	command := &cobra.Command{
		Use:   "repair",
		Short: "Continue with a store that has lost some or all of the archive",
		Long: "Run this against headquarters. It keeps the segments that the store has, and uploads the others again from nodes, sites and standbys.\n" +
			"If some deleted events are nowhere, it lists them and fails, unless you pass --declare-lost.",
		Example: "  realmlog archive repair --endpoint hq-1:7401",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			action := "make the store at archive.url the archive, also if that is an empty mount point"
			if request.DeclareLost {
				action += ", and declare the events lost that no source has"
			}
			if err := requireConfirmation(command, action); err != nil {
				return err
			}
			return withClient(command, "", func(_ context.Context, admin *client.Client) error { return repairArchive(command, admin, request) })
		},
	}
	command.Flags().BoolVar(&request.DeclareLost, "declare-lost", false, "commit the ranges that no source has as gaps")
	addConfirmationFlag(command)
	return command
}

func repairArchive(command *cobra.Command, admin api.Maintenance, request api.RepairArchiveRequest) error {
	repair, err := admin.RepairArchive(command.Context(), request)
	if err != nil {
		return err
	}
	err = printResult(command, repair, func(output io.Writer) {
		fmt.Fprintf(output, "uploaded %d deleted events again\n", repair.RefilledEvents)
		writeGaps(output, repair.Gaps)
	})
	if err == nil && !repair.Committed {
		return errors.New("no connected source has the listed events, so the repair is incomplete; " +
			"copy the old segments/ objects back or reconnect the sites, or repeat with --declare-lost")
	}
	return err
}

func writeGaps(output io.Writer, gaps []api.Gap) {
	for _, gap := range gaps {
		fmt.Fprintf(output, "LOST: positions %d to %d of %s\n", gap.First, gap.Last, gap.Log)
	}
}
