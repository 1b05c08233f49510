package compat_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/test/harness"
)

// appendWithRetries repeats an append with the same event ID, as an application must after a transient error.
func (c connection) appendWithRetries(stream string, event kurrentdb.EventData) (*kurrentdb.WriteResult, error) {
	for {
		result, err := c.AppendToStream(c.ctx, stream, kurrentdb.AppendToStreamOptions{}, event)
		failure, isClassified := errors.AsType[*kurrentdb.Error](err)
		// The client reports EOF if the connection closes while it sends.
		isTransient := isClassified && (failure.IsErrorCode(kurrentdb.ErrorUnavailable) || failure.IsErrorCode(kurrentdb.ErrorCodeDeadlineExceeded) || errors.Is(err, io.EOF))
		if !isTransient || c.ctx.Err() != nil {
			return result, err
		}
	}
}

// followAll returns the first eventCount events of $all. It resubscribes from the last position after a failure.
func (c connection) followAll(eventCount int) (events []*kurrentdb.RecordedEvent) {
	options := kurrentdb.SubscribeToAllOptions{From: kurrentdb.Start{}}
	for len(events) < eventCount && c.ctx.Err() == nil {
		subscription, err := c.SubscribeToAll(c.ctx, options)
		for err == nil && len(events) < eventCount {
			if message := subscription.Recv(); message.SubscriptionDropped != nil {
				err = message.SubscriptionDropped.Error
			} else if message.EventAppeared != nil {
				events, options.From = append(events, message.EventAppeared.Event), message.EventAppeared.Event.Position
			}
		}
	}
	return events
}

func TestClientContinuesThroughLeaderFailure(t *testing.T) {
	t.Parallel()
	const writerCount, eventsPerWriter = 8, 200
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 5}, TLS: true, CertificateDirectory: prepareCertificates(t)})
	leader, c := local.WaitForLeader("hq"), connectClient(t, local, "hq", adminUserInfo)
	events := newEvents(strings.Repeat("Reading ", eventsPerWriter))
	var group errgroup.Group
	for writer := range writerCount {
		group.Go(func() error {
			for version, event := range events {
				if writer == 0 && version == eventsPerWriter/4 {
					leader.Kill()
				}
				result, err := c.appendWithRetries(fmt.Sprint("sensor-", writer), event)
				if err != nil || result.NextExpectedVersion != uint64(version) {
					return fmt.Errorf("version %d of writer %d returned %+v: %w", version, writer, result, err)
				}
			}
			return nil
		})
	}
	received := c.followAll(1 + writerCount*eventsPerWriter)
	require.NoError(t, group.Wait())
	require.NotEqual(t, leader.Name, local.WaitForLeader("hq").Name)

	stored, err := collectEvents(c.ReadAll(c.ctx, kurrentdb.ReadAllOptions{}, math.MaxUint64))
	require.NoError(t, err)
	require.Len(t, stored, 1+writerCount*eventsPerWriter)
	require.Equal(t, stored, received)
	for _, event := range stored[1:] {
		require.Equal(t, events[event.EventNumber].EventID, event.EventID)
	}
}
