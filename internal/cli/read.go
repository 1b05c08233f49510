package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newReadCommand() *cobra.Command {
	var printer eventPrinter
	var from int64
	command := &cobra.Command{
		Use:     "read STREAM",
		Short:   "Print the events of a stream",
		Example: "  realmlog read site-01/sensor-17 --backward --limit 10",
		Args:    requireArgument("STREAM"),
		RunE: func(command *cobra.Command, arguments []string) error {
			request := api.ReadStreamRequest{
				Stream: arguments[0], Backward: printer.backward, Limit: printer.selectPageLimit(),
				Stale: printer.stale, Wait: printer.follow, MinPosition: api.Position(printer.minPosition),
				History: printer.history,
			}
			if command.Flags().Changed("from") {
				request.From = new(api.Version(from))
			}
			return withClient(command, extractRealm(request.Stream), func(ctx context.Context, store *client.Client) error {
				for page, err := range api.ReadStreamPages(ctx, store, request) {
					if err == nil {
						_, err = printer.printPage(page.Events, page.Mirror)
					}
					if api.CodeOf(err) == api.CodeNotFound {
						printer.mirror = findMirror(ctx, store, extractRealm(request.Stream))
					}
					if err != nil || printer.hasReachedLimit() {
						return printer.finish(err)
					}
				}
				return printer.finish(nil)
			})
		},
	}
	printer.addFlags(command)
	command.Flags().Int64Var(&from, "from", 0, "first version (default: 0, or the last with --backward)")
	return command
}

// findMirror returns the status of the mirror of realm, or nil if there is none or the user may not see it.
func findMirror(ctx context.Context, store api.Store, realm string) *api.MirrorStatus {
	status, _ := api.ReadStatus(ctx, store, api.StatusRequest{Realms: []string{realm}, Health: api.HealthOmitted})
	for _, mirror := range status.Mirrors {
		if mirror.Realm == realm {
			return &mirror
		}
	}
	return nil
}
