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
)

func newSiteCommand() *cobra.Command {
	return newGroupCommand("site", "Invite the machines of a site, and list them", newSiteInviteCommand(), newSiteCancelCommand(), newSiteListCommand())
}

func newSiteInviteCommand() *cobra.Command {
	var request api.InviteRequest
	command := &cobra.Command{
		Use:     "invite REALM",
		Short:   "Print a token with which machines join a site",
		Example: "  realmlog site invite site-41 --nodes 5 --workers 2\n  realmlog site invite site-41 --replace site-41-node-3",
		Args:    requireArgument("REALM"),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Realm = arguments[0]
			// A count that was not given must not add to what the other flags ask for.
			flags := command.Flags()
			if len(request.Replace) > 0 && !flags.Changed("nodes") || flags.Changed("workers") && !flags.Changed("nodes") && !request.Restore {
				request.Nodes = 0
			}
			if !flags.Changed("workers") && (len(request.Replace) > 0 || flags.Changed("nodes") || request.Restore) {
				request.Workers = 0
			}
			return callAndPrint(command, "", (*client.Client).InviteSite, request, func(output io.Writer, invitation api.Invitation) {
				fmt.Fprintln(output, invitation.Token)
				fmt.Fprintf(command.ErrOrStderr(), "Until %s, this token admits %d nodes and %d workers to realm %s. On each machine, run this and enter the token:\n  realmlog join --token - [--worker]\n",
					formatTime(invitation.Expires), invitation.Nodes, invitation.Workers, invitation.Realm)
			})
		},
	}
	flags := command.Flags()
	flags.Int32Var(&request.Nodes, "nodes", 5, "count of nodes that may join; none if only --workers or --replace is given")
	flags.Int32Var(&request.Workers, "workers", 20, "count of workers that may join; none if only --nodes, --replace or --restore is given")
	flags.DurationVar((*time.Duration)(&request.Validity), "validity", 24*time.Hour, "time until the token expires")
	flags.StringSliceVar(&request.Replace, "replace", nil, "`name` of a machine that a new one removes and revokes; repeatable")
	flags.BoolVar(&request.Restore, "restore", false, "replace all nodes; the first new one waits for `realmlog restore`")
	flags.StringSliceVar(&request.Peers, "peer", nil, "gRPC `address` of a node that was not enrolled, to join its realm; repeatable")
	flags.StringSliceVar(&request.DNSNames, "dns-name", nil, "`pattern` of the DNS names that nodes may pass as --host; repeatable")
	flags.StringArrayVar(&request.JobGrants, "job-grant", nil, "`grant` of the workers' jobs; repeatable (default: read)")
	return command
}

func newSiteCancelCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "cancel REALM",
		Short: "Invalidate the tokens of a site; the machines that have joined stay",
		Args:  requireArgument("REALM"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return callAndPrint(command, "", (*client.Client).CancelInvitations, api.CancelInvitationsRequest{Realm: arguments[0]}, func(output io.Writer, canceled api.CanceledInvitations) {
				fmt.Fprintf(output, "canceled %d invitations to realm %s\n", canceled.Count, arguments[0])
			})
		},
	}
}

func listMachines(ctx context.Context, headquarters *client.Client, realm string) ([]api.Machine, error) {
	machines := []api.Machine{}
	for request := (api.MachineListRequest{Realm: realm}); ; {
		page, err := headquarters.ListMachines(ctx, request)
		if machines = append(machines, page.Machines...); err != nil || page.Next == "" {
			return machines, err
		}
		request.After = page.Next
	}
}

func newSiteListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list [REALM]",
		Short: "List the enrolled machines and their certificates",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return withClient(command, "", func(ctx context.Context, headquarters *client.Client) error {
				machines, err := listMachines(ctx, headquarters, strings.Join(arguments, ""))
				if err != nil {
					return err
				}
				return printResult(command, api.MachineList{Machines: machines}, func(output io.Writer) {
					writeRow(output, "REALM", "NAME", "ROLE", "ADDRESS", "JOINED", "REVOKED", "EXPIRES", "ROOT", "DELEGATED")
					for _, machine := range machines {
						writeRow(output, machine.Realm, machine.Name, machine.Role, machine.Address, machine.Joined, machine.Revoked,
							formatTime(machine.Expires), fmt.Sprintf("%.8s", machine.Root), formatTime(machine.Delegated))
					}
				})
			})
		},
	}
}
