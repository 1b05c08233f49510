package linkcodec_test

import (
	"bytes"
	"encoding/base64"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/log/linkcodec"
)

var updatesTestdata = flag.Bool("update", false, "rewrite testdata/version3")

var startTime = time.Date(2027, 1, 8, 9, 0, 0, 0, time.UTC)

// unusualLeaves are spellings that a parser could normalize.
var unusualLeaves = strings.Split(`0|-0|-0.0|0.00|007|-007.50|1.|.5|1e5|1.5E-07|+3|1000000|9223372036854775807|-9223372036854775808|`+
	`922337203685477579.9|0.000000000000000000001|0.30000000000000004|00000000000000000000001|99999999999999999999|true|null|""|"|"\""|"\\"|"\u00e9é"|"-5"|"5-"|`+
	`"2027-01-08T09:00:00Z"|"2027-01-08 09:00:00.120+01:00"|"2027-02-30T09:00:00Z"|"2016-12-31T23:59:60Z"|"1969-12-31T23:59:59.5Z"|`+
	`"9999-12-31T23:59:59.9999999999Z"|"-2027-01-08T09:00:00"|"deadbeef"|"DEADBEEF00"|"01a2f487-b98b-729b-a01a-cb90d00dea40"|`+
	`"ffffffff-ffff-7fff-ffff-ffffffffffff"|"see 01a2f487-b98b-729b-a01a-cb90d00dea40 and deadbeef, 0123456789abcdef0"|"v1.2.3"|"a:b"|`+
	`"2027-01-08"|"2027/01/08 09:00"|"2027-01-08T09"|"2027-01-08T0x:00"|"0x1f"|"0xDEADBEEF"|"0x"|"#a0b1c2"|"a4:0c:11:22:33:4f"|"A4-0C"|"1e"|"12345678"|"aB34cD78"|`+
	`"00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"|"id-01A2F487-B98B-429B-A01A-CB90D00DEA40!"|"01a2f487-b98b-429b-001a-cb90d00dea40"|`+"\x01|\"\xff\"|a\x001|1\x00a", "|")

func generateVariedEvents(count int) []api.Event {
	random := rand.New(rand.NewPCG(1, 2))
	selector, versions := workload.NewSensorSelector(random, 5000), map[int]api.Version{}
	events := make([]api.Event, count)
	for index := range events {
		sensor, now := int(selector.Uint64()), startTime.Add(time.Duration(index)*time.Millisecond)
		events[index] = api.Event{NewEvent: workload.NewVariedEvent(random, sensor, now), Stream: "site/" + workload.FormatSensorName(sensor), Version: versions[sensor], Time: now, EndsAppend: true}
		events[index].ID = workload.NewUUID(random, 7, now)
		versions[sensor]++
	}
	return events
}

func generateEvents(count int, generateData func(random *rand.Rand, index int) string) []api.Event {
	random, events := rand.New(rand.NewPCG(3, 4)), make([]api.Event, count)
	for index := range events {
		events[index] = api.Event{NewEvent: api.NewEvent{Type: "T", Data: []byte(generateData(random, index))}, Stream: fmt.Sprint("site/", index%8), Version: api.Version(index / 8), Time: startTime}
	}
	return events
}

func appendEvent(buffer []byte, e *api.Event) []byte {
	buffer = event.EncodeAppends(buffer, []api.StreamAppend{{Stream: e.Stream, ExpectedVersion: e.Version, Events: []api.NewEvent{e.NewEvent}}})
	return fmt.Append(buffer, e.Time.UnixMicro(), e.EndsAppend)
}

type codecPair struct {
	encoder linkcodec.Encoder
	decoder linkcodec.Decoder
}

