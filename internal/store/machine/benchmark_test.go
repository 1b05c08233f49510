package machine_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// openOnDisk returns a node with the default resources and background index maintenance.
func openOnDisk(b *testing.B) *machinetest.Node {
	resources := indexedlog.NewResources(indexedlog.ResourceOptions{EncodeInBackground: true})
	node := machinetest.Open(b, machine.Config{FS: &vfs.OS{}, Directory: b.TempDir(), Realm: ownRealm, Resources: resources})
	ctx, cancel := context.WithCancel(b.Context())
	var maintenance sync.WaitGroup
	maintenance.Go(func() { _ = resources.Run(ctx) })
	b.Cleanup(maintenance.Wait)
	b.Cleanup(cancel)
	return node
}

// BenchmarkApply measures one conditional append of a sensor event, including the event log and its indexes.
func BenchmarkApply(b *testing.B) {
	for _, batchSize := range []int{1, 256} {
		for _, isProposer := range []bool{false, true} {
			b.Run(fmt.Sprintf("batch=%d/proposer=%t", batchSize, isProposer), func(b *testing.B) {
				node, entries := openOnDisk(b), generateEntries(b.N, batchSize, isProposer)
				b.ReportAllocs()
				b.ResetTimer()
				for index := range entries {
					if err := node.Apply(entries[index : index+1]); err != nil {
						b.Fatal(err)
					}
				}
				b.StopTimer()
				require.EqualValues(b, b.N+1, node.View().Position())
			})
		}
	}
}

func generateEntries(appendCount, batchSize int, isProposer bool) (entries []core.Entry) {
	random := rand.New(rand.NewPCG(1, 0))
	selector, versions := workload.NewSensorSelector(random, 50_000), map[int]api.Version{}
	for index := range appendCount {
		if index%batchSize == 0 {
			entries = append(entries, core.Entry{RealmID: "id", Time: machinetest.StartTime})
		}
		sensor, entry := int(selector.Uint64()), &entries[len(entries)-1]
		command := machine.EncodeAppend([]api.StreamAppend{{
			Stream: "hq/" + workload.FormatSensorName(sensor), ExpectedVersion: versions[sensor] - 1,
			Events: []api.NewEvent{workload.NewSensorEvent(random, sensor, entry.Time)},
		}})
		versions[sensor]++
		entry.Commands = append(entry.Commands, command)
		if isProposer {
			entry.Proposals = append(entry.Proposals, machine.NewProposal(command, func([]api.AppendResult, error) {}))
		}
	}
	return entries
}

// BenchmarkMergedReplay replays 40 origins, each of which advanced by 37 events in each of 1,000 watermark commands.
func BenchmarkMergedReplay(b *testing.B) {
	const originCount, runLength, roundCount = 40, 37, 1000
	hq, rounds := openOnDisk(b), make([][]machine.Watermark, roundCount)
	for number := range originCount {
		site := machinetest.NewRealm(b, fmt.Sprintf("site-%02d", number), runLength*roundCount)
		hq.Receive(site, runLength*roundCount)
		var state machine.Origin
		for round := range rounds {
			rounds[round] = append(rounds[round], site.NewWatermark(state, state.Watermark.Position+runLength))
			state.Watermark = rounds[round][number].Mark
		}
	}
	for _, watermarks := range rounds {
		hq.Commit(machine.EncodeWatermarks(watermarks))
	}
	for _, variant := range []struct {
		name       string
		filter     api.Filter
		eventCount int
	}{
		{"all", api.Filter{}, originCount*runLength*roundCount + 1},
		{"one stream", api.Filter{StreamPrefix: "site-07/sensor-3"}, runLength * roundCount / 10},
		{"rare type", api.Filter{Types: []string{"RealmCreated"}}, originCount + 1},
	} {
		b.Run(variant.name, func(b *testing.B) {
			for b.Loop() {
				require.Equal(b, variant.eventCount, countEvents(b, hq.View(), variant.filter))
			}
			b.ReportMetric(float64(b.N*variant.eventCount)/b.Elapsed().Seconds(), "events/s")
		})
	}
}

func countEvents(b *testing.B, view *machine.View, filter api.Filter) (eventCount int) {
	for page := (api.EventPage{}); !page.End; eventCount += len(page.Events) {
		var err error
		page, err = view.ReadEvents(api.ReadEventsRequest{After: page.Cursor, Filter: filter, Limit: api.MaxPageEvents})
		require.NoError(b, err)
	}
	return eventCount
}
