package kafka

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestKnownIssuePromotionRefusesTheOffsetsOfSites(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HasStandby: true}})
	ids := f.appendEvents("site-01/orders/a", "order", 2)
	first := f.pollRecords(f.connectConsumer(kgo.ConsumeTopics(orderTopic)), 1)[0]
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := f.Realm(fleet.Standby).Promote(ctx, "--planned")
		return err
	})

	consumeAt := func(offset int64) *kgo.Client {
		return f.consumePartition(orderTopic, first.Partition, kgo.NewOffset().At(offset), kgo.SeedBrokers(f.Node("standby-1").KafkaAddress))
	}
	require.Equal(t, ids, listIDs(f.pollRecords(consumeAt(0), len(ids))))
	fetches := consumeAt(first.Offset + 1).PollFetches(f.newContext())
	if fetches.Err() == nil {
		require.Equal(t, ids[1:], listIDs(fetches.Records()))
	} else {
		require.ErrorIs(t, fetches.Err(), kerr.PolicyViolation)
	}
	knownissue.ExpectFailure(t, fetches.Err() == nil, "a planned switch invalidates the Kafka offsets of sites")
}
