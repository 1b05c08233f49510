package system

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

// placementState is the part of a realm that concerns placed mirrors.
type placementState struct {
	minPlacedEvents api.Position
	// loads, unless it is nil, has the plan.Report.Load of each node, and makes every pending event a backlog.
	loads map[*simulation.Node]plan.LoadReport
	// idleOriginCount origins never connect. They only make the fleet large.
	idleOriginCount  int
	storageNodeCount int
	// checkedOrigins has the latest state of each origin that observePlacements has seen.
	checkedOrigins map[string]machine.Origin
	deletionEpoch  uint64
	// forgeReport, if set, plants a bug in the reports from which watermarks are chosen.
	forgeReport func(local, peer *plan.MirrorReport)
	// releasedEnds has, by log, the end of the longest committed release. The view of a lagging node has a shorter one.
	releasedEnds map[string]api.Position
}

// callPeers takes no virtual time, because the reads of a Machine cannot be suspended.
func (s *server) callPeers(nodes placement.Copyset, request []byte) ([]byte, error) {
	failures := errConnectionClosed
	for _, node := range s.realm.Nodes {
		if peer := s.realm.findServer(node); peer != s && nodes.Includes(node.Name) && s.canReach(peer) {
			response, err := peer.ServeSegmentRequest(request)
			if err == nil {
				s.counts["placement/peer_reads"]++
				return response, nil
			}
			failures = errors.Join(failures, err)
		}
	}
	return nil, failures
}

func (s *server) fillSegments(mirrored *machine.History) {
	if mirrored == nil || !s.node.Status().Confirmed {
		return
	}
	segments, _ := s.ListMissingSegments(mirrored)
	for _, segment := range segments {
		for isComplete, err := false, error(nil); !isComplete && err == nil; {
			isComplete, err = s.FillSegment(mirrored, segment)
			if isComplete {
				s.counts["placement/filled_segments"]++
			} else if err != nil {
				s.logger.Info("a segment was not filled", "node", s.node.Name, "segment", segment, "error", err)
			}
		}
	}
	if slices.Index(mirrored.Placement.Target().Nodes, s.node.Name) > 0 {
		if byteCount, err := s.CopyIndexRun(mirrored.Name); err == nil && byteCount > 0 {
			s.counts["placement/copied_runs"]++
		}
	}
}

func (s *server) isStorageNode() bool {
	return slices.Index(s.realm.Nodes, s.node) >= s.realm.countVoters()
}

func (s *server) startRelocator() {
	if s.realm.minPlacedEvents == 0 {
		return
	}
	relocator := &replica.Relocator{RelocationPlanner: plan.RelocationPlanner{LostNodeTimeout: 3 * time.Second, MinImbalanceEvents: 40}, Machine: s.Machine}
	var isCopying, isDeleting bool
	s.repeat(maintenanceInterval, func() {
		for _, name := range replica.ListNeededDrainingNodes(s.shipper.view, s.View(), new(s.node.Status())) {
			s.proposeCommand(machine.EncodeDraining(name, false), ignoreAnswer)
		}
		if !isCopying && !isDeleting && s.HasSurplus() {
			isDeleting = true
			s.deleteSurplus(func() { isDeleting = false })
		}
	})
	s.repeat(maintenanceInterval/5, func() {
		if isDeleting {
			return
		}
		relocation, hasWorked, _ := relocator.CopyNextFile(s.WallTime(), s.shipper.view, new(s.node.Status()))
		isCopying = hasWorked && relocation == nil
		if relocation != nil {
			s.logger.Info("proposing a relocation", "node", s.node.Name, "relocation", *relocation)
			s.counts["placement/relocations"]++
			s.proposeCommand(relocation.Encode(), ignoreAnswer)
		}
	})
}

// deleteSurplus does not wait for the outcome of a relocation, which may be unknown in production too.
func (s *server) deleteSurplus(done func()) {
	s.proposeCommand(machine.EncodeDeletionFence(), func(_ []api.AppendResult, err error) {
		defer done()
		if err == nil {
			// A fence changes no origin, so observePlacements has not seen its epoch.
			s.realm.deletionEpoch = max(s.realm.deletionEpoch, s.View().DeletionEpoch())
			deletedCount, err := s.DeleteSurplus()
			s.logger.Info("deleting surplus copies", "node", s.node.Name, "count", deletedCount, "error", err)
			s.counts["placement/deleted_ranges"] += deletedCount
		}
	})
}

