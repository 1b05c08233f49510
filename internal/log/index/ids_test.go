package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

// FuzzIDPagesKeepEntries writes and reads entries in every layout. hashMask causes equal hashes and large deltas.
func FuzzIDPagesKeepEntries(f *testing.F) {
	for _, hashMask := range []uint64{0, 3 << 62, 1<<63 | 0xff<<idOffsetBits, 1<<64 - 1} {
		for _, blockCount := range []uint32{0, 1, 8, 3000, maxRunEvents - 1} {
			f.Add(uint64(blockCount), hashMask, blockCount, uint16(3000))
		}
	}
	f.Fuzz(func(t *testing.T, seed, hashMask uint64, lastBlockIndex uint32, lastEntryIndex uint16) {
		sizes := footer{extent: extent{0, api.Position(lastEntryIndex % 4096)}, blockCount: int(lastBlockIndex%maxRunEvents) + 1}
		entries, random := make([]uint64, sizes.countEvents()), rand.New(rand.NewPCG(seed, 0))
		for entryIndex := range entries {
			entries[entryIndex] = random.Uint64()&hashMask&^idOffsetMask | random.Uint64N(uint64(sizes.blockCount))
		}
		slices.Sort(entries)
		layout, hash := sizes.computeIDLayout(), entries[random.IntN(len(entries))]&^idOffsetMask
		var decoded []uint64
		var expectedBlocks, actualBlocks []int
		for page := range slices.Chunk(encodeIDPages(t, layout, entries), pageBytes) {
			decoded = append(decoded, layout.decodePage(new([maxPageEntries]uint64), (*[pageBytes]byte)(page), 0)...)
			actualBlocks = layout.appendBlockIndexes(actualBlocks, (*[pageBytes]byte)(page), hash)
		}
		for _, entry := range entries {
			if entry&^idOffsetMask == hash {
				expectedBlocks = append(expectedBlocks, int(entry&idOffsetMask))
			}
		}
		require.Equal(t, entries, decoded)
		require.Equal(t, expectedBlocks, actualBlocks)
	})
}

func encodeIDPages(t *testing.T, layout idLayout, entries []uint64) []byte {
	fs := vfs.NewMemory()
	file, err := fs.Create("pages")
	require.NoError(t, err)
	writer := idWriter{idLayout: layout, pages: &pageWriter{file: file, checkCanceled: func() error { return nil }}}
	for batch := range slices.Chunk(entries, 170) {
		writer.addEntries(batch)
	}
	writer.finishPage()
	writer.pages.flush()
	content, err := vfs.ReadFile(fs, "pages")
	require.NoError(t, err)
	return content
}

func TestDeltasAroundEscapeValueKeepEntries(t *testing.T) {
	layout := (&footer{extent: extent{1, 512}, blockCount: 1}).computeIDLayout()
	entries := []uint64{0}
	for _, delta := range []uint64{layout.escape - 1, layout.escape, layout.escape + 1, 2 * layout.escape} {
		entries = append(entries, entries[len(entries)-1]+delta<<idOffsetBits)
	}
	page := (*[pageBytes]byte)(encodeIDPages(t, layout, entries))
	require.Equal(t, entries, layout.decodePage(new([maxPageEntries]uint64), page, 0))
	require.Equal(t, []int{0}, layout.appendBlockIndexes(nil, page, entries[2]))
	require.Empty(t, layout.appendBlockIndexes(nil, page, entries[3]+layout.escape<<idOffsetBits))
}

func countResidentFilterBytes(x *Index) (byteCount int) {
	visitRuns(x.spans, func(r *run) { byteCount += 8 * (len(r.idFilter.items) + len(r.streamFilter.items)) })
	return byteCount
}

// requireIDs looks up the ID of every stride-th event of appendIDs.
func requireIDs(t require.TestingT, x *Index, stride api.Position) {
	for position := api.Position(1); position <= x.End(); position += stride {
		lookups := []Lookup{NewLookup(onlyStream, hashPosition(position))}
		x.LookUp(lookups)
		ranges, err := x.FindID(hashPosition(position))
		require.NoError(t, err)
		isFound := slices.ContainsFunc(ranges, func(r IDRange) bool { return r.First <= position && position <= r.Last })
		require.True(t, isFound && !lookups[0].IsIDAbsent, "position %d has the candidates %v", position, ranges)
	}
}

