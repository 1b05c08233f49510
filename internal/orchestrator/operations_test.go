package orchestrator

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// testFleet is a realm hq whose sites run the job rollup.
type testFleet struct {
	hq    *testRealm
	sites []*testRealm
	isUp  []*atomic.Bool
}

func newRollupJob(command string) api.Job {
	job := newJob("rollup/{day}")
	job.Realms, job.Command, job.MaxAttempts = []string{"site-*"}, []string{command}, 1
	return job
}

func runWithThreeSites(t *testing.T, test func(t *testing.T, fleet testFleet)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fleet := testFleet{hq: startRealm(t, "hq")}
		for index := range 3 {
			site := startRealm(t, fmt.Sprintf("site-%d", index+1))
			site.startWorker("worker", 4)
			fleet.sites, fleet.isUp = append(fleet.sites, site), append(fleet.isUp, linkRealms(fleet.hq, site))
			fleet.hq.store.SetLinkFormat(site.store.Realm, format.V3)
			site.store.SetLinkFormat("hq", format.V3)
		}
		fleet.hq.applyJobs(newRollupJob("v1"))
		advanceTime(5 * time.Second)
		test(t, fleet)
	})
}

func (r *testRealm) listRequestStates(id string) (states []api.OperationState) {
	for _, request := range call(r.t, r.GetOperation, api.GetOperationRequest{ID: id}).Requests {
		states = append(states, request.State)
	}
	return states
}

func TestOperationsReachASiteThatIsCutOff(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq := fleet.hq
		expectPendingSite := func(id string) {
			t.Helper()
			advanceTime(time.Minute)
			require.Equal(t, []api.OperationState{api.OperationSucceeded, api.OperationPending, api.OperationSucceeded}, hq.listRequestStates(id))
			fleet.isUp[1].Store(true)
		}
		allSucceeded := &api.OperationProgress{RealmCount: 3, SucceededCount: 3}

		fleet.isUp[1].Store(false)
		want := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site-*/rollup/2027-01-01"})
		require.Equal(t, api.WantPending, want.State)
		expectPendingSite(want.ID)
		require.Equal(t, []api.BlockerKind{api.BlockerDelivery}, hq.listBlockerKinds(want.ID))
		require.Equal(t, allSucceeded, hq.awaitWant(want.ID, api.WantSatisfied).Progress)

		fleet.isUp[1].Store(false)
		backfill := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site-*/rollup/{2027-01-01..2027-01-05}"})
		expectPendingSite(backfill.ID)
		backfill = call(t, hq.GetBackfill, api.GetRequest{ID: backfill.ID, Wait: true})
		require.Equal(t, []any{api.BackfillSucceeded, 15, 15, allSucceeded}, []any{backfill.State, backfill.TotalCount, backfill.SatisfiedCount, backfill.Progress})

		fleet.isUp[1].Store(false)
		taint := call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site-*/rollup/2027-01-02", NoRebuild: true})
		require.Equal(t, api.PartitionTainted, hq.getPartition("site-2/rollup/2027-01-02").State)
		expectPendingSite(taint.ID)
		require.Equal(t, api.TaintApplied, call(t, hq.GetTaint, api.GetRequest{ID: taint.ID, Wait: true}).State)
		for _, site := range fleet.sites {
			require.Equal(t, api.PartitionTainted, site.getPartition(site.store.Realm+"/rollup/2027-01-02").State)
			require.Equal(t, api.PartitionBuilt, site.getPartition(site.store.Realm+"/rollup/2027-01-03").State)
		}

		hq.restartNode()
		var kinds []string
		for _, listed := range call(t, hq.ListOperations, api.BuildListRequest{}).Operations {
			kinds = append(kinds, listed.Kind)
			require.Equal(t, allSucceeded, call(t, hq.GetOperation, api.GetOperationRequest{ID: listed.ID}).Progress)
		}
		require.Equal(t, []string{"taint", "backfill", "want"}, kinds)
		hq.requireIdle()
	})
}

