package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newRecoverCommand() *cobra.Command {
	var request api.RecoverRequest
	command := &cobra.Command{
		Use:   "recover",
		Short: "Restore a realm that has lost its majority for good, from its survivors and every other copy",
		Long: "Start every surviving node, and each replacement with an empty directory. Members that are not running are removed.\n" +
			"The realm gets a new history; " + restoreWarning + ". After an interruption, repeat the command.",
		Example: "  realmlog recover --endpoint 10.0.1.11:7401 --dry-run\n  realmlog recover --endpoint 10.0.1.11:7401 --yes",
		Args:    rejectArguments,
		RunE:    func(command *cobra.Command, _ []string) error { return runRecovery(command, request) },
	}
	flags := command.Flags()
	flags.StringSliceVar(&request.IgnoreCopies, "ignore-copies", nil, "comma-separated `patterns` of realms whose mirrors are neither awaited nor used; '*' also ignores the archive")
	flags.TextVar(&request.ArchiveHistory, "history", api.CurrentHistory, "`ID` of the history of headquarters, if the archive has several")
	flags.BoolVar(&request.IgnoreArchive, "ignore-archive", false, "do not use the archive of the nodes, for example because that is lost")
	flags.BoolVar(&request.AcceptClock, "accept-clock", false, "trust the clocks of the nodes although other realms contradict them")
	flags.BoolVar(&request.DryRun, "dry-run", false, "print what the survivors and the archive have, and change nothing")
	addConfirmationFlag(command)
	return command
}

func runRecovery(command *cobra.Command, request api.RecoverRequest) error {
	if !isRealmSelected(command) {
		return errors.New("pass --endpoint with a surviving node")
	}
	endpoints, err := resolveEndpoints(command, "")
	if err != nil {
		return err
	}
	recoverRealm := func(ctx context.Context, request api.RecoverRequest) (api.Recovery, error) {
		return callWithNewClient(ctx, command, endpoints, func(admin *client.Client) (api.Recovery, error) { return admin.Recover(ctx, request) })
	}
	preview := request
	preview.DryRun = true
	result, err := recoverRealm(command.Context(), preview)
	if err != nil {
		return err
	}
	verb := "would recover"
	if result.IsComplete {
		verb = "already recovered"
	} else if !request.DryRun {
		if err := requireConfirmation(command, "recover "+describeRecovery(result)); err != nil {
			return err
		}
		verb = "recovered"
		err = repeatAcrossRestarts(command.Context(), func(ctx context.Context) (bool, error) {
			next, err := recoverRealm(ctx, request)
			if err == nil && len(next.Members) == 0 {
				// The answer of the last step was lost.
				next.Members, next.AbsentMembers = result.Members, result.AbsentMembers
			}
			if err == nil {
				result = next
			}
			return next.IsComplete, err
		})
		if err != nil {
			return err
		}
	}
	return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, verb, describeRecovery(result)) })
}

func describeRecovery(recovery api.Recovery) string {
	lines := []string{describeRestore(recovery.Incarnation)}
	if len(recovery.Members) > 0 {
		lines = append(lines, "members: "+strings.Join(recovery.Members, ", "))
	}
	if len(recovery.AbsentMembers) > 0 {
		lines = append(lines, "removed, because they are not running: "+strings.Join(recovery.AbsentMembers, ", ")+"; they must not return with their data")
	}
	if recovery.IsComplete {
		return strings.Join(append(lines, bareVersionsAdvice), "\n")
	}
	return strings.Join(append(lines, "linked realms add the later events that they have"), "\n")
}
