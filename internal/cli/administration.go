package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/format"
)

// hasRealmFlag reports whether the command line, not merely the environment, selects a realm to connect to.
func hasRealmFlag(command *cobra.Command) bool {
	return command.Flags().Changed("endpoint") || command.Flags().Changed("via")
}

// rejectCredentialFlags refuses flags that a command would ignore because it edits only local files.
func rejectCredentialFlags(command *cobra.Command) error {
	for _, name := range []string{"endpoint", "via", "no-discovery", "ca", "cert", "key", "token-file", "user", "password-file"} {
		if command.Flags().Changed(name) {
			return newUsageError(command, "--%s applies only to commands that connect to a realm as a client, but this one edits a local file", name)
		}
	}
	return nil
}

func isMissingFile(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// fetchAllPages returns the items of a list of api.Administration.
func fetchAllPages[Item any](
	command *cobra.Command, fetchPage func(context.Context, *client.Client, api.PageRequest) (items []Item, next string, err error),
) ([]Item, error) {
	all := []Item{}
	err := withClient(command, "", func(ctx context.Context, connection *client.Client) error {
		for request := (api.PageRequest{}); ; {
			items, next, err := fetchPage(ctx, connection, request)
			if all, request.After = append(all, items...), next; err != nil || next == "" {
				return err
			}
		}
	})
	return all, err
}

// reportDelayedSites names the sites that a change has yet to reach. The parameter patterns selects those that it concerns.
// The change is committed, so a failure only omits the note.
func reportDelayedSites(command *cobra.Command, connection *client.Client, patterns ...string) {
	ctx, cancel := context.WithTimeout(command.Context(), fleetRequestTimeout)
	defer cancel()
	status, _ := connection.ReadStatus(ctx, api.StatusRequest{Realms: patterns, Health: api.HealthOmitted})
	var disconnected, outdated []string
	for _, link := range status.Links {
		if !link.Connected {
			disconnected = append(disconnected, link.Realm)
		} else if link.FormatVersion < int(format.V3) {
			outdated = append(outdated, link.Realm)
		}
	}
	printNote := func(realms []string, condition string) {
		const maxNameCount = 10
		if len(realms) > maxNameCount {
			realms = append(realms[:maxNameCount], fmt.Sprintf("and %d more", len(realms)-maxNameCount))
		}
		if len(realms) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "Note: these realms get the change only when they %s: %s\n", condition, strings.Join(realms, ", "))
		}
	}
	printNote(disconnected, "reconnect")
	printNote(outdated, "are upgraded")
}
