package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

func TestQueueIsShortOnlyAfterARecentRefusalForOverload(t *testing.T) {
	stream := newAppendStream(&session{node: &node{}})
	enqueueAt := func(queuedAt time.Duration) error { return stream.enqueue(&appendCall{queuedAt: queuedAt}) }
	receiveRefusal := func(code api.Code) {
		stream.sentCalls[0] = sentCall{lane: &appendLane{unansweredCount: 1}}
		stream.takeCalls(&pb.AppendOutcomeBatch{Outcomes: []*pb.AppendOutcome{{Error: protoconv.ToError(api.Errorf(code, "refused"))}}})
	}
	receiveRefusal(api.CodeWrongExpectedVersion)
	for range overloadedQueueCount + 1 {
		require.NoError(t, enqueueAt(0))
	}
	receiveRefusal(api.CodeOverloaded)
	require.True(t, IsQueueFull(enqueueAt(0)))
	require.NoError(t, enqueueAt(readClock()+overloadPeriod))
}

func TestBacklogIsSentInOrderUnlessCallsBecomeLate(t *testing.T) {
	takeAll := func(now time.Duration, sendBys ...time.Duration) (order []time.Duration) {
		var lane appendLane
		for _, sendBy := range sendBys {
			lane.addCall(&appendCall{sendBy: sendBy, deadline: sendBy}, 0)
		}
		for !lane.isEmpty() {
			order = append(order, lane.takeCall(now, func(*appendCall) bool { return true }).sendBy)
		}
		return order
	}
	require.Equal(t, []time.Duration{10, 20, 30, 40}, takeAll(5, 10, 20, 30, 40))
	require.Equal(t, []time.Duration{40, 30, 20, 10}, takeAll(25, 10, 20, 30, 40))
	require.Equal(t, []time.Duration{noDeadline, 40, 10}, takeAll(25, 10, noDeadline, 40))
}
