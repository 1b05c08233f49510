package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/test/harness"
)

// applyCopyJob defines the job with pattern, which copies its only input.
func (b *buildClient) applyCopyJob(pattern, input string, realms ...string) {
	job := buildtest.NewShellJob(pattern, `cat "$REALMLOG_INPUT_DIR"/*/source/* > "$REALMLOG_OUTPUT"`, b.directory)
	job.Inputs, job.Realms = []string{input}, realms
	b.applyJobs(job)
}

// cutAndRestart also empties the nodes' caches of reads through the uplink.
func (f archiveFleet) cutAndRestart(realm string) {
	f.Cut(realm)
	f.Kill(f.ListNodeNames(realm)...)
	f.Restart(f.ListNodeNames(realm)...)
	f.WaitForLeader(realm)
}

func TestAnyWorkerOfACutOffSiteUsesADeletedOutputThatARunHasRead(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 2})
	site, firstWorker, secondWorker := connectBuilds(t, local.Fleet, placedSite), placedSite+"-worker-1", placedSite+"-worker-2"
	local.Stop(secondWorker)
	site.applySourceJob("calibration")
	site.applyCopyJob("forecast/{n}", "source/1")
	site.requireBuiltOutput("source", placedSite+"/source/1", "calibration")
	runID := callBuilds(t, site.GetOutput, api.PartitionRequest{Partition: placedSite + "/source/1"}).RunID
	local.deleteCurrentEvents(placedSite)
	site.requireBuiltOutput("connected", placedSite+"/forecast/1", "calibration")

	local.Stop(firstWorker)
	local.cutAndRestart(placedSite)
	local.Restart(secondWorker)
	_, err := site.ReadStream(t.Context(), api.ReadStreamRequest{Stream: model.KindOutput.Stream(placedSite, runID)})
	require.True(t, model.IsDeleted(err), err)
	site.requireBuiltOutput("cut", placedSite+"/forecast/2", "calibration")
	site.requireBuiltOutput("source-again", placedSite+"/source/1", "calibration")
}

func TestSiteFreesImportedMessagesAndReplacedOutputsAndBuildsWhileCutOff(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}, "hq/sensor")
	hq, site := connectBuilds(t, local.Fleet, "hq"), connectBuilds(t, local.Fleet, placedSite)
	hq.applySourceJob("")
	hq.applyCopyJob("forecast/{n}", "@hq/source/1", placedSite)
	var outputs []string
	for index := range 3 {
		value := fmt.Sprint("model-", index)
		hq.setSourceValue(value)
		if index > 0 {
			taint := callBuilds(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/source/1"})
			callBuilds(t, hq.GetTaint, api.GetRequest{ID: taint.ID, Wait: true})
		}
		hq.requireBuiltOutput(value, "hq/source/1", value)
		hq.requireBuiltOutput("forecast-"+value, fmt.Sprint(placedSite, "/forecast/", index), value)
		outputs = append(outputs, model.KindOutput.Stream("hq", callBuilds(t, hq.GetOutput, api.PartitionRequest{Partition: "hq/source/1"}).RunID))
	}
	end, writer := local.FetchStatus("hq-1").Position, newRecordingWriter(t, local.Fleet, "hq")
	writer.newEvent = newIncompressibleEvent
	writer.appendEvents(budgetEvents + budgetEvents/4)
	local.WaitForStatus(placedSite+"-1", func(status api.Status) bool { return findStoredLog(status, "hq").FirstLocalPosition > end })

	local.cutAndRestart(placedSite)
	for stream, version := range map[string]api.Version{outputs[0]: 0, outputs[1]: 0, model.KindOutbox.Stream("hq", placedSite): 1} {
		harness.WaitUntil(t, func(ctx context.Context) error {
			if _, err := site.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, From: new(version)}); !model.IsDeleted(err) {
				return errors.Join(fmt.Errorf("version %d of stream %s is not deleted", version, stream), err)
			}
			return nil
		})
	}
	site.requireBuiltOutput("cut", placedSite+"/forecast/cut", "model-2")
	local.Heal(placedSite)

	// After hq has lost an imported message, the site reads the outbox again from its first kept event.
	path := filepath.Join(t.TempDir(), "backup")
	local.requireSuccess("hq", "backup", path)
	hq.requireBuiltOutput("lost", placedSite+"/forecast/lost", "model-2")
	local.Cut(placedSite)
	local.Kill("hq-worker-1")
	local.replaceAllDisks("hq")
	local.requireSuccess("hq", "restore", path, "--ignore-archive", "--ignore-copies=*", "--yes")
	local.Heal(placedSite)
	local.WaitForStatus(placedSite+"-1", reportsFork)
	local.requireSuccess(placedSite, "fork", "resolve", "hq", "--yes")
	hq.Client = local.NewClient("hq")
	hq.requireBuiltOutput("restored", placedSite+"/forecast/restored", "model-2")
}
