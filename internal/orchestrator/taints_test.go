package orchestrator

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// appendTaint stores a taint. Unlike CreateTaint, it does not wait until the taint is applied.
func (r *testRealm) appendTaint(id, partitions string) {
	r.appendRaw(model.KindTaint.Stream(r.store.Realm, id), api.NewEvent{Type: model.TypeTaintCreated, Data: model.Encode(model.TaintCreated{Partition: partitions})})
}

func (r *testRealm) sealStream(stream string) {
	r.appendRaw(stream, api.NewEvent{Type: "Other", Data: []byte(`{}`), Seal: true})
}

// refuseTaintSteps commits the first step of a taint, and refuses the later ones with codes, of which the last repeats.
func (r *testRealm) refuseTaintSteps(codes ...api.Code) {
	var stepCount atomic.Int64
	r.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
		if buildtest.HasEventType(appends, model.TypeTaintAdvanced) {
			if index := int(stepCount.Add(1)) - 2; index >= 0 {
				return nil, api.Errorf(codes[min(index, len(codes)-1)], "injected")
			}
		}
		return commit()
	})
}

func TestRequestForAnotherRealmDoesNotOvertakeAnOpenTaintOfAClient(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, _ *testRealm, _ *atomic.Bool) {
		hq.applyJobs(newJob("base"), newJob("model", "base"), newSiteJob("forecast", "@hq/model"))
		invalid := hq.build("site/forecast")
		hq.refuseTaintSteps(api.CodeOverloaded)
		hq.appendTaint("t", "hq/base")
		requireRefusal(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/forecast"}, api.CodeUnavailable, `taint "t"`)
		requireRefusal(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site/forecast"}, api.CodeUnavailable, `taint "t"`)
		require.Equal(t, invalid.RunID, call(t, hq.CreateWant, api.CreateWantRequest{ID: invalid.ID, Partition: "site/forecast"}).RunID)
		time.AfterFunc(2*time.Second, func() { hq.store.Intercept(nil) })
		require.NotEqual(t, invalid.RunID, hq.build("site/forecast").RunID)
	})
}

func TestWantsAndRunsWaitForATaintWhoseStepKeepsFailing(t *testing.T) {
	for name, codes := range map[string][]api.Code{
		"conflicts":                 {api.CodeStreamSealed},
		"overload after a conflict": {api.CodeStreamSealed, api.CodeOverloaded},
		"internal errors":           {api.CodeInternal},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{n}"), newJob("c/{n}", "b/{n}"))
				site.startWorker("w", 2)
				stale := site.build("site/b/1")
				site.refuseTaintSteps(codes...)
				site.appendTaint("t", "site/a/1")
				wantID, consumerWantID := site.createWant("site/b/1"), site.createWant("site/c/1")
				advanceTime(2 * time.Minute)
				require.Equal(t, api.WantPending, site.getWant(wantID).State)
				require.Len(t, site.readRuns(), 2)
				for _, id := range []string{wantID, consumerWantID} {
					require.Contains(t, call(t, site.ExplainWant, api.GetRequest{ID: id}).Blockers[0].Message, `taint "t"`)
				}

				site.store.Intercept(nil)
				rebuilt := site.awaitWant(wantID, api.WantSatisfied)
				require.NotEqual(t, stale.RunID, rebuilt.RunID)
				site.awaitWant(consumerWantID, api.WantSatisfied)
				require.Equal(t, rebuilt.RunID, site.getPartition("site/c/1").Inputs[0].RunID)
				site.requireIdle()
			})
		})
	}
}

func TestWantWaitsForATaintThatConflictsWithEachEndingRun(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		const runCount = 200
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 2*runCount)
		stale := site.build("site/a/0")
		var startedCount atomic.Int64
		site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return time.Second + time.Duration(startedCount.Add(1))*200*time.Millisecond, success
		})
		call(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: fmt.Sprintf("site/a/{1..%d}", runCount), MaxActive: runCount})
		advanceTime(time.Second)
		site.setJobDuration(time.Second)
		site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			if buildtest.HasEventType(appends, model.TypeTaintAdvanced) {
				time.Sleep(300 * time.Millisecond)
			}
			return commit()
		})
		site.appendTaint("t", fmt.Sprintf("site/a/{0..%d}", runCount))
		want := site.build("site/a/0")
		require.NotEqual(t, stale.RunID, want.RunID)
		require.Greater(t, want.EndedAt.Sub(want.CreatedAt), 35*time.Second, "the step is expected to conflict until the last run ends")
	})
}

func TestTaintCascadesThroughAPartitionWhoseStreamIsSealed(t *testing.T) {
	for _, sealed := range []string{"site/a/1", "site/b/1"} {
		t.Run(sealed, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{n}"), newJob("c/{n}", "b/{n}"))
				site.startWorker("w", 1)
				site.build("site/c/1")
				site.sealStream(model.PartitionStream(sealed))
				for _, isDryRun := range []bool{true, false} {
					taint := call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a/1", DryRun: isDryRun})
					require.Equal(t, []string{"site/a/1", "site/b/1", "site/c/1"}, taint.Partitions)
				}
				for _, name := range []string{sealed, "site/c/1"} {
					require.Contains(t, site.awaitWant(site.createWant(name), api.WantFailed).Message, fmt.Sprintf("%q is sealed", model.PartitionStream(sealed)))
					requireRefusal(t, site.GetOutput, api.PartitionRequest{Partition: name}, api.CodeNotFound, "no current output")
				}
				site.build("site/c/2")
				site.requireIdle()
			})
		})
	}
}

