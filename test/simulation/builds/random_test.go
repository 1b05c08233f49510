package builds

import (
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/simulation"
)

func TestMain(m *testing.M) {
	// The heap of a run is small, so the default would collect it many times.
	debug.SetGCPercent(800)
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

func TestRandomPipelinesAgreeWithTheOracle(t *testing.T) {
	simulation.RunSeeds(t, 300, func(t *testing.T, seed uint64) { runFleet(t, seed, (*fleet).runRandomPipeline) })
}

// In these seeds, a run has read an instance that a resolved fork had removed from the mirror, because its record was still cached.
func TestRunReadsNoInstanceThatAResolvedForkHasRemoved(t *testing.T) {
	for _, seed := range []uint64{3300597, 3300740, 3301233} {
		counts := runFleet(t, seed, func(f *fleet) {
			f.drawFeatures()
			f.features = append(f.features, featureSites, featureRestores)
			f.runPipeline()
		}).counts
		require.Positive(t, counts["resolved_forks"], "seed %d", seed)
	}
}

// In this seed, a restored site has two sources whose scans start within its deleted events. The result of each started the other again.
func TestSearchOfTwoDeletedSourcesBecomesIdle(t *testing.T) {
	runFleet(t, 8001982, (*fleet).runRandomPipeline)
}

// In this seed, a resolved fork shortens a mirror to before an imported taint, which hides an optional input that is built.
func TestWantHasAFlagWhileAResolvedForkHidesAnOmittedInput(t *testing.T) {
	require.Positive(t, runFleet(t, 8002304, (*fleet).runRandomPipeline).counts["resolved_forks"])
}

// In this seed, restores of both realms lose the run of an input and its want, so nothing else makes headquarters export it again.
func TestAuditRequestsAnInputThatIsNoLongerExported(t *testing.T) {
	runFleet(t, 9202007, (*fleet).runRandomPipeline)
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	simulation.RunSeeds(t, 20, func(t *testing.T, seed uint64) {
		first, second := runFleet(t, seed, (*fleet).runRandomPipeline), runFleet(t, seed, (*fleet).runRandomPipeline)
		if first.isActive(featurePlacedMirrors) {
			return
		}
		require.Equal(t, first.formatTrace(), second.formatTrace())
	})
}

func TestRandomPipelinesReachEveryMechanism(t *testing.T) {
	missing := []string{
		"want/satisfied", "want/failed", "want/canceled", "want/expired", "want/stale", "want/unconfirmed",
		"run/succeeded/", "run/failed/exit_status", "run/failed/missing_inputs", "run/canceled/tainted", "run/canceled/no_wants",
		"partition/missing", "partition/building", "partition/built", "partition/stale", "partition/tainted", "partition/failed",
		"raised_floors", "raised_mirror_floors", "output/copied", "output/freed", "messages/freed",
		"restores", "resolved_forks", "early_runs",
	}
	for seed := uint64(1); seed <= 2000 && len(missing) > 0 && !t.Failed(); seed++ {
		counts := runFleet(t, seed, func(f *fleet) {
			f.drawFeatures()
			// Few of the seeds with retention free an output or a message.
			f.features = append(f.features, featureRetention)
			f.runPipeline()
		}).counts
		missing = slices.DeleteFunc(missing, func(name string) bool { return counts[name] > 0 })
	}
	require.Empty(t, missing)
}

func (f *fleet) runRandomPipeline() {
	f.drawFeatures()
	f.runPipeline()
}

func (f *fleet) runPipeline() {
	f.drawTopology()
	f.drawPipeline()
	f.startPipeline()
	var stops []func()
	f.runStep(0, func() { stops = slices.Concat(f.startFaults(), f.startWorkload()) })
	f.runStep(4*time.Second+f.DrawDuration(8*time.Second), func() {
		for _, stop := range stops {
			stop()
		}
	})
	if f.isActive(featureFinalCut) {
		f.requireBuildsInACut()
	}
	f.requireConvergence()
}
