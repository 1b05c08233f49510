package bench

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPromotionIsRetriedOnlyIfAFaultInterruptedTheHandover(t *testing.T) {
	interrupted := errors.New("nothing is promoted, and --force would accept the loss of the latest events and outputs; the link is down")
	for _, cause := range []string{CauseKill, CausePartition} {
		require.True(t, isRetriedPromotionError(cause, interrupted))
		require.False(t, isRetriedPromotionError(cause, errors.New("the nodes have not completed the request; repeat the command")))
		require.False(t, isRetriedPromotionError(cause, nil))
	}
	require.False(t, isRetriedPromotionError(CausePlanned, interrupted))
}
