// Package cli implements the commands of the realmlog binary.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs the command that os.Args names and returns the exit status. The
// first SIGINT or SIGTERM cancels the command's context; a second one ends the process.
// SIGHUP only cancels it, because a terminal that closes can send several. Under nohup it stays ignored.
func Main() int {
	ctx, stopNotifying := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopNotifying()
	context.AfterFunc(ctx, stopNotifying)
	if !signal.Ignored(syscall.SIGHUP) {
		var stopHangups context.CancelFunc
		ctx, stopHangups = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stopHangups()
	}
	err := rejectRepeatedFlags(newRootCommand(), os.Args[1:])
	if err == nil {
		err = newRootCommand().ExecuteContext(ctx)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "realmlog:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "realmlog",
		Short:         "A replicated event store and build orchestrator for sites with unreliable uplinks",
		Example:       "  realmlog dev --demo    # start a local fleet\n  realmlog status        # in another terminal",
		Version:       readRelease(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		// The flags of a misspelled subcommand are unknown to its parent.
		if arguments := command.Flags().Args(); command.HasSubCommands() && len(arguments) > 0 {
			return rejectArguments(command, arguments)
		}
		return newUsageError(command, "%w", err)
	})
	root.PersistentFlags().Bool("json", false, "print JSON")
	addClientFlags(root.PersistentFlags())
	addHelpSection(root, "Events:", newAppendCommand(), newReadCommand(), newReplayCommand(), newConsumerGroupCommand(), newStreamsCommand(), newLatestCommand())
	addHelpSection(root, "Builds:", newJobCommand(), newWantCommand(), newRunCommand(), newPartitionCommand(),
		newTaintCommand(), newBackfillCommand(), newOperationCommand(), newWorkerCommand())
	restore := newRestoreCommand()
	restore.AddCommand(newAcceptBareVersionsCommand())
	addHelpSection(root, "Realms:", rejectClientFlags(newServeCommand()), newInitCommand(), newAdoptCommand(), newStatusCommand(), newMemberCommand(),
		newVerifyCommand(), newBackupCommand(), restore, newRecoverCommand(), newPromoteCommand(), newForkCommand(), newArchiveCommand(), newRetireCommand(), newLinkCommand(), newDiscardedCommand())
	addHelpSection(root, "Security:", newSiteCommand(), rejectClientFlags(newJoinCommand()), newCertCommand(), newUserCommand(), newAuditCommand())
	addHelpSection(root, "Development:", rejectClientFlags(newDevCommand()), newGreenhouseCommand(), newBenchCommand())
	root.AddCommand(newVersionCommand())
	return root
}

// addHelpSection adds commands to root, whose help lists them under title.
func addHelpSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// newGroupCommand returns a command that only holds subcommands. An unknown subcommand is an error.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  rejectArguments,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
