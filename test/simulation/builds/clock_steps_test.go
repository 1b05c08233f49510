package builds

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startCutOffSite returns a partition of headquarters that waits for an input of the site.
func (f *fleet) startCutOffSite() partitionName {
	f.features = []feature{featureSites}
	f.drawTopology()
	f.jobs = []*job{
		{name: "forecast", realms: allSites, maxAttempts: 1},
		{name: "report", realms: headquarters, inputs: []input{{realms: allSites, job: "forecast"}}, maxAttempts: 1},
	}
	f.startPipeline()
	f.runStep(time.Second, func() { f.links[0].setState(false) })
	return formatPartition(headquarters, "report", days[0])
}

func TestClockStepDuringAFailoverExpiresNoWant(t *testing.T) {
	runFleet(t, 1, func(f *fleet) {
		name := f.startCutOffSite()
		hq := f.realms[0]
		f.runStep(0, func() { hq.createWant(name, time.Minute) })
		f.runStep(time.Second, func() {
			hq.stopNode()
			synctest.Wait()
			hq.clock.setError(2 * time.Minute)
			hq.startNode()
		})
		f.runStep(5*time.Second, func() {
			require.Zero(f.t, f.counts["want/expired_early"])
		})
	})
}

func TestWantAfterAClockStepBackGetsItsWholeTTL(t *testing.T) {
	runFleet(t, 1, func(f *fleet) {
		name := f.startCutOffSite()
		hq := f.realms[0]
		f.runStep(0, func() {
			hq.clock.setError(-70 * time.Second)
			f.hasFaults, f.slowCommitProbability = true, 0.5
			f.repeat(100*time.Millisecond, func() { hq.createWant(name, 5*time.Second) })
		})
		f.runStep(30*time.Second, func() {
			require.Zero(f.t, f.counts["want/expired_early"])
		})
	})
}

func TestClockErrorDuringTheRepairOfAnotherLeavesNoEarlyPartition(t *testing.T) {
	var early string
	for seed := uint64(1); seed <= 200 && early == ""; seed++ {
		runFleet(t, seed, func(f *fleet) {
			f.drawTopology()
			f.scheduledJobs = f.drawScheduledJobs()
			f.startPipeline()
			clock := &f.realms[0].clock
			f.hasFaults, f.slowCommitProbability = true, 0.3
			for _, offset := range []time.Duration{70 * time.Second, 0, 70 * time.Second, 0} {
				f.runStep(f.DrawDuration(2*time.Second), func() { clock.setError(offset) })
			}
			f.hasFaults = false
			f.runStep(90*time.Second, func() { early = f.findEarlyInstance() })
		})
	}
	require.Empty(t, early)
}
