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

func newAcceptBareVersionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-bare-versions",
		Short: "Accept versions without a history again, once no client holds one from before the restore",
		Long: "A restored realm refuses a version without a history if it may name a lost event, and so do its mirrors.\n" +
			"Restart the clients that pass no history, such as those of KurrentDB, and discard the versions that they\n" +
			"have stored since the restore point. Then run this command in the restored realm. The next restore ends its effect.",
		Example: "  realmlog restore accept-bare-versions --endpoint 10.0.1.11:7401",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isRealmSelected(command) {
				return errors.New("pass --endpoint with a node of the restored realm")
			}
			return withClient(command, "", func(ctx context.Context, admin *client.Client) error {
				if err := requireConfirmation(command, "accept versions without a history, although one from before the restore then names another event"); err != nil {
					return err
				}
				acceptance, err := admin.AcceptBareVersions(ctx, api.AcceptBareVersionsRequest{})
				if err != nil {
					return err
				}
				verb := "already accepts"
				if acceptance.IsNew {
					verb = "now accepts"
				}
				return printResult(command, acceptance, func(output io.Writer) {
					fmt.Fprintf(output, "realm %s %s versions without a history as those of history %s\n", acceptance.Realm, verb, acceptance.History)
				})
			})
		},
	}
	addConfirmationFlag(command)
	return command
}
