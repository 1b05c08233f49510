package export_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// startRebuild builds hq/model twice, and starts a run that is to replace the instance of run hq.1.
func (o *origin) startRebuild() {
	o.buildPartition("hq/model", "hq.0")
	first, started := &model.RunScheduled{Partition: "hq/model", Worker: "worker"}, model.NewBatch("hq", "started")
	started.ScheduleRun("hq.1", first, api.AnyVersion)
	built := model.NewBatch("hq", "built")
	built.EndRun("hq.1", first, api.StreamExists, model.RunOutcome{State: api.RunSucceeded, Output: &api.Output{SizeBytes: 2}})
	second, restarted := *first, model.NewBatch("hq", "restarted")
	second.Replaces = &model.InstanceRecord{Instance: api.Instance{Partition: "hq/model", RunID: "hq.1"}, Version: 3}
	restarted.ScheduleRun("hq.2", &second, api.AnyVersion)
	o.commitAppends(started.Appends(), o.newAppend("hq/build/output/hq.1"), built.Appends(), restarted.Appends())
}

func TestGrantDuringARebuildIncludesTheOutputInUse(t *testing.T) {
	for _, isNewSite := range []bool{false, true} {
		t.Run(fmt.Sprint(isNewSite), func(t *testing.T) {
			hq := newOrigin(t, machine.Config{})
			site := hq.newReceiver(siteConfig, "id")
			hq.electLeader("hq/public")
			if !isNewSite {
				site.catchUp()
			}
			hq.startRebuild()
			hq.publishJob("site", "@hq/model")
			site.catchUp()
			site.requireExported("hq/build/output/hq.1")
			require.Zero(t, site.countStored("hq/build/output/hq.0"))

			hq.electLeader("hq/public")
			require.Empty(t, hq.planAppend())
		})
	}
}

func TestOutputGrantIsRecordedOnlyFromFormatVersion4AndNoEarlierSenderDecodesIt(t *testing.T) {
	hq := newOriginWithFormat(t, machine.Config{}, format.V3)
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/public")
	site.catchUp()
	hq.startRebuild()
	hq.publishJob("site", "@hq/model")
	hasVersion4Selection := func() (found bool) {
		site.catchUp()
		selections, _ := readStream(hq.Node, "hq/$exports/site/id")
		for _, selection := range selections {
			found = found || strings.HasPrefix(string(selection.Data), "[[")
		}
		return found
	}
	require.False(t, hasVersion4Selection())
	require.Zero(t, site.countStored("hq/build/output/hq.1"))

	hq.format = format.V4
	hq.appendEvents("hq/other/", 1)
	hq.electLeader("hq/public")
	require.True(t, hasVersion4Selection())
	site.requireExported("hq/build/output/hq.1")
}
