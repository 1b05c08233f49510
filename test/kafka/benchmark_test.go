package kafka

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/test/harness"
)

var (
	corpusPath     = flag.String("corpus", "", "JSON Lines with stream, type and data for the benchmarks; empty generates events")
	siteCount      = flag.Int("sites", 8, "sites in the benchmarks")
	siteEventCount = flag.Int("site-events", 1_000_000, "events per site in the benchmarks")
	siteStreams    = flag.Int("site-streams", 2500, "streams per site in the benchmarks")
	hqNodeCount    = flag.Int("hq-nodes", 5, "nodes of headquarters in the benchmarks")
)

const benchmarkInfix = "/bench/"

type corpusRow struct {
	Type string          `json:"type"`
	Data json.RawMessage `json:"data"`
}

// benchmarkData defines the events of each site by their index, so that a reader can verify each one.
type benchmarkData struct {
	rows []corpusRow
	// streamIndexes gives each stream one of the first events. The others have a Zipf distribution.
	streamIndexes []int32
	streamNames   []string
}

func loadBenchmarkData(b *testing.B) *benchmarkData {
	data := new(benchmarkData)
	random := rand.New(rand.NewPCG(1, 1))
	if *corpusPath == "" {
		for index := range 50_000 {
			generated := workload.NewVariedEvent(random, index%100, time.Now())
			data.rows = append(data.rows, corpusRow{generated.Type, generated.Data})
		}
	} else {
		content, err := os.ReadFile(*corpusPath)
		require.NoError(b, err)
		for line := range bytes.Lines(content) {
			var row corpusRow
			require.NoError(b, json.Unmarshal(line, &row))
			data.rows = append(data.rows, row)
		}
	}
	selector := workload.NewSensorSelector(random, *siteStreams)
	for index := range *siteEventCount {
		streamIndex := index
		if index >= *siteStreams {
			streamIndex = int(selector.Uint64())
		}
		data.streamIndexes = append(data.streamIndexes, int32(streamIndex))
	}
	for index := range *siteStreams {
		data.streamNames = append(data.streamNames, fmt.Sprintf("%sdevice-%07d", benchmarkInfix, index))
	}
	return data
}

// appendID appends the ID of the event with index, which is as long as a UUID.
func appendID(buffer []byte, index int) []byte {
	return strconv.AppendInt(append(buffer, "reading-0000000000000000-"...), 10_000_000_000+int64(index), 10)
}

func (d *benchmarkData) fillSite(ctx context.Context, store api.Store, realm string) error {
	const batchEvents = 2000
	for first := 0; first < len(d.streamIndexes); first += batchEvents {
		var parts []api.StreamAppend
		partIndexes := map[int32]int{}
		for index := first; index < min(first+batchEvents, len(d.streamIndexes)); index++ {
			streamIndex, row := d.streamIndexes[index], &d.rows[index%len(d.rows)]
			if _, exists := partIndexes[streamIndex]; !exists {
				partIndexes[streamIndex] = len(parts)
				parts = append(parts, api.StreamAppend{Stream: realm + d.streamNames[streamIndex], ExpectedVersion: api.AnyVersion})
			}
			part := &parts[partIndexes[streamIndex]]
			part.Events = append(part.Events, api.NewEvent{ID: string(appendID(nil, index)), Type: row.Type, Data: row.Data})
		}
		if _, err := store.Append(ctx, parts...); err != nil {
			return err
		}
	}
	return nil
}

// verifyEvent returns the index of the event with id, or an error if its other fields differ from those that were appended.
func verifyEvent[Text string | []byte](d *benchmarkData, stream, id, eventType Text, data []byte) (index int, _ error) {
	for _, digit := range []byte(id[len(id)-10:]) {
		index = index*10 + int(digit-'0')
	}
	name, row := d.streamNames[d.streamIndexes[index]], &d.rows[index%len(d.rows)]
	if string(stream[len(stream)-len(name):]) != name || string(eventType) != row.Type || !bytes.Equal(data, row.Data) {
		return 0, fmt.Errorf("event %s of stream %s differs from the appended one", id, stream)
	}
	return index, nil
}

func startBenchmarkFleet(b *testing.B) (*harness.Fleet, *benchmarkData) {
	data := loadBenchmarkData(b)
	local := harness.Start(b, harness.Options{Shape: harness.Shape{Sites: *siteCount, Nodes: 1, HQNodes: *hqNodeCount}, Kafka: true, HQExports: []string{}})
	var fills errgroup.Group
	for _, realm := range local.Realms() {
		if store := local.NewClient(realm.Name); realm.Name != "hq" {
			fills.Go(func() error { return data.fillSite(b.Context(), store, realm.Name) })
		}
	}
	require.NoError(b, fills.Wait())
	for _, realm := range local.Realms() {
		if realm.Name != "hq" {
			local.WaitForMirror("hq", realm.Name)
		}
	}
	for _, name := range local.ListNodeNames("hq") {
		local.WaitForStatus(name, func(status api.Status) bool {
			unindexedCount := uint64(0)
			for _, mirror := range status.Mirrors {
				unindexedCount += mirror.UnindexedEvents
			}
			return unindexedCount == 0
		})
	}
	return local, data
}