// requireRoundTrip returns the encoded size. It overwrites all buffers after each batch, so neither model may refer to them.
func (p *codecPair) requireRoundTrip(t require.TestingT, events []api.Event, batchEvents int) (byteCount int) {
	for batch := range slices.Chunk(events, batchEvents) {
		input := slices.Clone(batch)
		for index := range input {
			input[index].Data = bytes.Clone(input[index].Data)
		}
		encoded, decoded := p.encoder.Encode(nil, input), make([]api.Event, len(batch))
		arena, err := p.decoder.Decode(encoded, decoded, nil)
		require.NoError(t, err)
		for index := range batch {
			if !bytes.Equal(appendEvent(nil, &batch[index]), appendEvent(nil, &decoded[index])) {
				require.Failf(t, "decoded event differs", "expected %q, actual %q", appendEvent(nil, &batch[index]), appendEvent(nil, &decoded[index]))
			}
			clear(input[index].Data)
		}
		byteCount += len(encoded)
		clear(arena)
		clear(encoded)
	}
	return byteCount
}

func TestSizeHardlyDependsOnTheBatchLength(t *testing.T) {
	events := generateVariedEvents(6000)
	backlogBytes, liveBytes := new(codecPair).requireRoundTrip(t, events, 512), new(codecPair).requireRoundTrip(t, events, 12)
	require.Less(t, backlogBytes, 24*len(events))
	require.Less(t, liveBytes, backlogBytes+len(events)/2)
}

func TestStructuresCostLittleMoreThanTheirEntropy(t *testing.T) {
	var levels [8]int
	var lastID uint64
	for name, test := range map[string]struct {
		entropyBits  float64
		generateData func(random *rand.Rand, index int) string
	}{
		"level of each stream": {2, func(random *rand.Rand, index int) string {
			levels[index%8] += random.IntN(4)
			return fmt.Sprintf(`{"level":%g}`, float64(1_000_000*(index%8)+levels[index%8])/100)
		}},
		"periodic timestamp": {0, func(_ *rand.Rand, index int) string {
			return startTime.Add(time.Duration(index) * 1250 * time.Millisecond).Format(`{"at": "` + time.RFC3339Nano + `"}`)
		}},
		"fields that follow from a code": {5, func(random *rand.Rand, _ int) string {
			code := random.IntN(32)
			return fmt.Sprintf(`{"code":"A%d","name":"item %c","price":%d}`, code, 'À'+code, xxh3.HashString(fmt.Sprint(code))%10_000)
		}},
		"quoted identifier": {64, func(random *rand.Rand, _ int) string {
			parentID := lastID
			lastID = random.Uint64()
			return fmt.Sprintf(`{"id":"%016x","cause":"%016x","text":"started %016[1]x"}`, lastID, parentID)
		}},
		"array of varying length": {2 + 2.5*4, func(random *rand.Rand, _ int) string {
			items := make([]string, 1+random.IntN(4))
			for index := range items {
				items[index] = fmt.Sprintf(`{"a":%d,"tags":[%s]}`, random.IntN(4), strings.Repeat(`"x",`, random.IntN(4))+`"x"`)
			}
			return `{"items":[` + strings.Join(items, ",") + `],"end":true}`
		}},
		"short hexadecimal fields": {16 + 24 + 16, func(random *rand.Rand, _ int) string {
			return fmt.Sprintf(`{"a":"%04x","b":"0x%06X","c":"%02x:%02x"}`, random.IntN(1<<16), random.IntN(1<<24), random.IntN(256), random.IntN(256))
		}},
		"multiples of 60": {3, func(random *rand.Rand, _ int) string { return fmt.Sprintf(`{"seconds":%d}`, 60*random.IntN(8)) }},
		"UUIDv4":          {122, func(random *rand.Rand, _ int) string { return `["` + workload.NewUUID(random, 4, startTime) + `"]` }},
		"UUIDv7":          {74, func(random *rand.Rand, _ int) string { return `["` + workload.NewUUID(random, 7, startTime) + `"]` }},
	} {
		t.Run(name, func(t *testing.T) {
			const learningCount, measuredCount = 2000, 4000
			events, pair := generateEvents(learningCount+measuredCount, test.generateData), new(codecPair)
			pair.requireRoundTrip(t, events[:learningCount], 512)
			bitsPerEvent := 8 * float64(pair.requireRoundTrip(t, events[learningCount:], 512)) / measuredCount
			require.Less(t, bitsPerEvent, test.entropyBits+2.5)
		})
	}
}

