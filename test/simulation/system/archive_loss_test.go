package system

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

// stallArchive lets every request time out for duration. A write can take effect after its timeout.
func (r *realm) stallArchive(duration time.Duration) {
	f, intercept := r.fleet, r.objects.Intercept
	end := f.Now() + duration
	r.objects.Intercept = func(operation, key string, run func() error) error {
		switch {
		case f.Now() >= end && intercept == nil:
			return run()
		case f.Now() >= end:
			return intercept(operation, key, run)
		case operation == "create" && f.DrawBool(0.5):
			f.After(end-f.Now()+f.DrawDuration(2*time.Second), func() { _ = run() })
		}
		f.counts["archive/stalled_requests"]++
		return context.DeadlineExceeded
	}
}

func (r *realm) deleteObjects(isDeleted func(key string) bool) {
	defer r.suspendStoreFailures()()
	for _, key := range r.listObjectKeys("") {
		if isDeleted(key) {
			require.NoError(r.fleet.t, r.objects.Delete(context.Background(), key))
		}
	}
}

// loseArchive replaces the store with an empty one.
func (r *realm) loseArchive() { r.deleteObjects(func(string) bool { return true }) }

// startLaggingReplica returns the function that replaces the store with its replica. That has
// the objects that exist now, and a random subset of the later ones, because replication keeps no order.
func (r *realm) startLaggingReplica() (failOver func()) {
	replicated := r.listObjectKeys("")
	return func() {
		lossProbability := simulation.DrawItem(r.Scheduler, 0.2, 0.5, 1)
		r.deleteObjects(func(key string) bool { return !slices.Contains(replicated, key) && r.fleet.DrawBool(lossProbability) })
	}
}

// declareArchiveLost is what the operator does after the store has lost objects.
func (r *realm) declareArchiveLost() {
	defer r.suspendStoreFailures()()
	require.NoError(r.fleet.t, r.objects.Replace(context.Background(), "new-archive", nil))
}

// repairArchive runs the repair that the operator has requested, or else refills a gap.
func (s *server) repairArchive(view *machine.View, writer *archive.Writer) {
	ctx := context.Background()
	isDeclared, _ := s.realm.newArchiveReader().IsNewArchive(ctx)
	canRefill := false
	if view.HasGaps() {
		canRefill, _ = view.CanRefillGap(ctx, writer)
	}
	if s.node.Status().State != api.StateLeader || !isDeclared && !canRefill {
		return
	}
	repair, _ := view.RepairArchive(ctx, writer, s.Now(), archive.RepairOptions{AcceptsStore: isDeclared, DeclaresLoss: isDeclared})
	if !repair.Committed {
		return
	}
	s.counts["archive/refilled_events"] += int(repair.RefilledEvents)
	if command, _ := view.UploadToArchive(ctx, writer, s.Now()); command != nil {
		s.proposeCommand(command, func(_ []api.AppendResult, err error) {
			if err == nil && isDeclared && s.View().CheckArchive(ctx) == nil {
				_ = writer.ClearNewArchive(ctx)
			}
		})
	}
}

// readLinked implements machine.Config.ReadLinked. It takes no virtual time, and a cut uplink does not stop it.
func (s *server) readLinked(_ context.Context, origin string, anchor event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error) {
	site := s.findRealm(origin)
	for _, node := range site.Nodes {
		if source := site.findServer(node); site != s.realm && !site.suppliesNoCopy && source != nil && source.OwnLog().Contains(anchor) {
			if blocks, err := source.OwnLog().ReadBlocks(nil, positions, maxBytes); err == nil {
				s.counts["archive/linked_reads"]++
				return blocks, nil
			}
		}
	}
	return nil, errConnectionClosed
}

// findLeaderView waits until the realm has a leader.
func (r *realm) findLeaderView() *machine.View {
	r.waitUntil("the realm has a leader", func() bool { return r.FindLeader() != nil })
	return r.servers[r.FindLeader()].View()
}

