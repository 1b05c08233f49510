package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

// groupReplay has the flags of `replay --group`.
type groupReplay struct {
	name     string
	settings api.GroupSettings
}

// addFlags must follow the other flags of command.
func (g *groupReplay) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&g.name, "group", "", "share the events with the other members of the consumer group with this `name`")
	flags.StringVar((*string)(&g.settings.ShardBy), "shard-by", "", "`key` that divides a new group: origin or stream (default: origin from 16 origins on)")
	flags.IntVar(&g.settings.ShardCount, "shards", 0, "shard `count` of a new group (default 64)")
	flags.DurationVar((*time.Duration)(&g.settings.LeaseTimeout), "lease-timeout", 0, "time until a new group replaces a failed member (default 10s)")
	for _, other := range []string{"consumer", "format", "backward", "after", "token", "until", "min-position", "consistency"} {
		command.MarkFlagsMutuallyExclusive("group", other)
	}
	command.PreRunE = func(*cobra.Command, []string) error {
		if !flags.Changed("group") && (flags.Changed("shard-by") || flags.Changed("shards") || flags.Changed("lease-timeout")) {
			return errors.New("--shard-by, --shards and --lease-timeout need --group")
		}
		if flags.Changed("group") && flags.Changed("realm") && flags.Changed("origin") {
			return errors.New("with --group, --realm is the same as --origin; give only one of them")
		}
		return nil
	}
}

func (g *groupReplay) printEvents(ctx context.Context, printer *eventPrinter, store api.Store, request api.ReadEventsRequest, progress api.Progress) error {
	options := client.GroupOptions{
		GroupSettings: g.settings, Progress: progress, History: request.History,
		Wait: request.Wait, Limit: request.Limit, ReuseBuffers: request.ReuseBuffers,
	}
	options.StreamPrefix, options.Origins, options.Types, options.Since = request.Filter.StreamPrefix, request.Filter.Origins, request.Filter.Types, request.Filter.Since
	if request.Realm != "" {
		options.Origins = []string{request.Realm}
	}
	// The filter of a new group is permanent.
	if err := checkOrigins(ctx, store, request, options.Origins); err != nil {
		return err
	}
	member, err := client.JoinGroup(ctx, store, g.name, options)
	if err != nil {
		return err
	}
	pages := func(yield func(api.EventPage, error) bool) {
		member.ReadPages(ctx)(func(page client.GroupPage, err error) bool { return yield(api.EventPage{Events: page.Events}, err) })
	}
	err = cmp.Or(printer.printConsumer(ctx, pages, member.Acknowledge), member.Close())
	fmt.Fprintf(printer.command.ErrOrStderr(), "the events of this member end at --processed %s\n", member.Processed())
	return err
}
