package orchestrator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// runWithHiddenLineage builds site/rollup/1, hq/total, hq/model and site/forecast, each from the one before. The site cannot read hq/total.
func runWithHiddenLineage(t *testing.T, test func(t *testing.T, hq, site *testRealm, setLinkState func(isUp bool))) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &hidingStore{Store: filteredStatusStore{site.store}, stream: "hq/build/partition/total"}
		store.isHidden.Store(true)
		site.settings.Store = store
		site.restartNode()
		hq := startRealm(t, "hq")
		hq.settings.AreExported = func(_ string, partitions []string) (bool, error) {
			if partitions[0] != "hq/model" {
				return false, api.Errorf(api.CodePermissionDenied, "%s is not exported", partitions[0])
			}
			return true, nil
		}
		hq.settings.HidesLineage = func(_ []string, name string) (bool, error) { return name == "hq/model", nil }
		hq.restartNode()
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		hq.applyJobs(newJob("total", "@site/rollup/1"), newJob("model", "total"))
		site.applyJobs(newJob("rollup/{n}"), newJob("forecast", "@hq/model"), newJob("plan", "forecast"), newJob("summary/{n}", "rollup/{n}"))
		hq.startWorker("w", 1)
		site.startWorker("w", 1)
		site.build("site/forecast")
		test(t, hq, site, isLinkUp.Store)
		isLinkUp.Store(true)
		site.requireIdle()
		hq.requireIdle()
	})
}

func TestSiteUsesNothingThatATaintReachesThroughAHiddenPartition(t *testing.T) {
	for _, requesterName := range []string{"site", "hq"} {
		t.Run(requesterName, func(t *testing.T) {
			runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, setLinkState func(bool)) {
				invalid, requester := site.getPartition("site/forecast"), map[string]*testRealm{"site": site, "hq": hq}[requesterName]
				// The requests of hq arrive together.
				setLinkState(false)
				call(t, requester.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
				forecastID, planID := requester.createWant("site/forecast"), requester.createWant("site/plan")
				if requester == site {
					site.build("site/summary/1")
				}
				setLinkState(true)
				require.NotEqual(t, invalid.RunID, requester.awaitWant(forecastID, api.WantSatisfied).RunID)
				requester.awaitWant(planID, api.WantSatisfied)
				site.requireRunCount("site/plan", 1)
				require.Empty(t, call(t, site.ListTaints, api.BuildListRequest{State: string(api.TaintFailed)}).Taints)
			})
		})
	}
}

func TestCutOffSiteKeepsBuildingFromAHiddenLineageAfterATaint(t *testing.T) {
	for cutAge, maxDelay := range map[time.Duration]time.Duration{0: 15 * time.Second, time.Minute: 2 * time.Second} {
		t.Run(cutAge.String(), func(t *testing.T) {
			runWithHiddenLineage(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
				site.build("site/summary/2")
				setLinkState(false)
				advanceTime(cutAge)
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/2", NoRebuild: true})
				require.LessOrEqual(t, len(call(t, site.ListTaints, api.BuildListRequest{State: string(api.TaintPending)}).Taints), 1)
				id := site.createWant("site/plan")
				advanceTime(maxDelay)
				require.Equal(t, api.WantSatisfied, site.getWant(id).State)
			})
		})
	}
}

func TestWantFollowsAnAppliedTaintThatReturnsThroughAHiddenPartition(t *testing.T) {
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
		hq.settings.HidesLineage = func(_ []string, name string) (bool, error) { return name != "hq/total", nil }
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
		require.NotEqual(t, invalid.RunID, hq.awaitWant(id, api.WantSatisfied).RunID)
		site.requireIdle()
		hq.requireIdle()
	})
}

func TestCutOffSiteUsesNothingThatItsTaintReachesThroughAHiddenPartition(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
		invalid := site.getPartition("site/forecast")
		setLinkState(false)
		advanceTime(time.Minute)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
		forecastID, planID := site.createWant("site/forecast"), site.createWant("site/plan")
		advanceTime(time.Minute)
		site.restartNode()
		site.build("site/summary/1")
		for _, id := range []string{forecastID, planID} {
			site.requireBlocked(id, "realm hq has tainted hq/total, whose input site/rollup/1 is invalid")
		}
		setLinkState(true)
		require.NotEqual(t, invalid.RunID, site.awaitWant(forecastID, api.WantSatisfied).RunID)
		site.awaitWant(planID, api.WantSatisfied)
		site.requireRunCount("site/plan", 1)
	})
}

// addRollupSources makes the events below sensor/1/ late ones for site/rollup/1 of runWithHiddenLineage.
func (r *testRealm) addRollupSources() {
	r.applyJobs(newSourceJob("rollup/{n}", api.JobSource{StreamPrefix: "sensor/{n}/"}))
	advanceTime(time.Second)
}

