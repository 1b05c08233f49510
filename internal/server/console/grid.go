package console

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"net/http"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/server/httpapi"
)

const (
	maxGridColumns     = 36
	maxGridCells       = 20_000
	maxConcurrentReads = 8
	gridTimeout        = 20 * time.Second
	// stateWaiting is a partition that has an active want and no live run.
	stateWaiting api.PartitionState = "waiting"
)

// grid has the states of the last partitions of each dataset, and of those with an active want, by realm and path.
type grid struct {
	Datasets []*dataset `json:"datasets"`
	// Truncated is true if datasets were omitted.
	Truncated bool `json:"truncated"`
}

// dataset has the partitions REALM/PrefixCOLUMN.
type dataset struct {
	Prefix  string   `json:"prefix"`
	Realms  []string `json:"realms"`
	Columns []string `json:"columns"`
	// States is indexed like Realms, then like Columns.
	States [][]api.PartitionState `json:"states"`
}

type gridHandler struct {
	store  api.Store
	builds api.Builds
}

func (h gridHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), gridTimeout)
	defer cancel()
	result, err := h.readGrid(ctx, request.URL.Query().Get("realm"), request.URL.Query().Get("prefix"))
	if err != nil {
		httpapi.WriteError(writer, request, err)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(result)
}

// readGrid reads the paths that start with pathPrefix, in realm or, if it is empty, in every readable realm.
func (h gridHandler) readGrid(ctx context.Context, realm, pathPrefix string) (grid, error) {
	found, err := h.findPartitions(ctx, realm, pathPrefix)
	if err != nil {
		return grid{}, err
	}
	result := arrangeGrid(slices.Collect(maps.Keys(found.hasActiveWant)))
	result.Truncated = result.Truncated || found.isTruncated
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, set := range result.Datasets {
		set.States = make([][]api.PartitionState, len(set.Realms))
		for rowIndex, owner := range set.Realms {
			group.Go(func() (err error) {
				set.States[rowIndex], err = h.readRow(ctx, owner+"/"+set.Prefix, set.Columns, found.hasActiveWant)
				return err
			})
		}
	}
	return result, group.Wait()
}

// arrangeGrid groups partitions by their paths up to the last slash. It leaves dataset.States empty.
func arrangeGrid(partitions []string) grid {
	datasets := map[string]*dataset{}
	for _, name := range partitions {
		realm, partitionPath := api.SplitStream(name)
		prefix, column := path.Split(partitionPath)
		if datasets[prefix] == nil {
			datasets[prefix] = &dataset{Prefix: prefix}
		}
		set := datasets[prefix]
		set.Realms, set.Columns = append(set.Realms, realm), append(set.Columns, column)
	}
	result, cellCount := grid{Datasets: []*dataset{}}, 0
	for _, prefix := range slices.Sorted(maps.Keys(datasets)) {
		set := datasets[prefix]
		set.Realms, set.Columns = sortUnique(set.Realms), addMissingTimes(sortUnique(set.Columns))
		set.Columns = set.Columns[max(0, len(set.Columns)-maxGridColumns):]
		if cellCount += len(set.Realms) * len(set.Columns); cellCount > maxGridCells {
			result.Truncated = true
			break
		}
		result.Datasets = append(result.Datasets, set)
	}
	return result
}

// addMissingTimes fills the last gaps in sorted columns that are all days, hours or minutes. Their interval is the shortest that occurs.
func addMissingTimes(columns []string) []string {
	const longestLayout = "2006-01-02T15:04"
	layout := longestLayout[:min(max(len(columns[0]), len(time.DateOnly)), len(longestLayout))]
	var first, last time.Time
	interval := time.Duration(math.MaxInt64)
	for index, column := range columns {
		instant, err := time.Parse(layout, column)
		if err != nil || instant.Format(layout) != column {
			return columns
		}
		if index == 0 {
			first = instant
		} else {
			interval = min(interval, instant.Sub(last))
		}
		last = instant
	}
	for count := 0; count < maxGridColumns && last.After(first); count++ {
		columns = append(columns, last.Format(layout))
		last = last.Add(-interval)
	}
	return sortUnique(columns)
}

func sortUnique(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// readRow returns the states of prefix plus each of the sorted columns. It lists
// a page from the first column that no earlier page covers, so adjacent columns take one call.
func (h gridHandler) readRow(ctx context.Context, prefix string, columns []string, hasActiveWant map[string]bool) ([]api.PartitionState, error) {
	states := make([]api.PartitionState, len(columns))
	listedStates, lastListed, hasMore := map[string]api.PartitionState{}, "", true
	for index, column := range columns {
		name := prefix + column
		for after := orchestrator.FormatPartitionToken(name); hasMore && lastListed < name; {
			page, err := h.builds.ListPartitions(ctx, api.BuildListRequest{Realm: partition.Realm(name), PartitionPrefix: prefix, After: after, Limit: len(columns) - index})
			if err != nil {
				return nil, err
			}
			for _, listed := range page.Partitions {
				listedStates[listed.Partition], lastListed = listed.State, listed.Partition
			}
			after, hasMore = page.Next, page.Next != ""
		}
		state := cmp.Or(listedStates[name], api.PartitionMissing)
		if hasActiveWant[name] && state != api.PartitionBuilding && state != api.PartitionBuilt {
			state = stateWaiting
		}
		states[index] = state
	}
	return states, nil
}
