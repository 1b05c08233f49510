package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

const (
	siteTickInterval = 2 * time.Second
	siteTickLayout   = "2006-01-02T15:04:05"
)

// tickingSite is a site with a schedule. The modification time of a tick's file is the correct time of its last run.
type tickingSite struct {
	*buildClient
	local     *harness.Fleet
	firstTick time.Time
}

func startTickingSite(t *testing.T, options harness.Options) *tickingSite {
	t.Parallel()
	options.Sites, options.Workers = 1, 1
	local := harness.Start(t, options)
	site := &tickingSite{buildClient: connectBuilds(t, local, "site-01"), local: local}
	job := buildtest.NewShellJob("tick/{time}", `touch "`+site.directory+`/$REALMLOG_PARAM_TIME"`, site.directory)
	job.Schedule = &api.Schedule{Cron: "@every " + siteTickInterval.String(), Partition: "tick/%Y-%m-%dT%H:%M:%S"}
	site.applyJobs(job)
	site.firstTick = time.Now().Truncate(siteTickInterval).Add(siteTickInterval)
	site.awaitTimelyBuilds()
	return site
}

func (s *tickingSite) setClockOffsets(offset time.Duration) {
	for _, name := range s.local.ListNodeNames(s.realm) {
		s.local.SetClockOffset(name, offset)
	}
}

func (s *tickingSite) awaitClock(condition func(api.ClockStatus) bool) {
	s.local.WaitForStatus("site-01-1", func(status api.Status) bool { return condition(status.Clock) })
}

// listEarlyRuns returns the ticks whose last run preceded them, by more than the resolution of file times.
func (s *tickingSite) listEarlyRuns() (ticks []time.Time) {
	entries, err := os.ReadDir(s.directory)
	require.NoError(s.t, err)
	for _, entry := range entries {
		tick, parseErr := time.Parse(siteTickLayout, entry.Name())
		info, err := os.Stat(filepath.Join(s.directory, entry.Name()))
		if parseErr == nil && err == nil && tick.Sub(info.ModTime()) > time.Second {
			ticks = append(ticks, tick)
		}
	}
	return ticks
}

// awaitTimelyBuilds waits until the partitions of the next two ticks and of all earlier ones are built, and no early one is.
func (s *tickingSite) awaitTimelyBuilds() {
	end := time.Now().Add(2 * siteTickInterval)
	harness.WaitUntil(s.t, func(ctx context.Context) error {
		expectsBuilt := make(map[string]bool)
		for tick := s.firstTick; tick.Before(end); tick = tick.Add(siteTickInterval) {
			expectsBuilt[tick.UTC().Format(siteTickLayout)] = true
		}
		for _, tick := range s.listEarlyRuns() {
			expectsBuilt[tick.Format(siteTickLayout)] = false
		}
		for tick, expected := range expectsBuilt {
			partition, err := s.GetPartition(ctx, api.PartitionRequest{Partition: s.realm + "/tick/" + tick})
			if err != nil {
				return err
			}
			if isBuilt := partition.State == api.PartitionBuilt; isBuilt != expected {
				return fmt.Errorf("the partition of tick %s is %s", tick, partition.State)
			}
		}
		return nil
	})
}

func (s *tickingSite) requireUnaffectedBy(offset time.Duration) {
	s.setClockOffsets(offset)
	s.awaitTimelyBuilds()
	require.Empty(s.t, s.listEarlyRuns())
	s.awaitClock(func(clock api.ClockStatus) bool {
		return (time.Duration(clock.SystemOffset) - offset).Abs() < api.ClockTolerance
	})
	last := callBuilds(s.t, s.ReadEvents, api.ReadEventsRequest{Realm: s.realm, Backward: true, Limit: 1}).Events[0]
	require.WithinDuration(s.t, time.Now(), last.Time, 2*time.Minute)
}

func TestBriefErrorOfAllClocksAffectsNoScheduleOrCommitTime(t *testing.T) {
	site := startTickingSite(t, harness.Options{Shape: harness.Shape{Nodes: 3}})
	site.requireUnaffectedBy(8 * time.Hour)
	restartLeader(site.local, site.realm)
	site.requireUnaffectedBy(-time.Since(time.Unix(0, 0)))
	require.Contains(t, site.local.RunCommand(site.realm, "status").Stdout, "behind the realm clock")
}

func TestLinkedRealmRejectsALastingErrorOfAllClocks(t *testing.T) {
	site := startTickingSite(t, harness.Options{Shape: harness.Shape{Nodes: 1, HQNodes: 1}, ClockStepDelay: time.Millisecond})
	site.local.WaitForMirror(site.realm, "hq")
	site.requireUnaffectedBy(8 * time.Hour)
}

func TestLinkedRealmRejectsClocksThatBootAhead(t *testing.T) {
	site := startTickingSite(t, harness.Options{Shape: harness.Shape{Nodes: 3, HQNodes: 1}, ClockStepDelay: 2 * time.Hour})
	names := site.local.ListNodeNames(site.realm)
	site.local.Kill(names...)
	site.setClockOffsets(8 * time.Hour)
	site.local.Restart(names...)
	site.awaitTimelyBuilds()
	require.Empty(t, site.listEarlyRuns())
	last := callBuilds(t, site.ReadEvents, api.ReadEventsRequest{Realm: site.realm, Backward: true, Limit: 1}).Events[0]
	require.WithinDuration(t, time.Now(), last.Time, time.Hour)
}

