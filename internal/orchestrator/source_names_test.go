package orchestrator

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestSourceThatNamesNoPartitionStopsNoSearchForLateEvents(t *testing.T) {
	for name, test := range map[string]struct {
		prefix, stream string
		staleNames     []string
	}{
		"multibyte letter": {"calibration/{bay}", "calibration/süd", []string{"site/rollup/süd/1/1"}},
		"long value":       {"calibration/{bay}/", "calibration/" + strings.Repeat("x", 232) + "/a", nil},
		"long values":      {"c/{bay}/{row}/", "c/" + strings.Repeat("x", 120) + "/" + strings.Repeat("y", 120) + "/a", nil},
		"long prefix":      {strings.Repeat("x", api.MaxStreamBytes), "other", nil},
		"long filter":      {strings.Repeat("x", 246) + "/{bay}", "other", nil},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newSourceJob("rollup/{bay}/{row}/{hour}", api.JobSource{StreamPrefix: "sensor/{bay}/"}, api.JobSource{StreamPrefix: test.prefix}))
				site.startWorker("w", 1)
				createAndCheckWant := func(name string) {
					id := site.createWant(name)
					advanceTime(10 * time.Second)
					require.Equal(t, api.WantSatisfied, site.getWant(id).State)
				}
				createAndCheckWant("site/rollup/north/1/1")
				createAndCheckWant("site/rollup/süd/1/1")
				site.appendReading(test.stream, "{}")
				site.appendReading("sensor/north/a", "{}")
				createAndCheckWant("site/rollup/north/1/1")
				site.requireRunCount("site/rollup/north/1/1", 2)
				site.requireStale(test.staleNames...)
			})
		})
	}
}

func TestLateEventIsFoundIfAValueContainsTheSeparatorOfItsSegment(t *testing.T) {
	for _, timeField := range []string{"", "time"} {
		t.Run(timeField, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newSourceJob("rollup/{bay}-{day}", api.JobSource{StreamPrefix: "sensor/{bay}-{day}/", TimeField: timeField}))
				site.startWorker("w", 1)
				outdated := site.build("site/rollup/bay-2-2027-01-08")
				site.appendReading("sensor/bay-2-2027-01-08/temperature", `{"time":"2027-01-08"}`)
				require.NotEqual(t, outdated.RunID, site.build("site/rollup/bay-2-2027-01-08").RunID)
			})
		})
	}
}

func TestWantOfAConsumerDoesNotFailByARunThatPrecedesItsSourceEvent(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		forecast := newJob("forecast", "rollup/1")
		forecast.MaxAttempts = 1
		site.applyJobs(hourlyRollupJob, forecast)
		site.startWorker("w", 1)
		outdated := site.build("site/rollup/1")
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if len(run.Inputs) > 0 && run.Inputs[0].RunID == outdated.RunID {
				return 10 * time.Second, model.NewRunFailure(model.ReasonExitStatus, "the reading is wrong")
			}
			return time.Second, success
		})
		earlierID := site.createWant("site/forecast")
		advanceTime(5 * time.Second)
		site.appendReading("sensor/1/corrected", "{}")
		laterID := site.createWant("site/forecast")
		site.awaitWant(earlierID, api.WantFailed)
		site.awaitWant(laterID, api.WantSatisfied)
		site.requireIdle()
	})
}
