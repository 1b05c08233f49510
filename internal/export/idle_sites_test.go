package export_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// subscribeSites returns count sites that hq mirrors, and that have their first selection.
func (o *origin) subscribeSites(count int) (sites []*receiver) {
	o.electLeader("hq/public")
	o.publishJob("site-*", "@hq/map/{day}")
	o.commitPlans()
	for index := range count {
		site := o.newReceiver(machine.Config{Realm: fmt.Sprint("site-", index)}, "id")
		site.shipLog()
		o.commitAppends([]api.StreamAppend{export.NewRequestAppend("hq", export.Request{Origin: "hq", Realm: site.Realm, ID: "id"})})
		sites = append(sites, site)
	}
	o.commitPlans()
	return sites
}

func (r *receiver) sendEvents(streams ...string) {
	r.Commit(machine.EncodeAppend(r.origin.newAppend(streams...)))
	r.shipLog()
}

// shipLog mirrors the log of r to hq, whose format stays as it is.
func (r *receiver) shipLog() {
	hq, end := r.origin, r.View().Position()
	hq.Receive(r.Node, end)
	current, _ := hq.View().Origin(r.Realm)
	command, err := hq.View().PlanWatermarks([]machine.Watermark{r.NewWatermark(current, end)})
	require.NoError(hq.t, err)
	hq.ApplyProposed(core.Entry{Time: hq.now, Format: hq.format, Commands: [][]byte{command}})
}

func (o *origin) countPlanSteps() int {
	previous := o.planner.CountSteps()
	o.commitPlans()
	return o.planner.CountSteps() - previous
}

func TestPlannerReadsOnlyTheSitesWhoseBuildStreamsHaveChanged(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	sites := hq.subscribeSites(1000)
	require.Zero(t, hq.countPlanSteps())

	for _, site := range sites {
		site.sendEvents(site.Realm+"/sensor/1", model.KindRun.Stream(site.Realm, "live"), model.ClockStream(site.Realm))
	}
	require.Zero(t, hq.countPlanSteps(), "readings and heartbeats")

	sites[500].sendWant("hq/map/2027-01-01")
	sites[500].sendEvents("site-500/sensor/1")
	require.Less(t, hq.countPlanSteps(), 10)
	isExported, err := hq.config.ArePartitionsExported(hq.openSnapshot("hq"), "site-500", []string{"hq/map/2027-01-01"})
	require.NoError(t, err)
	require.True(t, isExported)
}

func TestPlannerOfFormatVersion2ReadsEverySiteThatHasGrown(t *testing.T) {
	hq := newOriginWithFormat(t, machine.Config{}, format.V2)
	site := hq.subscribeSites(2)[0]
	require.Zero(t, hq.countPlanSteps())
	site.sendEvents("site-0/sensor/1")
	require.Equal(t, 2, hq.countPlanSteps(), "its requests, and its needs")
}

func TestRecordsOfARestoreReachAFilteredCopy(t *testing.T) {
	hq := newOriginWithFormat(t, machine.Config{}, format.V2)
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/public")
	site.catchUp()
	hq.format = format.V3
	hq.commitAppends(hq.newAppend("hq/$realm/before-the-selection"))
	site.catchUp()
	site.requireExported("hq/$realm/before-the-selection")
}
