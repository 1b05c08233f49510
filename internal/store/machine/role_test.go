package machine_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/transfer"
	buildmodel "github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

const (
	standbyRealm       = "standby"
	promotedEventCount = 700
)

// roleNode drives a Machine as consensus and the store do.
type roleNode struct {
	*machine.Machine
	script *roleScript
	disk   *vfs.Memory
	// checkpoint is durable, and covers checkpointCount entries.
	checkpoint                    []byte
	checkpointCount, appliedCount int
}

func (n *roleNode) closeMachine() {
	if n.Machine != nil {
		_ = n.Close()
		n.Machine = nil
	}
}

func (n *roleNode) openMachine() error {
	n.closeMachine()
	realm, err := machine.ReadServedRealm(n.disk, machinetest.Directory, standbyRealm)
	if err == nil {
		n.Machine, err = machine.Open(machine.Config{
			FS: n.disk, Directory: machinetest.Directory, Realm: realm, StandbyFor: ownRealm, RetentionPolicy: buildmodel.RetentionPolicy{}, Fetch: n.script.fetchLog,
		})
	}
	if err != nil {
		return err
	}
	n.appliedCount = n.checkpointCount
	if err = n.Restore(n.checkpoint); errors.Is(err, bincodec.ErrCorrupt) {
		err = errors.Join(n.Restore(nil), n.Install(context.Background(), n.checkpoint))
	}
	return err
}

// runStep repeats step across role changes.
func (n *roleNode) runStep(step func() error) error {
	for {
		err := step()
		if !errors.Is(err, machine.ErrRoleChanged) {
			return err
		}
		if err := n.openMachine(); err != nil {
			return err
		}
	}
}

func (n *roleNode) applyUpTo(count int) error {
	return n.runStep(func() error {
		entries := n.script.entries[min(n.appliedCount, count):count]
		err := n.CompleteRoleChange(context.Background(), entries)
		if err == nil && len(entries) > 0 {
			err = n.Apply(entries)
		}
		if err == nil {
			n.appliedCount = max(n.appliedCount, count)
		}
		return err
	})
}

func (n *roleNode) saveCheckpoint() error {
	manifest, sync, err := n.Checkpoint()
	if err == nil {
		err = sync()
	}
	if err == nil {
		n.checkpoint, n.checkpointCount = manifest, n.appliedCount
		n.CheckpointRecorded(manifest)
	}
	return err
}

func (n *roleNode) installSnapshot(count int) error {
	if count <= n.appliedCount {
		return nil
	}
	manifest := n.script.manifests[count-1]
	err := n.runStep(func() error { return n.Install(context.Background(), manifest) })
	if err == nil {
		n.checkpoint, n.checkpointCount, n.appliedCount = manifest, count, count
		n.CheckpointRecorded(manifest)
	}
	return err
}

// roleScript is the Raft log of a standby that is promoted, demoted and promoted again, with the state after each entry.
type roleScript struct {
	t         *testing.T
	hq, site  *machinetest.Node
	reference *roleNode
	entries   []core.Entry
	manifests [][]byte
	// sources have the logs of each state.
	sources []*machine.Machine
	// mirroredCount is the count of entries before the first promotion.
	mirroredCount int
	fetchCount    int
}

func (s *roleScript) fetchLog(_ context.Context, name string, sink transfer.Sink, target event.Mark) error {
	s.fetchCount++
	for _, source := range s.sources {
		if log, err := source.FindLog(name); err == nil && log.Contains(target) {
			return machinetest.CopyLog(log, sink, target.Position)
		}
	}
	return fmt.Errorf("no node has %v of log %s", target, name)
}

