package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/log/history"
)

func newReplayCommand() *cobra.Command {
	var (
		printer      eventPrinter
		request      api.ReadEventsRequest
		consumerName string
		group        groupReplay
		progress     api.Progress
		tableFormat  string
	)
	command := &cobra.Command{
		Use:   "replay",
		Short: "Print the events of one realm, or of all realms in the merged order",
		Example: `  realmlog replay --realm site-01 --since 1h
  realmlog replay --type SensorReading --follow --consumer warehouse --json
  realmlog replay --follow --group indexer --json
  realmlog replay --stream-prefix 'site-*/inventory/' --format parquet > inventory.parquet`,
		Args: rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if progress.IsStated() && !command.Flags().Changed("consumer") && !command.Flags().Changed("group") {
				return errors.New("--processed and --no-results need --consumer or --group; resume another replay with --token")
			}
			if err := printer.openTable(tableFormat); err != nil {
				return err
			}
			request.Backward, request.Limit, request.Stale = printer.backward, printer.selectPageLimit(), printer.stale
			request.Wait, request.MinPosition = printer.follow, api.Position(printer.minPosition)
			request.History, request.ReuseBuffers = printer.history, true
			isConnected := false
			err := withClient(command, request.Realm, func(ctx context.Context, store *client.Client) error {
				isConnected = true
				if command.Flags().Changed("group") {
					return group.printEvents(ctx, &printer, store, request, progress)
				}
				if !command.Flags().Changed("consumer") {
					replay, err := newResumableReplay(store, request)
					if err != nil {
						return err
					}
					return printer.printResumableReplay(replay.readPages(ctx), func(token api.Token) (api.Token, error) { return replay.rewindToken(ctx, token) })
				}
				if err := checkOrigins(ctx, store, request, request.Filter.Origins); err != nil {
					return err
				}
				consumer, err := client.ResumeConsumer(ctx, store, consumerName, request, progress)
				if err != nil {
					return err
				}
				err = cmp.Or(printer.printConsumer(ctx, consumer.ReadPages(ctx), consumer.Acknowledge), consumer.Close())
				if processed := consumer.Processed(); processed != "" {
					fmt.Fprintf(command.ErrOrStderr(), "the events of this consumer end at --processed %s\n", processed)
				}
				return err
			})
			if !isConnected && printer.table != nil {
				return printer.table.Finish(err)
			}
			return err
		},
	}
	printer.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&request.Realm, "realm", "", "origin realm, replayed by position (default: all, in the merged order)")
	flags.Uint64Var((*uint64)(&request.After), "after", 0, "start after this `cursor`; to resume a replay, prefer --token, which also detects another init")
	flags.StringVar((*string)(&request.Token), "token", "", "resume with the `token` that the last replay with this filter has printed")
	flags.StringVar(&request.Filter.StreamPrefix, "stream-prefix", "", "only streams with this prefix, which includes the realm or a pattern, as in site-*/inventory/")
	flags.StringArrayVar(&request.Filter.Origins, "origin", nil, "only events of this `realm` or pattern; repeatable")
	flags.StringArrayVar(&request.Filter.Types, "type", nil, "only events of this `type`; repeatable")
	flags.BoolVar(&request.Priority, "priority", false, "only priority streams, including their events that are ahead of a backlog; resume with --token")
	flags.Func("since", "only events committed at or after this `time`: RFC 3339, a UTC date, or an age such as 2h", newTimeParser(&request.Filter.Since))
	flags.Func("until", "only events committed before this `time`", newTimeParser(&request.Filter.Until))
	flags.StringVar(&consumerName, "consumer", "", "resume from, and save, the cursor with this `name`")
	flags.StringVar((*string)(&progress.Processed), "processed", "", "`token` of the last events that a consumer or group member has processed; fails with the lost range, if any")
	flags.BoolVar(&progress.HasNoResults, "no-results", false, "state that a consumer or group member keeps nothing from earlier runs; a consumer then starts again")
	flags.StringVar(&tableFormat, "format", "", "write a table to standard output: parquet, or arrow for an IPC stream")
	command.MarkFlagsMutuallyExclusive("consumer", "format")
	command.MarkFlagsMutuallyExclusive("consumer", "backward")
	command.MarkFlagsMutuallyExclusive("follow", "until")
	group.addFlags(command)
	// A page of a priority replay has neither cursors nor a token for a part of it.
	for _, other := range []string{"consumer", "group", "limit"} {
		command.MarkFlagsMutuallyExclusive("priority", other)
	}
	return command
}

// explainEmptyReplay is replayInOneOrder, followed by the error of checkPrefixRealm or checkOrigins if it had no event.
func explainEmptyReplay(ctx context.Context, store api.Store, request api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	return func(yield func(api.EventPage, error) bool) {
		isEmpty := true
		for page, err := range replayInOneOrder(ctx, store, request) {
			if isEmpty = isEmpty && len(page.Events) == 0; !yield(page, err) || err != nil {
				return
			}
		}
		if !isEmpty {
			return
		}
		if err := cmp.Or(checkPrefixRealm(ctx, store, request), checkOrigins(ctx, store, request, request.Filter.Origins)); err != nil {
			yield(api.EventPage{}, err)
		}
	}
}

