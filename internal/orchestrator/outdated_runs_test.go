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

func TestInputThatARunWithOutdatedInputsHasReportedFailsNoWant(t *testing.T) {
	for _, expected := range []api.WantState{api.WantSatisfied, api.WantFailed} {
		t.Run(string(expected), func(t *testing.T) {
			runWithScheduledRemoteConsumer(t, func(_ *testing.T, hq, site *testRealm, setLinkState func(bool)) {
				outdatedRunID := hq.getPartition("hq/model").RunID
				site.applyJobs(newJob("wrong"))
				setLinkState(false)
				site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
					switch {
					case run.Partition == "site/wrong":
						return time.Second, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
					case run.Partition == "site/forecast/0002" && (run.Inputs[0].RunID == outdatedRunID || expected == api.WantFailed):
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
				setLinkState(true)
				site.awaitWant(id, expected)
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
		require.Equal(t, api.PartitionBuilt, site.getPartition(name).State)
		setLinkState(true)
	})
}

func TestLostInputOfARetiredRealmIsOmittedOnceByARunWithOutdatedInputs(t *testing.T) {
	runWithLostOptionalInput(t, func(_ *testing.T, hq, _ *testRealm, isLinkUp *atomic.Bool) {
		const name = "hq/report/1/new"
		hq.awaitWant(hq.createWant(name), api.WantFailed)
		isLinkUp.Store(false)
		store := &retiredMirrorStore{Store: hq.settings.Store, realm: "site"}
		store.isRetired.Store(true)
		hq.settings.Store = closedSiteStore{store}
		hq.restartNode()
		hq.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			for _, part := range appends {
				if len(part.Events) > 0 && part.Events[0].Type == model.TypeRunScheduled {
					part.Events[0].Data = rewriteRun(part.Events[0].Data, func(run *model.RunScheduled) { run.CheckedPosition, run.HasOutdatedInputs = 0, true })
				}
			}
			return commit()
		})
		hq.build(name)
		advanceTime(time.Minute)
		hq.requireRunCount(name, 1)
	})
}

func rewriteRun(data []byte, modify func(*model.RunScheduled)) []byte {
	var event api.Event
	event.Data = data
	run, _ := model.Decode[model.RunScheduled](event)
	modify(&run)
	return model.Encode(run)
}

// An earlier release ignores HasOutdatedInputs, so its fold fails the wants that this one keeps open.
func TestFoldOfAnEarlierReleaseStaysValidAfterARunWithOutdatedInputs(t *testing.T) {
	runWithScheduledRemoteConsumer(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
		setLinkState(false)
		site.setFailingPartitions("site/forecast/0002")
		site.appendReading("sensor/late", "{}")
		advanceTime(45 * time.Second)
		id := site.createWant("site/plan/0002")
		advanceTime(2 * time.Minute)
		site.setFailingPartitions()
		setLinkState(true)
		site.awaitWant(id, api.WantSatisfied)
		advanceTime(20 * time.Second)

		earlier, current, hasDiffered := model.NewState("site"), model.NewState("site"), false
		for event, err := range api.ReplayEvents(t.Context(), site.store, api.ReadEventsRequest{Realm: "site", Filter: api.Filter{StreamPrefix: model.StreamPrefix("site")}}) {
			require.NoError(t, err)
			require.NoError(t, current.Apply(event))
			if event.Type == model.TypeRunScheduled {
				event.Data = rewriteRun(event.Data, func(run *model.RunScheduled) { run.HasOutdatedInputs = false })
			}
			require.NoError(t, earlier.Apply(event))
			if event.EndsAppend {
				hasDiffered = hasDiffered || len(earlier.Targets) != len(current.Targets)
				loaded, err := model.DecodeCheckpoint(model.Checkpoint{State: earlier}.Encode())
				require.NoError(t, err)
				require.NoError(t, loaded.State.CheckInvariants())
			}
		}
		require.True(t, hasDiffered)
		require.True(t, slices.Equal(model.Encode(earlier.Targets), model.Encode(current.Targets)))
		require.Len(t, earlier.Wants, len(current.Wants))
	})
}
