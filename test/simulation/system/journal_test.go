package system

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/tailjournal"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

// journalBytesPerLog causes a checkpoint every few seconds.
const journalBytesPerLog = 16 << 10

// syncThroughJournal stages the sync of m, and commits it later, perhaps together with others. It returns false if m must sync its files.
func (m *mirror) syncThroughJournal() (isAccepted bool) {
	s := m.owner
	if len(s.mirrors) < 2 {
		return false
	}
	staged, isAccepted := m.StageSync(s.WallTime())
	if !isAccepted {
		return false
	}
	s.schedule(s.DrawDuration(s.node.SyncLatency), func() {
		if err := s.Journal().Commit(); errors.Is(err, syscall.ENOSPC) {
			s.schedule(replica.MaxRetryDelay, m.requestSync)
		} else if s.node.CheckError(err) {
			s.counts["journal/syncs"]++
			staged.Finish()
			m.requestSync()
			s.markOrigin(m.Origin)
		}
	})
	return true
}

// advanceCheckpoint leaves a failed sync to maintainLogs, which ends the node.
func (s *server) advanceCheckpoint() {
	_, _ = s.Journal().AdvanceCheckpoint(s.WallTime(), 1, func(names []string) error {
		s.counts["journal/checkpointed_logs"]++
		return s.SyncMirrorFiles(names[0])
	})
}

// openMirrorAfterPowerLoss returns what node would have of the log logName if nothing unsynced survived.
func openMirrorAfterPowerLoss(node *simulation.Node, logName string) (*eventlog.Log, error) {
	disk := node.FS.Crash(nil)
	disk.SetCapacity(0)
	journal, err := tailjournal.Open(disk, filepath.Join(storeDirectory, machine.JournalDirectory), tailjournal.Options{})
	if err != nil {
		return nil, err
	}
	return eventlog.Open(disk, filepath.Join(storeDirectory, machine.MirrorsDirectory, logName), eventlog.Options{Journal: journal.SelectLog(logName)})
}

func TestJournaledEventsSurviveAPowerLossOfAllNodesAndTheLossOfTwo(t *testing.T) {
	simulation.RunSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		r := f.addPlacedRealms(5)
		f.bootstrapRealms()
		stopLoad := f.startInEachRealm(func(r *realm) func() { return f.Repeat(50*time.Millisecond, r.sendRequest) })
		f.RunFor(3*time.Second + f.DrawDuration(3*time.Second))
		r.waitUntil("a readable event is only in the journal", func() bool {
			return slices.ContainsFunc(r.Nodes, func(node *simulation.Node) bool { return r.hasEventOnlyInJournal(node, "east") })
		})
		for _, u := range f.uplinks {
			u.cut()
		}
		simulation.CutPower(r.Nodes...)
		stopLoad()

		survivors := simulation.DrawItems(f.Scheduler, 3, r.Nodes)
		simulation.StartNodes(survivors...)
		for _, node := range survivors {
			r.requireReplay(recoveryTimeout, f.mapEnds(r.findVisibleEnd), node)
		}
		require.Positive(t, f.counts["journal/syncs"])
	})
}

func (r *realm) hasEventOnlyInJournal(node *simulation.Node, realmName string) bool {
	origin, _ := r.servers[node].Origin(realmName)
	withJournal, err := openMirrorAfterPowerLoss(node, origin.LogName())
	require.NoError(r.fleet.t, err)
	filesOnly, err := eventlog.Open(node.FS.Crash(nil), filepath.Join(storeDirectory, machine.MirrorsDirectory, origin.LogName()), eventlog.Options{})
	require.NoError(r.fleet.t, err)
	return filesOnly.End() < origin.Watermark.Position && origin.Watermark.Position <= withJournal.End()
}
