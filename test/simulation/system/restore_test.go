package system

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/backup/backuptest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/test/simulation"
)

func TestReadersResumeAcrossRestoresAndResolvedForks(t *testing.T) {
	simulation.RunSeeds(t, 4, func(t *testing.T, seed uint64) { runRestores(t, seed) })
}

func TestRunsWithRestoresReachEveryOutcome(t *testing.T) {
	missing := []string{"restore/hq", "restore/east", "resolved_fork/hq", "resolved_fork/east", "reader/refused_token", "reader/reordered"}
	for seed := uint64(1); seed <= 30 && len(missing) > 0; seed++ {
		counts := runRestores(t, seed).counts
		missing = slices.DeleteFunc(missing, func(name string) bool { return counts[name] > 0 })
	}
	require.Empty(t, missing)
}

// backupFile is a backup with what its realm must contain after a restore.
type backupFile struct {
	data    []byte
	events  []api.Event
	lineage machine.Lineage
}

// runRestores alternates node faults with the restore of one realm from any of its backups. Readers in
// every realm resume on random nodes, and must end with exactly the last history of each origin.
func runRestores(t *testing.T, seed uint64) *fleet {
	f := newFleet(t, seed)
	for _, name := range []string{"hq", "east", "west"} {
		f.addRealm(name, simulation.DrawItem(f.Scheduler, 1, 3, 3)).Network.DrawConditions()
	}
	hq := f.realms[0]
	f.addUplink(f.realms[1], hq)
	f.addUplink(f.realms[2], hq)
	f.bootstrapRealms()
	readers, backups := map[*realm][]*machinetest.Reader{}, map[*realm][]backupFile{}
	for index, r := range f.realms {
		readers[r] = machinetest.NewReaders(f.realms[max(0, 1-index)].name, 60, f.listBranches)
		f.Repeat(400*time.Millisecond, func() { r.sendAppend(r.history.drawNewAppend(), clientTimeout, ignoreAnswer) })
		f.Repeat(100*time.Millisecond, func() { r.advanceReader(simulation.DrawItem(f.Scheduler, readers[r]...)) })
		f.Repeat(2*time.Second, r.resolveForks)
	}
	for range 3 {
		for _, r := range f.realms {
			backups[r] = append(backups[r], r.takeBackup())
		}
		f.runFaultsAndRepair(3*time.Second + f.DrawDuration(8*time.Second))
		restored := simulation.DrawItem(f.Scheduler, hq, hq, f.realms[1], f.realms[1], f.realms[2])
		restored.restoreBackup(simulation.DrawItem(f.Scheduler, backups[restored]...), readers[restored])
	}
	f.runFaultsAndRepair(5 * time.Second)
	for _, r := range f.realms {
		r.requireReaders(readers[r])
	}
	return f
}

func (f *fleet) runFaultsAndRepair(duration time.Duration) {
	stopUplinkFaults, stopNodeFaults := f.disturbUplinks(), f.startInEachRealm(func(r *realm) func() { return f.Repeat(2*time.Second, r.injectFault) })
	f.RunFor(duration)
	stopNodeFaults()
	stopUplinkFaults()
	for _, u := range f.uplinks {
		u.heal()
	}
	f.RunFor(simulation.MaxFaultDelay)
	for _, r := range f.realms {
		r.repairNodes()
	}
}

func (f *fleet) listBranches(origin string) []machinetest.Branch {
	r := f.findRealm(origin)
	return append(slices.Clip(r.replacedLogs), r.history.events)
}

func (r *realm) advanceReader(reader *machinetest.Reader) {
	s := r.drawServer()
	if s == nil {
		return
	}
	isStale, pageCount := s.DrawBool(0.3), reader.PageCount
	s.schedule(0, func() {
		s.admitRead(isStale, func(view *machine.View) {
			// A request that overlaps with another would get a token that is newer than its read barrier.
			if view.Position() == 0 || reader.PageCount != pageCount {
				return
			}
			reader.Selection.Stale = isStale
			_, err := reader.ReadPage(view)
			isExpected := err == nil || isCausedByFault(err) || api.CodeOf(err) == api.CodeUnknownRealm || api.CodeOf(err) == api.CodeUnavailable
			if !isExpected || errors.Is(err, machinetest.ErrViolation) {
				s.Failf("one history: node %s: %w", s.node.Name, err)
			}
		})
	})
}

func (r *realm) requireReaders(readers []*machinetest.Reader) {
	f, ends := r.fleet, r.fleet.mapEnds(r.findCommittedEnd)
	defer f.startInEachRealm(func(r *realm) func() { return f.Repeat(time.Second, r.faults.RepairAll) })()
	for _, reader := range readers {
		r.waitWithTimeout(deliveryTimeout, "delivery: a reader has the last history of each origin", func() bool {
			return !slices.ContainsFunc(f.realms, func(origin *realm) bool { return !reader.HasReceived(origin.name, ends[origin.name]) })
		})
		if !reader.UsesCursor {
			f.counts["reader/refused_token"] += reader.RefusalCount
			f.counts["reader/reordered"] += reader.ReorderCount
		}
	}
}

func (r *realm) takeBackup() (taken backupFile) {
	request := api.BackupRequest{Realm: simulation.DrawItem(r.Scheduler, "", "", r.name)}
	defer r.fleet.Repeat(time.Second, r.faults.RepairAll)()
	r.waitUntil("a backup is taken", func() bool {
		s := r.drawServer()
		if s == nil || !s.node.Status().Confirmed {
			return false
		}
		data, err := backuptest.TakeBackup(s.View(), request)
		taken = backupFile{data, r.history.events[:s.View().Position()], r.history.lineage}
		if err != nil {
			s.logger.Info("a backup failed", "node", s.node.Name, "error", err)
		}
		return err == nil
	})
	return taken
}

