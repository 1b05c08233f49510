package kafka

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

func TestPartitionsAreTheReplaysOfOrigins(t *testing.T) {
	local := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}})
	early := local.appendEvents("site-01/orders/a", "early", 3000)
	local.appendPart(api.StreamAppend{Stream: "site-01/images", ExpectedVersion: api.NoStream, Events: []api.NewEvent{
		{ID: "empty", Type: "Image", Metadata: []byte(`{"trace":1}`)},
		{ID: "large", Type: "Image", Data: bytes.Repeat([]byte{0xff}, api.MaxEventBytes), Binary: true, Seal: true},
	}})
	time.Sleep(2 * time.Millisecond) // Timestamps have milliseconds.
	late := local.appendEvents("site-01/orders/b", "late", 5)
	local.appendEvents("site-01/other", "other", 5)
	local.WaitForMirror("hq", "site-01")
	events := local.replayOrigin("site-01")

	t.Run("every field, with a limit below the largest event", func(t *testing.T) {
		f := local.withTest(t)
		records := f.pollRecords(f.consumePartition(allTopic, 1, kgo.NewOffset().AtStart(), kgo.FetchMaxPartitionBytes(20_000)), len(events))
		for index, record := range records {
			require.Equal(t, formatEvent(events[index]), formatRecord(record))
		}
	})
	t.Run("seek by time", func(t *testing.T) {
		f := local.withTest(t)
		client := f.connectConsumer()
		firstLate := events[slices.IndexFunc(events, func(event api.Event) bool { return event.ID == late[0] })]
		require.EqualValues(t, firstLate.Position-1, f.listOffset(client, orderTopic, 1, firstLate.Time.UnixMilli()))
		require.EqualValues(t, 0, f.listOffset(client, allTopic, 1, 0))
		require.EqualValues(t, -1, f.listOffset(client, orderTopic, 1, time.Now().Add(time.Hour).UnixMilli()))
		require.GreaterOrEqual(t, f.listOffset(client, orderTopic, 1, -1), int64(len(events)))
	})
	t.Run("a producer is refused", func(t *testing.T) {
		f := local.withTest(t)
		err := f.connectConsumer().ProduceSync(f.newContext(), &kgo.Record{Topic: allTopic, Value: []byte("{}")}).FirstErr()
		require.ErrorIs(t, err, kerr.PolicyViolation)
	})
	t.Run("a filter follows live events while each node is killed", func(t *testing.T) {
		f := local.withTest(t)
		consumer := f.connectConsumer(kgo.ConsumeTopics(orderTopic))
		require.Equal(t, append(early, late...), listIDs(f.pollRecords(consumer, len(early)+len(late))))
		for _, name := range f.ListNodeNames("hq") {
			f.Kill(name)
			expected := f.appendEvents("site-01/orders/a", name, 3)
			require.Equal(t, expected, listIDs(f.pollRecords(consumer, len(expected))))
			f.Restart(name)
			f.WaitForReady(name)
		}
	})
}

func TestArchivedEventsAreReadable(t *testing.T) {
	const eventBytes, appendEvents = 64 << 10, 32
	f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(), RetentionBytes: store.MinRetentionBytes})
	random := rand.NewChaCha8([32]byte{})
	var expected [][]byte
	for len(expected)*eventBytes < store.MinRetentionBytes*3/2 {
		part := api.StreamAppend{Stream: "hq/orders/images", ExpectedVersion: api.AnyVersion}
		for range appendEvents {
			data := make([]byte, eventBytes)
			_, _ = random.Read(data)
			part.Events = append(part.Events, api.NewEvent{ID: strconv.Itoa(len(expected)), Type: "Image", Data: data, Binary: true})
			expected = append(expected, data)
		}
		f.appendPart(part)
	}
	harness.WaitUntil(t, func(context.Context) error {
		logs := f.FetchStatus("hq-1").Storage.Logs
		if len(logs) == 0 || logs[0].FirstLocalPosition < appendEvents {
			return fmt.Errorf("nothing is deleted yet: %+v", logs)
		}
		return nil
	})
	f.Restart("hq-1")
	f.WaitForReady("hq-1")
	for index, record := range f.pollRecords(f.connectConsumer(kgo.ConsumeTopics(orderTopic)), len(expected)) {
		require.True(t, bytes.Equal(expected[index], record.Value), "record %d", index)
	}
}
