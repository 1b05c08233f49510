package orchestrator

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestRunThatReportedAFailingInputIsRepeatedOnceItsStaleInputIsRebuilt(t *testing.T) {
	for _, expected := range []api.PartitionState{api.PartitionBuilt, api.PartitionMissing} {
		t.Run(string(expected), func(t *testing.T) {
			runWithScheduledRemoteConsumer(t, func(t *testing.T, hq, site *testRealm, setLinkState func(bool)) {
				outdatedRunID := hq.getPartition("hq/model").RunID
				site.applyJobs(newJob("wrong"))
				setLinkState(false)
				site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
					switch {
					case run.Partition == "site/wrong":
						return time.Second, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
					case run.Partition == "site/forecast/0002" && (run.Inputs[0].RunID == outdatedRunID || expected == api.PartitionMissing):
						return time.Second, model.RunOutcome{State: api.RunFailed, Reason: model.ReasonMissingInputs, Missing: []string{"site/wrong"}}
					}
					return time.Second, success
				})
				site.appendReading("sensor/late", "{}")
				advanceTime(45 * time.Second)
				id := site.createWant("site/forecast/0002")
				advanceTime(2 * time.Minute)
				site.restartNode()
				advanceTime(time.Minute)
				site.requireRunCount("site/forecast/0002", 1)
				site.requireRunCount("site/wrong", 3)
				site.awaitWant(id, api.WantFailed)
				setLinkState(true)
				advanceTime(time.Minute)
				require.Equal(t, expected, site.getPartition("site/forecast/0002").State)
				site.requireRunCount("site/forecast/0002", 2)
			})
		})
	}
}

func TestRunWithOutdatedInputsIsRepeatedOnceItsFailedReportedInputIsBuilt(t *testing.T) {
	runWithScheduledRemoteConsumer(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
		const name, input = "site/forecast/0002", "site/extra"
		var isRepaired atomic.Bool
		site.applyJobs(newJob("extra"))
		setLinkState(false)
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			switch {
			case run.Partition == input && !isRepaired.Load():
				return time.Second, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
			case run.Partition == name && !slices.Contains(run.DiscoveredInputs, input):
				return time.Second, model.RunOutcome{State: api.RunFailed, Reason: model.ReasonMissingInputs, Missing: []string{input}}
			}
			return time.Second, success
		})
		site.appendReading("sensor/late", "{}")
		advanceTime(4 * time.Minute)
		site.requireRunCount(input, 3)
		site.requireRunCount(name, 1)
		isRepaired.Store(true)
		site.build(input)
		advanceTime(30 * time.Second)
		require.Equal(t, api.PartitionStale, site.getPartition(name).State)
		setLinkState(true)
	})
}
