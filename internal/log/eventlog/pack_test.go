package eventlog_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// packEvents returns the sealed blocks of events, and their group.
func packEvents(t testing.TB, events []api.Event) (blocks, group []byte) {
	log := eventlogtest.OpenDiskLog(t, events...)
	blocks, _, err := log.Export(nil, eventlog.Range{First: 1, Last: log.End()}, math.MaxInt32)
	require.NoError(t, err)
	group, err = eventlog.PackBlocks(nil, blocks)
	require.NoError(t, err)
	return blocks, group
}

func TestGroupRestoresPackedAndVerbatimBlocks(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 12*512)
	// Stored blocks find the numbers in these opaque payloads, and zstd alone does not.
	for index := 1024; index < 2048; index++ {
		events[index].Data, events[index].Binary = events[index].Data[1:], true
	}
	blocks, group := packEvents(t, events)
	require.Less(t, len(group), len(blocks))
	unpacked, err := eventlog.UnpackBlocks(nil, group)
	require.NoError(t, err)
	require.Equal(t, blocks, unpacked)

	for range 2 {
		blocks = blocks[eventlog.PeekLength(blocks):]
	}
	require.Contains(t, string(group), string(blocks[:eventlog.PeekLength(blocks)]), "a block that does not shrink is verbatim")
}

func TestPackerSkipsMostBlocksIfTheyHardlyShrink(t *testing.T) {
	const blockCount = 64
	blocks, _ := packEvents(t, eventlogtest.GenerateBinaryEvents(1, blockCount*512, 20))
	var packer eventlog.Packer
	var packedCount int
	for len(blocks) > 0 {
		header, err := eventlog.ParseHeader(blocks)
		require.NoError(t, err)
		_, isPacked, err := packer.Pack(nil, header)
		require.NoError(t, err)
		if isPacked {
			packedCount++
		}
		blocks = blocks[header.Length:]
	}
	require.Positive(t, packedCount)
	require.Less(t, packedCount, blockCount/4)
}

func TestDamagedGroupIsCorrupt(t *testing.T) {
	_, group := packEvents(t, eventlogtest.GenerateSensorEvents(1, 1024))
	for offset := 1; offset < len(group); offset += len(group)/40 + 1 {
		group[offset] ^= 0x10
		_, err := eventlog.UnpackBlocks(nil, group)
		require.ErrorIs(t, err, bincodec.ErrCorrupt, "offset %d", offset)
		group[offset] ^= 0x10
	}
}
