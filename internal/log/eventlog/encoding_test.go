package eventlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event/workload"
)

// FixPrefix makes the length and the checksum of a modified block valid.
func FixPrefix(raw []byte) []byte {
	binary.LittleEndian.PutUint32(raw[lengthOffset:], uint32(len(raw)))
	binary.LittleEndian.PutUint32(raw, bincodec.Checksum(raw[magicOffset:]))
	return raw
}

// ExpandBlock returns the same block with uncompressed sections, as another release might encode it.
func ExpandBlock(t testing.TB, raw []byte) []byte {
	header, err := ParseHeader(raw)
	require.NoError(t, err)
	expanded := slices.Clone(raw[:len(raw)-len(header.sections)])
	for reader := bincodec.NewReader(header.sections); reader.Len() > 0; {
		plain, err := new(compressor).decompress(readSection(reader))
		require.NoError(t, err)
		expanded = bincodec.AppendBytes(binary.AppendUvarint(expanded, uint64(len(plain))), plain)
	}
	return FixPrefix(expanded)
}

func requireColumnRoundTrip(t require.TestingT, values [][]byte, runIndexes []uint16) []byte {
	encoded := new(textEncoder).appendColumn(nil, values, runIndexes, hintNone)
	reader, decoded := bincodec.NewReader(encoded), make([][]byte, len(values))
	new(textDecoder).readColumn(reader, textColumn{values: decoded, runIndexes: runIndexes})
	require.NoError(t, reader.Finish())
	for index := range values {
		require.Equal(t, string(values[index]), string(decoded[index]))
	}
	return encoded
}

func TestTextColumnsRoundTrip(t *testing.T) {
	formats := []string{"%d", "%02d", "%09d", "-%d.", "\xff%d\xba:/", `{"a":%d}`, "0%d0", "%x", "00000000-0000-0000-0000-%012x", "00000000-0000-0000-0000-%012X"}
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		values, runIndexes := make([][]byte, 1+random.IntN(blockEvents)), make([]uint16, blockEvents)
		for index := range runIndexes {
			runIndexes[index] = uint16(random.IntN(40))
		}
		for range rapid.IntRange(1, 4).Draw(t, "fieldCount") {
			choices := rapid.SliceOfN(rapid.SampledFrom(formats), 1, 2).Draw(t, "formats")
			limit, kind := uint64(1)<<random.IntN(50)+1, random.IntN(3)
			for index := range values {
				number := []uint64{random.Uint64(), limit - 99 + 3*uint64(index), 7919 * uint64(runIndexes[index])}[kind] % limit
				values[index] = fmt.Appendf(values[index], choices[random.IntN(len(choices))], number)
			}
		}
		requireColumnRoundTrip(t, values, runIndexes)
	})
}

func TestNumeralsMatchTheStandardLibrary(t *testing.T) {
	for number := 0; number < 1e8; number += 1 + number/2000 {
		for width := 1; width <= maxSlotDigits; width++ {
			expected := fmt.Sprintf("%0*d", width, number)
			numeral, digitCount := parseNumeral([]byte(expected + ":9"))
			require.Equal(t, len(expected), digitCount)
			require.Equal(t, expected+expected, string(appendNumeral(appendNumeral(nil, uint32(number<<digitCountBits+width-1)), numeral)))
		}
	}
}

func TestRepeatedLongValuesAreLeftToTheCompressor(t *testing.T) {
	values := make([][]byte, blockEvents)
	for index := range values {
		values[index] = fmt.Append(nil, rand.New(rand.NewPCG(uint64(index*index/7%23), 0)).Perm(100))
	}
	require.EqualValues(t, textPlain, requireColumnRoundTrip(t, values, nil)[0])
}

func FuzzTextColumnRoundTrip(f *testing.F) {
	f.Add([]byte(strings.Repeat("a1 007\na22 8\na333 1234567890123\n", 8)))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireColumnRoundTrip(t, bytes.SplitN(data, []byte("\n"), blockEvents), slices.Repeat([]uint16{0, 1, 2}, blockEvents))
	})
}

func buildSampleBlock(t testing.TB, count int) *Block {
	block, random := &Block{}, rand.New(rand.NewPCG(1, 2))
	for index := range count {
		var view row
		source := api.Event{NewEvent: workload.NewSensorEvent(random, index%5, time.UnixMilli(int64(index))), Stream: fmt.Sprint("hq/", index%5), Version: api.Version(index / 5)}
		require.NoError(t, view.setEvent(&source))
		block.appendRow(&view)
	}
	return block
}

func FuzzAppendBlock(f *testing.F) {
	for _, count := range []int{1, 12, blockEvents} {
		block := buildSampleBlock(f, count)
		raw := encodeBlock(nil, block, Header{End: block.computeMark(), IsSealed: count == blockEvents})
		f.Add(raw, true)
		f.Add(ExpandBlock(f, raw), false)
	}
	f.Fuzz(func(t *testing.T, raw []byte, verifyChain bool) {
		if len(raw) >= prefixBytes {
			raw = FixPrefix(slices.Clone(raw))
		}
		log, err := Open(vfs.NewMemory(), "log", Options{})
		require.NoError(t, err)
		if err := log.AppendBlock(raw, verifyChain); err != nil {
			require.Zero(t, log.End())
			return
		}
		_, sparseErr := log.ReadSparse([]api.Position{log.End()}, make([]api.Event, 1))
		if _, err := log.ReadBlock(1, AllColumns); err == nil || verifyChain {
			require.NoError(t, err)
			require.NoError(t, sparseErr)
		} else {
			require.ErrorIs(t, err, bincodec.ErrCorrupt)
		}
	})
}

func FuzzDecodeFiles(f *testing.F) {
	block, segment := buildSampleBlock(f, 3), Range{1, 3}
	f.Add(encodeTailFile(block, block.computeMark()))
	f.Add(encodeBlock(nil, block, Header{End: block.computeMark(), IsSealed: true}))
	f.Add(block.rows)
	f.Add([]byte{2, 0, 100})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, file := range [][]byte{data, encodeTailFile(&Block{rows: data}, block.computeMark())} {
			tail, validBytes, _ := decodeTailFile(file)
			require.LessOrEqual(t, len(tail.rows), validBytes)
		}
		if index, err := decodeSegmentIndex(bincodec.EncodeEnvelope(formatVersion, data), segment); err == nil {
			require.Empty(t, index.findGaps(segment))
		}
		blocks, _ := scanBlocks(data, segment)
		for _, scanned := range blocks {
			require.LessOrEqual(t, scanned.toExtent().endOffset(), int64(len(data)))
		}
	})
}
