package e2e

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

// A node repeats a waiting read only every few seconds, so these rounds end in time only if appends wake their readers.
const (
	wakeupRoundCount = 40
	wakeupTimeout    = 2 * time.Minute
)

// appendAfterEachDelivery appends each event only once subscription has delivered the previous one.
func appendAfterEachDelivery(ctx context.Context, writer api.Store, stream string, subscription iter.Seq2[api.Event, error]) error {
	appendAfter := func(last api.Version) error {
		_, err := writer.Append(ctx, api.StreamAppend{Stream: stream, ExpectedVersion: last, Events: []api.NewEvent{{ID: fmt.Sprint(last), Type: "Ping"}}})
		return err
	}
	if err := appendAfter(api.NoStream); err != nil {
		return err
	}
	for event, err := range subscription {
		if err == nil && event.Version == wakeupRoundCount {
			return nil
		} else if err == nil {
			err = appendAfter(event.Version)
		}
		if err != nil {
			return fmt.Errorf("stream %s: %w", stream, err)
		}
	}
	return fmt.Errorf("the subscription to %s ended", stream)
}

func TestEveryAppendWakesItsSubscribersInEveryRealm(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}})
	ctx, cancel := context.WithTimeout(t.Context(), wakeupTimeout)
	defer cancel()
	var rounds errgroup.Group
	writer := local.NewClient("hq")
	for _, node := range local.Nodes() {
		reader, byName, byPrefix := local.NewNodeClient(node.Name), "hq/name/"+node.Name, "hq/prefix/"+node.Name
		for stream, subscription := range map[string]iter.Seq2[api.Event, error]{
			byName:          api.SubscribeStream(ctx, reader, api.ReadStreamRequest{Stream: byName}),
			byPrefix + "/1": api.SubscribeEvents(ctx, reader, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: byPrefix}}),
		} {
			rounds.Go(func() error { return appendAfterEachDelivery(ctx, writer, stream, subscription) })
		}
	}
	require.NoError(t, rounds.Wait())
}
