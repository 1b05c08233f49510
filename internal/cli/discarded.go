package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event/eventjson"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/discarded"
)

func newDiscardedCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the sets of discarded appends", Args: rejectArguments, RunE: listDiscardedSets}
	read := newSetCommand("read", "Print the events of a set as JSON Lines", printDiscardedSet)
	remove := newSetCommand("delete", "Delete a set, which ends its alarm", deleteDiscardedSet)
	addConfirmationFlag(remove)
	var repeater appendRepeater
	repeat := newSetCommand("append", "Repeat the appends of a set, with their event IDs", repeater.repeatSet)
	repeat.Flags().BoolVar(&repeater.acceptsAnyVersion, "any-version", false, "append to the end of a stream that has other events by now; not for build and consumer streams")
	group := newGroupCommand("discarded", "Recover appends that a node had, but its realm's log lacks", list, read, repeat, remove)
	group.Example = "  realmlog discarded list --data-dir /var/lib/realmlog"
	group.PersistentFlags().String("data-dir", "", "the data `directory` of the node, which may be running")
	return group
}

func openDiscardedDirectory(command *cobra.Command) (discarded.Directory, error) {
	dataDirectory, _ := command.Flags().GetString("data-dir")
	if dataDirectory == "" {
		return discarded.Directory{}, newUsageError(command, "--data-dir is required")
	}
	_, err := os.Stat(dataDirectory + "/raft")
	if err != nil {
		err = fmt.Errorf("--data-dir %s is not the data directory of a node: %w", dataDirectory, err)
	}
	return discarded.NewDirectory(new(vfs.OS), dataDirectory), err
}

func newSetCommand(name, summary string, run func(*cobra.Command, discarded.Directory, discarded.Set) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " SET", Short: summary, Args: requireArgument("SET"),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openDiscardedDirectory(command)
			if err != nil {
				return err
			}
			set, err := directory.FindSet(arguments[0])
			if err != nil {
				return err
			}
			return run(command, directory, set)
		},
	}
}

func listDiscardedSets(command *cobra.Command, _ []string) error {
	type setSummary struct {
		Set         discarded.Set  `json:"set"`
		Kind        discarded.Kind `json:"kind"`
		AppendCount uint64         `json:"appends"`
	}
	directory, err := openDiscardedDirectory(command)
	if err != nil {
		return err
	}
	sets, err := directory.ListSets()
	summaries := []setSummary{}
	for _, set := range sets {
		count, countErr := discarded.CountAppends(directory.ReadSet(set))
		summaries, err = append(summaries, setSummary{set, set.Kind(), count}), errors.Join(err, countErr)
	}
	return errors.Join(err, printResult(command, map[string]any{"sets": summaries}, func(output io.Writer) {
		writeRow(output, "SET", "KIND", "APPENDS")
		for _, summary := range summaries {
			writeRow(output, summary.Set, summary.Kind, summary.AppendCount)
		}
	}))
}

func printDiscardedSet(command *cobra.Command, directory discarded.Directory, set discarded.Set) error {
	output := bufio.NewWriter(command.OutOrStdout())
	for parts, err := range directory.ReadSet(set) {
		if err != nil {
			return errors.Join(err, output.Flush())
		}
		for _, part := range parts {
			for index, item := range part.Events {
				printed := api.Event{NewEvent: item, Stream: part.Stream, Version: part.ExpectedVersion}
				if part.ExpectedVersion >= api.NoStream {
					printed.Version += api.Version(index + 1)
				}
				_, _ = output.Write(append(eventjson.AppendEventLine(nil, &printed), '\n')) // Flush returns the error.
			}
		}
	}
	return output.Flush()
}

func deleteDiscardedSet(command *cobra.Command, directory discarded.Directory, set discarded.Set) error {
	if err := requireConfirmation(command, "delete this node's only copy of the appends in "+string(set)); err != nil {
		return err
	}
	if err := directory.DeleteSet(set); err != nil {
		return err
	}
	return printResult(command, map[string]any{"deleted": set}, func(output io.Writer) { fmt.Fprintln(output, "deleted", set) })
}

