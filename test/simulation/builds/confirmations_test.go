package builds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestWantOfASiteReflectsALateEventOfAHiddenPartitionOfHeadquarters(t *testing.T) {
	runFleet(t, 1, func(f *fleet) {
		f.features = []feature{featureSites, featureHiddenLineage}
		f.drawTopology()
		hq, site, prices := f.realms[0], f.realms[1], source{prefix: "prices/"}
		f.jobs = []*job{
			{name: "prices", realms: headquarters, sources: []source{prices}, maxAttempts: 1},
			{name: "model", realms: headquarters, inputs: []input{{job: "prices"}}, maxAttempts: 1},
			{name: "forecast", realms: allSites, inputs: []input{{realms: headquarters, job: "model"}}, maxAttempts: 1},
		}
		f.startPipeline()
		forecast := formatPartition(site.name, "forecast", days[0])
		f.requireBuilds([]partitionName{forecast})
		f.runStep(0, func() { hq.appendSourceEvent(prices, days[0], true) })
		f.runStep(time.Minute, func() {
			request := api.PartitionRequest{Partition: string(forecast)}
			atHeadquarters, err := query(hq, hq.node.GetPartition, request)
			require.NoError(f.t, err)
			require.Equal(f.t, api.PartitionStale, atHeadquarters.State)
			atSite, err := query(site, site.node.GetPartition, request)
			require.NoError(f.t, err)
			require.True(f.t, atSite.Unconfirmed)
		})
		first := f.takeGlobalSnapshot().findInstance(forecast)
		var request *wantRequest
		f.runStep(0, func() { request = site.createWant(forecast, 0) })
		f.runStep(time.Minute, func() {
			require.Equal(f.t, api.WantSatisfied, request.outcome.State)
			require.True(f.t, request.outcome.RunID != first.id || request.outcome.Stale || request.outcome.Unconfirmed)
		})
	})
}

func TestConfirmationCoversTheLineageInAnotherSite(t *testing.T) {
	for seed, isDone := uint64(1), false; !isDone; seed++ {
		runFleet(t, seed, func(f *fleet) {
			f.features = []feature{featureSites, featureHiddenLineage}
			f.drawTopology()
			if isDone = len(f.links) == 2; !isDone {
				return
			}
			site, other := f.realms[1], f.realms[2]
			f.jobs = []*job{
				{name: "a", realms: allSites, maxAttempts: 1},
				{name: "b", realms: headquarters, inputs: []input{{realms: site.name, job: "a"}}, maxAttempts: 1},
				{name: "c", realms: allSites, inputs: []input{{realms: headquarters, job: "b"}}, maxAttempts: 1},
				{name: "d", realms: headquarters, inputs: []input{{realms: other.name, job: "c"}}, maxAttempts: 1},
				{name: "e", realms: allSites, inputs: []input{{realms: headquarters, job: "d"}}, maxAttempts: 1},
			}
			f.startPipeline()
			last := formatPartition(site.name, "e", days[0])
			f.requireBuilds([]partitionName{last})
			f.runStep(0, func() {
				f.links[1].setState(false)
				site.createTaint(formatPartition(site.name, "a", days[0]), false)
			})
			var request *wantRequest
			f.runStep(5*time.Second, func() { request = site.createWant(last, 0) })
			f.runStep(5*time.Second, func() {
				require.True(f.t, request.outcome == nil || request.outcome.Unconfirmed)
			})
		})
	}
}
