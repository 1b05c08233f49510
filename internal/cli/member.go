package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
)

func newMemberCommand() *cobra.Command {
	return newGroupCommand("member", "List, add and remove the nodes of a realm", newMemberListCommand(), newMemberAddCommand(), newMemberRemoveCommand())
}

func formatRole(member api.Member) string {
	if member.Storage {
		return "storage"
	}
	if member.Learner {
		return "learner"
	}
	return "voter"
}

func newMemberListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the nodes of a realm",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			return withClient(command, "", func(ctx context.Context, admin *client.Client) error {
				status, err := fetchCurrentStatus(ctx, admin)
				if err != nil {
					return err
				}
				return printResult(command, map[string]any{"realm": status.Realm, "members": status.Members}, func(output io.Writer) {
					writeRow(output, "NAME", "ROLE", "PEER ADDRESS", "GRPC ADDRESS", "HTTP ADDRESS")
					for _, member := range status.Members {
						writeRow(output, member.Name, formatRole(member), member.PeerAddress, member.GRPCAddress, member.HTTPAddress)
					}
				})
			})
		},
	}
}

// fetchCurrentStatus waits for an election, and fails if the answering node still follows no leader.
func fetchCurrentStatus(ctx context.Context, admin *client.Client) (api.Status, error) {
	const pollInterval = 200 * time.Millisecond
	for deadline := time.Now().Add(nodeStatusTimeout); ; {
		status, err := admin.Status(ctx)
		if err != nil || status.Leader != "" && status.State != api.StateRecovering {
			return status, err
		}
		if time.Now().After(deadline) || notify.Sleep(ctx, pollInterval) != nil {
			return status, api.Errorf(api.CodeUnavailable, "the member list of node %s may be outdated: %s; `realmlog status` shows it anyway", status.Node, status.Detail)
		}
	}
}

func newMemberAddCommand() *cobra.Command {
	var member api.Member
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a node; without --storage it becomes a voter once it has caught up",
		Args:  requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			member.Name, member.Learner = arguments[0], true
			return withClient(command, fleet.ExtractRealmName(member.Name), func(ctx context.Context, admin *client.Client) error {
				if err := admin.AddMember(ctx, member); err != nil {
					return err
				}
				return printResult(command, member, func(output io.Writer) {
					if member.Storage {
						fmt.Fprintf(output, "added %s as a storage node\n", member.Name)
						return
					}
					fmt.Fprintf(output, "added %s as a learner; `realmlog member list` shows when it is a voter\n", member.Name)
				})
			})
		},
	}
	command.Flags().BoolVar(&member.Storage, "storage", false, "add a storage node, which holds mirrors and never votes")
	command.Flags().StringVar(&member.PeerAddress, "peer-address", "", "`HOST:PORT` for the realm's other nodes (required)")
	command.Flags().StringVar(&member.GRPCAddress, "grpc-address", "", "`HOST:PORT` of the gRPC API (required)")
	command.Flags().StringVar(&member.HTTPAddress, "http-address", "", "`HOST:PORT` of the HTTP API (required)")
	return command
}

func newMemberRemoveCommand() *cobra.Command {
	var dryRun bool
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a node from its realm",
		Args:  requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return withClient(command, fleet.ExtractRealmName(arguments[0]), func(_ context.Context, admin *client.Client) error {
				return removeMember(command, admin, arguments[0], dryRun)
			})
		},
	}
	command.Flags().BoolVar(&dryRun, "dry-run", false, "show the remaining members and change nothing")
	addConfirmationFlag(command)
	return command
}

func removeMember(command *cobra.Command, admin *client.Client, name string, dryRun bool) error {
	status, err := admin.Status(command.Context())
	if err != nil {
		return err
	}
	remaining := []string{}
	for _, member := range status.Members {
		if member.Name != name {
			remaining = append(remaining, member.Name)
		}
	}
	if len(remaining) == len(status.Members) {
		return fmt.Errorf("realm %s has no member %q, only %s", status.Realm, name, strings.Join(remaining, ", "))
	}
	change, verb := fmt.Sprintf("%s from realm %s, leaving %s", name, status.Realm, strings.Join(remaining, ", ")), "would remove"
	if !dryRun {
		if err := requireConfirmation(command, "remove "+change); err != nil {
			return err
		}
		if err := admin.RemoveMember(command.Context(), name); err != nil {
			return err
		}
		verb = "removed"
	}
	return printResult(command, map[string]any{"name": name, "remaining": remaining, "dry_run": dryRun}, func(output io.Writer) {
		fmt.Fprintln(output, verb, change)
	})
}
