package orchestrator

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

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

// readExportedRequests returns the data of the events of the outbox for recipient and of the wants of recipient, which are always exported.
func (r *testRealm) readExportedRequests(recipient string) string {
	var data strings.Builder
	for _, prefix := range []string{model.KindOutbox.Stream(r.store.Realm, recipient), model.KindWant.Stream(r.store.Realm, model.ImportedID(recipient, ""))} {
		for _, stored := range call(r.t, r.store.ReadEvents, api.ReadEventsRequest{Realm: r.store.Realm, Filter: api.Filter{StreamPrefix: prefix}, Limit: 1000}).Events {
			data.Write(stored.Data)
		}
	}
	return data.String()
}

func TestFailureOfAWantNamesNoHiddenInput(t *testing.T) {
	for name, test := range map[string]struct {
		jobs                           []api.Job
		expectedMessage, expectedCause string
	}{
		"no job":            {[]api.Job{newJob("public/site", "secret")}, "input hq/hidden-", `no job matches partition "hq/secret"`},
		"failed job":        {[]api.Job{newJob("public/site", "secret"), newJob("secret")}, "input hq/hidden-", "secret text"},
		"third realm":       {[]api.Job{newJob("public/site", "@other/secret")}, "input other/hidden-", `no job matches partition "other/secret"`},
		"cycle":             {[]api.Job{newJob("public/site", "secret"), newJob("secret", "@site/a")}, "dependency cycle", ""},
		"local cycle":       {[]api.Job{newJob("public/site", "secret"), newJob("secret", "public/site")}, "dependency cycle", "hq/secret"},
		"invalid input":     {[]api.Job{newJob("public/site", "@secret/a")}, "inputs of hq/public/site", `"secret"`},
		"requester's input": {[]api.Job{newJob("public/site", "secret"), newJob("secret", "@site/absent")}, `no job matches partition "site/absent"`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFilteredSites(t, func(t *testing.T, hq, site, _ *testRealm) {
				hq.settings.HidesLineage = func([]string, string) (bool, error) { return true, nil }
				hq.restartNode()
				hq.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
					return time.Second, model.NewRunFailure(model.ReasonExitStatus, "secret text")
				})
				site.applyJobs(newJob("a", "@hq/public/site"))
				hq.applyJobs(test.jobs...)
				want := site.awaitWant(site.createWant("hq/public/site"), api.WantFailed)
				advanceTime(time.Second)
				require.NotContains(t, hq.readExportedRequests("site"), "secret")
				require.Contains(t, want.Message, test.expectedMessage)
				if test.expectedCause != "" {
					causeID := regexp.MustCompile(`@cause:[a-z0-9-]+`).FindString(want.Message)
					require.Contains(t, hq.getWant(causeID).Message, test.expectedCause)
				}
				hq.requireIdle()
			})
		})
	}
}

func TestWantWithARedactedFailureIsRepeatedOnceItsInputIsBuilt(t *testing.T) {
	runWithFilteredSites(t, func(t *testing.T, hq, site, _ *testRealm) {
		hq.applyJobs(newJob("public/site", "secret"))
		site.awaitWant(site.createWant("hq/public/site"), api.WantFailed)
		hq.restartNode()
		hq.applyJobs(newJob("secret"))
		hq.build("hq/secret")
		hq.requireIdle()
		require.Equal(t, api.PartitionBuilt, hq.getPartition("hq/public/site").State)
	})
}

func TestSiteCannotConfirmAGuessOfAHiddenName(t *testing.T) {
	runWithFilteredSites(t, func(t *testing.T, hq, site, _ *testRealm) {
		hq.applyJobs(newJob("secret", "@site/weather"))
		site.applyJobs(newJob("weather"))
		hq.build("hq/secret")
		digest := sha256.Sum256([]byte("hq/secret"))
		require.Contains(t, hq.readExportedRequests("site"), "hq/hidden-")
		require.NotContains(t, hq.readExportedRequests("site"), fmt.Sprintf("%x", digest[:16]))
	})
}

func TestCycleFailsIfEveryRealmHidesItsPartitions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		realms := []*testRealm{site, startRealm(t, "hq"), startRealm(t, "other")}
		for index, realm := range realms {
			previous, next := realms[(index+2)%3].store.Realm, realms[(index+1)%3]
			realm.settings.AreExported = func(recipient string, _ []string) (bool, error) {
				if recipient != previous {
					return false, api.Errorf(api.CodePermissionDenied, "not exported")
				}
				return true, nil
			}
			realm.restartNode()
			linkRealms(realm, next)
			realm.applyJobs(newJob("a", "@"+next.store.Realm+"/a"))
		}
		require.Contains(t, site.awaitWant(site.createWant("site/a"), api.WantFailed).Message, "dependency cycle")
	})
}
