package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newRetireCommand() *cobra.Command {
	var request api.RetireRequest
	command := &cobra.Command{
		Use:     "retire REALM",
		Short:   "Stop expecting a link to a site that has closed",
		Long:    "Run this against headquarters. The events of REALM stay readable. No restore waits for it, and it has no link alerts.",
		Example: "  realmlog retire site-07 --endpoint hq-1:7401",
		Args:    requireArgument("REALM"),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Realm = arguments[0]
			return withClient(command, "", func(ctx context.Context, admin *client.Client) error {
				retirement, err := admin.RetireRealm(ctx, request)
				if err != nil {
					return err
				}
				state := "retired"
				if !retirement.Retired {
					state = "no longer retired"
				}
				return printResult(command, retirement, func(output io.Writer) {
					fmt.Fprintf(output, "realm %s is %s; its mirror has %d events\n", retirement.Realm, state, retirement.Position)
				})
			})
		},
	}
	command.Flags().BoolVar(&request.Undo, "undo", false, "expect the link again")
	return command
}
