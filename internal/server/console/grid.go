package console

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/url"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	maxGridColumns     = 36
	maxFutureColumns   = 12
	maxZoneOffset      = 14 * time.Hour
	maxGridCells       = 20_000
	maxConcurrentReads = 8
	realmsPerGrid      = 50
	// stateWaiting is a partition that has an active want and no live run.
	stateWaiting api.PartitionState = "waiting"
	// stateBlocked is a missing partition whose last want has failed, usually because of an input.
	stateBlocked api.PartitionState = "blocked"
)

// grid has the states of the last partitions of each dataset, and of those with an active want, by realm and path.
type grid struct {
	Datasets []*dataset `json:"datasets"`
	// Truncated is true if datasets were omitted.
	Truncated bool `json:"truncated"`
	// Summary describes the other realms of this page. Behind has those whose mirrors may lack partitions.
	Summary *fleetSummary `json:"summary,omitempty"`
	Behind  []remoteRealm `json:"behind,omitempty"`
	Next    string        `json:"next,omitempty"`
}

// dataset has the partitions REALM/PrefixCOLUMN.
type dataset struct {
	Prefix  string   `json:"prefix"`
	Realms  []string `json:"realms"`
	Columns []string `json:"columns"`
	// States is indexed like Realms, then like Columns.
	States [][]api.PartitionState `json:"states"`
}

// readGrid reads the paths that start with the parameter prefix, in the realm of the parameter realm.
// Without that, it reads the local realm and the readable ones of one page, which follows the realm of the parameter after.
func (c Config) readGrid(ctx context.Context, parameters url.Values) (grid, error) {
	request, selectedRealm := api.StatusRequest{Health: api.HealthOmitted, After: parameters.Get("after"), Limit: realmsPerGrid}, parameters.Get("realm")
	if selectedRealm != "" {
		request = api.StatusRequest{Health: api.HealthOmitted, Realms: []string{selectedRealm}}
	}
	status, err := api.ReadStatus(ctx, c.Store, request)
	if err != nil {
		return grid{}, err
	}
	found, err := c.findPartitions(ctx, status, selectedRealm, parameters.Get("prefix"))
	if err != nil {
		return grid{}, err
	}
	result := arrangeGrid(slices.Collect(maps.Keys(found.wantStates)), time.Now())
	result.Truncated, result.Next = result.Truncated || found.isTruncated, status.NextAfter
	remotes := listRemoteRealms(status, time.Now())
	result.Summary = new(summarizeFleet(remotes, status.Realm))
	result.Behind = slices.DeleteFunc(remotes, func(remote remoteRealm) bool { return !remote.isBehind() })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, set := range result.Datasets {
		set.States = make([][]api.PartitionState, len(set.Realms))
		for rowIndex, owner := range set.Realms {
			group.Go(func() (err error) {
				set.States[rowIndex], err = c.readRow(ctx, owner+"/"+set.Prefix, set.Columns, found.wantStates)
				return err
			})
		}
	}
	return result, group.Wait()
}

// arrangeGrid groups partitions by their paths up to the last slash. It leaves dataset.States empty.
func arrangeGrid(partitions []string, now time.Time) grid {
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
		set.Realms, set.Columns = sortUnique(set.Realms), selectColumns(sortUnique(set.Columns), now)
		if cellCount += len(set.Realms) * len(set.Columns); cellCount > maxGridCells {
			result.Truncated = true
			break
		}
		result.Datasets = append(result.Datasets, set)
	}
	return result
}

// selectColumns returns the last of the sorted columns. Those of days that have begun in no time zone at now
// take at most maxFutureColumns from the others, and no gap is filled before them.
func selectColumns(columns []string, now time.Time) []string {
	futureIndex := slices.IndexFunc(columns, func(column string) bool {
		day, err := time.Parse(time.DateOnly, column[:min(len(column), len(time.DateOnly))])
		return err == nil && day.After(now.Add(maxZoneOffset))
	})
	var future []string
	if futureIndex > 0 {
		columns, future = slices.Clip(columns[:futureIndex]), columns[futureIndex:]
	}
	columns = addMissingTimes(columns)
	future = future[:min(len(future), max(maxFutureColumns, maxGridColumns-len(columns)))]
	columns = slices.Concat(columns, future)
	return columns[max(0, len(columns)-maxGridColumns):]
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
func (c Config) readRow(ctx context.Context, prefix string, columns []string, wantStates map[string]api.PartitionState) ([]api.PartitionState, error) {
	states := make([]api.PartitionState, len(columns))
	listedStates, lastListed, hasMore := map[string]api.PartitionState{}, "", true
	for index, column := range columns {
		name := prefix + column
		for after := orchestrator.FormatPartitionToken(name); hasMore && lastListed < name; {
			page, err := c.Builds.ListPartitions(ctx, api.BuildListRequest{Realm: partition.Realm(name), PartitionPrefix: prefix, After: after, Limit: len(columns) - index})
			if err != nil {
				return nil, err
			}
			for _, listed := range page.Partitions {
				listedStates[listed.Partition], lastListed = listed.State, listed.Partition
			}
			after, hasMore = page.Next, page.Next != ""
		}
		state := cmp.Or(listedStates[name], api.PartitionMissing)
		if wantState := wantStates[name]; wantState == stateWaiting && state != api.PartitionBuilding && state != api.PartitionBuilt ||
			wantState == stateBlocked && state == api.PartitionMissing {
			state = wantState
		}
		states[index] = state
	}
	return states, nil
}
