package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// startSiteOnTheRelease builds site-01/source/20270101, hq/total/20270101, hq/model/20270101 and site-01/forecast/20270101, each from the one before,
// with an upgraded headquarters that hides hq/total/20270101. A run of hq/model/20270101 waits while hq.directory has the file "block".
func startSiteOnTheRelease(t *testing.T) (local *harness.Fleet, hq, site *buildClient) {
	local = harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}, Executable: harness.FindReleaseBinary(t, format.V2), HQExports: []string{},
	})
	local.WaitForMirror("hq", "site-01")
	local.WaitForMirror("site-01", "hq")
	local.ReplaceBinary(harness.BuildBinary(t), "hq-1", "hq-worker-1")
	local.WaitForFormat("hq", format.Newest)
	site, hq = connectBuilds(t, local, "site-01"), connectBuilds(t, local, "hq")

	site.setSourceValue("first")
	source := buildtest.NewShellJob("source/{n}", `cp "$TEST_DIRECTORY/value" "$REALMLOG_OUTPUT"`, site.directory)
	source.Sources, source.RebuildDelay = []api.JobSource{{StreamPrefix: "late/"}}, api.Duration(time.Hour)
	site.applyJobs(source)
	newCopyJob := func(pattern, realm, input, scriptPrefix string) api.Job {
		job := buildtest.NewShellJob(pattern, scriptPrefix+`cat "$REALMLOG_INPUT_DIR"/*/*/* > "$REALMLOG_OUTPUT"`, hq.directory)
		job.Realms, job.Inputs = []string{realm}, []string{input}
		return job
	}
	model := newCopyJob("model/{n}", "hq", "total/{n}", `while [ -e "$TEST_DIRECTORY/block" ]; do sleep 0.1; done; `)
	model.Sources, model.RebuildDelay = source.Sources, api.Duration(time.Millisecond)
	hq.applyJobs(newCopyJob("total/{n}", "hq", "@site-01/source/{n}", ""), model, newCopyJob("forecast/{day}", "site-01", "@hq/model/{day}", ""))
	hq.requireBuiltOutput("first", "site-01/forecast/20270101", "first")
	site.setSourceValue("second")
	return local, hq, site
}

func (b *buildClient) appendLateSourceEvent() {
	_, err := b.Append(b.t.Context(), api.StreamAppend{
		Stream: b.realm + "/late/1", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: "late", Type: "Reading", Data: []byte("{}")}},
	})
	require.NoError(b.t, err)
}

func TestCutOffSiteOnTheReleaseUsesNothingThatItsTaintReachesThroughHiddenLineage(t *testing.T) {
	t.Parallel()
	local, _, site := startSiteOnTheRelease(t)
	local.Cut("site-01")
	callBuilds(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site-01/source/20270101"})
	site.awaitOutput("site-01/source/20270101", "second")
	// The TTL exceeds the 10 s for which the release waits for a confirmation.
	callBuilds(t, site.CreateWant, api.CreateWantRequest{ID: "cut", Partition: "site-01/forecast/20270101", TTL: api.Duration(20 * time.Second)})
	require.Equal(t, api.WantExpired, callBuilds(t, site.GetWant, api.GetRequest{ID: "cut", Wait: true}).State)

	local.Heal("site-01")
	site.requireBuiltOutput("healed", "site-01/forecast/20270101", "second")
}

func TestWantOfASiteOnTheReleaseReflectsItsLateEventBehindHiddenLineage(t *testing.T) {
	t.Parallel()
	for name, isRebuilding := range map[string]bool{"built input": false, "input with a live rebuild": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, hq, site := startSiteOnTheRelease(t)
			blockPath := filepath.Join(hq.directory, "block")
			require.NoError(t, os.WriteFile(blockPath, nil, 0o600))
			if isRebuilding {
				hq.appendLateSourceEvent()
				site.awaitPartition("hq/model/20270101", func(current api.Partition) bool { return current.State == api.PartitionBuilding })
			}
			invalid := callBuilds(t, site.GetPartition, api.PartitionRequest{Partition: "site-01/forecast/20270101"})
			site.appendLateSourceEvent()
			callBuilds(t, site.CreateWant, api.CreateWantRequest{ID: "late", Partition: "site-01/forecast/20270101"})
			// Only the want can start this rebuild before the job's RebuildDelay.
			site.awaitOutput("site-01/source/20270101", "second")
			require.NoError(t, os.Remove(blockPath))
			site.awaitWant("late", api.WantSatisfied)
			require.NotEqual(t, invalid.RunID, callBuilds(t, site.GetWant, api.GetRequest{ID: "late"}).RunID)
			require.Equal(t, "second", string(callBuilds(t, site.GetOutput, api.PartitionRequest{Partition: "site-01/forecast/20270101"}).Data))
		})
	}
}
