package orchestrator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	year       = 365 * 24 * time.Hour
	tickLayout = "2006-01-02T15:04"
)

// steppedClock is a store whose realm clock has accepted an error. It knows the correct time at which each partition's last run started.
type steppedClock struct {
	*buildtest.Store
	site *testRealm

	mutex         sync.Mutex
	offset        time.Duration
	steppedAt     time.Time
	isUnconfirmed bool
	runStarts     map[string]time.Time
}

func runWithSteppedClock(t *testing.T, test func(t *testing.T, site *testRealm, clock *steppedClock)) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) { test(t, site, installSteppedClock(site)) })
}

func installSteppedClock(site *testRealm) *steppedClock {
	site.stopNode()
	clock := &steppedClock{Store: site.store, site: site, steppedAt: time.Now(), runStarts: make(map[string]time.Time)}
	site.store.Now, site.settings.Now, site.settings.Store = clock.read, clock.read, clock
	site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
		clock.withLock(func() { clock.runStarts[run.Partition] = time.Now() })
		return time.Second, success
	})
	site.startNode()
	return clock
}

func (c *steppedClock) withLock(use func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	use()
}

func (c *steppedClock) read() (now time.Time) {
	c.withLock(func() { now = time.Now().Round(0).Add(c.offset) })
	return now
}

func (c *steppedClock) setOffset(offset time.Duration) {
	c.withLock(func() { c.offset, c.steppedAt = offset, time.Now() })
}

func (c *steppedClock) Status(ctx context.Context) (api.Status, error) {
	status, err := c.Store.Status(ctx)
	c.withLock(func() {
		status.Clock = api.ClockStatus{Time: time.Now().Round(0).Add(c.offset), Age: api.Duration(time.Since(c.steppedAt)), Unconfirmed: c.isUnconfirmed}
	})
	return status, err
}

// restartWithOffset stands for a power cut, after which the clocks have the given error.
func (c *steppedClock) restartWithOffset(outage, offset time.Duration) {
	c.site.stopNode()
	advanceTime(outage)
	c.setOffset(offset)
	c.site.startNode()
}

// applyTickJobs defines a schedule with a tick every five minutes, whose partitions have an input without a schedule.
func (c *steppedClock) applyTickJobs() {
	c.site.applyJobs(newTickJob("input/{time}"), newJob("input/{time}"), newJob("report/{time}", "tick/{time}"))
}

// requireTimelyBuilds checks that every tick since start has a built partition, and that no partition is built from before its time.
func (c *steppedClock) requireTimelyBuilds(start time.Time) {
	t := c.site.t
	t.Helper()
	for tick := start.Add(5 * time.Minute); time.Since(tick) > time.Minute; tick = tick.Add(5 * time.Minute) {
		name := c.Realm + "/tick/" + tick.UTC().Format(tickLayout)
		require.Equal(t, api.PartitionBuilt, c.site.getPartition(name).State, name)
	}
	for _, name := range c.site.readRuns().ListPartitions() {
		tick, err := time.Parse(tickLayout, name[strings.LastIndex(name, "/")+1:])
		require.NoError(t, err)
		isBuilt := c.site.getPartition(name).State == api.PartitionBuilt
		c.withLock(func() {
			require.False(t, isBuilt && c.runStarts[name].Before(tick), "%s was built at %v", name, c.runStarts[name].UTC())
		})
	}
}

func TestTicksThatFiredEarlyFireAgain(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{time.Hour, year, -time.Hour, -year} {
		for _, restart := range []string{"never", "at the error", "during the error", "at the correction", "after the correction"} {
			t.Run(fmt.Sprint(offset, " restart ", restart), func(t *testing.T) {
				runWithSteppedClock(t, func(_ *testing.T, site *testRealm, clock *steppedClock) {
					start := time.Now()
					clock.applyTickJobs()
					site.startWorker("w", 8)
					for index, phase := range []string{"at the error", "during the error", "at the correction", "after the correction"} {
						advanceTime(6 * time.Minute)
						if current := offset * time.Duration(1-index/2); phase == restart {
							clock.restartWithOffset(2*time.Minute, current)
						} else if index%2 == 0 {
							clock.setOffset(current)
						}
					}
					clock.requireTimelyBuilds(start)
					advanceTime(70 * time.Minute)
					clock.requireTimelyBuilds(start)
				})
			})
		}
	}
}