func (s *shipper) proposeCopysets(status *consensus.Status) {
	if s.isPlacing {
		return
	}
	if s.realm.loads != nil {
		s.placer.MinStripedEvents = 1
	}
	changes := s.placer.ChooseChanges(s.WallTime(), s.view, s.View(), status)
	if command, _ := s.View().PlanCopysetChanges(changes); command != nil {
		s.logger.Info("proposing copysets", "node", s.node.Name, "changes", changes)
		s.isPlacing = true
		s.proposeCommand(command, func([]api.AppendResult, error) { s.isPlacing = false })
	}
}

func (s *shipper) fetchThroughCarrier(source plan.Source, receiver *transfer.Receiver, onEnd func(error)) (*fetch, error) {
	carrier := s.realm.findServer(s.realm.FindNode(source.Carrier))
	if !s.canReach(carrier) || carrier.shipper.findLink(source.Link) == nil {
		return nil, errConnectionClosed
	}
	s.counts["placement/proxied_transfers"]++
	carried, connection := carrier.shipper.findLink(source.Link), s.openConnection(carrier)
	bulk := carried.connections[plan.BulkConnection]
	bulk.addCloseHandler(connection.remote.close)
	return (&fetch{connection: connection, link: bulk, receiver: receiver, onEnd: onEnd, resolve: carried.remote.resolveSource, tailDelay: tailDelay}).start(), nil
}

// observePlacements verifies each new list of segments and each new watermark.
func (r *realm) observePlacements(view *machine.View) {
	if r.releasedEnds == nil {
		r.releasedEnds = map[string]api.Position{}
	}
	for _, origin := range view.Origins() {
		r.releasedEnds[origin.LogName()] = max(r.releasedEnds[origin.LogName()], origin.Placement.Released().Position)
	}
	if view.DeletionEpoch() < r.deletionEpoch {
		return // Later relocations may have replaced the copies that view names.
	}
	r.deletionEpoch = view.DeletionEpoch()
	for _, origin := range view.Origins() {
		previous := r.checkedOrigins[origin.Realm]
		if !origin.Placement.IsPlaced() || origin.Placement.Epoch < previous.Placement.Epoch || origin.Watermark.Position < previous.Watermark.Position {
			continue
		}
		isOpened := origin.Placement.Next == nil && (previous.Placement.Next != nil || previous.Placement.Epoch < origin.Placement.Epoch)
		if isOpened || origin.Watermark != previous.Watermark {
			r.checkedOrigins[origin.Realm] = origin
			r.checkSegmentDurability(origin)
		}
	}
}

// checkSegmentDurability is checkWatermarkDurability for each segment of a placed mirror.
func (r *realm) checkSegmentDurability(origin machine.Origin) {
	segments := origin.Placement.ListSegments(origin.Watermark)
	holderCounts := make([]int, len(segments))
	for nodeIndex, node := range r.Nodes {
		log, err := openMirrorAfterPowerLoss(node, origin.LogName())
		for index, segment := range segments {
			positions := eventlog.Range{First: max(segment.After.Position, r.releasedEnds[origin.LogName()]) + 1, Last: segment.End.Position}
			isHeld := positions.First > positions.Last || err == nil && log.IsLocal(positions) && log.Contains(segment.End)
			if (slices.Contains(segment.Nodes, node.Name) || len(segment.Nodes) == 0 && nodeIndex < r.countVoters()) && (isHeld || node.DataLossCount > 0) {
				holderCounts[index]++
			}
		}
	}
	for index, segment := range segments {
		r.fleet.counts["placement/verified_segments"]++
		if segment.IsSealed {
			r.fleet.counts["placement/verified_sealed_segments"]++
		}
		if holderCounts[index] < cmp.Or(len(segment.Nodes), r.countVoters()/2+1) {
			r.fleet.Failf("segment durability: %d nodes of realm %s hold the segment %+v of realm %s", holderCounts[index], r.name, segment, origin.Realm)
		}
	}
}

func (r *realm) countVoters() int { return len(r.Nodes) - r.storageNodeCount }

// drawPlacedTopology adds a headquarters that places its mirrors, from their start or after some events, and two small sites.
func (f *fleet) drawPlacedTopology() *realm {
	return f.addPlacedRealms(simulation.DrawItem(f.Scheduler, 4, 5, 5, 5))
}

