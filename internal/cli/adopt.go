package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func newAdoptCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "adopt",
		Short: "Resume a realm whose data directories were copied, as in a move",
		Long: "Start every voter first. Use this only if the realm has not run since the copies were made. " +
			"For older copies, run `realmlog recover`, which starts a new history, so that readers learn what is lost.",
		Example: "  realmlog adopt --endpoint 10.0.1.11:7401\n  realmlog adopt --config /etc/realmlog/node.yaml",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			admin, status, err := connectToMembers(command, configPath)
			if err != nil {
				return err
			}
			defer admin.Close()
			action := fmt.Sprintf("continue the history of realm %s from the copied directories, which must be its latest", status.Realm)
			if err := requireConfirmation(command, action); err != nil {
				return err
			}
			if err := admin.Adopt(command.Context()); err != nil {
				return err
			}
			return printResult(command, map[string]any{"realm": status.Realm}, func(output io.Writer) {
				fmt.Fprintf(output, "realm %s continues from the copied directories\n", status.Realm)
			})
		},
	}
	addMembersConfigFlag(command, &configPath)
	addConfirmationFlag(command)
	return command
}