func (r *realm) restoreBackup(file backupFile, readers []*machinetest.Reader) {
	f, first := r.fleet, r.Nodes[0]
	r.ReplaceDisks()
	f.RunFor(clientTimeout)
	r.replacedLogs = append(r.replacedLogs, r.history.events)
	r.resetModel()
	for _, reader := range readers {
		reader.NoteRestore()
	}
	simulation.StartNodes(r.Nodes...)
	// Only the first node gets the backup. Like `realmlog restore`, repairNodes waits until the others have copied it.
	for _, node := range r.Nodes[1:] {
		r.rebuildingNodes[node] = true
	}
	manifest, err := backuptest.StageBackup(r.servers[first].Machine, file.data, f.generateID(), "")
	require.NoError(f.t, err)
	position := api.Position(len(file.events) + 1)
	started, err := r.servers[first].OwnLog().ReadRange(indexedlog.RangeRequest{First: position, Last: position})
	require.NoError(f.t, err)
	parent, err := r.servers[first].OwnLog().MarkAt(position - 1)
	require.NoError(f.t, err)
	r.history.adoptEvents(slices.Concat(file.events, started.Events))
	r.history.lineage = append(slices.Clip(file.lineage), machine.Incarnation{ID: started.Events[0].ID, ParentID: file.lineage[len(file.lineage)-1].ID, Parent: parent})
	r.waitUntil("the realm is restored", func() bool {
		first.Step(func(c *core.Core) { c.Bootstrap(manifest) })
		return first.Status().Bootstrapped
	})
	r.waitUntil("the restored realm has a leader", func() bool { return r.FindLeader() != nil })
	lacksMirror := func(node *simulation.Node) bool {
		return r.servers[node].View().Position() == 0 || r.servers[node].View().CheckMirrorsCaughtUp() != nil
	}
	require.Greater(f.t, 2*len(slices.DeleteFunc(slices.Clone(r.Nodes), lacksMirror)), len(r.Nodes), "watermark durability: the holders of the restored mirrors")
	r.repairNodes()
	f.counts["restore/"+r.name]++
}

// adoptEvents fills an empty history with the events of a restore.
func (h *history) adoptEvents(events []api.Event) {
	h.events = events
	for _, stored := range events {
		h.streams[stored.Stream] = append(h.streams[stored.Stream], stored.Position)
		h.positionsByID[[2]string{stored.Stream, stored.ID}] = stored.Position
		if stored.EndsAppend {
			h.onAppend(events[h.timedEnd:stored.Position])
			h.timedEnd = stored.Position
		}
	}
}

// reportFork stops the mirror after a transfer from a restored origin has failed, as package shipping does.
func (m *mirror) reportFork(attempt replica.Attempt, failure replica.Failure) {
	if s := m.owner; failure.Fork != "" {
		s.proposeCommand(machine.EncodeFork(m.Origin, attempt.Origin.Generation, failure.Fork, s.findRealm(m.Origin).history.lineage), ignoreAnswer)
	}
}

// resolveForks is the operator.
func (r *realm) resolveForks() {
	s := r.drawServer()
	if s == nil {
		return
	}
	s.schedule(0, func() {
		for _, origin := range s.Origins() {
			if command, _, err := s.View().PlanForkResolution(origin.Realm, ""); err == nil {
				s.counts["resolved_fork/"+origin.Realm]++
				s.proposeCommand(command, ignoreAnswer)
			}
		}
	})
}

// fillArchives takes one step for each archive that the node lacks. As in production, a failed step is repeated later.
func (s *server) fillArchives() {
	for _, archive := range s.View().Histories() {
		if archive.IsArchive() && s.node.Status().Confirmed && !s.installFetch.isActive() {
			_ = s.FillArchive(s.t.Context(), archive)
		}
	}
}

func TestPartialAppendBeyondTheWatermarkIsNoFork(t *testing.T) {
	// With the longer latency, the peers follow the receiver before it meets the conflict.
	for _, latency := range []time.Duration{time.Millisecond, 300 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) { restoreBeforePartialAppend(t, latency) })
	}
}

func restoreBeforePartialAppend(t *testing.T, uplinkLatency time.Duration) {
	f, site := bootstrapSite(t, *simulation.FirstSeed, 3)
	origin := f.realms[0]
	origin.requireAppend(0)
	site.requireReplay(recoveryTimeout, f.mapEnds(site.findCommittedEnd), site.Nodes...)
	f.uplinks[0].cut()
	f.RunFor(time.Minute)
	file := origin.takeBackup()

	// Every node has received all but the last event of an append that the restore loses.
	appends, isAcknowledged := origin.newAppend(0), false
	appends[0].Events = append(appends[0].Events, f.newEvent(0), f.newEvent(0), f.newEvent(0), f.newEvent(0))
	origin.retryAppend(appends, func(err error) { isAcknowledged = err == nil })
	origin.waitUntil("an append is acknowledged", func() bool { return isAcknowledged })
	source := origin.servers[origin.Nodes[0]].OwnLog()
	for _, node := range site.Nodes {
		log, err := site.servers[node].MirrorLog(origin.name)
		require.NoError(t, err)
		require.NoError(t, machinetest.CopyLog(source.EventLog(), log, source.End()-1))
	}
	origin.restoreBackup(file, nil)
	origin.requireAppend(0)

	f.uplinkNetwork.Latency = uplinkLatency
	f.uplinks[0].heal()
	for _, node := range site.Nodes {
		site.waitUntil("delivery: the mirror has the restored history", func() bool {
			return site.servers[node].ReadablePosition(origin.name) == origin.history.end()
		})
	}
}
