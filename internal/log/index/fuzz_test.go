package index

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

func FuzzFooter(f *testing.F) {
	f.Add((&footer{extent: extent{5, 900}, treePageCount: 3, streamCount: 7, commonPrefix: "r/"}).encode()[5:50])
	f.Add((&footer{extent: extent{5, 900}, treePageCount: 3, streamFilterBlocks: 1, blockCount: 2, idPageCount: 2}).encode()[5:50])
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodeFooter(bincodec.EncodeEnvelope(runFormatVersion, payload))
		if err != nil {
			require.ErrorIs(t, err, bincodec.ErrCorrupt)
			return
		}
		again, err := decodeFooter(decoded.encode())
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}

// FuzzRunPages overwrites part of a page and corrects its checksum. Queries and
// merges must then terminate with a result or with bincodec.ErrCorrupt.
func FuzzRunPages(f *testing.F) {
	const eventCount = 1500
	fs := vfs.NewMemory()
	x, err := Open(fs, "index", &countingSource{}, Options{Resources: NewResources(ResourceOptions{MemtableEvents: eventCount}), IndexIDs: true})
	require.NoError(f, err)
	for eventIndex := range eventCount {
		stream := fmt.Sprint("r/s-", max(0, eventIndex%1000-600))
		x.Append([]Entry{{Stream: stream, Type: fmt.Sprint("T", eventIndex%2), IDHash: HashID(stream, fmt.Sprint(eventIndex))}})
	}
	_, err = x.Maintain()
	require.NoError(f, err)
	intact := x.spans[0].(*run)
	content, err := vfs.ReadFile(fs, intact.path)
	require.NoError(f, err)
	for pageNumber := range intact.countPages() {
		f.Add(uint8(pageNumber), uint16(pageNumber), []byte{0xff, 0x01})
	}
	f.Fuzz(func(t *testing.T, pageSelector uint8, offset uint16, patch []byte) {
		data, pageNumber := slices.Clone(content), int(pageSelector)%intact.countPages()
		page := data[pageNumber*pageBytes:][:pageBytes]
		copy(page[offset%pagePayloadBytes:], patch)
		binary.LittleEndian.PutUint32(page[pagePayloadBytes:], computePageChecksum(page, intact.computeSalt(), pageNumber))
		require.NoError(t, vfs.WriteFileAtomic(fs, "index/patched", data))
		patched, err := x.loadRun(&gap{extent: intact.extent, runName: "patched"})
		require.NoError(t, err)
		defer patched.remove()
		exerciseRun(t, x, patched)
	})
}

func exerciseRun(t *testing.T, x *Index, r *run) {
	checkResult := func(_ any, err error) {
		if err != nil {
			require.ErrorIs(t, err, bincodec.ErrCorrupt)
		}
	}
	for _, stream := range []string{"r/s-0", "r/s-399", "r/s-3"} {
		checkResult(r.findHead(stream, 500))
		checkResult(nil, r.readPositions(stream, 0, make([]api.Position, 900)))
		checkResult(r.listStreams(listQuery{after: stream, count: 300, limit: 700}))
		for _, id := range []string{"0", "603", "1499"} {
			hash := HashID(stream, id) &^ idOffsetMask
			checkResult(r.locateID(hash).appendMatches(nil, hash))
		}
		for _, backward := range []bool{false, true} {
			checkResult(r.findCandidates(Query{
				First: r.first, Last: r.last, Backward: backward, StreamPrefix: stream, Types: []string{"T1"}, MaxPositions: 400, MaxStreams: 400,
			}))
		}
	}
	merged, err := x.createRun(r.first, event.Mark{Position: r.last}, mergeInputs{r})
	checkResult(nil, err)
	if err == nil {
		merged.remove()
	}
}
