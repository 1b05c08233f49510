package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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

// rejectRepeatedFlags refuses different values for a flag that is not a list, of which the parser
// would keep only the last. It leaves all other errors to the execution, which needs another root.
func rejectRepeatedFlags(root *cobra.Command, arguments []string) (refusal error) {
	command, arguments, err := root.Find(arguments)
	if err != nil {
		return nil
	}
	values := map[string]string{}
	command.InitDefaultHelpFlag()
	_ = command.Flags().ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if previous, isRepeated := values[flag.Name]; isRepeated && !isList && previous != value {
			refusal = newUsageError(command, "--%s takes one value, but got %.80q and %.80q", flag.Name, previous, value)
		}
		values[flag.Name] = value
		return refusal
	})
	return refusal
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