func TestOperationPagesAndFiltersItsRealms(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq := fleet.hq
		fleet.sites[1].setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return time.Second, model.NewRunFailure(model.ReasonExitStatus, "disk full")
		})
		want := hq.awaitWant(hq.createWant("site-{1..3}/rollup/2027-01-01"), api.WantFailed)
		require.Contains(t, want.Message, "1 of 3 realms have failed; site-2: ")
		failed := call(t, hq.GetOperation, api.GetOperationRequest{ID: want.ID, State: api.OperationFailed}).Requests
		require.Len(t, failed, 1)
		require.Equal(t, "site-2/rollup/2027-01-01", hq.getWant(failed[0].ID).Partition)
		first := call(t, hq.GetOperation, api.GetOperationRequest{ID: want.ID, Limit: 2})
		second := call(t, hq.GetOperation, api.GetOperationRequest{ID: want.ID, Limit: 2, After: first.Next})
		require.Equal(t, []any{2, 1, "site-3", ""}, []any{len(first.Requests), len(second.Requests), second.Requests[0].Realm, second.Next})
	})
}

func TestCancelOfAnOperationKeepsTheOutcomesOfRealmsThatHaveEnded(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq := fleet.hq
		fleet.sites[1].setJobDuration(time.Hour)
		fleet.sites[2].setJobDuration(time.Hour)
		fleet.isUp[2].Store(false)
		wantID := hq.createWant("site-*/rollup/2027-01-01")
		backfillID := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site-*/rollup/{2027-02-01..2027-02-02}"}).ID
		advanceTime(time.Minute)
		for range 2 {
			call(t, hq.CancelWant, api.CancelRequest{ID: wantID})
			call(t, hq.CancelBackfill, api.CancelRequest{ID: backfillID})
		}
		fleet.isUp[2].Store(true)
		hq.awaitWant(wantID, api.WantCanceled)
		require.Equal(t, api.BackfillCanceled, call(t, hq.GetBackfill, api.GetRequest{ID: backfillID, Wait: true}).State)
		for _, id := range []string{wantID, backfillID} {
			require.Equal(t, []api.OperationState{api.OperationSucceeded, api.OperationCanceled, api.OperationCanceled}, hq.listRequestStates(id))
		}
		fleet.sites[1].requireIdle()
	})
}

func TestRepeatedOperationKeepsItsFirstRealms(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq, request := fleet.hq, api.CreateWantRequest{ID: "once", Partition: "site-*/rollup/2027-01-01"}
		call(t, hq.CreateWant, request)
		linkRealms(hq, startRealm(t, "site-0"))
		require.Equal(t, 3, call(t, hq.CreateWant, request).Progress.RealmCount)
		require.Len(t, call(t, hq.ListWants, api.BuildListRequest{}).Wants, 3)
		call(t, hq.CreateWant, api.CreateWantRequest{ID: "plain", Partition: "site-1/rollup/2027-01-01"})
		for _, conflicting := range []api.CreateWantRequest{
			{ID: "once", Partition: "site-*/rollup/2027-01-02"}, {ID: "once", Partition: "site-1/rollup/2027-01-01"}, {ID: "plain", Partition: request.Partition},
		} {
			requireRefusal(t, hq.CreateWant, conflicting, api.CodeEventIDConflict, "use another id")
		}
	})
}

func TestInvalidOperationOrDryRunAppendsNothing(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq := fleet.hq
		hq.build("site-[12]/rollup/2027-01-01")
		advanceTime(time.Minute)
		eventCount := hq.countEvents()
		requireRefusal(t, hq.CreateWant, api.CreateWantRequest{Partition: "shop-*/rollup/1"}, api.CodeUnknownRealm, "matches no realm")
		requireRefusal(t, hq.CreateWant, api.CreateWantRequest{Partition: "site-{1..4}/rollup/1"}, api.CodeUnknownRealm, `"site-4"`)
		requireRefusal(t, hq.CreateWant, api.CreateWantRequest{Partition: "site-[/rollup/1"}, api.CodeInvalidArgument, "pattern")
		requireRefusal(t, hq.CreateWant, api.CreateWantRequest{Partition: "site-*/rollup/{1,2}"}, api.CodeInvalidArgument, "character")
		requireRefusal(t, hq.CreateWant, api.CreateWantRequest{Partition: "site-*"}, api.CodeInvalidArgument, "REALM/PATH")
		requireRefusal(t, hq.CreateWant, api.CreateWantRequest{ID: strings.Repeat("x", 76), Partition: "site-*/rollup/1"}, api.CodeInvalidArgument, "75")
		requireRefusal(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site-*/rollup/{1..99999}"}, api.CodeInvalidArgument, "10000")
		days := "site-*/rollup/{2027-01-01..2027-01-02}"
		backfill := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: days, DryRun: true})
		require.Equal(t, []int{3, 6, 2}, []int{backfill.Progress.RealmCount, backfill.TotalCount, backfill.SatisfiedCount})
		taint := call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: days, DryRun: true})
		require.Equal(t, []string{"site-1/rollup/2027-01-01", "site-2/rollup/2027-01-01"}, taint.Partitions)
		require.Equal(t, eventCount, hq.countEvents())
	})
}