func TestCorrectionOfALastingErrorOfAllClocksTaintsEarlyBuilds(t *testing.T) {
	site := startTickingSite(t, harness.Options{Shape: harness.Shape{Nodes: 3}, ClockStepDelay: 2 * time.Second})
	site.setClockOffsets(8 * time.Hour)
	require.True(t, buildtest.PollUntil(func() bool { return len(site.listEarlyRuns()) >= 8 }))
	site.local.Restart(site.local.ListNodeNames(site.realm)...)
	site.setClockOffsets(0)
	site.awaitTimelyBuilds()
	site.awaitClock(func(clock api.ClockStatus) bool { return time.Duration(clock.CommitTimeOffset) > 7*time.Hour })

	site.local.Restart(site.local.ListNodeNames(site.realm)...)
	site.applyJobs(api.Job{Name: "blocked", Partition: "blocked", Command: []string{"true"}, Labels: []string{"absent"}})
	callBuilds(t, site.CreateWant, api.CreateWantRequest{ID: "expiring", Partition: "site-01/blocked", TTL: api.Duration(time.Second)})
	site.awaitWant("expiring", api.WantExpired)
	site.awaitTimelyBuilds()
}

func TestCutOffSiteResumesItsSchedulesAfterALongPowerCut(t *testing.T) {
	site := startTickingSite(t, harness.Options{Shape: harness.Shape{Nodes: 3}, ClockStepDelay: 2 * time.Second})
	// The log then ends eight hours before the restart.
	site.setClockOffsets(-8 * time.Hour)
	site.awaitClock(func(clock api.ClockStatus) bool { return time.Since(clock.Time) > 7*time.Hour })
	site.applyScript("true")
	names := site.local.ListNodeNames(site.realm)
	site.local.Kill(names...)
	site.setClockOffsets(0)
	site.local.Restart(names...)
	site.awaitTimelyBuilds()
}

func TestRestoreOfABackupFromDuringAClockErrorTaintsEarlyBuilds(t *testing.T) {
	site := startTickingSite(t, harness.Options{Shape: harness.Shape{Nodes: 1}, ClockStepDelay: 2 * time.Second})
	operator := restoreFleet{Fleet: site.local, t: t}
	site.setClockOffsets(8 * time.Hour)
	require.True(t, buildtest.PollUntil(func() bool { return len(site.listEarlyRuns()) >= 8 }))
	backup := operator.createBackup(site.realm)
	site.local.Kill("site-01-1", "site-01-worker-1")
	site.setClockOffsets(0)
	operator.restoreBackup(site.realm, backup)
	site.local.Restart("site-01-worker-1")
	site.awaitTimelyBuilds()
}

func TestRestoreKeepsAcceptedClocksAgainstALinkedRealmThatIsBehind(t *testing.T) {
	const offset = 2 * time.Hour
	site := startTickingSite(t, harness.Options{Shape: harness.Shape{Nodes: 1, HQNodes: 1}, ClockStepDelay: 2 * time.Hour})
	operator := restoreFleet{Fleet: site.local, t: t}
	site.local.Kill("site-01-worker-1")
	backup := operator.createBackup(site.realm)
	site.local.Kill("site-01-1")
	site.setClockOffsets(offset)
	operator.replaceAllDisks(site.realm)
	operator.runRestore(site.realm, backup, "--yes", "--accept-clock")
	site.local.WaitForMirror("hq", site.realm)
	site.applyScript("true")
	last := callBuilds(t, site.ReadEvents, api.ReadEventsRequest{Realm: site.realm, Backward: true, Limit: 1}).Events[0]
	require.WithinDuration(t, time.Now().Add(offset), last.Time, offset/2)
}

func TestRestoreOnWrongClocksKeepsThemOutOfCommitTimes(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]time.Duration{"hours ahead": 8 * time.Hour, "a year ahead": 365 * 24 * time.Hour, "unset": time.Until(time.Unix(3600, 0))} {
		t.Run(name, func(t *testing.T) {
			site := startTickingSite(t, harness.Options{Shape: harness.Shape{Nodes: 1, HQNodes: 1}, ClockStepDelay: 2 * time.Hour})
			operator := restoreFleet{Fleet: site.local, t: t}
			site.local.Kill("site-01-worker-1")
			backup := operator.createBackup(site.realm)
			site.local.Kill("site-01-1")
			site.setClockOffsets(offset)
			operator.replaceAllDisks(site.realm)
			operator.requireFailure("--accept-clock", site.realm, "restore", backup, "--yes", "--ignore-copies", "*")
			operator.requireFailure("--accept-clock", site.realm, "restore", "--from-mirror", site.local.Node("hq-1").GRPCAddress, "--dry-run")
			site.setClockOffsets(0)
			operator.runRestore(site.realm, backup, "--yes")
			site.applyScript("true")
			last := callBuilds(t, site.ReadEvents, api.ReadEventsRequest{Realm: site.realm, Backward: true, Limit: 1}).Events[0]
			require.WithinDuration(t, time.Now(), last.Time, time.Hour)
			site.awaitClock(func(clock api.ClockStatus) bool { return time.Since(clock.Time).Abs() < time.Hour })
		})
	}
}
