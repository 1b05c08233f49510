package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// maxSuggestionDistance is the edit distance within which a subcommand is suggested for a misspelled name.
const maxSuggestionDistance = 2

// newUsageError returns an error that refers to the help of command.
func newUsageError(command *cobra.Command, format string, arguments ...any) error {
	return fmt.Errorf("%w; see `%s --help`", fmt.Errorf(format, arguments...), command.CommandPath())
}

// rejectArguments accepts no argument. For a command with subcommands, it suggests the closest ones.
func rejectArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	if !command.HasSubCommands() {
		return newUsageError(command, "unexpected argument %q", arguments[0])
	}
	command.SuggestionsMinimumDistance = maxSuggestionDistance
	if names := command.SuggestionsFor(arguments[0]); len(names) > 0 {
		return newUsageError(command, "unknown command %q (did you mean %s?)", arguments[0], strings.Join(names, " or "))
	}
	return newUsageError(command, "unknown command %q", arguments[0])
}

// requireArgument accepts exactly one argument, which its error calls description.
func requireArgument(description string) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) != 1 {
			return newUsageError(command, "expected %s, got %d arguments", description, len(arguments))
		}
		return nil
	}
}

// allowArgument accepts at most one argument.
func allowArgument(command *cobra.Command, arguments []string) error {
	return rejectArguments(command, arguments[min(len(arguments), 1):])
}

func getOptionalArgument(arguments []string) string {
	if len(arguments) == 0 {
		return ""
	}
	return arguments[0]
}
