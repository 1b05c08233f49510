package eventlog

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
)

// BenchmarkEncodeSections encodes blocks of sensor events that arrive at 750/s.
func BenchmarkEncodeSections(b *testing.B) {
	random, versions, now := rand.New(rand.NewPCG(1, 2)), map[int]api.Version{}, time.Unix(1_800_000_000, 0)
	selector, blocks := workload.NewSensorSelector(random, 50_000), make([]Block, 64)
	for index := range len(blocks) * blockEvents {
		sensor := int(selector.Uint64())
		now = now.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / 750))
		var view row
		require.NoError(b, view.setEvent(&api.Event{
			NewEvent: workload.NewSensorEvent(random, sensor, now), Stream: "site-01/" + workload.FormatSensorName(sensor),
			Version: versions[sensor], Time: now, EndsAppend: true,
		}))
		versions[sensor]++
		blocks[index/blockEvents].appendRow(&view)
	}
	var encoded []byte
	for b.Loop() {
		encoded = encoded[:0]
		for index := range blocks {
			encoded = encodeSections(encoded, &blocks[index], 0, false, hintNone)
		}
	}
	eventCount := float64(len(blocks) * blockEvents)
	b.ReportMetric(float64(len(encoded))/eventCount, "B/event")
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/eventCount, "ns/event")
}