func TestHeadquartersCancelsARunAndDrainsAWorkerOfASite(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq, site := fleet.hq, fleet.sites[0]
		site.setJobDuration(time.Hour)
		wantID := hq.createWant("site-1/rollup/2027-01-01")
		advanceTime(5 * time.Second)
		run := call(t, hq.CancelRun, api.CancelRequest{ID: hq.getWant(wantID).RunID, Reason: "wrong day"})
		require.Equal(t, []any{api.RunCanceled, "wrong day", false}, []any{run.State, run.Message, run.PendingDelivery})
		hq.awaitWant(wantID, api.WantCanceled)

		worker := call(t, hq.DrainWorker, api.DrainWorkerRequest{Name: "site-1/worker"})
		require.Equal(t, []any{api.WorkerDrained, false}, []any{worker.State, worker.PendingDelivery})
		fleet.isUp[0].Store(false)
		for _, resumes := range []bool{true, false, true} {
			worker = call(t, hq.DrainWorker, api.DrainWorkerRequest{Name: "site-1/worker", Resume: resumes})
			require.Equal(t, []any{api.WorkerDrained, true}, []any{worker.State, worker.PendingDelivery})
		}
		fleet.isUp[0].Store(true)
		advanceTime(5 * time.Second)
		worker = call(t, hq.ListWorkers, api.BuildListRequest{Realm: "site-1"}).Workers[0]
		require.Equal(t, []any{api.WorkerReady, false}, []any{worker.State, worker.PendingDelivery})
		requireRefusal(t, hq.DrainWorker, api.DrainWorkerRequest{Name: "site-1/other"}, api.CodeNotFound, "has no worker")
	})
}

func TestRealmRefusesTheCommandsOfARealmThatItDoesNotTrust(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq, site := fleet.hq, fleet.sites[0]
		hq.startWorker("worker", 1)
		hq.setJobDuration(time.Hour)
		hq.applyJobs(newJob("report/{day}"))
		wantID := hq.createWant("hq/report/1")
		advanceTime(5 * time.Second)
		requireRefusal(t, site.DrainWorker, api.DrainWorkerRequest{Name: "hq/worker"}, api.CodeFailedPrecondition, "trusted_realms")
		requireRefusal(t, site.CancelRun, api.CancelRequest{ID: hq.getWant(wantID).RunID}, api.CodeFailedPrecondition, "trusted_realms")
		require.Equal(t, api.WorkerReady, call(t, hq.ListWorkers, api.BuildListRequest{}).Workers[0].State)
		require.Equal(t, api.WantRunning, hq.getWant(wantID).State)
		require.Contains(t, call(t, site.ListWorkers, api.BuildListRequest{Realm: "hq"}).Workers[0].Refusal, "trusted_realms")
	})
}

func TestCommandTakesEffectOnceIfItsRequesterIsRestored(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		site.applyJobs(newJob("rollup/{day}"))
		advanceTime(time.Second)
		name := call(t, site.ListWorkers, api.BuildListRequest{}).Workers[0].Name
		call(t, hq.DrainWorker, api.DrainWorkerRequest{Name: "site/" + name})
		advanceTime(time.Second)
		require.Equal(t, api.WorkerDrained, call(t, site.ListWorkers, api.BuildListRequest{}).Workers[0].State)
		call(t, site.DrainWorker, api.DrainWorkerRequest{Name: name, Resume: true})
		backup := hq.store.CreateBackup()
		hq.build("site/rollup/1")
		// The site then reads the outbox from its start.
		fleet.restoreRealm(hq, backup)
		hq.build("site/rollup/2")
		require.Empty(t, call(t, site.ListWorkers, api.BuildListRequest{State: string(api.WorkerDrained)}).Workers)
	})
}

