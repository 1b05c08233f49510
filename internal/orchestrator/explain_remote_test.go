package orchestrator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// slowLinkStore reports that each link is connected, has confirmed nothing, and carries 2 events per second both ways.
type slowLinkStore struct{ api.Store }

func (s slowLinkStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.Links = nil
	for index, mirror := range status.Mirrors {
		status.Mirrors[index].EventsPerSecond = 2
		status.Links = append(status.Links, api.LinkStatus{Realm: mirror.Realm, Connected: true, EventsPerSecond: 2})
	}
	return status, err
}

func TestExplanationNamesTheBacklogsThatDelayAWant(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, prefix := startRealm(t, "hq"), buildtest.NewStore(t, "hq", time.Now)
		for local, origin := range map[*testRealm]*testRealm{hq: site, site: hq} {
			local.store.AddMirror(origin.store.Realm, true)
			local.settings.Store = slowLinkStore{local.store}
			local.restartNode()
		}
		explainWant := func(realm *testRealm, id string) string {
			advanceTime(time.Second)
			blockers := call(t, realm.ExplainWant, api.GetRequest{ID: id}).Blockers
			require.Len(t, blockers, 1)
			require.Equal(t, api.BlockerDelivery, blockers[0].Kind)
			return blockers[0].Message
		}
		site.applyJobs(newJob("a"))
		site.startWorker("w", 1)
		id := hq.createWant("site/a")
		advanceTime(time.Second)
		hq.store.UpdateMirror(t, site.store)
		prefix.Restore(t, hq.store.CreateBackup())
		for range 120 {
			site.appendReading("backlog", "{}")
			hq.appendReading("backlog", "{}")
		}
		hq.store.RecordContact(site.store)
		site.store.RecordContact(hq.store)
		site.store.UpdateMirror(t, prefix)

		message := explainWant(hq, id)
		require.Contains(t, message, "the mirror of site has a backlog of 120 events (remaining time: 1m0s)")
		require.Contains(t, message, "the request is on its way to site")
		require.Contains(t, explainWant(site, model.ImportedID("hq", id)), "may cancel the request, so it waits for 120 events (remaining time: 1m0s)")
	})
}
