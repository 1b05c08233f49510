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
func Main() int {
	ctx, stopNotifying := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopNotifying()
	context.AfterFunc(ctx, stopNotifying)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "realmlog:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "realmlog",
		Short:         "A replicated event store and build orchestrator for sites with unreliable uplinks",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	addClientFlags(root)
	root.AddCommand(
		newServeCommand(),
		newDevCommand(),
		newBenchCommand(),
		newInitCommand(),
		newAppendCommand(),
		newReadCommand(),
		newReplayCommand(),
		newStreamsCommand(),
		newStatusCommand(),
		newMemberCommand(),
		newCertCommand(),
		newUserCommand(),
		newVerifyCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newForkCommand(),
		newWorkerCommand(),
		newJobCommand(),
		newWantCommand(),
		newRunCommand(),
		newPartitionCommand(),
		newTaintCommand(),
		newBackfillCommand(),
		newGreenhouseCommand(),
		newVersionCommand(),
	)
	return root
}

// newGroupCommand returns a command that only holds subcommands. An unknown subcommand is an error.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

// requireArgument accepts exactly one argument, which its error calls description.
func requireArgument(description string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != 1 {
			return fmt.Errorf("expected %s, got %d arguments; see `%s --help`", description, len(arguments), command.CommandPath())
		}
		return nil
	}
}
