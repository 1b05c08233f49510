package export_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// BenchmarkOneSecondOfHeadquarters measures the work of all nodes together for 200 sites and 10,000 own
// events, of which each site receives four. Each site also ships 150 events that the planner examines.
func BenchmarkOneSecondOfHeadquarters(b *testing.B) {
	const siteCount, batchesPerSecond, plansPerBatch = 200, 4, 3
	hq := newOrigin(b, machine.Config{Resources: indexedlog.NewResources(indexedlog.ResourceOptions{})})
	hq.electLeader("hq/prices/", "hq/inbox/{realm}/")
	var sites []*receiver
	var filters []transfer.Filter
	for index := range siteCount {
		site := hq.newReceiver(machine.Config{Realm: fmt.Sprint("site-", index)}, "id")
		site.catchUp()
		source, err := site.resolveSource("hq")
		require.NoError(b, err)
		sites, filters = append(sites, site), append(filters, source.NewFilter(&transfer.Subscriber{ID: "id"}, event.Mark{}))
	}
	var filterTime, planTime time.Duration
	var buffer []byte
	for b.Loop() {
		for range batchesPerSecond {
			positions := eventlog.Range{First: hq.View().Position() + 1}
			hq.appendEvents("hq/employee/", 10_000/batchesPerSecond-siteCount)
			for _, site := range sites {
				hq.appendEvents("hq/inbox/"+site.Realm+"/", 1)
				site.AppendEvents("event", 150/batchesPerSecond)
				hq.Mirror(site.Node, site.View().Position())
			}
			positions.Last = hq.View().Position()
			start := time.Now()
			for _, filter := range filters {
				_, err := filter.FindVerbatimEnd(positions.Last)
				require.NoError(b, err)
				result, err := filter.Scan(positions)
				require.True(b, err == nil && result.HasEvents && result.Next > positions.Last)
				buffer, err = filter.Flush(buffer[:0])
				require.NoError(b, err)
			}
			filterTime += time.Since(start)
			start = time.Now()
			for range plansPerBatch {
				require.Empty(b, hq.planAppend())
			}
			planTime += time.Since(start)
		}
	}
	b.ReportMetric(filterTime.Seconds()*1000/float64(b.N), "filter-ms/op")
	b.ReportMetric(planTime.Seconds()*1000/float64(b.N), "plan-ms/op")
}

// BenchmarkPlaceholders measures a site's cost of a long run of hidden events, with indexing.
func BenchmarkPlaceholders(b *testing.B) {
	const gapLength = 1 << 16
	events, err := indexedlog.Open(new(vfs.OS), b.TempDir(), indexedlog.Options{})
	require.NoError(b, err)
	var batch eventlog.Batch
	require.NoError(b, batch.Add(&api.Event{Version: gapLength, Time: time.Now(), EndsAppend: true}))
	log, raw := export.NewLog("hq", events), batch.Encode(nil)
	for b.Loop() {
		require.NoError(b, log.AppendFiltered(raw))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(events.End()), "ns/event")
	require.NoError(b, events.Close())
}
