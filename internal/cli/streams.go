package cli

import (
	"bufio"
	"cmp"
	"context"
	"math"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func newStreamsCommand() *cobra.Command {
	var request api.ListStreamsRequest
	var limit uint
	command := &cobra.Command{
		Use:     "streams [PREFIX]",
		Short:   "List streams; PREFIX includes the realm",
		Example: "  realmlog streams site-01/sensor-",
		Args:    allowArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Prefix = getOptionalArgument(arguments)
			return withClient(command, extractRealm(request.Prefix), func(_ context.Context, store *client.Client) error {
				return printStreams(command, store, request, cmp.Or(limit, math.MaxUint))
			})
		},
	}
	command.Flags().StringVar(&request.After, "after", "", "start after this `stream`")
	command.Flags().UintVar(&limit, "limit", 0, "stop after this many streams (default: all)")
	addConsistencyFlag(command, &request.Stale)
	return command
}

// printStreams prints page by page, so that memory does not grow with the count of streams.
func printStreams(command *cobra.Command, store api.Store, request api.ListStreamsRequest, remainingCount uint) error {
	output := bufio.NewWriter(command.OutOrStdout())
	table, encoder := newTable(output), newJSONEncoder(output)
	if !isJSONOutput(command) {
		writeRow(table, "STREAM", "LAST VERSION", "SEALED")
	}
	for remainingCount > 0 {
		request.Limit = int(min(remainingCount, api.MaxPageEvents))
		list, err := store.ListStreams(command.Context(), request)
		if err != nil {
			return err
		}
		for _, info := range list.Streams {
			if request.After = info.Stream; isJSONOutput(command) {
				err = encoder.Encode(info)
			} else {
				writeRow(table, info.Stream, info.LastVersion, info.Sealed)
			}
		}
		if err := cmp.Or(err, table.Flush(), output.Flush()); err != nil || list.End {
			return err
		}
		remainingCount -= uint(len(list.Streams))
	}
	return nil
}