func (s *roleScript) commit(commands ...[]byte) {
	index := len(s.entries) + 1
	s.entries = append(s.entries, core.Entry{
		Index: core.RaftIndex(index), Time: machinetest.StartTime.Add(time.Duration(index) * time.Hour), RealmID: "id-of-standby", Format: format.Newest, Commands: commands,
	})
	require.NoError(s.t, s.reference.applyUpTo(index))
	require.NoError(s.t, s.reference.saveCheckpoint())
	s.manifests = append(s.manifests, s.reference.checkpoint)
	source := &roleNode{script: s, disk: s.reference.disk.Clone(), checkpoint: s.reference.checkpoint}
	require.NoError(s.t, source.openMachine())
	s.t.Cleanup(source.closeMachine)
	s.sources = append(s.sources, source.Machine)
}

func receiveMirror(t *testing.T, node *roleNode, origin *machinetest.Node, position api.Position) {
	log, _, err := node.ReconcileMirror(origin.Realm)
	require.NoError(t, err)
	require.NoError(t, machinetest.CopyLog(origin.OwnLog().EventLog(), log, position))
	_, err = log.Sync()
	require.NoError(t, err)
}

func (s *roleScript) planWatermark(origin *machinetest.Node, position api.Position) []byte {
	receiveMirror(s.t, s.reference, origin, position)
	current, _ := s.reference.View().Origin(origin.Realm)
	command, err := s.reference.View().PlanWatermarks([]machine.Watermark{origin.NewWatermark(current, position)})
	require.NoError(s.t, err)
	return command
}

func encodeTestAppend(stream, id string) []byte {
	return machine.EncodeAppend(machinetest.NewAppend(stream, id))
}

func (s *roleScript) encodeChange(realm, id string) []byte {
	return s.reference.View().EncodeRoleChange(machine.RoleChange{Realm: realm, IncarnationID: id, IsDemotion: realm == standbyRealm})
}

func newRoleScript(t *testing.T) *roleScript {
	s := &roleScript{t: t, hq: machinetest.NewRealm(t, ownRealm, promotedEventCount-1), site: machinetest.NewRealm(t, "site", 19)}
	s.hq.AppendEvents("lost", 5)
	s.reference = &roleNode{script: s, disk: vfs.NewMemory()}
	require.NoError(t, s.reference.openMachine())
	t.Cleanup(s.reference.closeMachine)
	s.commit(encodeTestAppend("standby/notes", "own"))
	s.commit(s.planWatermark(s.hq, promotedEventCount), s.planWatermark(s.site, 10))
	s.mirroredCount = len(s.entries)
	promotion := s.encodeChange(ownRealm, machine.NewPromotionID("first"))
	s.commit(promotion, encodeTestAppend("standby/notes", "same-entry"))
	// Nodes that have yet to apply the promotion still propose.
	s.commit(encodeTestAppend("standby/notes", "late"), promotion, encodeTestAppend("hq/orders", "first"), s.planWatermark(s.site, 20))
	s.commit(encodeTestAppend("hq/orders", "second"), s.encodeChange(standbyRealm, "demotion"))
	s.commit(encodeTestAppend("hq/orders", "late"), encodeTestAppend("standby/notes", "demoted"))
	s.commit(s.encodeChange(ownRealm, machine.NewPromotionID("second")))
	s.commit(encodeTestAppend("hq/orders", "first"), encodeTestAppend("hq/orders", "third"))
	return s
}

func TestRoleChangesKeepExactlyTheCommittedEvents(t *testing.T) {
	script := newRoleScript(t)
	view := script.reference.View()
	merged := machinetest.Replay(t, view.ReadEvents, api.ReadEventsRequest{})
	var ids []string
	for _, stored := range merged {
		ids = append(ids, stored.ID)
	}
	var expected []string
	for _, stored := range script.hq.Replay(api.ReadEventsRequest{})[:promotedEventCount] {
		expected = append(expected, stored.ID)
	}
	expected = append(expected, "promotion-first", "first", "second", "promotion-second")
	for _, stored := range script.site.Replay(api.ReadEventsRequest{}) {
		expected = append(expected, stored.ID)
	}
	require.Equal(t, append(expected, "third"), ids)
	ancestors, err := view.ListAncestors()
	require.NoError(t, err)
	require.Equal(t, api.Ancestors{{History: machine.Incarnation{ID: "promotion-first"}.HistoryID()}, {History: ownHistory, IsFirst: true}}, ancestors)
}

