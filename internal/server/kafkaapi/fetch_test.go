package kafkaapi

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
)

func newFetch(offsets ...int64) *kmsg.FetchRequest {
	request := kmsg.NewPtrFetchRequest()
	request.Version = 11
	request.MinBytes = 1
	request.Topics = []kmsg.FetchRequestTopic{{Topic: DefaultTopic}}
	for number, offset := range offsets {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, kmsg.FetchRequestTopicPartition{Partition: int32(number), FetchOffset: offset, PartitionMaxBytes: 1 << 20})
	}
	return request
}

// decodeRecords verifies the checksums too.
func decodeRecords(t *testing.T, partition *kmsg.FetchResponseTopicPartition, offset int64) (_ []*kgo.Record, nextOffset int64) {
	fetched, nextOffset := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset}, partition, kgo.DefaultDecompressor(), nil)
	require.NoError(t, fetched.Err)
	return fetched.Records, nextOffset
}

func TestIdlePartitionsCostNoReadAndNoBytesOfASession(t *testing.T) {
	const partitionCount, activeNumber = 3000, 2345
	backend := newGeneratedBackend(partitionCount, 0)
	server := newTestServer(backend, nil)
	client := startServer(t, server)()
	request := newFetch(make([]int64, partitionCount)...)
	request.SessionEpoch = initialEpoch
	full := client.callServer(request).(*kmsg.FetchResponse)
	require.Len(t, full.Topics[0].Partitions, partitionCount)
	require.Zero(t, backend.readCount.Load())

	request = newFetch()
	request.SessionID = full.SessionID
	request.SessionEpoch = 1
	request.MaxWaitMillis = math.MaxInt32
	request.ForgottenTopics = []kmsg.FetchRequestForgottenTopic{{Topic: DefaultTopic, Partitions: []int32{5}}}
	client.sendBytes(encodeRequest(request))
	backend.addEvent(5)
	backend.addEvent(activeNumber)
	partitions := client.receiveResponse(request).(*kmsg.FetchResponse).Topics[0].Partitions
	require.Len(t, partitions, 1)
	records, _ := decodeRecords(t, &partitions[0], 0)
	require.Equal(t, "site-2345/sensor", string(records[0].Key))
	require.EqualValues(t, 1, backend.readCount.Load())

	require.Equal(t, kerr.InvalidFetchSessionEpoch.Code, client.callServer(request).(*kmsg.FetchResponse).ErrorCode)
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return countUsedBytes(server.config.Budget) == 0 }, time.Minute, time.Millisecond)
}

func TestLimitOfAResponseStarvesNoPartition(t *testing.T) {
	const partitionCount, eventCount, maxBytes = 20, 1000, 10_000
	client := startServer(t, newTestServer(newGeneratedBackend(partitionCount, eventCount), nil))()
	offsets := make([]int64, partitionCount)
	for range partitionCount {
		request := newFetch(offsets...)
		request.MaxBytes = maxBytes
		byteCount := 0
		for _, partition := range client.callServer(request).(*kmsg.FetchResponse).Topics[0].Partitions {
			records, nextOffset := decodeRecords(t, &partition, offsets[partition.Partition])
			require.EqualValues(t, offsets[partition.Partition]+int64(len(records)), nextOffset)
			require.EqualValues(t, eventCount, partition.HighWatermark)
			offsets[partition.Partition] = nextOffset
			byteCount += len(partition.RecordBatches)
		}
		require.LessOrEqual(t, byteCount, maxBytes+maxConcurrentReads*256, "only the first record of a read may exceed the limit")
	}
	require.NotContains(t, offsets, int64(0))
}

