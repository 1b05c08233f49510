package interfaces

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

var (
	cellPattern      = flag.String("cells", "", "measure only the cells whose DATA/OPERATION/INTERFACE matches this `regexp`")
	profileDirectory = flag.String("node-profiles", "", "write a CPU profile of the leader for each cell to this `directory`")
	cellDuration     = flag.Duration("cell-duration", 500*time.Millisecond, "how long a cell starts new calls")
)

// dataSet is the history of one fleet. The stream of sensor 0 is the hot one.
type dataSet struct {
	name string
	// With sites, they share the events, and HQ reads their mirrors.
	siteCount, eventCount, writerCount int
	// payloadBytes selects incompressible payloads of that size; 0 selects sensor readings.
	payloadBytes int
	// hasColdStreams gives all but every tenth event its own stream, instead of a Zipf distribution.
	hasColdStreams bool
	operations     string
}

var dataSets = []dataSet{
	{name: "sensor", eventCount: 1_000_000, writerCount: 1000, operations: "replay|prefix|type|hot-stream|cold-streams|append|append-hot|subscribers"},
	{name: "4-sites", eventCount: 1_000_000, siteCount: 4, operations: "merged|type"},
	{name: "100B", eventCount: 2_240_000, writerCount: 1000, payloadBytes: 100, hasColdStreams: true, operations: "replay|cold-streams|append"},
	{name: "10KiB", eventCount: 16_000, writerCount: 100, payloadBytes: 10 << 10, operations: "replay|hot-stream|append"},
	{name: "1MiB", eventCount: 160, writerCount: 8, payloadBytes: 1 << 20, operations: "replay|hot-stream|append"},
}

const matrixLegend = `Cells: events/s (µs of the leader's CPU per event), and the p99 latency in ms of concurrent calls or deliveries.
cold-streams counts whole streams read by 64 callers. The CLI appends by importing a file.
1,000 subscribers (100 for kurrent, which has one message per event) follow 750 events/s.`

// BenchmarkInterfaces prints a table of each operation through each interface, on five nodes.
func BenchmarkInterfaces(b *testing.B) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\t%s\n", strings.Join(interfaceNames, "\t"))
	for _, data := range dataSets {
		b.Run(data.name, func(b *testing.B) {
			getRealm := sync.OnceValue(func() *benchmarkRealm { return startBenchmarkRealm(b, data) })
			for operation := range strings.SplitSeq(data.operations, "|") {
				if cells := measureRow(data, operation, getRealm); strings.Trim(cells, "\t") != "" {
					fmt.Fprintf(table, "%s/%s%s\n", data.name, operation, cells)
				}
			}
		})
	}
	fmt.Println(matrixLegend)
	require.NoError(b, table.Flush())
}

func measureRow(data dataSet, operation string, getRealm func() *benchmarkRealm) (cells string) {
	for _, name := range interfaceNames {
		if cells += "\t"; regexp.MustCompile(*cellPattern).MatchString(data.name + "/" + operation + "/" + name) {
			cells += getRealm().measureOperation(operation, getRealm().drivers[name])
		}
	}
	return cells
}

// idSet identifies a set of events by their IDs.
type idSet struct{ count, hashSum uint64 }

func (s *idSet) addID(id string) { s.count, s.hashSum = s.count+1, s.hashSum+xxh3.HashString(id) }

// benchmarkRealm is HQ, used through its leader.
type benchmarkRealm struct {
	dataSet
	b       *testing.B
	local   *harness.Fleet
	leader  *fleet.Node
	drivers map[string]driver
	// The expected results of reads. sensors is indexed by sensor number.
	all, alarms, prefixed idSet
	sensors               []idSet
}

const (
	zipfStreamCount = 50_000
	// One event in alarmInterval has alarmType.
	alarmType, alarmInterval = "Alarm", 100
)

// selectedPrefix matches the streams of sensors 100 to 199.
var selectedPrefix = strings.TrimSuffix(formatSensorStream("hq", 100), "00")

func formatSensorStream(realm string, sensor int) string {
	return realm + "/" + workload.FormatSensorName(sensor)
}

func startBenchmarkRealm(b *testing.B, data dataSet) *benchmarkRealm {
	local := harness.Start(b, harness.Options{Shape: harness.Shape{HQNodes: 5, Sites: data.siteCount, Nodes: 1}})
	r := &benchmarkRealm{dataSet: data, b: b, local: local, sensors: make([]idSet, max(zipfStreamCount, data.eventCount))}
	for _, realm := range local.Realms() {
		if data.siteCount == 0 {
			r.fillRealm(realm.Name, data.eventCount)
		} else if realm.Name != "hq" {
			r.fillRealm(realm.Name, data.eventCount/data.siteCount)
			local.WaitForMirror("hq", realm.Name)
		}
	}
	r.leader = local.WaitForLeader("hq")
	r.drivers = connectDrivers(b, local, r.leader)
	return r
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), 0)) }

func (d dataSet) newEvent(random *rand.Rand, sensor int) api.NewEvent {
	event := workload.NewSensorEvent(random, sensor, time.Now())
	if d.payloadBytes > 0 {
		payload := make([]byte, 0, d.payloadBytes+8)
		for len(payload) < d.payloadBytes {
			payload = binary.LittleEndian.AppendUint64(payload, random.Uint64())
		}
		event.Data, event.Binary = payload[:d.payloadBytes], true
	}
	return event
}

func (r *benchmarkRealm) fillRealm(realm string, eventCount int) {
	store, random := r.local.NewClient(realm), newRandom()
	selector := workload.NewSensorSelector(random, zipfStreamCount)
	batchEvents := min(2000, (4<<20)/max(1, r.payloadBytes))
	var group errgroup.Group
	group.SetLimit(4)
	for start := 0; start < eventCount; start += batchEvents {
		batch := map[string][]api.NewEvent{}
		for index := start; index < min(eventCount, start+batchEvents); index++ {
			sensor := int(selector.Uint64())
			if r.hasColdStreams {
				sensor = index * min(1, index%10)
			}
			stream, event := formatSensorStream(realm, sensor), r.newEvent(random, sensor)
			if index%alarmInterval == 0 {
				event.Type = alarmType
			}
			r.recordEvent(stream, sensor, event)
			batch[stream] = append(batch[stream], event)
		}
		group.Go(func() error { return appendBatch(r.b.Context(), store, batch) })
	}
	require.NoError(r.b, group.Wait())
}

func (r *benchmarkRealm) recordEvent(stream string, sensor int, event api.NewEvent) {
	r.all.addID(event.ID)
	r.sensors[sensor].addID(event.ID)
	if event.Type == alarmType {
		r.alarms.addID(event.ID)
	}
	if strings.HasPrefix(stream, selectedPrefix) {
		r.prefixed.addID(event.ID)
	}
}

func appendBatch(ctx context.Context, store api.Store, batch map[string][]api.NewEvent) error {
	var appends []api.StreamAppend
	for stream, events := range batch {
		appends = append(appends, api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: events})
	}
	_, err := store.Append(ctx, appends...)
	return err
}
