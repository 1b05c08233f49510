package kafkaapi

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

// filteringBackend omits each event whose position is not a multiple of 10.
type filteringBackend struct {
	*generatedBackend
	// lastStart is the After of the latest forward read.
	lastStart atomic.Uint64
	// deletedEnd is the last position that retention has deleted.
	deletedEnd atomic.Uint64
}

func (b *filteringBackend) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if !request.Backward && uint64(request.After) < b.deletedEnd.Load() {
		return api.EventPage{}, api.Errorf(api.CodeEventsDeleted, "the events after %d are deleted", request.After)
	}
	page, err := b.generatedBackend.ReadEvents(ctx, request)
	if !request.Backward {
		b.lastStart.Store(uint64(request.After))
		page.Events = slices.DeleteFunc(page.Events, func(event api.Event) bool { return event.Position%10 != 0 })
	}
	return page, err
}

// fetchOffsets returns the offsets of all records of partition 0, also of control records.
func (c testClient) fetchOffsets(offset int64) (offsets []int64, partition *kmsg.FetchResponseTopicPartition) {
	partition = &c.callServer(newFetch(offset)).(*kmsg.FetchResponse).Topics[0].Partitions[0]
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset, KeepControlRecords: true}, partition, kgo.DefaultDecompressor(), nil)
	for _, record := range fetched.Records {
		offsets = append(offsets, record.Offset)
	}
	return offsets, partition
}

func TestOnlyAClientThatHidesMarkersGetsThem(t *testing.T) {
	backend := &filteringBackend{generatedBackend: newGeneratedBackend(1, 15)}
	connect := startServer(t, newTestServer(backend, nil))
	hiding := connect()
	hiding.callServer(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "test", ClientSoftwareVersion: "1"})
	offsets, _ := hiding.fetchOffsets(0)
	require.Equal(t, []int64{9, 14}, offsets)

	client := connect()
	offsets, _ = client.fetchOffsets(0)
	require.Equal(t, []int64{9}, offsets)
	for end := 16; end < 20; end++ {
		backend.addEvent(0)
		_, partition := client.fetchOffsets(10)
		require.Empty(t, partition.RecordBatches)
		require.EqualValues(t, 10, partition.HighWatermark)
		require.EqualValues(t, end-1, backend.lastStart.Load(), "no event is examined twice")
	}
	backend.addEvent(0)
	offsets, _ = client.fetchOffsets(10)
	require.Equal(t, []int64{19}, offsets)
	offsets, _ = client.fetchOffsets(0)
	require.Equal(t, []int64{9, 19}, offsets)
}

func TestKnownIssueClientWithoutMarkersResumesInADeletedRange(t *testing.T) {
	backend := &filteringBackend{generatedBackend: newGeneratedBackend(1, 19)}
	connect := startServer(t, newTestServer(backend, nil))
	offsets, _ := connect().fetchOffsets(0)
	require.Equal(t, []int64{9}, offsets)
	backend.deletedEnd.Store(15)
	backend.addEvent(0)
	offsets, _ = connect().fetchOffsets(10)
	knownissue.ExpectFailure(t, slices.Equal(offsets, []int64{19}), "a new connection of a current client without markers needs the deleted events after its last record")
}

func TestOffsetBeyondTheEndIsRefused(t *testing.T) {
	client := startServer(t, newTestServer(newGeneratedBackend(2, 10), nil))()
	for offset, expected := range map[int64]int16{10: 0, 11: kerr.PolicyViolation.Code} {
		for _, partition := range client.callServer(newFetch(offset, offset)).(*kmsg.FetchResponse).Topics[0].Partitions {
			require.Equal(t, expected, partition.ErrorCode, "offset %d of partition %d", offset, partition.Partition)
		}
	}
}

// fullBackend has stopped copying at cursor 5, so only a linearizable read returns the later events.
type fullBackend struct{ *generatedBackend }

func (b fullBackend) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Stale && !request.Backward && request.After >= 5 {
		return api.EventPage{Cursor: request.After, End: true}, nil
	}
	return b.generatedBackend.ReadEvents(ctx, request)
}

func TestNodeThatHasStoppedCopyingServesCommittedEvents(t *testing.T) {
	offsets, _ := startServer(t, newTestServer(fullBackend{newGeneratedBackend(1, 7)}, nil))().fetchOffsets(5)
	require.Equal(t, []int64{5, 6}, offsets)
}