func TestSiteOfThePreviousReleaseGetsOperationsButNoCommandOrCanary(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq := fleet.hq
		hq.store.SetLinkFormat("site-1", format.V2)
		hq.build("site-*/rollup/1")
		requireRefusal(t, hq.DrainWorker, api.DrainWorkerRequest{Name: "site-1/worker"}, api.CodeFailedPrecondition, `upgrade every node of realm "site-1"`)
		request := api.ApplyJobsRequest{Jobs: []api.Job{newRollupJob("v2")}, CanaryRealms: []string{"site-[12]"}}
		requireRefusal(t, hq.ApplyJobs, request, api.CodeFailedPrecondition, `upgrade every node of realm "site-1"`)
	})
}

// listCommands returns the command of the job rollup at each site.
func (f testFleet) listCommands() (commands []string) {
	advanceTime(5 * time.Second)
	for _, site := range f.sites {
		commands = append(commands, call(site.t, site.GetJob, api.JobRequest{Name: "rollup"}).Command[0])
	}
	return commands
}

func (f testFleet) applyCanary(command string, realms ...string) api.JobInfo {
	return call(f.hq.t, f.hq.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{newRollupJob(command)}, CanaryRealms: realms}).Jobs[0]
}

func TestCanaryOutdatesOnlyThePartitionsOfItsRealms(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq := fleet.hq
		hq.build("site-*/rollup/1")
		listStates := func() (states []api.PartitionState) {
			advanceTime(time.Minute)
			for _, site := range fleet.sites {
				name := site.store.Realm + "/rollup/1"
				states = append(states, hq.getPartition(name).State)
				require.Equal(t, hq.getPartition(name).State, site.getPartition(name).State)
			}
			return states
		}
		built, secondIsStale := []api.PartitionState{"built", "built", "built"}, []api.PartitionState{"built", "stale", "built"}
		canary := fleet.applyCanary("v2", "site-2")
		require.Equal(t, canary, fleet.applyCanary("v2", "site-2"))
		require.Equal(t, []string{"v1", "v2", "v1"}, fleet.listCommands())
		require.Equal(t, secondIsStale, listStates())
		require.Equal(t, canary.CodeVersion, call(t, hq.RebuildJob, api.JobRequest{Name: "rollup"}).Canary.CodeVersion)
		require.Equal(t, built, listStates())
		require.Equal(t, canary.CodeVersion, hq.getPartition("site-2/rollup/1").CodeVersion)
		require.Len(t, call(t, fleet.sites[0].ListRuns, api.BuildListRequest{}).Runs, 1)

		require.NoError(t, hq.fold.withState(t.Context(), func(state *model.State) {
			decoded, err := model.DecodeCheckpoint(model.Checkpoint{State: state}.Encode())
			require.NoError(t, err)
			require.Equal(t, []string{"v2"}, decoded.State.FindPublishedJob("rollup", "site-2").Info.Command)
			require.Equal(t, []string{"v1"}, decoded.State.FindPublishedJob("rollup", "site-1").Info.Command)
		}))

		require.Nil(t, call(t, hq.RollBackJob, api.RollBackJobRequest{Name: "rollup"}).Canary)
		require.Equal(t, built, listStates())
		require.Equal(t, hq.getPartition("site-1/rollup/1").CodeVersion, hq.getPartition("site-2/rollup/1").CodeVersion)
	})
}

func TestRolloutWidensCompletesAndRollsBack(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq := fleet.hq
		requireRefusal(t, hq.RollBackJob, api.RollBackJobRequest{Name: "rollup"}, api.CodeFailedPrecondition, "no earlier definition")
		fleet.applyCanary("v2", "site-1", "site-2")
		require.Equal(t, []string{"v2", "v2", "v1"}, fleet.listCommands())
		fleet.applyCanary("v2", "site-[23]")
		require.Equal(t, []string{"v1", "v2", "v2"}, fleet.listCommands())
		hq.applyJobs(newRollupJob("v2"))
		hq.applyJobs(newRollupJob("v3"))
		fleet.applyCanary("v4", "site-1")
		require.Equal(t, []string{"v4", "v3", "v3"}, fleet.listCommands())
		for index, expected := range []string{"v3", "v2", "v1"} {
			request := api.RollBackJobRequest{Name: "rollup", ID: fmt.Sprint(index), DryRun: true}
			require.Equal(t, []string{expected}, call(t, hq.RollBackJob, request).Command)
			request.DryRun = false
			call(t, hq.RollBackJob, request)
			call(t, hq.RollBackJob, request)
			require.Equal(t, []string{expected, expected, expected}, fleet.listCommands())
		}
		fleet.applyCanary("v2", "site-1")
		call(t, hq.DeleteJob, api.JobRequest{Name: "rollup"})
		advanceTime(5 * time.Second)
		require.Empty(t, call(t, fleet.sites[0].ListJobs, api.BuildListRequest{}).Jobs)
	})
}

