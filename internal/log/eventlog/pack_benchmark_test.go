package eventlog

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
	"github.com/kolvana/realmlog/internal/event/workload"
)

var (
	corpusPattern = flag.String("corpora", "", "glob of JSON Lines files that BenchmarkPacking reads besides its generated events")
	codec         = flag.Int("codec", int(LinkCodec), "Codec of BenchmarkPacking")
	laneCount     = flag.Int("lanes", 1, "count of models in BenchmarkPacking")
	runBlocks     = flag.Int("run-blocks", 16, "consecutive blocks of one model in BenchmarkPacking")
)

// encodeCorpus returns the blocks of the events from next, which get UUIDv7 IDs and arrive at 750/s.
func encodeCorpus(b *testing.B, next func(random *rand.Rand, now time.Time) (stream string, _ api.NewEvent, isDone bool)) (headers []Header) {
	random, versions, now := rand.New(rand.NewPCG(1, 2)), map[string]api.Version{}, time.Unix(1_800_000_000, 0)
	var block Block
	for {
		now = now.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / 750))
		stream, source, isDone := next(random, now)
		if isDone {
			return headers
		}
		source.ID = workload.NewUUID(random, 7, now)
		var view row
		require.NoError(b, view.setEvent(&api.Event{NewEvent: source, Stream: "site-01/" + stream, Version: versions[stream], Time: now, EndsAppend: true}))
		versions[stream]++
		if block.appendRow(&view); block.isFullAt(block.Len()) {
			header, err := ParseHeader(encodeBlock(nil, &block, Header{Previous: block.previous, End: block.computeMark(), IsSealed: true}))
			require.NoError(b, err)
			headers, block = append(headers, header), Block{previous: header.End}
		}
	}
}

// BenchmarkPacking measures both ends of a link, and the verification of stored blocks.
func BenchmarkPacking(b *testing.B) {
	b.Run("varied", func(b *testing.B) {
		selector, count := workload.NewSensorSelector(rand.New(rand.NewPCG(3, 4)), 50_000), 0
		measurePacking(b, encodeCorpus(b, func(random *rand.Rand, now time.Time) (string, api.NewEvent, bool) {
			sensor := int(selector.Uint64())
			count++
			return workload.FormatSensorName(sensor), workload.NewVariedEvent(random, sensor, now), count > 200_000
		}))
	})
	paths, err := filepath.Glob(*corpusPattern)
	require.NoError(b, err)
	for _, path := range paths {
		b.Run(strings.TrimSuffix(filepath.Base(path), ".jsonl"), func(b *testing.B) {
			content, err := os.ReadFile(path)
			require.NoError(b, err)
			measurePacking(b, encodeCorpus(b, func(*rand.Rand, time.Time) (string, api.NewEvent, bool) {
				if len(content) == 0 {
					return "", api.NewEvent{}, true
				}
				var line []byte
				line, content, _ = bytes.Cut(content, []byte("\n"))
				stream, source, err := eventjson.DecodeLine(line)
				require.NoError(b, err)
				return stream, source, false
			}))
		})
	}
}

// measurePacking reports the sum of each block's shortest time, which excludes most interference of other processes.
func measurePacking(b *testing.B, headers []Header) {
	eventCount := float64(headers[len(headers)-1].End.Position)
	run := func(name string, newStep func() func(index int) (byteCount int)) {
		b.Run(name, func(b *testing.B) {
			shortest, byteCount := make([]time.Duration, len(headers)), 0
			for b.Loop() {
				step := newStep()
				byteCount = 0
				for index := range headers {
					start := time.Now()
					byteCount += step(index)
					if elapsed := time.Since(start); shortest[index] == 0 || elapsed < shortest[index] {
						shortest[index] = elapsed
					}
				}
			}
			var total time.Duration
			for _, elapsed := range shortest {
				total += elapsed
			}
			b.ReportMetric(float64(total)/eventCount, "ns/event")
			b.ReportMetric(float64(byteCount)/eventCount, "B/event")
		})
	}
	run("Verify", func() func(int) int {
		return func(index int) int {
			require.NoError(b, headers[index].verifySealed(headers[index].Previous))
			return headers[index].Length
		}
	})
	packed := make([][]byte, len(headers))
	newPackStep := func() func(int) int {
		packers := slices.Repeat([]Packer{{Codec: Codec(*codec)}}, *laneCount)
		return func(index int) int {
			var isPacked bool
			var err error
			packed[index], isPacked, err = packers[index / *runBlocks % *laneCount].Pack(packed[index][:0], headers[index])
			require.NoError(b, err)
			if !isPacked {
				return headers[index].Length
			}
			return len(packed[index])
		}
	}
	for index, step := 0, newPackStep(); index < len(headers); index++ {
		step(index)
	}
	run("Pack", newPackStep)
	run("Unpack", func() func(int) int {
		unpackers, raw := slices.Repeat([]Unpacker{{Codec: Codec(*codec)}}, *laneCount), []byte(nil)
		return func(index int) int {
			if len(packed[index]) == 0 {
				return headers[index].Length
			}
			var err error
			raw, err = unpackers[index / *runBlocks % *laneCount].Unpack(raw[:0], packed[index], &Block{previous: headers[index].Previous})
			require.NoError(b, err)
			return len(raw)
		}
	})
}
