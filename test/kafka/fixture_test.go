package kafka

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/server/kafkaapi"
	"github.com/kolvana/realmlog/test/harness"
)

const (
	allTopic = kafkaapi.DefaultTopic
	// orderTopic has the streams REALM/orders/*.
	orderTopic = "orders"
)

type fixture struct {
	*harness.Fleet
	t *testing.T
}

func startFleet(t *testing.T, options harness.Options) fixture {
	t.Parallel()
	options.Kafka = true
	options.ConfigureNode = func(config *node.Config) {
		if config.Archive.URL != "" {
			config.Archive.Interval = time.Second
		}
		config.Kafka.Topics = []kafkaapi.Topic{{Name: allTopic}, {Name: orderTopic, StreamPrefix: "*/orders/"}}
	}
	return fixture{harness.Start(t, options), t}
}

func (f fixture) withTest(t *testing.T) fixture { return fixture{f.Fleet, t} }

func (f fixture) newContext() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), harness.Timeout)
	f.t.Cleanup(cancel)
	return ctx
}

func (f fixture) listBrokers() (addresses []string) {
	for _, name := range f.ListNodeNames("hq") {
		addresses = append(addresses, f.Node(name).KafkaAddress)
	}
	return addresses
}

func (f fixture) connectConsumer(options ...kgo.Opt) *kgo.Client {
	defaults := []kgo.Opt{
		kgo.SeedBrokers(f.listBrokers()...), kgo.MetadataMinAge(50 * time.Millisecond), kgo.MetadataMaxAge(500 * time.Millisecond),
		kgo.FetchMaxWait(200 * time.Millisecond), kgo.HeartbeatInterval(200 * time.Millisecond), kgo.RetryTimeout(harness.Timeout),
	}
	consumer, err := kgo.NewClient(append(defaults, options...)...)
	require.NoError(f.t, err)
	f.t.Cleanup(consumer.Close)
	return consumer
}

func (f fixture) consumePartition(topic string, number int32, offset kgo.Offset, options ...kgo.Opt) *kgo.Client {
	return f.connectConsumer(append(options, kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: {number: offset}}))...)
}

// appendEvents appends count events to stream, with the IDs and data PREFIX-0, PREFIX-1 and so on. It returns the IDs.
func (f fixture) appendEvents(stream, prefix string, count int) (ids []string) {
	part := api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion}
	for index := range count {
		ids = append(ids, prefix+"-"+strconv.Itoa(index))
		part.Events = append(part.Events, api.NewEvent{ID: ids[index], Type: "Ordered", Data: []byte(strconv.Quote(ids[index]))})
	}
	f.appendPart(part)
	return ids
}

func (f fixture) appendPart(part api.StreamAppend) {
	realm, _ := api.SplitStream(part.Stream)
	store := f.NewClient(realm)
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		_, err := store.Append(ctx, part)
		return err
	})
}

func (f fixture) replayOrigin(origin string) (events []api.Event) {
	for event, err := range api.ReplayEvents(f.newContext(), f.NewClient("hq"), api.ReadEventsRequest{Realm: origin}) {
		require.NoError(f.t, err)
		events = append(events, event)
	}
	return events
}

// pollRecords returns the next count records.
func (f fixture) pollRecords(consumer *kgo.Client, count int) (records []*kgo.Record) {
	f.t.Helper()
	for ctx := f.newContext(); len(records) < count; {
		fetches := consumer.PollRecords(ctx, count-len(records))
		require.NoError(f.t, fetches.Err(), "after %d of %d records", len(records), count)
		records = append(records, fetches.Records()...)
	}
	return records
}

// requireRefusal requires that the next answer to consumer is expected, without any record.
func (f fixture) requireRefusal(consumer *kgo.Client, expected error) {
	f.t.Helper()
	fetches := consumer.PollFetches(f.newContext())
	require.Empty(f.t, listIDs(fetches.Records()))
	require.ErrorIs(f.t, fetches.Err(), expected)
}

// findPartition waits for the partition of origin, which the first event of each origin names.
func (f fixture) findPartition(origin string) int32 {
	consumer := f.connectConsumer(kgo.ConsumeTopics(allTopic))
	defer consumer.Close()
	for {
		record := f.pollRecords(consumer, 1)[0]
		if realm, _ := api.SplitStream(string(record.Key)); realm == origin {
			return record.Partition
		}
	}
}

func (f fixture) listOffset(client *kgo.Client, topic string, number int32, timestamp int64) (offset int64) {
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: number, Timestamp: timestamp}}}}
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		response, err := request.RequestWith(ctx, client)
		if err != nil {
			return err
		}
		offset = response.Topics[0].Partitions[0].Offset
		return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	})
	return offset
}

func (f fixture) runSuccessfully(realm string, arguments ...string) {
	result := f.RunCommand(realm, arguments...)
	require.Zero(f.t, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
}

func mapHeaders(record *kgo.Record) map[string]string {
	headers := map[string]string{}
	for _, header := range record.Headers {
		headers[header.Key] = string(header.Value)
	}
	return headers
}

func listIDs(records []*kgo.Record) (ids []string) {
	for _, record := range records {
		ids = append(ids, mapHeaders(record)["id"])
	}
	return ids
}

// formatRecord and formatEvent return the same text for an event and its record.
func formatRecord(record *kgo.Record) string {
	return fmt.Sprintf("%d %d %s %q %v", record.Offset, record.Timestamp.UnixMilli(), record.Key, record.Value, mapHeaders(record))
}

func formatEvent(event api.Event) string {
	headers := map[string]string{"id": event.ID, "type": event.Type, "version": strconv.FormatInt(int64(event.Version), 10)}
	if len(event.Metadata) > 0 {
		headers["metadata"] = string(event.Metadata)
	}
	if event.Seal {
		headers["seal"] = "true"
	}
	return fmt.Sprintf("%d %d %s %q %v", event.Position-1, event.Time.UnixMilli(), event.Stream, event.Data, headers)
}
