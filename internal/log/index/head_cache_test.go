package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

func TestStreamReferencesSurviveEvictionNewMemtablesAndOverflow(t *testing.T) {
	resources := NewResources(ResourceOptions{MemtableEvents: 700, HeadCacheBytes: 8 << 10})
	x, err := Open(vfs.NewMemory(), "index", &countingSource{}, Options{Resources: resources, IndexIDs: true})
	require.NoError(t, err)
	defer x.Close()
	const initialReferenceCount = streamReference(math.MaxUint32 - maxRunEvents - 500)
	x.referenceCount = initialReferenceCount
	expected, random := map[string][]api.Position{}, rand.New(rand.NewPCG(1, 2))
	for range 100 {
		entries := make([]Entry, 60)
		for index := range entries {
			stream := fmt.Sprint("r/s-", random.IntN(300))
			head, err := x.Head(stream, x.End())
			require.NoError(t, err)
			require.Less(t, int(head.Version), len(expected[stream]))
			entries[index] = Entry{Stream: stream, Type: "T", Head: Head{Version: api.Version(len(expected[stream]))}, IDHash: random.Uint64()}
			expected[stream] = append(expected[stream], x.End()+api.Position(index+1))
		}
		x.Append(entries)
	}
	require.Less(t, x.referenceCount, initialReferenceCount)
	for stream, positions := range expected {
		actual, err := x.ReadPositions(stream, 0, len(positions), x.End())
		require.NoError(t, err)
		require.Equal(t, positions, actual)
	}
}
