package builds

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/simulation"
)

const minuteLayout = "2006-01-02T15:04"

// realmClock is a realm clock that accepts each step at once.
type realmClock struct {
	// correctOffset converts the time of the bubble to the correct one, and errorOffset that to the realm's.
	correctOffset, errorOffset time.Duration
	steppedAt                  time.Time
	lastStep                   time.Duration
}

func newRealmClock(correct time.Time) realmClock {
	return realmClock{correctOffset: time.Until(correct), steppedAt: time.Now()}
}

func (c *realmClock) read() time.Time {
	return time.Now().Round(0).Add(c.correctOffset + c.errorOffset).UTC()
}

func (c *realmClock) describe() api.ClockStatus {
	return api.ClockStatus{Time: c.read(), Age: api.Duration(time.Since(c.steppedAt)), Step: api.Duration(c.lastStep)}
}

func (c *realmClock) setError(offset time.Duration) {
	c.lastStep = offset - c.errorOffset
	c.errorOffset = offset
	c.steppedAt = time.Now()
}

// drawScheduledJobs returns a job with a tick in each minute, after its inputs, which alternate between the realms.
func (f *fleet) drawScheduledJobs() (jobs []*job) {
	placements := []string{headquarters, headquarters}
	if len(f.links) > 0 {
		placements = simulation.DrawItem(f.Scheduler,
			[]string{headquarters, allSites}, []string{allSites, headquarters}, []string{allSites, headquarters, allSites})
	}
	for index, realms := range placements {
		drawn := &job{name: fmt.Sprint("minutely-", index), realms: realms, isMinutely: true, maxAttempts: 2, hasExplicitVersion: true}
		if index > 0 {
			drawn.inputs = []input{{realms: placements[index-1], job: jobs[index-1].name}}
		}
		drawn.isScheduled = index == len(placements)-1
		jobs = append(jobs, drawn)
	}
	return jobs
}

// toggleClockError steps the realm clock, or corrects it.
func (r *realm) toggleClockError() {
	offset := simulation.DrawItem(r.Scheduler, 70*time.Second, 130*time.Second, -70*time.Second)
	if r.clock.errorOffset != 0 {
		offset = 0
	}
	r.hasHadCut = true // A step makes the last contacts look old.
	r.hasHadClockError = true
	r.clock.setError(offset)
	r.logf("%s: the clock has an error of %v", r.name, offset)
}

// requireClockRepair verifies that no partition stays built from before its time.
func (f *fleet) requireClockRepair() {
	f.waitUntil("clock_early", func() string {
		// A restore can lose the record of a step.
		if obstacle := f.findOpenWork(); obstacle != "" || f.hasHadRestore() {
			return obstacle
		}
		return f.findEarlyInstance()
	})
}

func (f *fleet) findEarlyInstance() string {
	for _, id := range slices.Sorted(maps.Keys(f.runs)) {
		checked := f.runs[id]
		owner, _, value := checked.partition.split()
		minute, err := time.Parse(minuteLayout, value)
		if err != nil || !checked.scheduledAt.Before(minute) {
			continue
		}
		f.counts["early_runs"]++
		r := f.findRealm(owner)
		answer, err := query(r, r.node.GetPartition, api.PartitionRequest{Partition: string(checked.partition)})
		if err != nil || answer.RunID == id && (answer.State == api.PartitionBuilt || answer.State == api.PartitionStale) {
			return fmt.Sprintf("%s is %s since %v, before its time: %v", checked, answer.State, checked.scheduledAt.UTC(), err)
		}
	}
	return ""
}
