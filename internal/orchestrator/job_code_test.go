package orchestrator

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestRebuildOfAJobReachesASiteThatWasCutOff(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, job := startRealm(t, "hq"), newJob("rollup/{hour}")
		isUp := linkRealms(site, hq)
		site.startWorker("w", 50)
		hq.startWorker("w", 1)
		job.Realms, job.Version = []string{"site"}, "1"
		hq.applyJobs(job, newJob("report/{day}", "@site/rollup/{0,new}"))
		require.Zero(t, hq.applyJobs(job)[0].Version, "an unchanged definition was stored again")
		backfill := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site/rollup/{0..299}"})
		call(t, hq.GetBackfill, api.GetRequest{ID: backfill.ID, Wait: true})
		hq.requireStale()

		job.Version = "2"
		hq.applyJobs(job)
		require.True(t, hq.build("hq/report/1").Stale)
		require.Contains(t, hq.getPartition("hq/report/1").Message, `site/rollup/0 has "1", and site/rollup/new has "2"`)
		require.Equal(t, api.PartitionStale, site.getPartition("site/rollup/0").State)
		require.Equal(t, "2", hq.getPartition("site/rollup/new").CodeVersion)

		isUp.Store(false)
		job.Version = "3"
		hq.applyJobs(job)
		require.Equal(t, api.PartitionStale, hq.getPartition("site/rollup/new").State)
		job.Version = "2"
		hq.applyJobs(job)
		call(t, hq.RebuildJob, api.JobRequest{Name: "rollup"})
		job.Timeout = api.Duration(time.Hour)
		hq.applyJobs(job)
		isUp.Store(true)
		advanceTime(time.Second)
		site.restartNode()
		site.requireIdle()
		hq.requireStale()
		require.Len(t, site.readRuns(), 2*300+1)
		require.Equal(t, "built ", fmt.Sprint(hq.getPartition("hq/report/1").State, " ", hq.getPartition("hq/report/1").Message))
		requireRefusal(t, site.RebuildJob, api.JobRequest{Name: "rollup"}, api.CodeNotFound, "where it was applied")
		require.Equal(t, "2", call(t, hq.DeleteJob, api.JobRequest{Name: "rollup"}).CodeVersion)
	})
}

func TestSecondRebuildOfAVersionReplacesWhatAnOverrideHasBuilt(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		job, override := newSiteJob("rollup"), newJob("rollup")
		job.Version, override.Version = "2", "hotfix"
		hq.applyJobs(job)
		call(t, hq.RebuildJob, api.JobRequest{Name: "rollup"})
		site.requireIdle()
		site.applyJobs(override)
		site.build("site/rollup")
		call(t, site.DeleteJob, api.JobRequest{Name: "rollup"})
		for range 2 {
			call(t, hq.RebuildJob, api.JobRequest{Name: "rollup"})
			site.requireIdle()
			require.Equal(t, "2", site.getPartition("site/rollup").CodeVersion)
			site.requireRunCount("site/rollup", 2)
		}
	})
}

func TestInvalidCodeIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("rollup/{hour}")
		requireRefusal(t, site.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{job}, Code: []byte("text")}, api.CodeInvalidArgument, "not a valid zip")
		job.CodeHash = strings.Repeat("a", 64)
		requireRefusal(t, site.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{job}}, api.CodeInvalidArgument, "has no code")
	})
}

func TestRebuildRequestOutlastsALaterDefinition(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		job := newSiteJob("rollup")
		job.Realms = append(job.Realms, "hq")
		applyVersion := func(version api.JobVersion) {
			job.Version = version
			hq.applyJobs(job)
		}
		applyVersion("faulty")
		hq.build("site/rollup")
		hq.build("hq/rollup")
		isLinkUp.Store(false)
		hq.stopNode()
		applyVersion("fixed")
		call(t, hq.RebuildJob, api.JobRequest{Name: "rollup"})
		applyVersion("edited")
		hq.startNode()
		isLinkUp.Store(true)
		site.requireIdle()
		applyVersion("without a request")
		site.requireIdle()
		require.Equal(t, "edited", site.getPartition("site/rollup").CodeVersion)
		require.Equal(t, "edited", hq.getPartition("hq/rollup").CodeVersion)
	})
}