func TestRandomClockErrorsLeaveNoTickEarlyOrMissed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithSteppedClock(t, func(_ *testing.T, site *testRealm, clock *steppedClock) {
				random, start := rand.New(rand.NewPCG(seed, 0)), time.Now()
				clock.applyTickJobs()
				site.startWorker("w", 1+random.IntN(8))
				advanceTime(time.Minute)
				offsets := []time.Duration{0, 0, 17 * time.Minute, time.Hour, 8 * time.Hour, year, -40 * time.Minute, -year}
				for range 6 {
					clock.setOffset(offsets[random.IntN(len(offsets))])
					advanceTime(time.Second << random.IntN(10))
					if random.IntN(3) == 0 {
						site.restartNode()
						advanceTime(time.Second)
					}
				}
				clock.setOffset(0)
				advanceTime(15 * time.Minute)
				clock.requireTimelyBuilds(start)
			})
		})
	}
}

func TestCorrectionOfAClockThatWasAlwaysAheadRebuildsConsumers(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		start := time.Now()
		clock.setOffset(20 * time.Minute)
		clock.applyTickJobs()
		site.startWorker("w", 8)
		advanceTime(6 * time.Minute)
		const report = "site/report/2000-01-01T00:25"
		earlyRunID := site.build(report).RunID
		advanceTime(21 * time.Minute)
		clock.setOffset(0)
		advanceTime(time.Minute)
		clock.requireTimelyBuilds(start)
		require.Equal(t, api.PartitionBuilt, site.getPartition(report).State)
		require.NotEqual(t, earlyRunID, site.getPartition(report).RunID)
	})
}

func TestEarlyPartitionsOfADeletedJobAreTainted(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		clock.applyTickJobs()
		site.startWorker("w", 8)
		advanceTime(time.Minute)
		clock.setOffset(time.Hour)
		advanceTime(6 * time.Minute)
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/tick/2000-01-01T00:30").State)
		call(t, site.DeleteJob, api.JobRequest{Name: "tick"})
		clock.setOffset(0)
		advanceTime(time.Minute)
		clock.requireTimelyBuilds(time.Now())
	})
}

func TestTTLsAndRetryDelaysAreMonotonic(t *testing.T) {
	for _, offset := range []time.Duration{8 * time.Hour, -year} {
		t.Run(offset.String(), func(t *testing.T) {
			runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
				blocked, failing := newJob("blocked/{n}"), newJob("failing/{n}")
				blocked.Labels, failing.RetryBackoff, failing.MaxAttempts = []string{"absent"}, api.Duration(time.Minute), 2
				site.applyJobs(blocked, failing)
				site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
					return 0, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
				})
				site.startWorker("w", 1)
				// The durations span the error, the correction, and a time in which only commit times are ahead.
				for index, next := range []time.Duration{offset, 0, 0} {
					expiring := call(t, site.CreateWant, api.CreateWantRequest{Partition: "site/blocked/1", TTL: api.Duration(time.Minute)}).ID
					retried := site.createWant(fmt.Sprint("site/failing/", index))
					advanceTime(20 * time.Second)
					clock.setOffset(next)
					advanceTime(20 * time.Second)
					site.restartNode()
					advanceTime(18 * time.Second)
					require.False(t, site.getWant(expiring).State.IsTerminal() || site.getWant(retried).State.IsTerminal(), "index %d", index)
					require.WithinDuration(t, clock.read().Add(2*time.Second), site.getWant(expiring).ExpiresAt, time.Second)
					advanceTime(4 * time.Second)
					require.Equal(t, api.WantExpired, site.getWant(expiring).State, "index %d", index)
					require.Equal(t, api.WantFailed, site.getWant(retried).State, "index %d", index)
				}
			})
		})
	}
}

