package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestWatchdogAbandonsOnlyAStepWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watchdog := newFileWatchdog(time.Minute)
		reader := watchdog.wrapReader(func(api.ReadStreamRequest) (api.StreamPage, error) {
			time.Sleep(time.Hour)
			return api.StreamPage{}, nil
		})
		require.NoError(t, watchdog.runStep(t.Context(), func() {
			_, _ = reader(api.ReadStreamRequest{})
			for range 10 {
				time.Sleep(time.Minute - 1)
				_, _ = watchdog.Write(nil)
			}
		}))

		released := make(chan struct{})
		defer close(released)
		require.ErrorContains(t, watchdog.runStep(t.Context(), func() { <-released }), "no progress for 1m0s")
		_, err := watchdog.Write(nil)
		require.ErrorIs(t, err, errStepAbandoned)
	})
}
