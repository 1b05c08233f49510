package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newLatestCommand() *cobra.Command {
	var request api.ReadLatestRequest
	var printer eventPrinter
	printer.command = &cobra.Command{
		Use:     "latest [PREFIX]",
		Short:   "Print the last event of each stream; PREFIX includes the realm, which may be a pattern",
		Example: "  realmlog latest 'site-*/sensor/' --via hq",
		Args:    allowArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			request.StreamPrefix = getOptionalArgument(arguments)
			request.Limit = int(min(printer.limit, api.MaxPageEvents))
			realm := extractRealm((&api.Filter{StreamPrefix: request.StreamPrefix}).LiteralPrefix())
			return withClient(command, realm, func(ctx context.Context, store *client.Client) error {
				for page, err := range api.ReadLatestPages(ctx, store, request) {
					if err == nil {
						_, err = printer.printPage(page.Events, nil)
					}
					if err != nil || printer.hasReachedLimit() {
						return printer.finish(err)
					}
				}
				return printer.finish(nil)
			})
		},
	}
	printer.command.Flags().StringVar(&request.After, "after", "", "start after this `stream`")
	printer.command.Flags().Uint64Var(&printer.limit, "limit", 0, "stop after this many streams (default: all)")
	addConsistencyFlag(printer.command, &request.Stale)
	return printer.command
}