func TestScheduleThatIsDefinedWhileCommitTimesAreAheadFires(t *testing.T) {
	runWithSteppedClock(t, func(_ *testing.T, site *testRealm, clock *steppedClock) {
		clock.setOffset(year)
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 1)
		advanceTime(5 * time.Minute)
		clock.setOffset(0)
		advanceTime(5 * time.Minute)
		start := time.Now()
		clock.applyTickJobs()
		advanceTime(12 * time.Minute)
		clock.requireTimelyBuilds(start)
	})
}

func TestSchedulesAndExpiryWaitForTheConfirmationOfAnOutage(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		start := time.Now()
		clock.applyTickJobs()
		id := call(t, site.CreateWant, api.CreateWantRequest{Partition: "site/input/1999-01-01T00:00", TTL: api.Duration(time.Hour)}).ID
		clock.withLock(func() { clock.isUnconfirmed = true })
		clock.restartWithOffset(3*time.Hour, 0)
		advanceTime(time.Minute)
		require.Len(t, call(t, site.ListWants, api.BuildListRequest{State: api.StateActive}).Wants, 1)
		require.Contains(t, site.listBlockerKinds(id), api.BlockerClock)

		clock.withLock(func() { clock.isUnconfirmed = false })
		site.awaitWant(id, api.WantExpired)
		site.startWorker("w", 8)
		advanceTime(time.Minute)
		clock.requireTimelyBuilds(start)
	})
}

// linkedClocks is two realms. Each tick of hq needs site/rollup/TIME, which needs site/input/TIME.
type linkedClocks struct {
	hq, site           *testRealm
	hqClock, siteClock *steppedClock
	isLinkUp           *atomic.Bool
	start              time.Time
}

func newTickJob(inputs ...string) api.Job {
	job := newJob("tick/{time}", inputs...)
	job.Schedule = &api.Schedule{Cron: "*/5 * * * *", Partition: "tick/%Y-%m-%dT%H:%M", CatchUp: 40}
	return job
}

func runWithLinkedClocks(t *testing.T, test func(t *testing.T, c linkedClocks)) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, siteClock *steppedClock) {
		hq := startRealm(t, "hq")
		c := linkedClocks{hq, site, installSteppedClock(hq), siteClock, linkRealms(hq, site), time.Now()}
		hq.applyJobs(newTickJob("@site/rollup/{time}"))
		site.applyJobs(newJob("rollup/{time}", "input/{time}"), newJob("input/{time}"))
		hq.startWorker("w", 8)
		site.startWorker("w", 8)
		advanceTime(time.Minute)
		test(t, c)
	})
}

// requireTimelyBuilds needs a tick job in both realms. It also checks that their built partitions have current inputs.
func (c linkedClocks) requireTimelyBuilds() {
	c.hq.t.Helper()
	for _, clock := range []*steppedClock{c.hqClock, c.siteClock} {
		clock.requireTimelyBuilds(c.start)
		for _, name := range clock.site.readRuns().ListPartitions() {
			consumer := clock.site.getPartition(name)
			for _, input := range consumer.Inputs {
				current := clock.site.getPartition(input.Partition)
				require.Equal(c.hq.t, []any{api.PartitionBuilt, input.RunID}, []any{current.State, current.RunID}, "input %s of %s", input.Partition, name)
			}
		}
	}
}

