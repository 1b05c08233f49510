package priority

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/priority/prioritypb"
)

func TestRulesAcceptOnlyPrefixesOfTheSelectedRealms(t *testing.T) {
	for prefix, isValid := range map[string]bool{
		"{realm}/alarm/": true, "{realm}/": true, "site-1/alarm": true,
		"alarm/": false, "{realm}": false, "site-*/alarm/": false, "{realm}/{realm}/": false, "{realm}/build/want/": false, "{realm}/$realm": false,
	} {
		err := Rules{{Realms: []string{"site-*"}, Prefixes: []string{prefix}}}.Validate()
		require.Equal(t, isValid, err == nil, "prefix %q: %v", prefix, err)
	}
	rules := Rules{{Realms: []string{"site-*"}, Prefixes: []string{"{realm}/b/c", "{realm}/b", "site-1/a"}}}
	require.Equal(t, Prefixes{"site-1/a", "site-1/b"}, rules.ListPrefixes("site-1"))
	require.Equal(t, Prefixes{"site-2/b"}, rules.ListPrefixes("site-2"))
	require.Empty(t, rules.ListPrefixes("depot"))
}

func TestShareIsHalfOfTheLinkAndNeverZero(t *testing.T) {
	const chunkBytes = 8 << 10
	for _, logBytesPerSecond := range []int{0, 125_000} {
		start := time.Unix(0, 0)
		share, sentBytes := new(Share), 0
		for step := 1; step <= 1000; step++ {
			for share.TryTake(start.Add(time.Duration(step)*time.Second/10), uint64(step*logBytesPerSecond/10), chunkBytes) {
				sentBytes += chunkBytes
			}
		}
		require.InDelta(t, burstBytes+100*max(logBytesPerSecond, minBytesPerSecond), sentBytes, 3*chunkBytes)
	}
}

func newResponse(after api.Position, events ...api.Event) *prioritypb.Response {
	return &prioritypb.Response{After: uint64(after), Last: encodeMark(event.Mark{Position: events[len(events)-1].Position}), Events: compressEvents(events)}
}

func TestReceiverRefusesABatchThatBreaksThePrefix(t *testing.T) {
	mirror := Mirror{Key: "site", History: 0x100, Watermark: event.Mark{Position: 10}}
	alarm := api.Event{Stream: "site/alarm", Position: 20}
	for name, response := range map[string]*prioritypb.Response{
		"gap after the watermark": newResponse(11, alarm),
		"another realm":           newResponse(10, api.Event{Stream: "hq/alarm", Position: 20}),
		"another prefix":          newResponse(10, api.Event{Stream: "site/door", Position: 20}),
		"gap in the versions":     newResponse(10, alarm, api.Event{Stream: "site/alarm", Position: 21, Version: 2}),
		"falling position":        newResponse(10, alarm, api.Event{Stream: "site/alarm", Position: 19, Version: 1}),
		"not compressed":          {Events: []byte("text")},
	} {
		_, err := NewReceiver(mirror, Prefixes{"site/alarm"}, "hq-1", false).ReceiveResponse(mirror, response)
		require.ErrorIs(t, err, bincodec.ErrMalformed, name)
	}
}

func newBatch(t *testing.T, position api.Position) *Batch {
	encoded, err := proto.Marshal(&prioritypb.Batch{Key: "site", Events: compressEvents([]api.Event{{Stream: "site/alarm", Position: position}})})
	require.NoError(t, err)
	batch, err := DecodeBatch(encoded)
	require.NoError(t, err)
	return batch
}

func TestCacheFileSurvivesAFailedWriteAndDisappearsOnceObsolete(t *testing.T) {
	disk := vfs.NewMemory()
	require.NoError(t, disk.MkdirAll("store"))
	cache, err := OpenCache(disk, "store/priority")
	require.NoError(t, err)
	cache.Add(newBatch(t, 1))
	require.NoError(t, cache.Sync())
	disk.SetHook(func(vfs.Operation, string) error { return syscall.EIO })
	cache.Add(newBatch(t, 2))
	require.Error(t, cache.Sync())
	disk.SetHook(nil)
	require.NoError(t, cache.Sync())

	reopened, err := OpenCache(disk, "store/priority")
	require.NoError(t, err)
	require.Len(t, reopened.byKey["site"].byID, 2)
	reopened.Trim("site", 0, 2)
	require.NoError(t, reopened.Sync())
	require.Zero(t, disk.UsedBytes())
}

func TestTransferContinuesBehindTheMirrorOnlyWhileItGains(t *testing.T) {
	// The mirror starts 50 positions ahead, because of the log's bytes in flight, and then advances by 10 per batch.
	for positionsPerBatch, expectedErr := range map[api.Position]error{12: nil, 9: ErrOvertaken} {
		mirror := Mirror{Key: "site", History: 0x100, Watermark: event.Mark{Position: 10}}
		receiver := NewReceiver(mirror, Prefixes{"site/alarm"}, "hq-1", false)
		mirror.Watermark.Position += 50
		var err error
		isDue := false
		for after := api.Position(10); err == nil && !isDue; after += positionsPerBatch {
			mirror.Watermark.Position += 10
			response := newResponse(after, api.Event{Stream: "site/alarm", Position: after + positionsPerBatch})
			var batch *Batch
			batch, err = receiver.ReceiveResponse(mirror, response)
			_, isDue = receiver.PlanUpdate(mirror, response)
			require.Equal(t, isDue, batch != nil)
		}
		require.Equal(t, expectedErr, err)
	}
}
