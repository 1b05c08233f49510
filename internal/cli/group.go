package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newConsumerGroupCommand() *cobra.Command {
	list := &cobra.Command{
		Use: "list", Short: "List the consumer groups and their lag", Args: rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			return withClient(command, "", func(ctx context.Context, store *client.Client) error {
				groups, err := client.ListGroups(ctx, store)
				if err != nil {
					return err
				}
				return printResult(command, map[string]any{"groups": groups}, func(output io.Writer) { writeGroups(output, groups...) })
			})
		},
	}
	show := newNamedGroupCommand("show", "Show the members of a consumer group and their lag", func(command *cobra.Command, store api.Store, name string) error {
		status, err := client.DescribeGroup(command.Context(), store, name)
		if err != nil {
			return err
		}
		return printResult(command, status, func(output io.Writer) { writeGroupMembers(output, status) })
	})
	remove := newNamedGroupCommand("delete", "Delete the settings and the progress of a consumer group", deleteGroup)
	remove.Flags().Bool("dry-run", false, "show the group and change nothing")
	addConfirmationFlag(remove)
	reset := newNamedGroupCommand("reset", "Move a consumer group to the start or the end, or continue it after a restore", resetGroup)
	reset.Example = "  realmlog group reset warehouse --to start --dry-run"
	reset.Flags().String("to", "", "start, end, or saved, which keeps the progress up to the first lost event; saved:REALM,REALM if several realms have lost events")
	reset.Flags().Bool("dry-run", false, "show the resulting lag and change nothing")
	_ = reset.MarkFlagRequired("to") // The flag exists.
	addConfirmationFlag(reset)
	return newGroupCommand("group", "Inspect and reset the consumer groups of `replay --group`", list, show, reset, remove)
}

func newNamedGroupCommand(verb, summary string, run func(command *cobra.Command, store api.Store, name string) error) *cobra.Command {
	return &cobra.Command{
		Use: verb + " NAME", Short: summary, Args: requireArgument("NAME"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return withClient(command, "", func(_ context.Context, store *client.Client) error { return run(command, store, arguments[0]) })
		},
	}
}

func resetGroup(command *cobra.Command, store api.Store, name string) error {
	target := api.GroupResetTarget(command.Flag("to").Value.String())
	preview, err := client.ResetGroup(command.Context(), store, name, target, true)
	if err != nil {
		return err
	}
	return changeGroup(command, fmt.Sprintf("reset group %q to %s, with a lag of up to %d events", name, target, preview.LagEvents), preview, func() (api.GroupStatus, error) {
		return client.ResetGroup(command.Context(), store, name, target, false)
	})
}

func deleteGroup(command *cobra.Command, store api.Store, name string) error {
	status, err := client.DescribeGroup(command.Context(), store, name)
	if err != nil {
		return err
	}
	return changeGroup(command, fmt.Sprintf("delete group %q and stop its %d members", name, status.CountMembers()), status, func() (api.GroupStatus, error) {
		return status, client.DeleteGroup(command.Context(), store, name)
	})
}

// changeGroup calls change after a confirmation, or with --dry-run prints preview.
func changeGroup(command *cobra.Command, action string, preview api.GroupStatus, change func() (api.GroupStatus, error)) (err error) {
	result := struct {
		api.GroupStatus
		DryRun bool `json:"dry_run"`
	}{GroupStatus: preview}
	result.DryRun, _ = command.Flags().GetBool("dry-run")
	outcome := "would"
	if !result.DryRun {
		if err := requireConfirmation(command, action); err != nil {
			return err
		}
		if result.GroupStatus, err = change(); err != nil {
			return err
		}
		outcome = "done:"
	}
	return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, outcome, action) })
}

func formatLagAge(lag api.GroupLag) time.Duration {
	return time.Duration(lag.LagSeconds * float64(time.Second)).Round(time.Second)
}

func writeGroups(output io.Writer, groups ...api.GroupStatus) {
	writeRow(output, "GROUP", "MEMBERS", "SHARD BY", "LAG EVENTS", "LAG AGE")
	for _, group := range groups {
		if refusal := group.FindError(); refusal != nil && refusal.Code == api.CodeEventsDeleted {
			writeRow(output, group.Name, group.CountMembers(), group.Settings.ShardBy, "includes deleted events", "")
		} else if refusal != nil {
			writeRow(output, group.Name, group.CountMembers(), group.Settings.ShardBy, "needs a reset", "")
		} else {
			writeRow(output, group.Name, group.CountMembers(), group.Settings.ShardBy, group.LagEvents, formatLagAge(group.GroupLag))
		}
	}
}

func writeGroupMembers(output io.Writer, group api.GroupStatus) {
	writeGroups(output, group)
	fmt.Fprintln(output)
	writeRow(output, "MEMBER", "SHARDS", "LAG EVENTS", "LAG AGE", "RENEWED", "ORIGINS")
	for _, member := range group.Members {
		writeRow(output, cmp.Or(member.ID, "(no owner)"), len(member.Shards), member.LagEvents, formatLagAge(member.GroupLag), formatTime(member.RenewedAt), strings.Join(member.Origins, ","))
	}
	if refusal := group.FindError(); refusal != nil {
		fmt.Fprintf(output, "\n%s\n", refusal.Message)
	}
}