func TestRoundTripOfArbitraryEvents(t *testing.T) {
	leaf := rapid.OneOf(rapid.SampledFrom(unusualLeaves), rapid.StringMatching(`-?[0-9]{1,12}0{0,8}(\.[0-9]{0,12}0{0,8})?`), rapid.StringMatching(`"[a-f0-9 -]{0,70}"`), rapid.String())
	payload := rapid.Custom(func(t *rapid.T) (data []byte) {
		for _, text := range rapid.SliceOfN(leaf, 0, 8).Draw(t, "leaves") {
			data = append(append(data, rapid.SampledFrom([]string{`{"a":`, `,"b" : `, ",", ",", "[", "[{", "]", "}", "]}", "\n"}).Draw(t, "punctuation")...), text...)
		}
		return data
	})
	arbitraryEvent := rapid.Custom(func(t *rapid.T) api.Event {
		return api.Event{
			NewEvent: api.NewEvent{
				ID: leaf.Draw(t, "id"), Type: rapid.SampledFrom([]string{"A", "B", ""}).Draw(t, "type"), Data: payload.Draw(t, "data"),
				Metadata: payload.Draw(t, "metadata"), Binary: rapid.Bool().Draw(t, "binary"), Seal: rapid.Bool().Draw(t, "seal"),
			},
			Stream: leaf.Draw(t, "stream"), Version: api.Version(rapid.Int64().Draw(t, "version")),
			Time: time.UnixMicro(rapid.Int64().Draw(t, "time")), EndsAppend: rapid.Bool().Draw(t, "endsAppend"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		events := rapid.SliceOfN(arbitraryEvent, 1, 60).Draw(t, "events")
		new(codecPair).requireRoundTrip(t, slices.Repeat(events, 5), rapid.IntRange(1, 50).Draw(t, "batchEvents"))
	})
}

// Long sequences reach what a model decides only after hundreds of values: bases, units, precisions, predictions and dropped text.
func TestRoundTripOfColumnsThatChangeTheirKind(t *testing.T) {
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 5))
		columns := make([]func() string, 12)
		events := generateEvents(3000, func(_ *rand.Rand, _ int) string {
			var data strings.Builder
			for index := range columns {
				if columns[index] == nil || random.IntN(200) == 0 {
					columns[index] = drawLeafGenerator(random)
				}
				fmt.Fprintf(&data, `"c%d":%s,"a%[1]d":[%[3]s],`, index, columns[index](), strings.Repeat(columns[index]()+",", random.IntN(3)))
			}
			return "{" + data.String() + "}"
		})
		for index := range events {
			events[index].ID, events[index].Type = columns[index%2](), fmt.Sprint(random.IntN(3))
		}
		new(codecPair).requireRoundTrip(t, events, 1+random.IntN(100))
	}
}

func drawLeafGenerator(random *rand.Rand) func() string {
	level, unit, width, kind := random.Int64()>>random.IntN(63), 1+random.Int64N(1<<random.IntN(62)), random.IntN(20), random.IntN(9)
	return func() string {
		level += unit * (random.Int64N(7) - 3)
		switch kind {
		case 0:
			return fmt.Sprint(level)
		case 1:
			return fmt.Sprintf(`"n-%0*d"`, width, level)
		case 2:
			return fmt.Sprintf("%.*f", width, float64(level)/1e6)
		case 3:
			return fmt.Sprint(float64(level) / math.Pow10(width))
		case 4:
			return time.Unix(0, level).UTC().Format(`"` + time.RFC3339Nano + `"`)
		case 5:
			return fmt.Sprintf(`"%0*x"`, width, uint64(level)>>(3*width))
		case 6:
			return `"` + workload.NewUUID(random, width%8, time.UnixMilli(level)) + `"`
		case 7:
			return fmt.Sprintf(`"text %x and %X of %q"`, level, random.Uint64(), strings.Repeat("ab", width))
		}
		return unusualLeaves[random.IntN(len(unusualLeaves)-4)]
	}
}

