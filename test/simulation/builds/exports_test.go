package builds

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/test/simulation"
)

func TestWiderExportsAgreeWithTheOracle(t *testing.T) {
	simulation.RunSeeds(t, 40, func(t *testing.T, seed uint64) {
		runFleet(t, seed, func(f *fleet) {
			f.drawFeatures()
			f.features = slices.DeleteFunc(f.features, func(drawn feature) bool { return drawn == featureRestores })
			f.features = append(f.features, featureSites, featureSources, featureHiddenLineage)
			f.after(2*time.Second+f.DrawDuration(4*time.Second), f.exportAllPartitions)
			f.runPipeline()
		})
	})
}

// exportAllPartitions restarts the leader of headquarters with a wider export.
func (f *fleet) exportAllPartitions() {
	hq := f.realms[0]
	hq.policy.Exports = api.PrefixRules{{Realms: []string{allSites}, Prefixes: []string{model.KindPartition.Stream(headquarters, "")}}}
	hq.exporter, hq.plannedPosition = replica.NewExporter(&hq.policy, true, hq.store.machine.View), 0
	f.logf("headquarters exports all its partitions")
	hq.failOver()
	for _, restarted := range f.links {
		restarted.reconnect()
	}
}

// checkInputIsExported verifies that the realm has been sent the output of an instance that one of its runs reads.
func (e *execution) checkInputIsExported(input model.Input) {
	if input.Output.IsChunked() || e.hasHadRestore() {
		return
	}
	if err := model.Reader(e.view().ReadStream).CopyOutput(io.Discard, input.Instance, *input.Output); model.IsNotExported(err) {
		e.reportViolation("run_unexported_input", "%s cannot read the output of %v: %v", e.run, input.Instance, err)
	}
}