func (f *fleet) addPlacedRealms(nodeCount int) *realm {
	headquarters := f.addRealm("hq", nodeCount)
	headquarters.minPlacedEvents, headquarters.checkedOrigins = simulation.DrawItem[api.Position](f.Scheduler, 1, 1, 60), map[string]machine.Origin{}
	headquarters.Network.DrawConditions()
	f.addUplink(f.addRealm("east", 1), headquarters)
	f.addUplink(f.addRealm("west", simulation.DrawItem(f.Scheduler, 1, 3)), headquarters)
	f.addUplink(f.addRealm("north", 1), headquarters, "west")
	return headquarters
}

func runPlacedFaults(t *testing.T, seed uint64) *fleet {
	f := newFleet(t, seed)
	f.drawPlacedTopology()
	f.runFaultPhases()
	return f
}

func TestPlacedMirrorsSurviveRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 12, func(t *testing.T, seed uint64) { runPlacedFaults(t, seed) })
}

func TestMirrorsOfALargeFleetSurviveRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		headquarters := f.drawPlacedTopology()
		headquarters.idleOriginCount = 64
		f.runFaultPhases()
		require.True(t, slices.ContainsFunc(headquarters.Nodes, func(node *simulation.Node) bool {
			return headquarters.servers[node].shipper.view.IsLargeFleet()
		}))
	})
}

func TestPlacedMirrorsOnStorageNodesSurviveADrainAndTwoLosses(t *testing.T) {
	simulation.RunSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		r := f.addPlacedRealms(5 + simulation.DrawItem(f.Scheduler, 1, 3, 5))
		r.storageNodeCount, r.faults.MaxLossCount = len(r.Nodes)-5, 2
		for index := r.countVoters(); index < len(r.Nodes); index++ {
			r.Nodes[index].Config.Members[index].Storage = true
		}
		f.bootstrapRealms()
		stopLoad := f.startInEachRealm(func(r *realm) func() { return f.Repeat(100*time.Millisecond, r.sendRequest) })
		stopFaults := f.Repeat(simulation.DrawItem(f.Scheduler, 500*time.Millisecond, 2*time.Second), r.injectFault)
		f.RunFor(30 * time.Second)
		stopFaults()
		for _, u := range f.uplinks {
			u.cut()
		}
		f.RunFor(simulation.MaxFaultDelay)
		r.repairNodes()
		stopLoad()

		// The drained node is a third loss.
		lost := simulation.DrawItems(f.Scheduler, 3, r.Nodes[3:])
		stopRepairs := f.Repeat(time.Second, r.faults.RepairAll)
		r.waitUntil("a node is drained", func() bool {
			s := r.drawServer()
			if s == nil || !s.node.IsResponsive() {
				return false
			}
			s.proposeCommand(machine.EncodeDraining(lost[0].Name, true), ignoreAnswer)
			return len(s.View().DrainingNodes()) > 0 && s.View().CountSegments(lost[0].Name) == 0
		})
		stopRepairs()
		simulation.CutPower(lost...)
		survivors := simulation.ExcludeNodes(r.Nodes, lost...)
		f.Repeat(time.Second, func() { simulation.StartNodes(survivors...) })
		for _, node := range survivors {
			r.requireReplay(recoveryTimeout, f.mapEnds(r.findVisibleEnd), node)
		}
	})
}

func TestPlacedMirrorsAdvanceWithADrainedMemberAndTwoFailures(t *testing.T) {
	f := newFleet(t, *simulation.FirstSeed)
	r := f.addPlacedRealms(5)
	f.bootstrapRealms()
	f.startInEachRealm(func(r *realm) func() { return f.Repeat(100*time.Millisecond, r.sendRequest) })
	drained := r.Nodes[0]
	s := r.servers[drained]
	r.waitUntil("every mirror is placed", func() bool {
		return len(s.Origins()) > 0 && !slices.ContainsFunc(s.Origins(), func(origin machine.Origin) bool { return !origin.Placement.IsPlaced() })
	})
	s.proposeCommand(machine.EncodeDraining(drained.Name, true), ignoreAnswer)
	r.waitUntil("a node is drained", func() bool { return len(s.View().DrainingNodes()) > 0 && s.View().CountSegments(drained.Name) == 0 })

	simulation.CutPower(r.Nodes[3:]...)
	f.RunFor(5 * time.Second)
	r.requireReplay(recoveryTimeout, f.mapEnds(r.findCommittedEnd), drained)
}

func TestPlacedRunsReachEveryMechanism(t *testing.T) {
	t.Parallel()
	missing := []string{"peer_reads", "relocations", "deleted_ranges", "filled_segments", "copied_runs", "proxied_transfers", "verified_segments", "verified_sealed_segments"}
	for seed := uint64(1); seed <= 50 && len(missing) > 0; seed++ {
		counts := runPlacedFaults(t, seed).counts
		missing = slices.DeleteFunc(missing, func(name string) bool { return counts["placement/"+name] > 0 })
	}
	require.Empty(t, missing)
}