func TestRoundTripAtTheLimits(t *testing.T) {
	payloads := []string{strings.Repeat("[", 65_535), strings.Repeat("x", 1<<20)}
	for excess := range 2 {
		payloads = append(payloads, strings.Repeat("1,", 4095+excess), "["+strings.Repeat("1,", 2046+excess)+"1]", strings.Repeat("[],", 4000)+strings.Repeat(" ", 49_535+excess),
			strings.Repeat("a", 65_535+excess), strings.Repeat(" ", 65_534+excess)+"1")
	}
	events := generateEvents(3*len(payloads), func(_ *rand.Rand, index int) string { return payloads[index%len(payloads)] })
	for index := range events {
		events[index].Metadata = events[index].Data
	}
	new(codecPair).requireRoundTrip(t, events, 2)
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func generateUniqueKeys(random *rand.Rand, index int) string {
	return fmt.Sprintf(`{"key%d":%d,"text":"%s %d"}`, index, random.Int32(), strings.Repeat("padding ", 500), index)
}

func TestMemoryOfAModelIsBounded(t *testing.T) {
	events, pair := generateEvents(8000, generateUniqueKeys), new(codecPair)
	startBytes := measureHeapBytes()
	for part := range slices.Chunk(events, 500) {
		pair.requireRoundTrip(t, part, 50)
		require.Less(t, measureHeapBytes()-startBytes, int64(2*10<<20))
	}
	runtime.KeepAlive(pair)
	runtime.KeepAlive(events)
}

// The file has batches of each generator, and enough text for a reset of the model.
func TestBatchesOfFormatVersion3StayReadable(t *testing.T) {
	const path, batchEvents = "testdata/version3", 100
	if *updatesTestdata {
		var encoder linkcodec.Encoder
		var file []byte
		unusual := generateEvents(200, func(random *rand.Rand, _ int) string {
			return "[" + unusualLeaves[random.IntN(len(unusualLeaves))] + "]"
		})
		for batch := range slices.Chunk(slices.Concat(generateVariedEvents(3000), unusual, generateEvents(1200, generateUniqueKeys)), batchEvents) {
			file = bincodec.AppendBytes(bincodec.AppendBytes(file, encoder.Encode(nil, batch)), computeDigest(batch))
		}
		require.NoError(t, os.WriteFile(path, file, 0o600))
	}
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotEmpty(t, file)
	var decoder linkcodec.Decoder
	events := make([]api.Event, batchEvents)
	for reader := bincodec.NewReader(file); reader.Len() > 0; {
		_, err := decoder.Decode(reader.Bytes(), events, nil)
		require.NoError(t, err)
		require.Equal(t, reader.Text(), computeDigest(events))
	}
}

func computeDigest(events []api.Event) string {
	var content []byte
	for index := range events {
		content = appendEvent(content, &events[index])
	}
	digest := xxh3.Hash128(content).Bytes()
	return base64.StdEncoding.EncodeToString(digest[:])
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte(strings.Join(unusualLeaves, "\n")))
	f.Add([]byte("{\"a\":[1.50,2],\"b\":\"x-1\"}\n{\"a\":[1.5],\"b\":null}\n{\"b\":\"x-02\"}"))
	f.Add([]byte("[[1,2],[{\"a\":[\"0xff00ff00\",[]]}],,[[[[[[[[[3]]]]]]]]]\n[[1],[{\"a\":[\"0x1200ff00\"]}]]"))
	f.Fuzz(func(t *testing.T, lines []byte) {
		var events []api.Event
		for line := range bytes.SplitSeq(lines[:min(len(lines), 60_000)], []byte("\n")) {
			half := string(line[:len(line)/2])
			events = append(events, api.Event{NewEvent: api.NewEvent{ID: string(line), Type: half[:len(half)%2], Data: line, Metadata: []byte(half)}, Stream: half})
		}
		new(codecPair).requireRoundTrip(t, slices.Repeat(events, 2), 7)
	})
}

