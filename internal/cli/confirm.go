package cli

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func addConfirmationFlag(command *cobra.Command) {
	command.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
}

// requireConfirmation returns nil if --yes is set or the user agrees to action on a terminal.
func requireConfirmation(command *cobra.Command, action string) error {
	if isConfirmed, _ := command.Flags().GetBool("yes"); isConfirmed {
		return nil
	}
	if !isTerminal(command.InOrStdin()) {
		return fmt.Errorf("pass --yes to %s", action)
	}
	fmt.Fprintf(command.ErrOrStderr(), "This will %s. Continue? [y/N] ", action)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-command.Context().Done():
	}
	return errors.New("not confirmed; nothing was changed")
}