func FuzzBatchesDecodeToTheirEvents(f *testing.F) {
	f.Add("site/a", []byte("{}"), []byte{}, uint64(1), int64(0))
	f.Add("site/b", make([]byte, 20_000), []byte("metadata"), uint64(1)<<44, int64(1)<<40)
	f.Fuzz(func(t *testing.T, stream string, data, metadata []byte, offsetStep uint64, timeStep int64) {
		offsets := []int64{3, 4, 5 + int64(offsetStep%(1<<53))}
		times := []int64{1, 1, 1 + timeStep&(1<<42-1)}
		var writer batchWriter
		for index, offset := range offsets {
			event := api.Event{NewEvent: api.NewEvent{ID: "id", Data: data, Metadata: metadata, Seal: index == 2}, Stream: stream, Position: 4, Time: time.UnixMilli(times[index])}
			require.True(t, writer.appendEvent(&event, offset, math.MaxInt))
		}
		require.False(t, writer.appendEvent(&api.Event{}, offsets[2]+1, len(writer.data)))
		writer.appendMarker(offsets[2] + 10)
		records, nextOffset := decodeRecords(t, &kmsg.FetchResponseTopicPartition{RecordBatches: writer.data}, 0)
		require.Equal(t, offsets[2]+11, nextOffset)
		require.Len(t, records, len(offsets))
		for index, record := range records {
			require.Equal(t, []any{offsets[index], times[index], stream, string(data)}, []any{record.Offset, record.Timestamp.UnixMilli(), string(record.Key), string(record.Value)})
			require.NotNil(t, record.Value, "a null value would be a tombstone")
		}
	})
}

func TestReadAheadAnswersOnlyTheFetchThatContinues(t *testing.T) {
	server := newTestServer(newGeneratedBackend(2, 100_000), nil)
	client := startServer(t, server)()
	offsets := []int64{0, 0}
	for round := range 12 {
		if round%3 == 2 {
			offsets[round%2] = int64(round)
		}
		for number, partition := range client.callServer(newFetch(offsets...)).(*kmsg.FetchResponse).Topics[0].Partitions {
			records, nextOffset := decodeRecords(t, &partition, 0)
			if len(records) > 0 {
				require.Equal(t, offsets[number], records[0].Offset)
				offsets[number] = nextOffset
			} else {
				require.Equal(t, 2, round%3, "only a seek can delay a partition")
			}
		}
	}
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return countUsedBytes(server.config.Budget) == 0 }, time.Minute, time.Millisecond)
}

// failingBackend fails each read for which checkRead returns an error.
type failingBackend struct {
	*generatedBackend
	checkRead func(context.Context, api.ReadEventsRequest) error
}

func (b failingBackend) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if err := b.checkRead(ctx, request); err != nil {
		return api.EventPage{}, err
	}
	return b.generatedBackend.ReadEvents(ctx, request)
}

func TestResponseWithOnlyErrorsIsDelayed(t *testing.T) {
	backend := failingBackend{newGeneratedBackend(1, 10), func(context.Context, api.ReadEventsRequest) error {
		return api.Errorf(api.CodeFailedPrecondition, "the cursor follows lost events")
	}}
	client := startServer(t, newTestServer(backend, nil))()
	for offset, expected := range map[int64]*kerr.Error{5: kerr.PolicyViolation, -1: kerr.OffsetOutOfRange} {
		request := newFetch(offset)
		request.MaxWaitMillis = math.MaxInt32
		start := time.Now()
		response := client.callServer(request).(*kmsg.FetchResponse)
		require.Equal(t, expected.Code, response.Topics[0].Partitions[0].ErrorCode)
		require.GreaterOrEqual(t, time.Since(start), errorDelay)
	}
}

func TestBlockedStaleReadLeavesTimeForTheLinearizableRead(t *testing.T) {
	backend := failingBackend{newGeneratedBackend(1, 10), func(ctx context.Context, request api.ReadEventsRequest) error {
		if !request.Stale {
			return nil
		}
		<-ctx.Done()
		return api.AsError(ctx.Err(), api.CodeUnavailable)
	}}
	response := startServer(t, newTestServer(backend, nil))().callServer(newFetch(0)).(*kmsg.FetchResponse)
	records, _ := decodeRecords(t, &response.Topics[0].Partitions[0], 0)
	require.NotEmpty(t, records)
}
