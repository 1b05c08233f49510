package orchestrator

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// failingSearchStore fails the replays and the stream lists that have a prefix, while isFailing is true.
type failingSearchStore struct {
	api.Store
	prefix    string
	isFailing atomic.Bool
}

func (s *failingSearchStore) checkPrefix(prefix string) error {
	if s.isFailing.Load() && strings.HasPrefix(prefix, s.prefix) {
		return api.Errorf(api.CodeInternal, "injected failure for prefix %q", prefix)
	}
	return nil
}

func (s *failingSearchStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if err := s.checkPrefix(request.Filter.StreamPrefix); err != nil {
		return api.EventPage{}, err
	}
	return s.Store.ReadEvents(ctx, request)
}

func (s *failingSearchStore) ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	if err := s.checkPrefix(request.Prefix); err != nil {
		return api.StreamList{}, err
	}
	return s.Store.ListStreams(ctx, request)
}

func TestFailingSearchForLateEventsDelaysOnlyTheWantsThatDependOnItsJob(t *testing.T) {
	for name, prefix := range map[string]string{"replay": "site/calibration/", "check": "site/build/partition/calibrated/"} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				store := &failingSearchStore{Store: site.store, prefix: prefix}
				site.settings.Store = store
				site.restartNode()
				site.applyJobs(hourlyRollupJob, newSourceJob("calibrated/{n}", api.JobSource{StreamPrefix: "calibration/"}),
					newJob("summary", "calibrated/1"), newJob("report", "summary"), newJob("forecast", "rollup/1"))
				site.startWorker("w", 1)
				outdatedReport, outdatedForecast := site.build("site/report"), site.build("site/forecast")
				store.isFailing.Store(true)
				site.appendReading("calibration/a", "{}")
				for range 300 {
					site.appendReading("sensor/1/a", "{}")
				}
				for range 2 {
					reportID, forecastID := site.createWant("site/report"), site.createWant("site/forecast")
					advanceTime(time.Minute)
					require.Equal(t, api.WantSatisfied, site.getWant(forecastID).State)
					require.NotEqual(t, outdatedForecast.RunID, site.getWant(forecastID).RunID)
					require.False(t, site.getWant(reportID).State.IsTerminal())
					site.restartNode()
				}
				store.isFailing.Store(false)
				require.NotEqual(t, outdatedReport.RunID, site.build("site/report").RunID)
				site.requireIdle()
				site.requireRunCount("site/calibrated/1", 2)
			})
		})
	}
}
