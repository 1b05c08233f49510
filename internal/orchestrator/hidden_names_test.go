package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// runWithFilteredSites links two sites to hq, which exports only hq/public/REALM to each.
func runWithFilteredSites(t *testing.T, test func(t *testing.T, hq, site, other *testRealm)) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, other := startRealm(t, "hq"), startRealm(t, "other")
		hq.settings.AreExported = func(realm string, partitions []string) (bool, error) {
			if partitions[0] != "hq/public/"+realm {
				return false, api.Errorf(api.CodePermissionDenied, "%s is not exported", partitions[0])
			}
			return true, nil
		}
		hq.restartNode()
		linkRealms(hq, site)
		linkRealms(hq, other)
		for _, realm := range []*testRealm{hq, site, other} {
			realm.startWorker("w", 1)
		}
		test(t, hq, site, other)
	})
}

func TestWantForAnInputNamesNoHiddenAncestor(t *testing.T) {
	runWithFilteredSites(t, func(t *testing.T, hq, site, other *testRealm) {
		other.applyJobs(newJob("secret", "@hq/public/other"))
		hq.applyJobs(newJob("public/other", "secret"), newJob("secret", "@site/weather"))
		site.applyJobs(newJob("weather"))
		other.build("other/secret")
		messages := call(t, hq.store.ReadStream, api.ReadStreamRequest{Stream: model.KindOutbox.Stream("hq", "site")}).Events
		require.NotEmpty(t, messages)
		for _, message := range messages {
			require.NotRegexp(t, "secret|public", string(message.Data))
		}
	})
}

func TestCycleThroughHiddenPartitionsOfThreeRealmsFails(t *testing.T) {
	runWithFilteredSites(t, func(t *testing.T, hq, site, other *testRealm) {
		site.applyJobs(newJob("a", "@hq/public/site"))
		forSite := newJob("public/site", "@other/b")
		forSite.Name = "for-site"
		hq.applyJobs(forSite, newJob("public/other", "secret"), newJob("secret", "@site/a"))
		other.applyJobs(newJob("b", "@hq/public/other"))
		for name, realm := range map[string]*testRealm{"site/a": site, "hq/secret": hq, "other/b": other} {
			require.Contains(t, realm.awaitWant(realm.createWant(name), api.WantFailed).Message, "dependency cycle", name)
		}
	})
}
