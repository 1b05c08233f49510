package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// listing describes the list subcommand for one kind of Item.
type listing[Item any] struct {
	// plural is also the name of the list in JSON output.
	plural  string
	filters []string
	// hasRequests is true if a realm also has items for the partitions of others, so that a prefix does not select the realm.
	hasRequests bool
	columns     []any
	// formatRow returns the cells for columns.
	formatRow func(Item) []any
	fetchPage func(context.Context, api.Builds, api.BuildListRequest) (items []Item, next string, err error)
}

func (l listing[Item]) newCommand() *cobra.Command {
	var request api.BuildListRequest
	var limit uint
	command := &cobra.Command{
		Use:   "list",
		Short: "List " + l.plural,
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if !l.hasRequests {
				request.Realm = cmp.Or(request.Realm, extractRealm(request.PartitionPrefix))
			}
			if request.Realm == "" && !isRealmSelected(command) {
				request.Realm = api.AllRealms
			}
			request.Source = l.resolveSource(command, request)
			return withClient(command, request.Realm, func(_ context.Context, builds *client.Client) error {
				return l.printPages(command, builds, request, cmp.Or(limit, math.MaxUint))
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&request.Realm, "realm", "", "realm to list, or '*' for all (default: the connected realm; all in the local fleet)")
	flags.StringVar(&request.After, "after", "", "continue a list from this `token`")
	flags.UintVar(&limit, "limit", api.DefaultBuildListLimit, "stop after this many "+l.plural+"; 0 is all")
	if slices.Contains(l.filters, "state") {
		flags.StringVar(&request.State, "state", "", "only "+l.plural+" in this state")
	}
	if slices.Contains(l.filters, "job") {
		flags.StringVar(&request.Job, "job", "", "only "+l.plural+" of this job")
	}
	if slices.Contains(l.filters, "source") {
		flags.StringVar(&request.Source, "source", "", "user, schedule, backfill, input, taint, stale, remote, resume, optional, confirmation or all (default: user in a table without filters, otherwise all)")
	}
	if slices.Contains(l.filters, "partition-prefix") {
		flags.StringVar(&request.PartitionPrefix, "partition-prefix", "", "only partitions with this prefix, which includes the realm")
	}
	return command
}

// resolveSource keeps generated wants, which far outnumber those of users, out of a table without filters.
func (l listing[Item]) resolveSource(command *cobra.Command, request api.BuildListRequest) string {
	switch {
	case request.Source == "all":
		return ""
	case slices.Contains(l.filters, "source") && !isJSONOutput(command) && cmp.Or(request.Source, request.State, request.PartitionPrefix) == "":
		return model.SourceUser
	}
	return request.Source
}

func (l listing[Item]) printPages(command *cobra.Command, builds api.Builds, request api.BuildListRequest, limit uint) error {
	items := []Item{}
	for hasMore := true; hasMore && uint(len(items)) < limit; hasMore = request.After != "" {
		request.Limit = int(min(limit-uint(len(items)), api.MaxBuildListLimit))
		page, next, err := l.fetchPage(command.Context(), builds, request)
		if err != nil {
			return err
		}
		items, request.After = append(items, page...), next
	}
	result := map[string]any{l.plural: items}
	if request.After != "" {
		result["next"] = request.After
	}
	return printResult(command, result, func(output io.Writer) {
		l.writeTable(output, items)
		if request.Source != "" && !command.Flags().Changed("source") {
			fmt.Fprintf(output, "generated %s are not shown; list them with --source all\n", l.plural)
		}
		if request.After != "" {
			fmt.Fprintf(output, "continue with --after %q, or list all with --limit 0\n", request.After)
		}
	})
}

func (l listing[Item]) writeTable(output io.Writer, items []Item) {
	writeRow(output, l.columns...)
	for _, item := range items {
		writeRow(output, l.formatRow(item)...)
	}
}