// checkPrefixRealm explains an empty replay of the merged order whose stream prefix starts with an unknown realm.
func checkPrefixRealm(ctx context.Context, store api.Store, request api.ReadEventsRequest) error {
	prefix := request.Filter.LiteralPrefix()
	if request.Realm != "" || request.Wait || extractRealm(prefix) == "" {
		return nil
	}
	if _, err := store.ListStreams(ctx, api.ListStreamsRequest{Prefix: prefix, Limit: 1, Stale: request.Stale}); api.CodeOf(err) == api.CodeUnknownRealm {
		return fmt.Errorf("--stream-prefix %q must start with a realm: %w", prefix, err)
	}
	return nil
}

// checkOrigins returns an error if request does not wait and each of origins names an unknown realm.
// One that is known, or a pattern, suffices, because the others may be sites that have not connected yet.
func checkOrigins(ctx context.Context, store api.Store, request api.ReadEventsRequest, origins []string) (err error) {
	for _, origin := range origins {
		if request.Wait || api.ValidateRealm(origin) != nil {
			return nil
		}
		if _, err = store.ListStreams(ctx, api.ListStreamsRequest{Prefix: origin + "/", Limit: 1, Stale: request.Stale}); api.CodeOf(err) != api.CodeUnknownRealm {
			return nil
		}
	}
	return err
}

func newTimeParser(target *time.Time) func(string) error {
	return func(text string) error {
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			if instant, err := time.Parse(layout, text); err == nil {
				*target = api.NormalizeTimeBound(instant)
				return nil
			}
		}
		age, err := time.ParseDuration(text)
		if err != nil || age < 0 {
			return errors.New("must be a time such as 2027-01-08T09:00:00Z, a date such as 2027-01-08 or an age such as 2h")
		}
		*target = time.Now().Add(-age)
		return nil
	}
}

// printConsumer acknowledges events once they are written and, in a regular file, synced, or once the reader of a pipe or a socket has taken them.
func (p *eventPrinter) printConsumer(ctx context.Context, pages iter.Seq2[api.EventPage, error], acknowledge func(api.Event)) error {
	if isNetworkSocket(p.command.OutOrStdout()) {
		return errNetworkOutput
	}
	pipe := startPipeOutput(ctx, p.command.OutOrStdout(), acknowledge)
	if pipe == nil {
		if err := endPartialLine(p.command.OutOrStdout()); err != nil {
			return err
		}
		return p.printReplay(pages, func(lastEvent api.Event) error {
			if output := p.command.OutOrStdout(); isRegularFile(output) {
				if err := output.(*os.File).Sync(); err != nil {
					return err
				}
			}
			acknowledge(lastEvent)
			return nil
		})
	}
	p.command.SetOut(pipe)
	printErr, pipeErr := p.printReplay(pages, pipe.addPage), pipe.waitForReader()
	if ctx.Err() != nil {
		// An interrupt from a terminal ends the reader too.
		return printErr
	}
	return cmp.Or(printErr, pipeErr)
}

// printResumableReplay is printReplay, followed on standard error by the token that resumes after the last printed event.
// That includes a replay whose cursors a new merged order has made invalid.
func (p *eventPrinter) printResumableReplay(pages iter.Seq2[api.EventPage, error], rewindToken func(api.Token) (api.Token, error)) error {
	var token api.Token
	var unverifiedOrigins []string
	isResumable := false
	err := p.printReplay(func(yield func(api.EventPage, error) bool) {
		for page, err := range pages {
			if remaining := p.limit - p.printedCount; p.limit > 0 && uint64(len(page.Events)) > remaining && token != "" {
				page = history.TruncatePage(page, token, int(remaining))
			}
			if err == nil {
				token = page.Token
				unverifiedOrigins = page.UnverifiedOrigins
			} else if refusal := api.AsError(err, api.CodeInternal); refusal.Code == api.CodeFailedPrecondition {
				isResumable = refusal.Lost == nil && p.table == nil
			}
			if !yield(page, err) {
				return
			}
		}
	}, func(api.Event) error { return nil })
	if err != nil && !isResumable || token == "" {
		return err
	}
	token, rewindErr := rewindToken(token)
	if rewindErr != nil || token == "" {
		fmt.Fprintln(p.command.ErrOrStderr(), "this replay has no token, because that could pass the events after --until")
		return cmp.Or(err, rewindErr)
	}
	if len(unverifiedOrigins) > 0 {
		fmt.Fprintf(p.command.ErrOrStderr(), "the mirrors of %s have not reached the start of this replay, so it has none of their events yet\n", strings.Join(unverifiedOrigins, ", "))
	}
	fmt.Fprintf(p.command.ErrOrStderr(), "resume with --token %s\n", token)
	return err
}

// printReplay calls acknowledge with the last event of each page, once that is written.
func (p *eventPrinter) printReplay(pages iter.Seq2[api.EventPage, error], acknowledge func(api.Event) error) error {
	for page, err := range pages {
		if err != nil {
			return p.finish(err)
		}
		printed, err := p.printPage(page.Events, page.Mirror)
		if err == nil && len(printed) > 0 {
			err = acknowledge(printed[len(printed)-1])
		}
		if err != nil {
			return p.finish(err)
		}
		if p.hasReachedLimit() {
			break
		}
	}
	return p.finish(nil)
}
