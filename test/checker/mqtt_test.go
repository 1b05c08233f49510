package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeviceHistoryViolationsAreFound(t *testing.T) {
	require.NoError(t, CheckDevices(DeviceHistory{AcknowledgedCount: 2, SentCount: 4, Stored: []int{0, 1, 0, 1, 2}}))
	for expected, stored := range map[string][]int{
		"repeats message 1":    {0, 1, 1},
		"missing before it":    {1, 0},
		"never sent":           {0, 1, 2, 3},
		"message 1 is missing": {0},
	} {
		require.ErrorContains(t, CheckDevices(DeviceHistory{IsDuplicateFree: true, AcknowledgedCount: 2, SentCount: 3, Stored: stored}), expected)
	}
}