// checkPositionsAccounted checks that every position is local, archived, or in a committed gap, and returns the count in gaps.
// observePlacements checks the local positions, which are those that are not released.
func (r *realm) checkPositionsAccounted() (lostCount int, _ error) {
	view := r.findLeaderView()
	defer r.suspendStoreFailures()()
	reader := r.newArchiveReader()
	for _, origin := range view.Origins() {
		stored := archive.Log{Name: origin.LogName(), Catalog: view.ArchivedLog(origin.LogName()).Catalog}
		log, err := reader.LoadLog(stored)
		if err != nil {
			return 0, err
		}
		for position := api.Position(1); position <= origin.Placement.Released().Position; position++ {
			block, err := log.ReadBlock(position, eventlog.AllColumns)
			switch {
			case slices.ContainsFunc(view.ArchivedLog(stored.Name).Gaps, func(gap archive.Gap) bool { return gap.Contains(position) }):
				lostCount++
			case err != nil:
				return 0, fmt.Errorf("position %d of realm %s is deleted, unreadable and in no gap: %w", position, origin.Realm, err)
			default:
				r.fleet.findRealm(origin.Realm).history.checkEvent("archive", block.Event(int(position-block.First())))
			}
		}
	}
	r.fleet.stopOnViolation()
	return lostCount, nil
}

// startArchivedLoad returns a headquarters that deletes what it has archived, and whose sites append until stopLoad is called.
func startArchivedLoad(t *testing.T, seed uint64, configureSite ...func(*realm)) (headquarters *realm, stopLoad func()) {
	f := newFleet(t, seed)
	headquarters = f.addPlacedRealms(simulation.DrawItem(f.Scheduler, 3, 3, 5))
	headquarters.enableArchive()
	for _, site := range f.realms[1:] {
		for _, configure := range configureSite {
			configure(site)
		}
	}
	f.bootstrapRealms()
	return headquarters, f.Repeat(400*time.Millisecond, func() {
		r := simulation.DrawItem(f.Scheduler, f.realms...)
		r.sendAppend(r.newAppend(simulation.DrawItem(f.Scheduler, blockBytes, blockBytes, simulation.SmallMessageBytes)), clientTimeout, ignoreAnswer)
	})
}

// runNodeFaults runs the load for duration while nodes fail, and then repairs them.
func (r *realm) runNodeFaults(duration time.Duration) {
	stop := r.disturbNodes()
	r.fleet.RunFor(duration)
	stop()
	r.fleet.RunFor(simulation.MaxFaultDelay)
	r.repairNodes()
}

// requireDeletionContinues runs without failed requests until the realm has archived and released later events.
func (r *realm) requireDeletionContinues() {
	defer r.suspendStoreFailures()()
	sumReleasedEnds := func() (sum api.Position) {
		for _, end := range r.releasedEnds {
			sum += end
		}
		return sum
	}
	ends := r.fleet.mapEnds(r.findCommittedEnd)
	r.waitUntil("the archive has a restore point with the latest events", func() bool {
		view := r.findLeaderView()
		return !slices.ContainsFunc(view.Origins(), func(origin machine.Origin) bool {
			return view.ArchivedLog(origin.LogName()).Mark.Position < ends[origin.Realm]
		})
	})
	previousSum := sumReleasedEnds()
	r.waitUntil("a segment is released", func() bool { return sumReleasedEnds() > previousSum })
}

func TestStallsOfTheArchiveLoseNothing(t *testing.T) {
	simulation.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		r, _ := startArchivedLoad(t, seed)
		f := r.fleet
		stopStalls := f.Repeat(4*time.Second, func() { r.stallArchive(f.DrawDuration(3 * time.Second)) })
		r.runNodeFaults(20 * time.Second)
		stopStalls()
		r.requireDeletionContinues()
		lostCount, err := r.checkPositionsAccounted()
		require.NoError(t, err)
		require.Zero(t, lostCount)
		require.Positive(t, f.counts["archive/stalled_requests"])
	})
}

// setCopiesSupplied decides whether the sites supply what headquarters has lost.
func (f *fleet) setCopiesSupplied(isSupplied bool) {
	for _, site := range f.realms {
		site.suppliesNoCopy = !isSupplied
	}
}