func TestEarlyInputsOfAnotherRealmAreRetracted(t *testing.T) {
	t.Parallel()
	// The link is down from the first phase until the second. The error starts in phase 0, and is corrected in phase 2.
	for name, outage := range map[string][2]int{
		"never": {}, "during the error": {0, 2}, "during the correction": {2, 4}, "during both": {0, 4}, "from the middle of the error": {1, 12},
	} {
		t.Run("cut off "+name, func(t *testing.T) {
			runWithLinkedClocks(t, func(_ *testing.T, c linkedClocks) {
				c.hq.applyJobs(newJob("model/{time}"))
				c.site.applyJobs(newTickJob("rollup/{time}"), newJob("input/{time}", "@hq/model/{time}"))
				c.hqClock.setOffset(30 * time.Minute)
				for phase := range 13 {
					c.isLinkUp.Store(phase < outage[0] || phase >= outage[1])
					if phase == 2 {
						c.hqClock.setOffset(0)
					}
					advanceTime(5 * time.Minute)
					if phase == max(2, outage[1]) {
						c.requireTimelyBuilds()
					}
				}
				c.requireTimelyBuilds()
				c.hq.requireIdle()
				c.site.requireIdle()
			})
		})
	}
}

func TestTickWaitsForTheCutOffOwnerOfAnEarlyInput(t *testing.T) {
	runWithLinkedClocks(t, func(t *testing.T, c linkedClocks) {
		c.hq.applyJobs(newJob("report/{time}", "@site/input/{time}"))
		c.site.build("site/input/2000-01-01T00:00")
		c.hqClock.setOffset(time.Hour)
		advanceTime(time.Minute)
		c.isLinkUp.Store(false)
		c.hqClock.setOffset(0)
		advanceTime(time.Minute)
		c.hq.restartNode()
		// No want of hq has named this input of an early input.
		report := c.hq.createWant("hq/report/2000-01-01T00:05")
		advanceTime(10 * time.Minute)
		require.Equal(t, api.PartitionTainted, c.hq.getPartition("hq/tick/2000-01-01T00:10").State)
		require.False(t, c.hq.getWant(report).State.IsTerminal())
		c.hq.build("hq/report/2000-01-01T00:00")

		c.isLinkUp.Store(true)
		c.hq.awaitWant(report, api.WantSatisfied)
		advanceTime(time.Minute)
		c.hqClock.requireTimelyBuilds(c.start)
		c.siteClock.requireTimelyBuilds(time.Now())
	})
}

func TestEarlyWantThatArrivesLateInvalidatesNothing(t *testing.T) {
	for _, arrivesBeforeCorrection := range []bool{false, true} {
		t.Run(fmt.Sprint("before the correction ", arrivesBeforeCorrection), func(t *testing.T) {
			runWithLinkedClocks(t, func(t *testing.T, c linkedClocks) {
				c.hqClock.setOffset(10 * time.Minute)
				advanceTime(time.Minute)
				c.isLinkUp.Store(false)
				advanceTime(5 * time.Minute)
				if !arrivesBeforeCorrection {
					c.hqClock.setOffset(0)
				}
				advanceTime(9 * time.Minute)
				const rollup = "site/rollup/2000-01-01T00:15"
				c.site.build(rollup)
				expected := c.site.getPartition(rollup)
				c.isLinkUp.Store(true)
				advanceTime(time.Minute)
				c.hqClock.setOffset(0)
				advanceTime(time.Minute)
				require.Equal(t, expected, c.site.getPartition(rollup))
				c.hqClock.requireTimelyBuilds(c.start)
				c.siteClock.requireTimelyBuilds(time.Now())
			})
		})
	}
}

func TestRunForAWantThatPrecedesTheEarlyWantStaysBuilt(t *testing.T) {
	runWithLinkedClocks(t, func(t *testing.T, c linkedClocks) {
		input := newJob("input/{time}")
		input.Labels = []string{"late"}
		c.site.applyJobs(input)
		const rollup = "site/rollup/2000-01-01T00:00"
		c.hq.applyJobs(newTickJob("@" + rollup))
		id := c.site.createWant(rollup)
		c.hqClock.setOffset(time.Hour)
		advanceTime(time.Minute)
		c.site.startWorker("late", 1, "late")
		c.site.awaitWant(id, api.WantSatisfied)
		expected := c.site.getPartition(rollup)
		c.hqClock.setOffset(0)
		advanceTime(time.Minute)
		require.Len(t, call(t, c.site.ListTaints, api.BuildListRequest{State: string(api.TaintApplied)}).Taints, 2, "the ticks that are due, and the others")
		require.Equal(t, expected, c.site.getPartition(rollup))
	})
}