// runWithPowerLoss runs steps on a copy of disk, and loses power before the write with the index faultIndex.
// It then repeats the steps from the last checkpoint, and requires the final state of the script.
func (s *roleScript) runWithPowerLoss(disk *vfs.Memory, steps []func(*roleNode) error, faultIndex int, random *rand.Rand) (hasCrashed bool) {
	node := &roleNode{script: s, disk: disk.Clone()}
	defer node.closeMachine()
	var crashed *vfs.Memory
	running, writeCount := node.disk, 0
	running.SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OperationRead && crashed == nil {
			if writeCount++; writeCount > faultIndex {
				crashed = running.Crash(random)
			}
		}
		if crashed != nil {
			return syscall.EROFS
		}
		return nil
	})
	runSteps := func() error {
		err := node.runStep(node.openMachine)
		for index := 0; err == nil && index < len(steps); index++ {
			err = steps[index](node)
		}
		return err
	}
	err := runSteps()
	if hasCrashed = crashed != nil; hasCrashed {
		node.closeMachine()
		node.disk = crashed
		err = runSteps()
	}
	require.NoError(s.t, err, "power loss at write %d", faultIndex)
	running.SetHook(nil)
	require.NoError(s.t, errors.Join(node.applyUpTo(len(s.entries)), node.saveCheckpoint()), "power loss at write %d", faultIndex)
	require.Equal(s.t, s.manifests[len(s.entries)-1], node.checkpoint, "power loss at write %d", faultIndex)
	site, err := node.MirrorLog("site")
	require.NoError(s.t, err)
	require.EqualValues(s.t, 20, site.End(), "the mirror of the site must stay, with the power loss at write %d", faultIndex)
	return hasCrashed
}

// prepareDisk returns the disk of a node whose mirror of hq ends at position.
func (s *roleScript) prepareDisk(position api.Position) *vfs.Memory {
	node := &roleNode{script: s, disk: vfs.NewMemory()}
	require.NoError(s.t, node.openMachine())
	defer node.closeMachine()
	require.NoError(s.t, node.applyUpTo(s.mirroredCount))
	receiveMirror(s.t, node, s.site, 20)
	if position > 0 {
		receiveMirror(s.t, node, s.hq, position)
	}
	return node.disk.Clone()
}

func applyUpTo(count int) func(*roleNode) error {
	return func(node *roleNode) error { return node.applyUpTo(count) }
}

func installSnapshot(count int) func(*roleNode) error {
	return func(node *roleNode) error { return node.installSnapshot(count) }
}

func TestRoleChangesSurviveAPowerLossAtEachWrite(t *testing.T) {
	script := newRoleScript(t)
	last, saveCheckpoint := len(script.entries), (*roleNode).saveCheckpoint
	for name, steps := range map[string][]func(*roleNode) error{
		"entries":                  {applyUpTo(last)},
		"entries with checkpoints": {applyUpTo(2), saveCheckpoint, applyUpTo(3), saveCheckpoint, applyUpTo(6), saveCheckpoint, applyUpTo(last)},
		"snapshot":                 {applyUpTo(1), saveCheckpoint, installSnapshot(4), applyUpTo(last)},
		"snapshot of a later role": {installSnapshot(6), applyUpTo(last)},
		"snapshot of the last":     {applyUpTo(4), saveCheckpoint, installSnapshot(last)},
	} {
		for _, position := range []api.Position{promotedEventCount - 100, promotedEventCount + 5} {
			t.Run(fmt.Sprint(name, " from position ", position), func(t *testing.T) {
				run := *script
				run.t = t
				disk, random := run.prepareDisk(position), rand.New(rand.NewPCG(uint64(position), uint64(len(name))))
				faultIndex := 0
				for run.runWithPowerLoss(disk, steps, faultIndex, random) {
					// The simulated power loss can drop a directory that is being renamed, so only the last run must fetch nothing.
					faultIndex, run.fetchCount = faultIndex+1, 0
				}
				require.Greater(t, faultIndex, 20)
				if strings.HasPrefix(name, "entries") && position >= promotedEventCount {
					require.Zero(t, run.fetchCount, "a node with the whole mirror must copy nothing")
				}
			})
		}
	}
}