func TestWantReflectsALateEventWhoseLineagePassesThroughAHiddenPartition(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, _ func(bool)) {
		outdated := site.getPartition("site/forecast")
		site.addRollupSources()
		site.appendReading("sensor/1/late", "{}")
		require.NotEqual(t, outdated.RunID, site.build("site/forecast").RunID)
		hq.requireRunCount("hq/model", 2)
	})
}

func TestCutOffSiteKeepsBuildingFromAHiddenLineageAfterALateEvent(t *testing.T) {
	for cutAge, maxDelay := range map[time.Duration]time.Duration{0: 15 * time.Second, time.Minute: 4 * time.Second} {
		t.Run(cutAge.String(), func(t *testing.T) {
			runWithHiddenLineage(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
				site.addRollupSources()
				setLinkState(false)
				advanceTime(cutAge)
				site.appendReading("sensor/1/late", "{}")
				id := site.createWant("site/plan")
				advanceTime(maxDelay)
				require.Equal(t, api.WantSatisfied, site.getWant(id).State)
				site.requireRunCount("site/rollup/1", 2)

				// A client's taint also declares the replaced instance wrong.
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
				id = site.createWant("site/plan")
				advanceTime(time.Minute)
				site.requireBlocked(id, "whose input site/rollup/1 is invalid")
			})
		})
	}
}

func TestEachRealmLearnsOnlyItsOwnHiddenAncestorsOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		const inputCount = 300
		hq, other := startRealm(t, "hq"), startRealm(t, "other")
		hq.settings.HidesLineage = func(_ []string, name string) (bool, error) { return name != "hq/private", nil }
		hq.restartNode()
		hq.applyJobs(newJob("part/{n}", "@{site,other}/rollup"), newJob("total", "part/1"), newJob("model/{n}", "total"),
			newJob("sum", "@site/rollup"), newJob("private", "sum"), newJob("wide", fmt.Sprintf("part/{1..%d}", inputCount)))
		for _, realm := range []*testRealm{site, other} {
			linkRealms(hq, realm)
			realm.applyJobs(newJob("rollup"))
			realm.startWorker("w", 1)
		}
		hq.startWorker("w", 100)
		refusalCount := 0
		hq.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			if len(appends) == 3 && appends[1].Stream == model.KindOutbox.Stream("hq", "other") && refusalCount == 0 {
				refusalCount++
				return buildtest.RefuseAppends(appends, commit)
			}
			return commit()
		})
		for _, name := range []string{"hq/model/1", "hq/model/2", "hq/private", "hq/wide"} {
			hq.build(name)
		}
		advanceTime(time.Second)
		require.Equal(t, 1, refusalCount)
		for _, realm := range []*testRealm{site, other} {
			name := realm.store.Realm + "/rollup"
			page := call(t, realm.store.ReadEvents, api.ReadEventsRequest{Realm: realm.store.Realm, Filter: api.Filter{StreamPrefix: model.NameAncestorStream(realm.store.Realm, "")}, Limit: 1000})
			require.Len(t, page.Events, inputCount+1, "one for hq/total and for each part")
			for _, event := range page.Events {
				require.JSONEq(t, fmt.Sprintf(`{"instances":[{"partition":%q,"run_id":%q}]}`, name, realm.getPartition(name).RunID), string(event.Data))
			}
		}
	})
}

func TestCutOffSiteIsBlockedOnlyByTheCascadeOfAClientsTaint(t *testing.T) {
	for trigger, expected := range map[string]api.WantState{"late event": api.WantSatisfied, "taint": api.WantPending} {
		t.Run(trigger, func(t *testing.T) {
			runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, setLinkState func(bool)) {
				hq.applyJobs(newSourceJob("prices", api.JobSource{StreamPrefix: "price/"}))
				hq.build("hq/prices")
				site.applyJobs(newJob("rollup/{n}", "@hq/prices"))
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
				site.requireIdle()
				setLinkState(false)
				if trigger == "taint" {
					call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/prices"})
				} else {
					hq.appendReading("price/late", "{}")
				}
				advanceTime(time.Minute)
				// The invalidation reaches the site, but the site's own does not reach hq.
				site.store.UpdateMirror(t, hq.store)
				advanceTime(time.Minute)
				site.requireRunCount("site/rollup/1", 3)
				id := site.createWant("site/plan")
				advanceTime(4 * time.Second)
				require.Equal(t, expected, site.getWant(id).State)
			})
		})
	}
}

