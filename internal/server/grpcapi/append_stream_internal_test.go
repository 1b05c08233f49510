package grpcapi

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

func TestOutcomeDoesNotWaitForASenderThatHasAProgressReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &appendStream{outcomesReady: make(chan struct{}, 1)}
		// A slow upload has signaled the sender, which flow control blocks.
		notify.Signal(s.outcomesReady)
		hasReturned := false
		go func() {
			s.addOutcome(0, []api.AppendResult{{}}, nil)
			hasReturned = true
		}()
		synctest.Wait()
		require.True(t, hasReturned, "the state machine waits for the client")
		require.Len(t, s.outcomesReady, 1)
	})
}