func TestRoleChangesSurviveRandomSchedules(t *testing.T) {
	script := newRoleScript(t)
	var disks []*vfs.Memory
	for _, position := range []api.Position{0, promotedEventCount - 1, promotedEventCount, promotedEventCount + 5} {
		disks = append(disks, script.prepareDisk(position))
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var steps []func(*roleNode) error
		for count := 0; count < len(script.entries); {
			count = min(count+1+random.IntN(3), len(script.entries))
			steps = append(steps, []func(*roleNode) error{applyUpTo(count), applyUpTo(count), installSnapshot(count)}[random.IntN(3)])
			if random.IntN(2) == 0 {
				steps = append(steps, (*roleNode).saveCheckpoint)
			}
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			run := *script
			run.t = t
			run.runWithPowerLoss(disks[random.IntN(len(disks))], slices.Clip(steps), random.IntN(150), random)
		})
	}
}

func TestPromotionRefusesAMirrorThatItCannotServe(t *testing.T) {
	hq := machinetest.NewRealm(t, ownRealm, 10)
	standby := machinetest.NewRealm(t, standbyRealm, 0)
	requireRefusal := func(reason string) {
		t.Helper()
		require.ErrorContains(t, standby.View().CheckPromotion(ownRealm, false), reason)
		command := standby.View().EncodeRoleChange(machine.RoleChange{Realm: ownRealm, IncarnationID: machine.NewPromotionID("refused")})
		require.ErrorContains(t, standby.Commit(command)[0].Err, reason)
	}
	requireRefusal("has no events")
	standby.Mirror(hq, 5)
	require.NoError(t, standby.View().CheckPromotion(ownRealm, false))
	standby.Commit(machine.EncodeFork(ownRealm, 0, "conflict", nil))
	requireRefusal("has a fork")
}

// demoteNode applies a demotion to hq, and returns the node after its restart.
func demoteNode(t *testing.T, hq *machinetest.Node, disk vfs.FS) *machinetest.Node {
	return changeRole(t, hq, disk, machine.RoleChange{Realm: standbyRealm, IncarnationID: "demotion", IsDemotion: true})
}

// changeRole applies change to node, and returns the node after its restart.
func changeRole(t *testing.T, node *machinetest.Node, disk vfs.FS, change machine.RoleChange) *machinetest.Node {
	entries := []core.Entry{{Index: core.RaftIndex(len(node.Entries) + 1), Format: format.Newest, Commands: [][]byte{node.View().EncodeRoleChange(change)}}}
	require.ErrorIs(t, node.Apply(entries), machine.ErrRoleChanged)
	require.NoError(t, node.Close())
	restarted := machinetest.Open(t, machine.Config{FS: disk, Realm: change.Realm, StandbyFor: ownRealm})
	require.NoError(t, errors.Join(restarted.Restore(nil), restarted.CompleteRoleChange(t.Context(), entries)))
	restarted.Entries = slices.Concat(node.Entries, entries)
	return restarted
}

func TestDemotedRealmIsNotPromotedAgainWithItsSupersededHistory(t *testing.T) {
	disk := vfs.NewMemory()
	hq := machinetest.Open(t, machine.Config{FS: disk, Realm: ownRealm})
	hq.AppendEvents("event", 3)
	lineage, err := hq.View().Lineage(ownRealm)
	require.NoError(t, err)
	hq.Commit(machine.EncodeSupersession(ownRealm, append(lineage, machine.Incarnation{ID: machine.NewPromotionID("first"), Parent: hq.ReadMark(2)})))
	standby := demoteNode(t, hq, disk)
	require.ErrorContains(t, standby.View().CheckPromotion(ownRealm, false), "--force")
	require.NoError(t, standby.View().CheckPromotion(ownRealm, true))

	// Its successor is then the one that is fenced.
	id, err := standby.View().PlanPromotionID(ownRealm, "forced")
	require.NoError(t, err)
	forced := append(lineage[:1:1], machine.Incarnation{ID: id}).ComputeRank()
	require.EqualValues(t, 2, forced.Epoch)
}