// consumption verifies that consumers receive each event of each partition once, in the order of the offsets.
type consumption struct {
	data *benchmarkData
	// nextOffsets and isReceived are by partition. Only the owner of a partition uses its items.
	nextOffsets    []int64
	isReceived     [][]bool
	remainingCount atomic.Int64
	// startedAt is the time at which the first consumer got its partitions.
	startedAt atomic.Pointer[time.Time]
}

func (c *consumption) verifyRecords(partition kgo.FetchTopicPartition) error {
	receivedCount := int64(0)
	nextOffset := c.nextOffsets[partition.Partition]
	for _, record := range partition.Records {
		if record.Offset != nextOffset && partition.Partition > 0 {
			return fmt.Errorf("partition %d has offset %d, expected %d", partition.Partition, record.Offset, nextOffset)
		}
		nextOffset++
		if !bytes.Contains(record.Key, []byte(benchmarkInfix)) {
			continue
		}
		index, err := verifyEvent(c.data, record.Key, record.Headers[0].Value, record.Headers[1].Value, record.Value)
		if err != nil {
			return err
		}
		if c.isReceived[partition.Partition][index] {
			return fmt.Errorf("partition %d repeats event %d", partition.Partition, index)
		}
		c.isReceived[partition.Partition][index] = true
		receivedCount++
	}
	c.nextOffsets[partition.Partition] = nextOffset
	c.remainingCount.Add(-receivedCount)
	return partition.Err
}

func (c *consumption) runConsumer(ctx context.Context, consumer *kgo.Client) (err error) {
	for c.remainingCount.Load() > 0 && err == nil {
		fetches := consumer.PollFetches(ctx)
		if ctx.Err() != nil {
			break
		}
		fetches.EachPartition(func(partition kgo.FetchTopicPartition) {
			if err == nil {
				err = c.verifyRecords(partition)
			}
		})
	}
	return err
}

// measureGroup returns the events per second of a new group, from its first assignment on.
func measureGroup(b *testing.B, local *harness.Fleet, data *benchmarkData, memberCount int) float64 {
	eventCount := *siteCount * *siteEventCount
	c := &consumption{data: data, nextOffsets: make([]int64, *siteCount+1)}
	c.remainingCount.Store(int64(eventCount))
	for range c.nextOffsets {
		c.isReceived = append(c.isReceived, make([]bool, *siteEventCount))
	}
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var members errgroup.Group
	group := fmt.Sprint("benchmark-", rand.Uint64())
	for range memberCount {
		consumer, err := kgo.NewClient(kgo.SeedBrokers(local.Node("hq-1").KafkaAddress), kgo.ConsumerGroup(group), kgo.ConsumeTopics(allTopic),
			kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) {
				c.startedAt.CompareAndSwap(nil, new(time.Now()))
			}))
		require.NoError(b, err)
		defer consumer.Close()
		members.Go(func() error {
			defer cancel()
			return c.runConsumer(ctx, consumer)
		})
	}
	require.NoError(b, members.Wait())
	require.Zero(b, c.remainingCount.Load())
	return float64(eventCount) / time.Since(*c.startedAt.Load()).Seconds()
}

// measureLatest returns the time for the last events of all streams.
func measureLatest(b *testing.B, store api.LatestReader, data *benchmarkData) time.Duration {
	lastIndexes := make([]int, *siteStreams)
	for index, streamIndex := range data.streamIndexes {
		lastIndexes[streamIndex] = index
	}
	start := time.Now()
	streamCount, previous := 0, ""
	for page, err := range api.ReadLatestPages(b.Context(), store, api.ReadLatestRequest{StreamPrefix: "site-*" + benchmarkInfix}) {
		require.NoError(b, err)
		for _, last := range page.Events {
			index, err := verifyEvent(data, last.Stream, last.ID, last.Type, last.Data)
			if err != nil || index != lastIndexes[streamCount%*siteStreams] || strings.Compare(last.Stream, previous) <= 0 {
				b.Fatalf("stream %d is %s with event %s: %v", streamCount, last.Stream, last.ID, err)
			}
			previous = last.Stream
			streamCount++
		}
	}
	require.Equal(b, *siteCount**siteStreams, streamCount)
	return time.Since(start)
}

// BenchmarkReaders reads the mirrors of headquarters with default settings. Run it with -benchtime 1x.
func BenchmarkReaders(b *testing.B) {
	local, data := startBenchmarkFleet(b)
	for _, memberCount := range []int{1, 8} {
		b.Run(fmt.Sprint("consumers=", memberCount), func(b *testing.B) {
			b.ReportMetric(measureGroup(b, local, data, memberCount), "events/s")
		})
	}
	b.Run("latest", func(b *testing.B) {
		b.ReportMetric(measureLatest(b, local.NewClient("hq"), data).Seconds()*1000, "ms")
	})
}