// appendRepeater sends discarded appends again and counts their outcomes.
type appendRepeater struct {
	acceptsAnyVersion bool
	// refusedStreams are those of the refused appends. Their later appends could match the versions of other events.
	refusedStreams map[string]bool

	AppendedCount  int `json:"appended"`
	DuplicateCount int `json:"duplicate"`
	RefusedCount   int `json:"refused"`
}

func (r *appendRepeater) repeatSet(command *cobra.Command, directory discarded.Directory, set discarded.Set) error {
	err := withClient(command, "", func(ctx context.Context, store *client.Client) error {
		for parts, err := range directory.ReadSet(set) {
			if err == nil {
				err = r.repeatAppend(ctx, store, parts, command.ErrOrStderr())
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && r.RefusedCount > 0 {
		err = errors.New("the refused appends stay in the set; examine them with `realmlog discarded read`, then pass --any-version or delete the set")
	}
	return errors.Join(err, printResult(command, r, func(output io.Writer) {
		fmt.Fprintf(output, "%d appended, %d already stored, %d refused\n", r.AppendedCount, r.DuplicateCount, r.RefusedCount)
	}))
}

func (r *appendRepeater) repeatAppend(ctx context.Context, store api.Store, parts []api.StreamAppend, refusals io.Writer) error {
	if r.acceptsAnyVersion {
		parts = r.omitSessionPart(parts)
	}
	for index, part := range parts {
		if r.acceptsAnyVersion && !isStateStream(part.Stream) {
			parts[index].ExpectedVersion = api.AnyVersion
		} else if r.refusedStreams[part.Stream] {
			r.recordRefusal(parts, fmt.Errorf("an earlier append of the set to stream %q was refused", part.Stream), refusals)
			return nil
		}
	}
	results, err := store.Append(ctx, parts...)
	switch code := api.CodeOf(err); {
	case err == nil && results[0].Duplicate:
		r.DuplicateCount++
	case err == nil:
		r.AppendedCount++
	case slices.Contains([]api.Code{api.CodeWrongExpectedVersion, api.CodeEventIDConflict, api.CodeEventIDExpired, api.CodeStreamSealed, api.CodeInvalidArgument}, code),
		code == api.CodeFailedPrecondition && api.AsError(err, api.CodeInternal).Lost != nil:
		r.recordRefusal(parts, err, refusals)
	default:
		return err
	}
	return nil
}

// omitSessionPart removes the last part of an append of MQTT messages, which would refuse them once their device has reconnected.
func (r *appendRepeater) omitSessionPart(parts []api.StreamAppend) []api.StreamAppend {
	last := len(parts) - 1
	if last < 1 || !isSessionStream(parts[last].Stream) {
		return parts
	}
	if len(parts[last].Events) > 0 {
		r.markRefused(parts[last:])
	}
	return parts[:last]
}

func (r *appendRepeater) recordRefusal(parts []api.StreamAppend, cause error, refusals io.Writer) {
	r.RefusedCount++
	fmt.Fprintln(refusals, "refused:", cause)
	r.markRefused(parts)
}

func (r *appendRepeater) markRefused(parts []api.StreamAppend) {
	if r.refusedStreams == nil {
		r.refusedStreams = map[string]bool{}
	}
	for _, part := range parts {
		r.refusedStreams[part.Stream] = true
	}
}

// isStateStream reports whether the events of stream are valid only at the version for which they were written.
func isStateStream(stream string) bool {
	realm, name := api.SplitStream(stream)
	return strings.HasPrefix(stream, model.StreamPrefix(realm)) || strings.HasPrefix(name, api.ConsumerStreamPrefix) || isSessionStream(stream)
}

func isSessionStream(stream string) bool {
	_, name := api.SplitStream(stream)
	return strings.HasPrefix(name, api.MQTTSessionPrefix)
}