func TestDemotionAfterADeletionStartsWithoutLogs(t *testing.T) {
	disk, site := vfs.NewMemory(), machinetest.NewRealm(t, "site", 10)
	hq := machinetest.Open(t, machine.Config{FS: disk, Realm: ownRealm})
	hq.AppendEvents("event", 2000)
	hq.Mirror(site, 10)
	require.NoError(t, hq.RaiseFloor(1500))
	require.Len(t, demoteNode(t, hq, disk).Replay(api.ReadEventsRequest{}), 1)
	names, err := disk.List(machinetest.Directory + "/replaced-1")
	require.NoError(t, err)
	require.Equal(t, []string{machine.MergeDirectory, machine.MirrorsDirectory, machine.OwnDirectory}, names)
}

func (s *roleScript) cloneWithDamagedRoleFile() *roleNode {
	node := &roleNode{script: s, disk: s.reference.disk.Clone()}
	s.t.Cleanup(node.closeMachine)
	require.NoError(s.t, vfs.WriteFileAtomic(node.disk, machinetest.Directory+"/role", []byte("damaged")))
	return node
}

func (s *roleScript) requireFinalState(node *roleNode) {
	require.NoError(s.t, errors.Join(node.applyUpTo(len(s.entries)), node.saveCheckpoint()))
	require.Equal(s.t, s.manifests[len(s.entries)-1], node.checkpoint)
	require.Equal(s.t, machinetest.Replay(s.t, s.reference.View().ReadEvents, api.ReadEventsRequest{}), machinetest.Replay(s.t, node.View().ReadEvents, api.ReadEventsRequest{}))
}

func TestNodeWithADamagedRoleFileChangesNoLogUntilASnapshotNamesItsRole(t *testing.T) {
	script := newRoleScript(t)
	entryCount, end := len(script.entries), script.reference.OwnLog().End()
	script.sources = nil
	const lastRoleChangeCount = 7
	for snapshotCount := lastRoleChangeCount; snapshotCount <= entryCount; snapshotCount++ {
		node := script.cloneWithDamagedRoleFile()
		require.NoError(t, node.runStep(node.openMachine))
		require.True(t, machine.IsBlocked(node.applyUpTo(entryCount)))
		for _, earlier := range script.manifests[:lastRoleChangeCount-1] {
			require.ErrorIs(t, node.Restore(earlier), core.ErrInstallIncomplete)
			require.True(t, machine.IsBlocked(node.Install(t.Context(), earlier)))
			require.False(t, node.AcceptSnapshot(earlier))
		}
		require.Equal(t, end, node.OwnLog().End())

		require.True(t, node.AcceptSnapshot(script.manifests[snapshotCount-1]))
		require.ErrorIs(t, node.applyUpTo(entryCount), core.ErrSuperseded)
		require.NoError(t, node.installSnapshot(snapshotCount))
		script.requireFinalState(node)
	}
}

func TestNodeWithADamagedRoleFileAndACheckpointNeedsNoPeer(t *testing.T) {
	script := newRoleScript(t)
	script.sources = nil
	for _, deletedPaths := range [][]string{nil, {"/replaced-1", "/replaced-2", "/replaced-3"}} {
		node := script.cloneWithDamagedRoleFile()
		node.checkpoint, node.checkpointCount = script.reference.checkpoint, len(script.entries)
		for _, path := range deletedPaths {
			require.NoError(t, node.disk.Remove(machinetest.Directory+path))
		}
		require.NoError(t, node.runStep(node.openMachine))
		script.requireFinalState(node)
	}
}