func TestOmittedInputOfAnEarlyTickIsNotBuiltEarly(t *testing.T) {
	runWithLinkedClocks(t, func(t *testing.T, c linkedClocks) {
		job := newTickJob()
		job.OptionalInputs, job.OptionalAfter = []string{"@site/rollup/{time}"}, api.Duration(10*time.Second)
		c.hq.applyJobs(job)
		c.isLinkUp.Store(false)
		c.hqClock.setOffset(time.Hour)
		advanceTime(time.Minute)
		require.Equal(t, api.PartitionBuilt, c.hq.getPartition("hq/tick/2000-01-01T00:30").State)
		c.hqClock.setOffset(0)
		advanceTime(time.Minute)
		c.isLinkUp.Store(true)
		advanceTime(10 * time.Minute)
		c.hqClock.requireTimelyBuilds(c.start)
		c.siteClock.requireTimelyBuilds(time.Now())
	})
}

func TestRebuildOfAnEarlyInputSkipsConsumersThatAreNotDue(t *testing.T) {
	runWithLinkedClocks(t, func(t *testing.T, c linkedClocks) {
		hourly := newJob("hourly/{time}", "tick/2000-01-01T00:05")
		hourly.Schedule = &api.Schedule{Cron: "0 * * * *", Partition: "hourly/%Y-%m-%dT%H:%M"}
		c.hq.applyJobs(hourly)
		c.hqClock.setOffset(time.Hour)
		advanceTime(6 * time.Minute)
		c.hqClock.setOffset(0)
		advanceTime(time.Minute)
		require.Equal(t, api.PartitionTainted, c.hq.getPartition("hq/hourly/2000-01-01T01:00").State)
		c.hqClock.requireTimelyBuilds(c.start)
	})
}

func TestTaintOfAnInputRebuildsNoRetractedPartitionBeforeItsTick(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		const input = "calibration/1999-01-01T00:00"
		start := time.Now()
		site.startWorker("w", 4)
		site.applyJobs(newTickJob(input), newJob("calibration/{time}"))
		site.build("site/" + input)
		clock.setOffset(10 * time.Minute)
		advanceTime(30 * time.Second)
		clock.setOffset(0)
		advanceTime(30 * time.Second)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/" + input})
		advanceTime(11 * time.Minute)
		clock.requireTimelyBuilds(start)
	})
}

func TestOptionalAfterKeepsItsDurationAcrossClockSteps(t *testing.T) {
	for _, scenario := range []string{"step back before the want", "step back", "step forward"} {
		t.Run(scenario, func(t *testing.T) {
			runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
				withoutWorker, report := newJob("blocked"), newJob("report")
				withoutWorker.Labels, report.OptionalInputs, report.OptionalAfter = []string{"absent"}, []string{"blocked"}, api.Duration(time.Minute)
				site.startWorker("w", 1)
				site.applyJobs(withoutWorker, report)
				offsets := map[string][]time.Duration{"step back before the want": {year, 0, 0}, "step back": {year, year, 0}, "step forward": {0, 0, year}}[scenario]
				for _, offset := range offsets[:2] {
					advanceTime(time.Second)
					clock.setOffset(offset)
					advanceTime(time.Second)
				}
				id := site.createWant("site/report")
				advanceTime(20 * time.Second)
				clock.setOffset(offsets[2])
				advanceTime(35 * time.Second)
				require.Equal(t, api.WantWaiting, site.getWant(id).State)
				advanceTime(10 * time.Second)
				require.Equal(t, api.WantSatisfied, site.getWant(id).State)
			})
		})
	}
}