// requireGapsRefilled lets the sites supply their events, and runs until the mirrors have no gap.
func (r *realm) requireGapsRefilled() {
	r.fleet.setCopiesSupplied(true)
	resume := r.suspendStoreFailures()
	r.waitUntil("the gaps of the mirrors are refilled", func() bool {
		return !slices.ContainsFunc(r.findLeaderView().ListGaps(), func(gap api.Gap) bool { return gap.Log != machine.MergeLogName })
	})
	resume()
	lostCount, err := r.checkPositionsAccounted()
	require.NoError(r.fleet.t, err)
	require.Zero(r.fleet.t, lostCount)
}

func TestEveryPositionIsAccountedForAfterTheLossOfTheArchive(t *testing.T) {
	simulation.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		r, _ := startArchivedLoad(t, seed)
		r.requireDeletionContinues()
		r.runNodeFaults(10 * time.Second)
		r.requireDeletionContinues()
		r.fleet.RunFor(5 * time.Second)
		r.fleet.setCopiesSupplied(false)
		r.loseArchive()
		r.fleet.RunFor(5 * time.Second)
		r.declareArchiveLost()
		r.requireDeletionContinues()
		lostCount, err := r.checkPositionsAccounted()
		require.NoError(t, err)
		require.Positive(t, lostCount+r.fleet.counts["archive/refilled_events"], "a node may still have the released files")
		r.requireGapsRefilled()
	})
}

func TestEveryPositionIsAccountedForAfterAFailoverToALaggingReplica(t *testing.T) {
	simulation.RunSeeds(t, 5, func(t *testing.T, seed uint64) {
		r, _ := startArchivedLoad(t, seed)
		r.requireDeletionContinues()
		failOver := r.startLaggingReplica()
		r.runNodeFaults(15 * time.Second)
		r.fleet.setCopiesSupplied(r.fleet.DrawBool(0.3))
		failOver()
		r.declareArchiveLost()
		r.runNodeFaults(10 * time.Second)
		r.requireDeletionContinues()
		_, err := r.checkPositionsAccounted()
		require.NoError(t, err)
		r.requireGapsRefilled()
	})
}

func TestSealedSegmentThatLosesItsThreeDisksIsFetchedAgain(t *testing.T) {
	for name, hasArchive := range map[string]bool{"from the origin": false, "from the archive": true} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, *simulation.FirstSeed)
			r := f.addPlacedRealms(8)
			r.storageNodeCount, r.keepsArchived = 5, true
			for index := r.countVoters(); index < len(r.Nodes); index++ {
				r.Nodes[index].Config.Members[index].Storage = true
			}
			if hasArchive {
				r.objects = new(objectstoretest.Memory)
				f.setCopiesSupplied(false)
			}
			f.bootstrapRealms()
			stopLoad := f.Repeat(200*time.Millisecond, func() {
				site := simulation.DrawItem(f.Scheduler, f.realms[1:]...)
				site.sendAppend(site.newAppend(blockBytes), clientTimeout, ignoreAnswer)
			})
			lost := r.sealSegmentOnStorageNodes()
			stopLoad()
			f.RunFor(5 * time.Second)
			r.faults.MaxLossCount = len(lost)
			for _, node := range lost {
				r.faults.LoseData(node, func(node *simulation.Node) error {
					node.FS = vfs.NewMemory()
					return nil
				})
			}
			r.repairNodes()
			r.requireReplay(recoveryTimeout, f.mapEnds(r.findVisibleEnd), r.Nodes[0])
		})
	}
}

// sealSegmentOnStorageNodes runs until a sealed segment has no voter among its three nodes, and returns those.
func (r *realm) sealSegmentOnStorageNodes() (nodes []*simulation.Node) {
	for _, voter := range r.Nodes[:r.countVoters()] {
		r.servers[voter].proposeCommand(machine.EncodeDraining(voter.Name, true), ignoreAnswer)
	}
	r.waitUntil("a sealed segment is on three storage nodes", func() bool {
		for _, origin := range r.findLeaderView().Origins() {
			for _, segment := range origin.Placement.ListSegments(origin.Watermark) {
				nodes = slices.DeleteFunc(slices.Clone(r.Nodes[r.countVoters():]), func(node *simulation.Node) bool { return !slices.Contains(segment.Nodes, node.Name) })
				if segment.IsSealed && len(nodes) == 3 {
					return true
				}
			}
		}
		return false
	})
	return nodes
}
