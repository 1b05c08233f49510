package notify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTicksAreMultiplesOfTheIntervalAfterNow(t *testing.T) {
	for now, expected := range map[time.Duration]time.Duration{-251: -250, 0: 250, 249: 250, 250: 500, 990: 1000} {
		require.Equal(t, expected, NextTick(tickOrigin.Add(now), 250).Sub(tickOrigin))
	}
}