func TestTicksOfAPowerCutFireBeforeAChangedScheduleIsImported(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		hq, job, start := startRealm(t, "hq"), newTickJob(), time.Now()
		job.Realms = []string{"site"}
		linkRealms(hq, site)
		hq.applyJobs(job)
		site.startWorker("w", 4)
		advanceTime(time.Second)
		site.stopNode()
		advanceTime(11 * time.Minute)
		job.Schedule.Cron = "0 12 * * *"
		hq.applyJobs(job)
		clock.withLock(func() { clock.isUnconfirmed = true })
		site.startNode()
		advanceTime(5 * time.Second)
		clock.withLock(func() { clock.isUnconfirmed = false })
		advanceTime(10 * time.Second)
		clock.requireTimelyBuilds(start)
		require.Equal(t, job.Schedule.Cron, call(t, site.GetJob, api.JobRequest{Name: job.Name}).Schedule.Cron)
	})
}

func TestRandomClockErrorsOfTwoRealmsLeaveNoInputEarly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithLinkedClocks(t, func(_ *testing.T, c linkedClocks) {
				random := rand.New(rand.NewPCG(seed, 0))
				c.site.applyJobs(newTickJob("rollup/{time}"))
				offsets := []time.Duration{0, 0, 17 * time.Minute, time.Hour, year}
				for range 8 {
					clock := []*steppedClock{c.hqClock, c.hqClock, c.siteClock}[random.IntN(3)]
					clock.setOffset(offsets[random.IntN(len(offsets))])
					c.isLinkUp.Store(random.IntN(3) > 0)
					advanceTime(time.Second << random.IntN(9))
					if random.IntN(3) == 0 {
						[]*testRealm{c.hq, c.site}[random.IntN(2)].restartNode()
						advanceTime(time.Second)
					}
				}
				c.hqClock.setOffset(0)
				c.siteClock.setOffset(0)
				c.isLinkUp.Store(true)
				advanceTime(10 * time.Minute)
				// A consumer of the site's own early ticks stays tainted until it is requested.
				for _, name := range c.hq.readRuns().ListPartitions() {
					if name < "hq/tick/"+time.Now().UTC().Format(tickLayout) && strings.HasPrefix(c.hq.getPartition(name).Message, "taint @cascade:site:") {
						c.hq.build(name)
					}
				}
				c.requireTimelyBuilds()
			})
		})
	}
}

func TestLateWantIsSatisfiedByAnInstanceThatWasBuiltWhileTheClockWasAhead(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		site.applyJobs(newJob("a"))
		site.startWorker("w", 1)
		clock.setOffset(time.Hour)
		built := site.build("site/a")
		clock.setOffset(0)
		advanceTime(time.Second)
		hq := startRealm(t, "hq")
		isLinkUp := linkRealms(hq, site)
		isLinkUp.Store(false)
		id := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}).ID
		advanceTime(2 * time.Minute)
		isLinkUp.Store(true)
		require.Equal(t, built.RunID, hq.awaitWant(id, api.WantSatisfied).RunID)
	})
}

func TestWantOfAnotherRealmExpiresInTimeAfterAStepBackOfItsOwner(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		hq := startRealm(t, "hq")
		linkRealms(hq, site)
		site.applyJobs(newJob("a"))
		id := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}).ID
		advanceTime(10 * time.Second)
		clock.setOffset(-time.Hour)
		advanceTime(time.Minute)
		require.Equal(t, api.WantExpired, hq.getWant(id).State)
	})
}

func TestSmallStepsForwardDoNotCountTowardATTL(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		site.applyJobs(newJob("blocked"))
		id := call(t, site.CreateWant, api.CreateWantRequest{Partition: "site/blocked", TTL: api.Duration(time.Minute)}).ID
		for count := range time.Duration(5) {
			advanceTime(10 * time.Second)
			clock.setOffset((count + 1) * 9 * time.Second)
		}
		advanceTime(8 * time.Second)
		require.False(t, site.getWant(id).State.IsTerminal())
		advanceTime(4 * time.Second)
		require.Equal(t, api.WantExpired, site.getWant(id).State)
	})
}
