package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
)

// hasRealmFlag reports whether the command line, not merely the environment, selects a realm to connect to.
func hasRealmFlag(command *cobra.Command) bool {
	return command.Flags().Changed("endpoint") || command.Flags().Changed("via")
}

// rejectCredentialFlags refuses flags that a command would ignore because it edits only local files.
func rejectCredentialFlags(command *cobra.Command) error {
	for _, name := range []string{"endpoint", "via", "no-discovery", "ca", "node-realm", "cert", "key", "token-file", "user", "password-file"} {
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
// The change is committed, so a failure is only noted.
func reportDelayedSites(command *cobra.Command, connection *client.Client, patterns ...string) {
	ctx, cancel := context.WithTimeout(command.Context(), fleetRequestTimeout)
	defer cancel()
	status, err := connection.ReadStatus(ctx, api.StatusRequest{Realms: patterns, Health: api.HealthOmitted})
	if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "Note: it is unknown which realms have the change: %v\n", err)
	}
	var disconnected, outdated, connected, relayed []string
	for _, link := range status.Links {
		switch {
		case !link.Connected:
			disconnected = append(disconnected, link.Realm)
		case link.FormatVersion < int(format.V3):
			outdated = append(outdated, link.Realm)
		default:
			connected = append(connected, link.Realm)
		}
	}
	for _, mirror := range status.Mirrors {
		if !mirror.Retired && !slices.ContainsFunc(status.Links, func(link api.LinkStatus) bool { return link.Realm == mirror.Realm }) {
			relayed = append(relayed, mirror.Realm)
		}
	}
	unconfirmed := append(waitForConfirmations(command, connection, status.Members, connected), relayed...)
	printNote := func(realms []string, condition string) {
		const maxNameCount = 10
		if len(realms) > maxNameCount {
			realms = append(realms[:maxNameCount], fmt.Sprintf("and %d more", len(realms)-maxNameCount))
		}
		if len(realms) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "Note: these realms %s: %s\n", condition, strings.Join(realms, ", "))
		}
	}
	printNote(disconnected, "get the change only when they reconnect")
	printNote(outdated, "get the change only when they are upgraded")
	printNote(unconfirmed, "have not confirmed the change")
}

const (
	confirmationTimeout      = 3 * time.Second
	confirmationPollInterval = 100 * time.Millisecond
)

// waitForConfirmations returns those of realms that have not confirmed a committed change within confirmationTimeout.
// Only the member that carries the link of a realm gets its confirmation.
func waitForConfirmations(command *cobra.Command, connection *client.Client, members []api.Member, realms []string) (pending []string) {
	if len(realms) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(command.Context(), confirmationTimeout)
	defer cancel()
	nodes := []*client.Client{connection}
	if noDiscovery, _ := command.Flags().GetBool("no-discovery"); !noDiscovery {
		for _, member := range members {
			if node, err := newNodeClient(command, member); err == nil {
				defer node.Close()
				nodes = append(nodes, node)
			}
		}
	}
	var mutex sync.Mutex
	var pollers sync.WaitGroup
	pending = slices.Clone(realms)
	for _, node := range nodes {
		pollers.Go(func() {
			for ctx.Err() == nil {
				// The list is linearizable, so the node has the change. A failure confirms nothing.
				list, _ := node.ListRevocations(ctx, api.PageRequest{Limit: 1})
				mutex.Lock()
				if pending = slices.DeleteFunc(pending, func(realm string) bool { return slices.Contains(list.ConfirmedRealms, realm) }); len(pending) == 0 {
					cancel()
				}
				mutex.Unlock()
				_ = notify.Sleep(ctx, confirmationPollInterval)
			}
		})
	}
	pollers.Wait()
	return pending
}
