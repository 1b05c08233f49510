package traffic

import (
	"context"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/checker"
)

const (
	kafkaClientName = "kafka"
	kafkaTopic      = "events"
)

// startKafkaConsumers follows all partitions of each realm in addresses from offset 0, with one client that never seeks.
func (s *Session) startKafkaConsumers(ctx context.Context, addresses map[string][]string) error {
	for realmName, brokers := range addresses {
		consumer, err := kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.ConsumeTopics(kafkaTopic), kgo.ConsumeResetOffset(kgo.NoResetOffset()),
			kgo.ConsumeStartOffset(kgo.NewOffset().AtStart()), kgo.MetadataMinAge(100*time.Millisecond))
		if err != nil {
			return err
		}
		s.loops.Go(func() {
			defer consumer.Close()
			s.recordPartitions(ctx, s.realmsByName[realmName], consumer)
		})
	}
	return nil
}

// recordPartitions records the records of each partition as consecutive parts of the replay of the origin of its first one.
// So a gap, a repetition and a record of another origin all differ from the final log.
func (s *Session) recordPartitions(ctx context.Context, local *realm, consumer *kgo.Client) {
	replays := map[int32]checker.Replay{}
	for ctx.Err() == nil {
		consumer.PollFetches(ctx).EachPartition(func(partition kgo.FetchTopicPartition) {
			if len(partition.Records) == 0 {
				return
			}
			var page api.EventPage
			for _, record := range partition.Records {
				page.Events = append(page.Events, convertRecord(record))
				page.Cursor = api.Cursor(record.Offset + 1)
			}
			replay, isKnown := replays[partition.Partition]
			if !isKnown {
				replay = checker.Replay{Subscription: true, Stale: true}
				replay.Origin, _ = api.SplitStream(page.Events[0].Stream)
			}
			operation := s.beginOperation(local, kafkaClientName)
			operation.IsKafka = true
			s.endReplay(ctx, operation, replay, page, nil)
			replay.After = page.Cursor
			replays[partition.Partition] = replay
		})
	}
}

// convertRecord reverses the mapping of docs/kafka.md for a log without lost events.
func convertRecord(record *kgo.Record) api.Event {
	converted := api.Event{Stream: string(record.Key), Position: api.Position(record.Offset + 1), Cursor: api.Cursor(record.Offset + 1), Time: record.Timestamp}
	converted.Data = record.Value
	for _, header := range record.Headers {
		switch header.Key {
		case "id":
			converted.ID = string(header.Value)
		case "type":
			converted.Type = string(header.Value)
		case "version":
			version, _ := strconv.ParseInt(string(header.Value), 10, 64) // A malformed one changes the fingerprint.
			converted.Version = api.Version(version)
		case "metadata":
			converted.Metadata = header.Value
		case "seal":
			converted.Seal = true
		}
	}
	return converted
}