func (r *realm) distortView(view *plan.View) *plan.View {
	if r.forgeReport == nil {
		return view
	}
	var peers []*plan.Report
	for _, report := range view.Reports {
		forged := *report
		forged.Mirrors = slices.Clone(report.Mirrors)
		for index := range forged.Mirrors {
			forged.Mirrors[index] = new(*forged.Mirrors[index])
			if local := view.Local.FindMirror(forged.Mirrors[index].Origin); local != nil && local.Epoch > 0 {
				r.forgeReport(local, forged.Mirrors[index])
			}
		}
		if report != view.Local {
			peers = append(peers, &forged)
		}
	}
	return plan.NewView(view.Local, peers)
}

// visitSealedSegments calls visit once a second for the sealed segments on three nodes, as a random node knows them.
func (r *realm) visitSealedSegments(visit func(s *server, mirrored *machine.History, segment placement.Segment)) {
	r.fleet.Repeat(time.Second, func() {
		s := r.drawServer()
		if s == nil || !s.node.IsResponsive() {
			return
		}
		for _, mirrored := range s.View().Histories() {
			for _, segment := range mirrored.Placement.ListSegments(mirrored.Watermark) {
				if segment.IsSealed && len(segment.Nodes) > 0 {
					visit(s, mirrored, segment)
				}
			}
		}
	})
}