func FuzzDecoder(f *testing.F) {
	const batchEvents = 20
	var encoder linkcodec.Encoder
	events := generateVariedEvents(2 * batchEvents)
	first := encoder.Encode(nil, events[:batchEvents])
	f.Add(first, encoder.Encode(nil, events[batchEvents:]))
	f.Add(first, []byte{0, 0})
	f.Add(new(linkcodec.Encoder).Encode(nil, generateEvents(batchEvents, func(_ *rand.Rand, index int) string { return unusualLeaves[len(unusualLeaves)-1-index] })), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var decoder linkcodec.Decoder
		for _, batch := range [][]byte{first, second} {
			arena, err := decoder.Decode(batch, make([]api.Event, batchEvents), nil)
			require.LessOrEqual(t, len(arena), linkcodec.MaxBatchBytes)
			if err != nil {
				require.ErrorIs(t, err, bincodec.ErrMalformed)
			}
		}
	})
}

func TestDecoderSurvivesDamagedBatches(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 7))
	events := generateEvents(40, func(_ *rand.Rand, _ int) string {
		return fmt.Sprintf(`{"a":[%s,{"b":%s}],"c":%s}`, drawLeafGenerator(random)(), drawLeafGenerator(random)(), drawLeafGenerator(random)())
	})
	batch := new(linkcodec.Encoder).Encode(nil, events)
	for range 2000 {
		damaged := slices.Clone(batch)
		damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		if _, err := new(linkcodec.Decoder).Decode(damaged, events, nil); err != nil {
			require.ErrorIs(t, err, bincodec.ErrMalformed)
		}
	}
}

func TestDecoderRefusesABatchAboveTheLimit(t *testing.T) {
	events := generateEvents(100, func(*rand.Rand, int) string { return strings.Repeat("x", 60_000) })
	var decoder linkcodec.Decoder
	_, err := decoder.Decode(new(linkcodec.Encoder).Encode(nil, events), events, nil)
	require.ErrorIs(t, err, bincodec.ErrMalformed)
	_, err = decoder.Decode(new(linkcodec.Encoder).Encode(nil, events[:1]), events[:1], nil)
	require.ErrorIs(t, err, bincodec.ErrMalformed, "the model is no longer the encoder's")
}

func BenchmarkCodec(b *testing.B) {
	const batchEvents = 512
	events := generateVariedEvents(64 * batchEvents)
	batches := make([][]byte, len(events)/batchEvents)
	b.Run("Encode", func(b *testing.B) {
		for b.Loop() {
			var encoder linkcodec.Encoder
			for index := range batches {
				batches[index] = encoder.Encode(batches[index][:0], events[index*batchEvents:][:batchEvents])
			}
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(events)), "ns/event")
		b.ReportMetric(float64(len(slices.Concat(batches...)))/float64(len(events)), "B/event")
	})
	b.Run("Decode", func(b *testing.B) {
		decoded, arena := make([]api.Event, batchEvents), make([]byte, 0, 1<<20)
		for b.Loop() {
			var decoder linkcodec.Decoder
			for _, batch := range batches {
				_, err := decoder.Decode(batch, decoded, arena)
				require.NoError(b, err)
			}
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(events)), "ns/event")
	})
}