func TestFiltersStayWithinBudgetAndAllIDsAreFound(t *testing.T) {
	const filterBytes, memtableEvents = 16 << 10, 1000
	fs, source := vfs.NewMemory(), &countingSource{blockEvents: 300}
	options := Options{Resources: NewResources(ResourceOptions{MemtableEvents: memtableEvents, FilterBytes: filterBytes}), IndexIDs: true}
	x, err := Open(fs, "index", source, options)
	require.NoError(t, err)
	for range 37 {
		appendIDs(x, memtableEvents)
		repeatStep(t, x.Maintain)
		require.LessOrEqual(t, countResidentFilterBytes(x), filterBytes)
	}
	requireIDs(t, x, 1)
	source.end = x.End()
	x.Close()

	x, err = Open(fs, "index", source, options)
	require.NoError(t, err)
	defer x.Close()
	require.InDelta(t, 5*memtableEvents*smallRunBitsPerKey/8, countResidentFilterBytes(x), 500, "the two smallest ID filters are resident")
	requireIDs(t, x, 1)
	lookups := []Lookup{NewLookup(onlyStream, 0), NewLookup("site-01/new", 0)}
	x.LookUp(lookups)
	require.False(t, lookups[0].IsIDAbsent, "an unfiltered run has the stream")
	require.True(t, lookups[1].IsIDAbsent, "no unfiltered run has the stream")
}

func TestIDEntryOfSmallEventTakesAboutFourBytes(t *testing.T) {
	const eventCount = 200_000
	x, err := Open(vfs.NewMemory(), "index", &countingSource{}, Options{Resources: NewResources(ResourceOptions{MemtableEvents: eventCount}), IndexIDs: true})
	require.NoError(t, err)
	defer x.Close()
	appendIDs(x, eventCount)
	repeatStep(t, x.Maintain)
	require.InDelta(t, 4, float64(x.spans[0].(*run).idPageCount*pageBytes)/eventCount, 0.05)
}

func TestOnlyUnfilteredRunsAreMergedBeyondEventLimit(t *testing.T) {
	const runEvents = 1 << 25
	fs := vfs.NewMemory()
	require.NoError(t, fs.MkdirAll("index"))
	fs.SetCapacity(1 << 30)
	selectInputs := func(configure func(r *run)) mergeInputs {
		var spans []span
		for range mergeGrowthFactor {
			end := findEnd(spans)
			r := &run{footer: footer{extent: extent{end + 1, end + runEvents}, streamFilterBlocks: 1}}
			configure(r)
			spans = append(spans, r)
		}
		return (&Index{fs: fs, directory: "index", spans: spans}).planMerge(maxPosition)
	}
	require.Len(t, selectInputs(func(*run) {}), mergeGrowthFactor)
	for name, configure := range map[string]func(*run){
		"resident filter": func(r *run) { r.idFilter = newFilter(1) },
		"mirror":          func(r *run) { r.streamFilterBlocks = 0 },
		"many streams":    func(r *run) { r.streamCount = runEvents },
		"many blocks":     func(r *run) { r.blockCount = runEvents },
		"large files":     func(r *run) { r.treePageCount = 128 << 20 / pageBytes },
		"many events":     func(r *run) { r.last = r.first + maxUnfilteredRunEvents/mergeGrowthFactor },
	} {
		require.Empty(t, selectInputs(configure), name)
	}
}

func TestRunBeyondEventLimitOpensWithoutIDFilter(t *testing.T) {
	fs, source := vfs.NewMemory(), &countingSource{}
	options := Options{Resources: NewResources(ResourceOptions{}), IndexIDs: true}
	x, err := Open(fs, "index", source, options)
	require.NoError(t, err)
	appendIDs(x, 2000)
	// The extent alone selects the layout, so the run need not have all its events.
	source.end = maxRunEvents + 1
	created, err := x.createRun(1, event.Mark{Position: source.end}, x.spans[0].(*memtable))
	require.NoError(t, err)
	created.release()
	x.Close()

	x, err = Open(fs, "index", source, options)
	require.NoError(t, err)
	defer x.Close()
	require.Less(t, countResidentFilterBytes(x), pageBytes)
	ranges, err := x.FindID(hashPosition(600))
	require.NoError(t, err)
	require.Equal(t, []IDRange{{First: 513, Last: 1024}}, ranges)
}