func TestTaintIsAppliedDespiteASealedStreamOfALiveRunOrRebuild(t *testing.T) {
	for _, kind := range []model.Kind{model.KindPartition, model.KindQueue, model.KindWant} {
		t.Run(string(kind), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{n}"))
				site.startWorker("w", 1)
				stale := site.build("site/a/1")
				site.setJobDuration(2 * time.Hour)
				site.createWant("site/b/1")
				site.setJobDuration(time.Second)
				call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "w"})
				names := map[model.Kind]string{model.KindPartition: "b/1", model.KindQueue: "w", model.KindWant: "@rebuild:" + stale.RunID}
				site.sealStream(kind.Stream("site", names[kind]))
				require.Equal(t, []string{"site/a/1"}, call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a/1"}).Partitions)

				site.startWorker("other", 1)
				require.NotEqual(t, stale.RunID, site.build("site/a/1").RunID)
				if kind != model.KindPartition {
					require.Equal(t, model.ReasonTainted, site.readRuns().ForPartition("site/b/1")[0].Reason)
				}
			})
		})
	}
}

func TestTaintThatCannotBeAppliedBlocksLaterTaintsUntilItsStreamIsSealed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 1)
		site.build("site/a/1")
		site.sealStream(model.InvalidationStream("site"))
		site.appendTaint("first", "site/a/1")
		site.appendTaint("second", "site/a/2")
		wantID := site.createWant("site/a/1")
		advanceTime(2 * time.Minute)
		require.Equal(t, api.WantPending, site.getWant(wantID).State)
		require.Equal(t, api.TaintPending, call(t, site.GetTaint, api.GetRequest{ID: "second"}).State)

		site.sealStream(model.KindTaint.Stream("site", "first"))
		site.awaitWant(wantID, api.WantSatisfied)
		site.requireIdle()
	})
}

func TestTaintStepsWithTheLongestNamesAndReasonFitInAnAppend(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		const builtCount = 30
		inputs := make([]string, api.MaxDiscoveredInputs)
		prefix := "site/a/" + strings.Repeat("x", api.MaxPartitionPathBytes-len("a/0000"))
		for index := range inputs {
			inputs[index] = fmt.Sprintf("%s%04d", prefix, index)
		}
		// The rebuilds' wants repeat the discovered inputs, which together exceed api.MaxAppendBytes.
		require.Greater(t, builtCount*len(model.Encode(inputs)), api.MaxAppendBytes)
		for index := range builtCount {
			record := model.PartitionRecord{RunID: fmt.Sprint("site.", index), DiscoveredInputs: inputs}
			site.appendRaw(model.PartitionStream(fmt.Sprint("site/b/", index)), api.NewEvent{Type: model.TypePartitionBuilt, Data: model.Encode(record)})
		}
		// JSON encodes each "<" as six bytes.
		request := api.CreateTaintRequest{Partition: fmt.Sprintf("site/b/{0..%d}", api.MaxTaintPartitions-1), Reason: strings.Repeat("<", model.MaxMessageBytes)}
		require.Len(t, call(t, site.CreateTaint, request).Partitions, builtCount)
	})
}

// A worker's credentials allow these records. A taint step that copied one would exceed api.MaxEventBytes.
func TestOversizedPartitionRecordDoesNotBlockATaint(t *testing.T) {
	// JSON encodes each "<" as six bytes.
	text := strings.Repeat("<", api.MaxEventBytes/5)
	for field, format := range map[string]string{
		"run_id":            `{"run_id": %q}`,
		"job":               `{"run_id": "site.1", "job": %q}`,
		"discovered_inputs": `{"run_id": "site.1", "discovered_inputs": [%q]}`,
	} {
		t.Run(field, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newJob("a/{n}"))
				site.startWorker("w", 1)
				site.appendRaw(model.PartitionStream("site/a/1"), api.NewEvent{Type: model.TypePartitionBuilt, Data: fmt.Appendf(nil, format, text)})
				site.appendTaint("t", "site/a/1")
				advanceTime(time.Second)
				require.Equal(t, api.TaintApplied, call(t, site.GetTaint, api.GetRequest{ID: "t"}).State)
				site.build("site/a/1")
				require.Len(t, site.readRuns(), 1)
			})
		})
	}
}

func TestTaintStepWithAnUnknownOutcomeCreatesOneRebuildWant(t *testing.T) {
	for _, commitDelay := range []time.Duration{0, time.Second} {
		t.Run(commitDelay.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newJob("a/{n}"))
				site.startWorker("w", 1)
				site.build("site/a/1")
				site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
					if !buildtest.HasEventType(appends, model.TypePartitionTainted) {
						return commit()
					}
					site.store.Intercept(nil)
					if commitDelay == 0 {
						_, _ = commit()
					} else {
						time.AfterFunc(commitDelay, func() { _, _ = commit() })
					}
					return nil, api.Errorf(api.CodeOutcomeUnknown, "injected")
				})
				site.appendTaint("t", "site/a/1")
				advanceTime(time.Minute)
				require.Len(t, call(t, site.ListWants, api.BuildListRequest{}).Wants, 2)
				require.Len(t, site.readRuns(), 2)
			})
		})
	}
}
