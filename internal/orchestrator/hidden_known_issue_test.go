package orchestrator

import (
	"slices"
	"testing"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueWantFollowsAnAppliedTaintThatReturnsThroughAHiddenPartition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &hidingStore{Store: filteredStatusStore{site.store}, stream: "hq/build/partition/total"}
		store.isHidden.Store(true)
		site.settings.Store = store
		site.restartNode()
		hq := startRealm(t, "hq")
		hq.settings.AreExported = func(_ string, partitions []string) (bool, error) {
			if slices.Contains(partitions, "hq/total") {
				return false, api.Errorf(api.CodePermissionDenied, "hq/total is not exported")
			}
			return true, nil
		}
		hq.restartNode()
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		hq.applyJobs(newJob("model"), newJob("total", "@site/forecast"), newJob("report", "total"))
		site.applyJobs(newJob("forecast", "@hq/model"), newJob("summary", "@hq/report"))
		hq.startWorker("w", 1)
		site.startWorker("w", 1)
		site.build("site/summary")
		invalid := site.getPartition("site/summary")
		// The invalidation and the want arrive together, as over a link with a long round trip.
		isLinkUp.Store(false)
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/model"})
		id := hq.createWant("site/summary")
		isLinkUp.Store(true)
		knownissue.ExpectFailure(t, hq.awaitWant(id, api.WantSatisfied).RunID != invalid.RunID, "the site cannot follow the invalidation past hq/total")
		site.requireIdle()
		hq.requireIdle()
	})
}
