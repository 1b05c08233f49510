package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

func TestShrunkFilterKeepsKeysAndFalsePositiveRate(t *testing.T) {
	const keyCount = 300_000
	shrunk, random := newShrinkableFilter(4*keyCount), rand.New(rand.NewPCG(1, 2))
	defer shrunk.free()
	hashes := make([]uint64, keyCount)
	for hashIndex := range hashes {
		hashes[hashIndex] = random.Uint64() &^ idOffsetMask
	}
	shrunk.addIDEntries(hashes)
	shrunk.shrink(keyCount)
	require.InDelta(t, filterBitsPerKey, float64(64*len(shrunk.items))/keyCount, 0.1)
	var p probe
	foundCount, falseCount := 0, 0
	for _, hash := range hashes {
		p.setHash(hash)
		if shrunk.mayContain(&p) {
			foundCount++
		}
		p.setHash(random.Uint64() &^ idOffsetMask)
		if shrunk.mayContain(&p) {
			falseCount++
		}
	}
	require.Equal(t, keyCount, foundCount)
	require.Less(t, falseCount, keyCount*12/1000)
}

func TestHeadCacheNeverReturnsStaleHead(t *testing.T) {
	cache, expected, random := headCache{maxBytes: 300 << 10}, map[string]Head{}, rand.New(rand.NewPCG(1, 2))
	defer cache.clear()
	hitCount := 0
	for version := range api.Version(100_000) {
		number := random.IntN(4000)
		stream := fmt.Sprint(strings.Repeat("x", number%252), number)
		if head, found := cache.get(stream); found {
			require.Equal(t, expected[stream], head)
			hitCount++
		}
		expected[stream] = Head{Version: version - 1, Sealed: version%3 == 1}
		cache.put(stream, expected[stream])
	}
	require.Greater(t, hitCount, 30_000)
	require.Len(t, cache.buckets.items, cache.maxBytes)
}

func TestDictionarySortsNamesInByteOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfN(rapid.StringOfN(rapid.SampledFrom([]rune{0, 'a', 'é'}), 0, 14, -1), 100, 300).Draw(t, "names")
		d := dictionary{table: newHashTable()}
		for _, name := range names {
			d.addEvent(d.internName(name, hashName(name)>>61<<61)) // Most hashes collide.
		}
		var sorted []string
		for _, id := range d.sortNames() {
			sorted = append(sorted, string(d.lookupName(id)))
		}
		require.Equal(t, keepFirstNames(names, len(names)), sorted)
	})
}

func TestMergesBoundRunCountAndRewrites(t *testing.T) {
	for _, minEvents := range []int{1, 1 << 19} {
		random := rand.New(rand.NewPCG(1, 2))
		var spans []span
		rewrittenCount := 0
		for findEnd(spans) < 200_000_000 {
			end := findEnd(spans)
			spans = append(spans, &run{footer: footer{extent: extent{end + 1, end + api.Position(minEvents+random.IntN(1<<19-minEvents+1))}}})
			for inputs := selectMergeInputs(spans, maxPosition, 0); inputs != nil; inputs = selectMergeInputs(spans, maxPosition, 0) {
				merged := &run{footer: footer{extent: extent{inputs[0].first, inputs[len(inputs)-1].last}}}
				start := slices.Index(spans, span(inputs[0]))
				spans, rewrittenCount = slices.Replace(spans, start, start+len(inputs), span(merged)), rewrittenCount+merged.countEvents()
				require.LessOrEqual(t, merged.countEvents(), maxRunEvents)
			}
			require.LessOrEqual(t, len(spans), 24)
		}
		require.LessOrEqual(t, rewrittenCount, 4*int(findEnd(spans)))
	}
}

func TestMemoryIsBoundedWhileFlushesFail(t *testing.T) {
	fs, resources := vfs.NewMemory(), NewResources(ResourceOptions{MemtableEvents: 100})
	resources.maxFrozenBytes = 50_000
	x, err := Open(fs, "index", &countingSource{}, Options{Resources: resources})
	require.NoError(t, err)
	fs.SetHook(func(vfs.Operation, string) error { return syscall.ENOSPC })
	for version := range api.Version(20_000) {
		x.Append([]Entry{{Stream: "r/s", Type: "T", Head: Head{Version: version}}})
		require.LessOrEqual(t, resources.frozenBytes.Load(), resources.maxFrozenBytes)
	}
	x.Close()
	require.Zero(t, resources.frozenBytes.Load()+resources.activeBytes.Load())
}

func TestHashOfStoredIDsIsStable(t *testing.T) {
	require.Equal(t, "4729557d23e0eb16", fmt.Sprintf("%016x", HashID("site-01/sensor-17", "r-1")))
}