func TestSimulationNoticesPlantedPlacementBugs(t *testing.T) {
	for name, plantBug := range map[string]func(*realm){
		"a watermark counts only the primary's sync": func(r *realm) {
			r.forgeReport = func(local, peer *plan.MirrorReport) { peer.Durable = local.Durable }
		},
		"a watermark counts unsynced copies": func(r *realm) {
			r.forgeReport = func(local, peer *plan.MirrorReport) {
				if peer.End >= local.Durable.Position {
					peer.Durable = local.Durable
				}
			}
		},
		"a segment is relocated without a copy": func(r *realm) {
			r.visitSealedSegments(func(s *server, mirrored *machine.History, segment placement.Segment) {
				relocation := machine.Relocation{LogName: mirrored.LogName(), DeletionEpoch: s.View().DeletionEpoch(), Previous: segment, Nodes: append(slices.Clone(segment.Nodes[1:]), s.node.Name)}
				s.proposeCommand(relocation.Encode(), ignoreAnswer)
			})
		},
		"a node drops its own segment": func(r *realm) {
			r.visitSealedSegments(func(s *server, mirrored *machine.History, segment placement.Segment) {
				if log, err := s.OpenHistory(mirrored); err == nil {
					_ = log.Drop(eventlog.Range{First: 1, Last: segment.End.Position})
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var violation error
			for seed := uint64(1); seed <= 20 && violation == nil; seed++ {
				f := newUncheckedFleet(t, seed)
				headquarters := f.drawPlacedTopology()
				f.bootstrapRealms()
				plantBug(headquarters)
				f.startInEachRealm(func(r *realm) func() { return f.Repeat(50*time.Millisecond, r.sendRequest) })
				headquarters.disturbNodes()
				f.RunFor(30 * time.Second)
				violation = f.Err()
			}
			require.ErrorContains(t, violation, "segment durability")
		})
	}
}

func TestPlacedMirrorsLeaveANodeThatReachesTooFewOthers(t *testing.T) {
	f := newFleet(t, *simulation.FirstSeed)
	r := f.addPlacedRealms(5)
	f.bootstrapRealms()
	startLoad := func() func() {
		return f.startInEachRealm(func(r *realm) func() { return f.Repeat(100*time.Millisecond, r.sendRequest) })
	}
	stopLoad := startLoad()
	f.RunFor(20 * time.Second)
	stopLoad()
	f.RunFor(20 * time.Second)
	leader := r.FindLeader()
	copyset := r.servers[leader].Origins()[0].Placement.Target().Nodes
	require.NotContains(t, copyset, leader.Name)
	healthy, degraded := []*simulation.Node{r.FindNode(copyset[0]), r.FindNode(copyset[1])}, r.FindNode(copyset[2])
	r.Partition([]*simulation.Node{degraded}, healthy)
	f.RunFor(5 * time.Second)
	startLoad()
	f.RunFor(5 * time.Second)

	simulation.CutPower(simulation.ExcludeNodes(r.Nodes, append(healthy, degraded, leader)...)...)
	f.RunFor(5 * time.Second)
	ends := f.mapEnds(r.findCommittedEnd)
	r.waitUntil("delivery: the watermarks advance", func() bool {
		return !slices.ContainsFunc(r.servers[leader].Origins(), func(origin machine.Origin) bool { return origin.Watermark.Position < ends[origin.Realm] })
	})
}

// bootstrapPlacedRealm returns a headquarters whose mirrors all have events in a copyset, and a function that stops the load.
func bootstrapPlacedRealm(t *testing.T, voterCount, storageNodeCount int) (_ *realm, stopLoad func()) {
	f := newFleet(t, *simulation.FirstSeed)
	r := f.addPlacedRealms(voterCount + storageNodeCount)
	r.storageNodeCount = storageNodeCount
	for index := voterCount; index < len(r.Nodes); index++ {
		r.Nodes[index].Config.Members[index].Storage = true
	}
	f.bootstrapRealms()
	stopLoad = f.startInEachRealm(func(r *realm) func() { return f.Repeat(100*time.Millisecond, r.sendRequest) })
	f.RunFor(20 * time.Second)
	return r, stopLoad
}

func TestSegmentsLeaveAFailedNodeThatStillSendsReports(t *testing.T) {
	for name, injectFault := range map[string]func(r *realm, failed *simulation.Node){
		"receives nothing": func(r *realm, failed *simulation.Node) {
			for _, peer := range simulation.ExcludeNodes(r.Nodes, failed) {
				r.Network.LimitSize(peer.Name, failed.Name, 0)
			}
		},
		"stalled disk": func(r *realm, failed *simulation.Node) {
			failed.SyncLatency = time.Hour
			r.requireAppend(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, stopLoad := bootstrapPlacedRealm(t, 5, 0)
			stopLoad()
			r.fleet.RunFor(10 * time.Second)
			leader := r.servers[r.FindLeader()]
			failed := r.FindNode(leader.Origins()[0].Placement.Target().Nodes[0])
			require.NotEqual(t, leader.node.Name, failed.Name)
			countUnderReplicated := func() uint64 {
				return replica.DescribePlacement(leader.shipper.view, leader.View(), leader.node.Status().Members).UnderReplicatedSegments
			}
			require.Zero(t, countUnderReplicated())

			injectFault(r, failed)
			r.waitWithTimeout(20*time.Second, "the status shows under-replicated segments", func() bool { return countUnderReplicated() > 0 })
			r.waitWithTimeout(2*time.Minute, "the failed node has no segment", func() bool { return leader.View().CountSegments(failed.Name) == 0 })
			require.Zero(t, countUnderReplicated())
		})
	}
}

func TestPlacedMirrorLeavesTwoNodesThatReceiveNothing(t *testing.T) {
	r, stopLoad := bootstrapPlacedRealm(t, 3, 4)
	f, leader := r.fleet, r.FindLeader()
	r.waitUntil("a mirror is on storage nodes", func() bool {
		nodes := r.servers[leader].Origins()[0].Placement.Target().Nodes
		return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(name string) bool { return !r.servers[r.FindNode(name)].isStorageNode() })
	})
	stopLoad()
	f.RunFor(10 * time.Second)
	for _, name := range r.servers[leader].Origins()[0].Placement.Target().Nodes[1:] {
		for _, peer := range r.Nodes {
			r.Network.LimitSize(peer.Name, name, 0)
		}
	}
	f.RunFor(5 * time.Second)
	f.findRealm(r.servers[leader].Origins()[0].Realm).requireAppend(0)
	r.requireReplay(recoveryTimeout, f.mapEnds(r.findCommittedEnd), leader)
}

func TestPlacedMirrorsWaitForAThirdRunningMember(t *testing.T) {
	r, _ := bootstrapPlacedRealm(t, 3, 1)
	f, leader := r.fleet, r.FindLeader()
	stopped := simulation.ExcludeNodes(r.Nodes, leader)[1:]
	simulation.CutPower(stopped...)
	f.RunFor(5 * time.Second)
	listWatermarks := func() (marks []event.Mark) {
		for _, origin := range r.servers[leader].Origins() {
			marks = append(marks, origin.Watermark)
		}
		return marks
	}
	watermarks := listWatermarks()
	f.RunFor(time.Minute)
	r.requireAppend(0)
	require.Equal(t, watermarks, listWatermarks(), "an event on two nodes must not become readable")

	stopped[0].Start()
	r.requireReplay(recoveryTimeout, f.mapEnds(r.findCommittedEnd), leader)
}