func TestRoleChangeReplacesTheSnapshotsOfTheEarlierRole(t *testing.T) {
	script := newRoleScript(t)
	leader := &roleNode{script: script, disk: script.prepareDisk(promotedEventCount)}
	t.Cleanup(leader.closeMachine)
	require.NoError(t, errors.Join(leader.openMachine(), leader.applyUpTo(script.mirroredCount)))
	require.False(t, leader.NeedsCheckpoint())
	require.False(t, leader.AcceptSnapshot(script.manifests[script.mirroredCount-1]))
	require.True(t, leader.AcceptSnapshot(script.manifests[script.mirroredCount]))

	require.NoError(t, leader.applyUpTo(script.mirroredCount+1))
	require.True(t, leader.NeedsCheckpoint())
	require.NoError(t, leader.saveCheckpoint())
	require.False(t, leader.NeedsCheckpoint())
}

func TestNodeLeavesAnIncompleteRoleChangeForASnapshotOfALaterRole(t *testing.T) {
	script := newRoleScript(t)
	node := &roleNode{script: script, disk: script.prepareDisk(0)}
	t.Cleanup(node.closeMachine)
	sources, last := script.sources, len(script.entries)
	script.sources = nil
	require.NoError(t, node.openMachine())
	require.ErrorContains(t, node.applyUpTo(last), "no node has")
	require.True(t, node.AcceptSnapshot(script.manifests[last-1]))
	require.ErrorIs(t, node.applyUpTo(last), core.ErrSuperseded)
	script.sources = sources
	require.NoError(t, node.installSnapshot(last))
	script.requireFinalState(node)
}

func TestStaleReadOfANodeThatMayHaveMissedAPromotionReportsNoLoss(t *testing.T) {
	lagging := machinetest.Open(t, machine.Config{Realm: ownRealm, StandbyFor: ownRealm})
	lagging.Commit(encodeTestAppend("hq/orders", "kept"))
	promoted := restoreBackup(t, lagging, api.BackupRequest{}, machine.NewPromotionID("first"), "")
	promoted.Commit(encodeTestAppend("hq/orders", "new"))
	page, err := promoted.View().ReadEvents(api.ReadEventsRequest{Realm: ownRealm})
	require.NoError(t, err)
	for isStale, expected := range map[bool]api.Code{true: api.CodeUnavailable, false: api.CodeFailedPrecondition} {
		_, tokenErr := lagging.View().ReadEvents(api.ReadEventsRequest{Realm: ownRealm, Token: page.Token, Stale: isStale})
		_, cursorErr := lagging.View().ReadEvents(api.ReadEventsRequest{Realm: ownRealm, After: page.Cursor, Stale: isStale})
		_, versionErr := lagging.View().ReadStream(api.ReadStreamRequest{Stream: "hq/orders", From: new(api.Version(2)), History: page.History, Stale: isStale})
		require.Equal(t, []api.Code{expected, expected, expected}, []api.Code{api.CodeOf(tokenErr), api.CodeOf(cursorErr), api.CodeOf(versionErr)})
	}
}

func TestDemotedRealmReportsNoLossInTheHistoryOfItsSuccessor(t *testing.T) {
	disk := vfs.NewMemory()
	hq := machinetest.Open(t, machine.Config{FS: disk, Realm: ownRealm})
	hq.Commit(encodeTestAppend("hq/orders", "kept"))
	successor := restoreBackup(t, hq, api.BackupRequest{Realm: ownRealm}, machine.NewPromotionID("first"), "")
	hq.AppendEvents("lost", 5)
	hq.Commit(machine.EncodeSupersession(ownRealm, readLineage(t, successor)))
	page, err := successor.View().ReadEvents(api.ReadEventsRequest{Realm: ownRealm})
	require.NoError(t, err)

	standby := demoteNode(t, hq, disk).View()
	_, err = standby.ReadStream(api.ReadStreamRequest{Stream: "hq/orders", From: new(api.Version(1)), History: page.History})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), err)
	_, err = standby.ReadEvents(api.ReadEventsRequest{Realm: ownRealm, Token: page.Token})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), err)
}
