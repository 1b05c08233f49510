package builds

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/test/simulation"
)

func runWithFeatures(features ...feature) func(*fleet) {
	return func(f *fleet) {
		f.drawFeatures()
		f.features = append(f.features, features...)
		f.runPipeline()
	}
}

func TestFleetOperationsAgreeWithTheOracle(t *testing.T) {
	simulation.RunSeeds(t, 40, func(t *testing.T, seed uint64) { runFleet(t, seed, runWithFeatures(featureSites, featureOperations)) })
}

func TestCanariesAgreeWithTheOracle(t *testing.T) {
	simulation.RunSeeds(t, 40, func(t *testing.T, seed uint64) {
		runFleet(t, seed, runWithFeatures(featureSites, featureJobChanges, featureCanaries))
	})
}

func TestSeedsReachOperationsAndCanaries(t *testing.T) {
	missing := []string{"operation/want", "operation/taint", "operation/backfill", "run/canceled/requested", "imported_canaries", "rollbacks"}
	for seed := uint64(1); seed <= 200 && len(missing) > 0 && !t.Failed(); seed++ {
		counts := runFleet(t, seed, runWithFeatures(featureSites, featureJobChanges, featureCanaries, featureOperations)).counts
		missing = slices.DeleteFunc(missing, func(name string) bool { return counts[name] > 0 })
	}
	require.Empty(t, missing)
}

// drawSiteJob returns the index of a job that the sites run, or -1.
func (f *fleet) drawSiteJob() int {
	index := f.Random.IntN(len(f.jobs))
	if f.jobs[index].realms != allSites {
		return -1
	}
	return index
}

// countSuccess returns a handler for startCall that counts an answer without an error.
func countSuccess[Answer any](f *fleet, name string) func(Answer, error) {
	return func(_ Answer, err error) {
		if err == nil {
			f.counts[name]++
		}
	}
}

// sendOperation makes one request for all sites. The oracle checks each site's part like a request of its own.
func (f *fleet) sendOperation() {
	index, hq, id := f.drawSiteJob(), f.realms[0], f.generateID("o")
	if index < 0 {
		return
	}
	name := formatPartition(allSites, f.jobs[index].name, simulation.DrawItem(f.Scheduler, days...))
	switch f.Random.IntN(5) {
	case 0:
		names := formatPartition(allSites, f.jobs[index].name, "{"+strings.Join(days, ",")+"}")
		startCall(hq, hq.node.CreateBackfill, api.CreateBackfillRequest{ID: id, Partition: string(names)}, countSuccess[api.Backfill](f, "operation/backfill"))
	case 1:
		noRebuild := f.DrawBool(0.25)
		for siteIndex := range f.links {
			requestID := model.FormatRequestID(id, siteIndex)
			f.taintRequests[requestID] = &taintRequest{id: requestID, noRebuild: noRebuild}
		}
		startCall(hq, hq.node.CreateTaint, api.CreateTaintRequest{ID: id, Partition: string(name), NoRebuild: noRebuild}, countSuccess[api.Taint](f, "operation/taint"))
	default:
		for siteIndex := range f.links {
			requestID := model.FormatRequestID(id, siteIndex)
			f.wantRequests[requestID] = &wantRequest{CreateWantRequest: api.CreateWantRequest{ID: requestID}, requester: hq, known: hq.takeSnapshot(), sentAt: f.Now()}
		}
		startCall(hq, hq.node.CreateWant, api.CreateWantRequest{ID: id, Partition: string(name)}, countSuccess[api.Want](f, "operation/want"))
	}
}

// cancelSiteRun cancels from headquarters a run that is live in its mirror.
func (f *fleet) cancelSiteRun() {
	hq := f.realms[0]
	known := hq.takeSnapshot()
	for _, id := range slices.Sorted(maps.Keys(f.runs)) {
		if live := f.runs[id]; live.partition.realm() != headquarters && known.hasRunFact(live, factRunScheduled) && known.findEnd(live) == nil {
			live.isCanceled = true
			startCall(hq, hq.node.CancelRun, api.CancelRequest{ID: id}, nil)
			return
		}
	}
}

// changeRollout gives another definition of a job to one site, or rolls a job back.
func (f *fleet) changeRollout() {
	index, hq := f.drawSiteJob(), f.realms[0]
	if index < 0 {
		return
	}
	name := f.jobs[index].name
	if f.DrawBool(0.3) {
		startCall(hq, hq.node.RollBackJob, api.RollBackJobRequest{Name: name, ID: f.generateID("r")}, countSuccess[api.JobInfo](f, "rollbacks"))
		return
	}
	request := api.ApplyJobsRequest{Jobs: []api.Job{f.registerDefinition(f.drawJobChange(index))}, CanaryRealms: []string{f.drawLink().site().name}}
	startCall(hq, hq.node.ApplyJobs, request, func(_ api.JobList, err error) {
		if err == nil && f.DrawBool(0.5) {
			f.after(f.DrawDuration(time.Second), func() { f.rebuildJob(name, func() {}) })
		}
	})
}

// needsCanceledRun reports whether a client has canceled a run of the partition of ended, or of one that it needs.
func (r *realm) needsCanceledRun(ended *want) bool {
	for _, candidate := range r.runs {
		if candidate.isCanceled && slices.Contains(r.takeGlobalSnapshot().listRequiredAncestors(ended.partition, r.listDefinitions), candidate.partition) {
			return true
		}
	}
	return false
}
