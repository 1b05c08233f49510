package machine_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func BenchmarkFetchGroup(b *testing.B) {
	const eventCount, appendsPerEntry = 300_000, 1000
	site, random := machinetest.NewRealm(b, "site", 1), rand.New(rand.NewPCG(1, 2))
	sensors := workload.NewSensorSelector(random, 50_000)
	for range eventCount / appendsPerEntry {
		commands := make([][]byte, appendsPerEntry)
		for index := range commands {
			sensor := int(sensors.Uint64())
			commands[index] = machine.EncodeAppend([]api.StreamAppend{{
				Stream: "site/" + workload.FormatSensorName(sensor), ExpectedVersion: api.AnyVersion,
				Events: []api.NewEvent{workload.NewSensorEvent(random, sensor, machinetest.StartTime)},
			}})
		}
		site.Commit(commands...)
	}
	for _, prefix := range []string{"site/", "site/sensor-0001", "site/sensor-0003", "site/sensor-0010"} {
		b.Run(prefix, func(b *testing.B) {
			request := newFetchRequest(site, 1, eventCount)
			request.Filter.StreamPrefix = prefix
			var buffer []byte
			byteCount := 0
			for b.Loop() {
				for request.First, byteCount = 1, 0; request.First <= request.Last; {
					group, err := site.View().FetchGroup(request, buffer[:0])
					require.NoError(b, err)
					request.First, buffer, byteCount = group.Last+1, group.Data, byteCount+len(group.Data)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/eventCount, "ns/position")
			b.ReportMetric(float64(byteCount)/eventCount, "B/position")
		})
	}
}