func TestInvalidCanaryIsRefused(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		for pattern, text := range map[string]string{"*": `must not match realm "hq"`, "shop-1": "match no mirrored realm", "Site 1": "canary_realms"} {
			request := api.ApplyJobsRequest{Jobs: []api.Job{newRollupJob("v2")}, CanaryRealms: []string{pattern}}
			requireRefusal(t, fleet.hq.ApplyJobs, request, api.CodeInvalidArgument, text)
		}
		added := newJob("forecast/{day}")
		added.Realms = []string{"site-*"}
		request := api.ApplyJobsRequest{Jobs: []api.Job{newRollupJob("v2"), added}, CanaryRealms: []string{"site-1"}}
		requireRefusal(t, fleet.hq.ApplyJobs, request, api.CodeFailedPrecondition, `job "forecast" is new`)
		require.Equal(t, []string{"v1", "v1", "v1"}, fleet.listCommands())
	})
}

func TestListOfAllRealmsScansABoundedCountOfThemPerPage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		for index := range 2 * maxPageRealms {
			site.store.AddMirror(fmt.Sprintf("idle-%04d", index), true)
		}
		site.applyJobs(newJob("rollup/{day}"))
		id := site.createWant("site/rollup/1")
		var pageSizes []int
		for request, hasMore := (api.BuildListRequest{Realm: api.AllRealms}), true; hasMore; {
			page := call(t, site.ListWants, request)
			pageSizes, request.After, hasMore = append(pageSizes, len(page.Wants)), page.Next, page.Next != ""
		}
		require.Equal(t, []int{0, 0, 1}, pageSizes, id)
	})
}

func TestOperationShowsACancelThatARealmHasNotConfirmed(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq := fleet.hq
		fleet.sites[2].setJobDuration(time.Hour)
		wantID := hq.createWant("site-*/rollup/2027-01-01")
		backfillID := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site-*/rollup/{2027-02-01..2027-02-02}"}).ID
		advanceTime(time.Minute)
		expectCancel := func(isPending bool, expectedMessage string) {
			t.Helper()
			want, backfill := hq.getWant(wantID), call(t, hq.GetBackfill, api.GetRequest{ID: backfillID})
			require.Equal(t, []bool{isPending, isPending, isPending}, []bool{want.CancelRequested, want.PendingDelivery, backfill.PendingDelivery})
			require.Equal(t, expectedMessage, call(t, hq.GetOperation, api.GetOperationRequest{ID: wantID}).Requests[2].Message)
		}
		expectCancel(false, "")
		fleet.isUp[2].Store(false)
		call(t, hq.CancelWant, api.CancelRequest{ID: wantID})
		call(t, hq.CancelBackfill, api.CancelRequest{ID: backfillID})
		expectCancel(true, "the realm has not confirmed the cancel")
		fleet.isUp[2].Store(true)
		advanceTime(time.Minute)
		expectCancel(false, canceledByRequest)
	})
}

// A site with format version 2 drops a command without an answer. After its upgrade, a restore of the requester makes it read the outbox again.
func TestDroppedCommandHasNoEffectAfterALaterOne(t *testing.T) {
	runWithThreeSites(t, func(t *testing.T, fleet testFleet) {
		hq, site := fleet.hq, fleet.sites[0]
		drain := model.Command{Action: model.ActionDrainWorker, Name: "worker"}
		hq.appendRaw(model.CommandStream("hq", "site-1", model.KindWorker, "worker"),
			api.NewEvent{ID: "sent", Type: model.TypeCommandSent, Data: model.Encode(model.CommandSent{ID: "dropped", Command: drain})})
		require.False(t, call(t, hq.DrainWorker, api.DrainWorkerRequest{Name: "site-1/worker", Resume: true}).PendingDelivery)
		hq.appendRaw(model.KindOutbox.Stream("hq", "site-1"),
			api.NewEvent{ID: "message", Type: model.TypeMessageSent, Data: model.Encode(model.Message{ID: "dropped", Command: &drain})})
		advanceTime(time.Minute)
		require.Equal(t, api.WorkerReady, call(t, site.ListWorkers, api.BuildListRequest{}).Workers[0].State)
	})
}
