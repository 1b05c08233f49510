package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newForkCommand() *cobra.Command {
	var request api.ResolveForkRequest
	resolve := &cobra.Command{
		Use:   "resolve REALM",
		Short: "Keep the forked mirror of REALM as an archive, and mirror its new history",
		Long: "Run this against the realm that reports the fork. The old history stays readable under the archive's\n" +
			"name, and cursors of the merged order stay valid.",
		Example: "  realmlog fork resolve site-01 --endpoint hq-1:7401 --dry-run",
		Args:    requireArgument("REALM"),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Realm = arguments[0]
			return withClient(command, "", func(_ context.Context, admin *client.Client) error { return resolveFork(command, admin, request) })
		},
	}
	resolve.Flags().StringVar(&request.Archive, "archive", "", "realm `name` for the old history (default: REALM-fork-N)")
	resolve.Flags().BoolVar(&request.DryRun, "dry-run", false, "show what would be archived and change nothing")
	addConfirmationFlag(resolve)
	return newGroupCommand("fork", "Continue after a mirror has met a conflicting history", resolve)
}

func resolveFork(command *cobra.Command, admin api.Maintenance, request api.ResolveForkRequest) error {
	preview := request
	preview.DryRun = true
	resolution, err := admin.ResolveFork(command.Context(), preview)
	if err != nil {
		return err
	}
	verb := "would archive"
	if !request.DryRun {
		if err := requireConfirmation(command, "archive "+describeResolution(resolution)); err != nil {
			return err
		}
		resolution, err = admin.ResolveFork(command.Context(), request)
		if err != nil {
			return err
		}
		verb = "archived"
	}
	result := struct {
		api.ForkResolution
		DryRun bool `json:"dry_run"`
	}{resolution, request.DryRun}
	return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, verb, describeResolution(resolution)) })
}

func describeResolution(resolution api.ForkResolution) string {
	return fmt.Sprintf("the %d mirrored events of realm %s as %s; the name %s then refers to the new history, which is fetched after position %d",
		resolution.ArchivePosition, resolution.Realm, resolution.Archive, resolution.Realm, resolution.SharedPosition)
}
