package kafkaapi

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
)

// scriptedBackend returns readPage's result for each forward read.
type scriptedBackend struct {
	*generatedBackend
	readPage func(api.ReadEventsRequest) (api.EventPage, error)
}

func (b scriptedBackend) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Backward {
		return b.generatedBackend.ReadEvents(ctx, request)
	}
	return b.readPage(request)
}

func TestReadWithoutMarkersContinuesPastItsDeadlineUntilARecord(t *testing.T) {
	generated := newGeneratedBackend(1, 10)
	backend := scriptedBackend{generated, func(request api.ReadEventsRequest) (api.EventPage, error) {
		if request.After == 0 {
			time.Sleep(maxReadDuration + time.Millisecond)
			return api.EventPage{Cursor: 9}, nil
		}
		return generated.ReadEvents(t.Context(), request)
	}}
	offsets, _ := startServer(t, newTestServer(backend, nil))().fetchOffsets(0)
	require.Equal(t, []int64{9}, offsets)
}

func TestSkipIsDiscardedIfAForkHasRemovedItsEvents(t *testing.T) {
	generated := newGeneratedBackend(1, 5)
	var hasForked atomic.Bool
	backend := scriptedBackend{generated, func(request api.ReadEventsRequest) (api.EventPage, error) {
		switch {
		case !hasForked.Load():
			return api.EventPage{Cursor: 5, End: true}, nil
		case request.After > 3:
			return api.EventPage{}, api.Errorf(api.CodeFailedPrecondition, "the cursor follows lost events")
		}
		return generated.ReadEvents(t.Context(), request)
	}}
	client := startServer(t, newTestServer(backend, nil))()
	offsets, _ := client.fetchOffsets(3)
	require.Empty(t, offsets)

	hasForked.Store(true)
	generated.addEvent(0)
	_, partition := client.fetchOffsets(3)
	require.Equal(t, kerr.PolicyViolation.Code, partition.ErrorCode)
	offsets, _ = client.fetchOffsets(3)
	require.Equal(t, []int64{3, 4, 5}, offsets)
}

func TestOffsetThatWasWrittenAfterTheListOfOriginsIsAccepted(t *testing.T) {
	generated := newGeneratedBackend(1, 10)
	backend := scriptedBackend{generated, func(request api.ReadEventsRequest) (api.EventPage, error) {
		generated.addEvent(0)
		return generated.ReadEvents(t.Context(), request)
	}}
	_, partition := startServer(t, newTestServer(backend, nil))().fetchOffsets(11)
	require.Zero(t, partition.ErrorCode)
}

func TestOffsetBeyondAMirrorIsAcceptedAfterARestoreOfTheLocalRealm(t *testing.T) {
	const ownEnd = history.MinOffsetStep + 10
	backend := new(generatedBackend)
	backend.list.Store(&replay.OriginList{Origins: []replay.OriginEnd{{Realm: "site-0", End: ownEnd}, {Realm: "site-1", End: 10}}})
	partitions := startServer(t, newTestServer(backend, nil))().callServer(newFetch(int64(ownEnd+1), 11)).(*kmsg.FetchResponse).Topics[0].Partitions
	require.Equal(t, []int16{kerr.PolicyViolation.Code, 0}, []int16{partitions[0].ErrorCode, partitions[1].ErrorCode})
}

func TestConsumerThatHasPassedOnlySavesIsAtTheHighWatermark(t *testing.T) {
	// Only saves of consumers follow cursor 7.
	list := originList{OriginList: &replay.OriginList{Origins: []replay.OriginEnd{{Realm: "site-0", End: 10}}}, ownEnd: 7}
	for offset, expected := range map[int64]int64{5: 7, 7: 7, 9: 9, 10: 10, 11: 7} {
		entry := fetchEntry{topic: &topicView{isSelected: []bool{true}}, offset: offset, requestedOffset: offset}
		require.Equal(t, expected, entry.describeResult(list, nil).HighWatermark, "offset %d", offset)
	}
}