func TestSharedHiddenAncestorsAreReadOncePerLineageCheck(t *testing.T) {
	const ancestorCount, inputCount = 60, 40
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &prefixCountingStore{Store: filteredStatusStore{site.store}, prefix: "site/build/partition/rollup/"}
		for index := range inputCount {
			hiding := &hidingStore{Store: store.Store, stream: fmt.Sprint("hq/build/partition/features/", index+1)}
			hiding.isHidden.Store(true)
			store.Store = hiding
		}
		site.settings.Store = store
		site.restartNode()
		hq := startRealm(t, "hq")
		hq.settings.HidesLineage = func(_ []string, name string) (bool, error) { return strings.HasPrefix(name, "hq/score/"), nil }
		hq.restartNode()
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		hq.applyJobs(newJob("total", fmt.Sprintf("@site/rollup/{1..%d}", ancestorCount)), newJob("features/{n}", "total"), newJob("score/{n}", "features/{n}"))
		site.applyJobs(newJob("rollup/{n}"), newJob("plan/{n}", fmt.Sprintf("@hq/score/{1..%d}", inputCount)), newJob("unrelated"))
		hq.startWorker("w", 1)
		site.startWorker("w", ancestorCount)
		site.build("site/plan/1")
		site.build("site/unrelated")
		isLinkUp.Store(false)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/unrelated"})
		site.requireIdle()
		store.readCount.Store(0)
		site.build("site/plan/2")
		require.GreaterOrEqual(t, int(store.readCount.Load()), ancestorCount)
		require.LessOrEqual(t, int(store.readCount.Load()), 4*ancestorCount)

		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/7"})
		id := site.createWant("site/plan/3")
		advanceTime(time.Minute)
		require.False(t, site.getWant(id).State.IsTerminal())
	})
}

// prefixCountingStore counts the reads of the streams that have prefix.
type prefixCountingStore struct {
	api.Store
	prefix    string
	readCount atomic.Int64
}

func (s *prefixCountingStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if strings.HasPrefix(request.Stream, s.prefix) {
		s.readCount.Add(1)
	}
	return s.Store.ReadStream(ctx, request)
}

func TestReasonOfARebuildForALateEventNamesNoStreamOrPartition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob, newJob("forecast", "rollup/1"))
		site.startWorker("w", 1)
		site.build("site/forecast")
		site.appendReading("sensor/1/secret", "{}")
		site.build("site/forecast")
		site.requireRunCount("site/forecast", 2)
		// A filtered mirror gets the records of an exported partition and the reason of its invalidation unchanged.
		for _, taint := range call(t, site.ListTaints, api.BuildListRequest{}).Taints {
			require.NotContains(t, taint.Reason, "site/")
		}
		for _, stream := range []string{model.PartitionStream("site/forecast"), model.InvalidationStream("site")} {
			for _, stored := range call(t, site.store.ReadStream, api.ReadStreamRequest{Stream: stream}).Events {
				require.NotContains(t, string(stored.Data), "secret")
			}
		}
	})
}

// requireBlockedDuringACut taints site/rollup/1 of runWithHiddenLineage during a cut, and checks that its hidden lineage blocks the partition name.
func (r *testRealm) requireBlockedDuringACut(name string, setLinkState func(bool)) {
	setLinkState(false)
	advanceTime(time.Minute)
	call(r.t, r.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
	id := r.createWant(name)
	advanceTime(time.Minute)
	r.requireBlocked(id, "realm hq has tainted hq/total, whose input site/rollup/1 is invalid")
}

// firstFormatStore reports format version 1, at which a realm skips the reports of hidden ancestors.
type firstFormatStore struct{ api.Store }

func (s firstFormatStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.FormatVersion = int(format.V1)
	return status, err
}

func TestSiteImportsTheReportsThatItSkippedBeforeItsUpgrade(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, _, site *testRealm, setLinkState func(bool)) {
		upgradedStore := site.settings.Store
		// The second round starts from the cursor of the first.
		for range 2 {
			site.settings.Store = firstFormatStore{upgradedStore}
			site.restartNode()
			call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
			site.requireIdle()
			site.settings.Store = upgradedStore
			site.restartNode()
			site.requireBlockedDuringACut("site/forecast", setLinkState)
			setLinkState(true)
			site.requireIdle()
		}
		reports := call(t, site.store.ListStreams, api.ListStreamsRequest{Prefix: model.NameAncestorStream("site", "hq.")}).Streams
		require.Len(t, reports, 5, "one for each instance of hq/total")
		for _, report := range reports {
			require.Len(t, call(t, site.store.ReadStream, api.ReadStreamRequest{Stream: report.Stream}).Events, 1)
		}
	})
}

func TestAncestorsAreReportedOnceAJobExportsAnExistingInstance(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, setLinkState func(bool)) {
		var isExported atomic.Bool
		hq.settings.HidesLineage = func(_ []string, name string) (bool, error) { return isExported.Load() && name == "hq/model", nil }
		hq.restartNode()
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
		site.requireIdle()
		isExported.Store(true)
		job := newJob("outlook", "@hq/model")
		job.Realms = []string{"site"}
		hq.applyJobs(job)
		advanceTime(time.Second)
		site.build("site/outlook")
		site.requireBlockedDuringACut("site/outlook", setLinkState)
	})
}
