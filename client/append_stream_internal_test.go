package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/wire"
)

func TestQueueIsShortOnlyAfterARecentRefusalForOverload(t *testing.T) {
	createdAt := time.Now()
	stream := &appendStream{session: &session{node: &node{createdAt: createdAt}}, queueReady: make(chan struct{}, 1)}
	enqueueAt := func(queuedAt time.Duration) error {
		call := new(appendCall)
		call.queuedAt.Store(int64(queuedAt))
		return stream.enqueue(call)
	}
	receiveRefusal := func(code api.Code) {
		stream.takeCalls(&pb.AppendOutcomeBatch{Outcomes: []*pb.AppendOutcome{{Error: wire.ToError(api.Errorf(code, "refused"))}}})
	}
	receiveRefusal(api.CodeWrongExpectedVersion)
	for range overloadedQueueCount + 1 {
		require.NoError(t, enqueueAt(0))
	}
	receiveRefusal(api.CodeOverloaded)
	require.True(t, IsQueueFull(enqueueAt(0)))
	require.NoError(t, enqueueAt(time.Since(createdAt)+overloadPeriod))
}
