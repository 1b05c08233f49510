package machine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// A role change makes the nodes of one Raft group serve another realm: their mirror of it becomes the own log, in a new
// history. It promotes a standby, and demotes the realm that a promotion has superseded. No event is copied.
//
// Invariant: the change takes effect at one Raft entry. A Machine applies no later entry under the earlier name.
// It stores the state that follows that entry, and returns ErrRoleChanged. The next Open moves the directories.
// A node that misses the entry does the same with the first snapshot that follows it.

// ErrRoleChanged ends a Machine whose realm now has the name that ReadServedRealm returns.
var ErrRoleChanged = errors.New("this node serves another realm from now on")

// roleState is zero until the first role change of a Raft group.
type roleState struct {
	// epoch counts the role changes. In clearedEpoch, the latest of them has dropped all mirrors.
	epoch, clearedEpoch uint64
	// appliedIndex is the last Raft entry whose effect the state has. A stored state can be ahead of the node's Raft log.
	appliedIndex core.RaftIndex
	// sourceLog is the LogName of the mirror that has become the own log, and keptLog that of the earlier own log. Each may be empty.
	sourceLog, keptLog string
	// isDemoted describes the latest role change. isRecoveredInPlace means that the Raft group has begun with the mirrors on the nodes' disks.
	isDemoted, isRecoveredInPlace bool
	// start is not zero until the first event of the new history is in the own log.
	start historyStart
	// droppedLogs is empty unless the latest role change has dropped all logs, from format.V4 on. It has its own field in a manifest.
	droppedLogs []droppedLog
}

// historyStart describes the history that a role change starts.
type historyStart struct {
	id string
	// losslessEnd, unless it is 0, is the position at which the previous history is known to have ended.
	losslessEnd api.Position
}

func (r roleState) precedes(other roleState) bool {
	return r.epoch < other.epoch || r.epoch == other.epoch && r.appliedIndex < other.appliedIndex
}

func (r roleState) encode() []byte {
	if r.epoch == 0 && !r.isRecoveredInPlace {
		return nil
	}
	buffer := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, r.epoch), r.clearedEpoch), uint64(r.appliedIndex))
	buffer = bincodec.AppendBool(bincodec.AppendBool(buffer, r.isDemoted), r.isRecoveredInPlace)
	return r.start.append(bincodec.AppendBytes(bincodec.AppendBytes(buffer, r.sourceLog), r.keptLog))
}

func readRoleState(reader *bincodec.Reader) roleState {
	return roleState{
		epoch: reader.Uvarint(), clearedEpoch: reader.Uvarint(), appliedIndex: core.RaftIndex(reader.Uvarint()),
		isDemoted: reader.Bool(), isRecoveredInPlace: reader.Bool(),
		sourceLog: readLogName(reader), keptLog: readLogName(reader), start: readHistoryStart(reader),
	}
}

// readLogName reads a LogName or an empty text. It becomes a directory name, so any other text is malformed.
func readLogName(reader *bincodec.Reader) string {
	name := reader.Text()
	if _, isValid := parseLogName(name); name != "" && !isValid {
		reader.Fail()
	}
	return name
}

func (s historyStart) append(buffer []byte) []byte {
	return binary.AppendUvarint(bincodec.AppendBytes(buffer, s.id), uint64(s.losslessEnd))
}

func readHistoryStart(reader *bincodec.Reader) historyStart {
	return historyStart{id: reader.Text(), losslessEnd: api.Position(reader.Uvarint())}
}

// RoleChange is the command after which the nodes serve Realm.
type RoleChange struct {
	Realm string
	// IncarnationID identifies the new history of Realm.
	IncarnationID string
	// IsDemotion keeps the own log as a mirror, and needs no mirror of Realm.
	IsDemotion bool
	// FinalPosition, unless it is 0, is where Realm has ended its history for a planned switch.
	FinalPosition api.Position
	// Handover, unless it is nil, is the final state of Realm in a planned switch. Its priority marks must be those of the standby's copies.
	Handover *Handover
}

// EncodeRoleChange returns the command for change. It has no effect after another role change since v.
func (v *View) EncodeRoleChange(change RoleChange) []byte {
	kind := commandRoleChange
	if change.Handover != nil {
		kind = commandHandover
	}
	command := bincodec.AppendBytes(binary.AppendUvarint([]byte{kind}, v.state.role.epoch), change.Realm)
	command = historyStart{id: change.IncarnationID, losslessEnd: change.FinalPosition}.append(bincodec.AppendBool(command, change.IsDemotion))
	if change.Handover != nil {
		command = change.Handover.Append(command)
	}
	return command
}

// HasChangedRole reports whether the nodes have served another realm before.
func (v *View) HasChangedRole() bool { return v.state.role.epoch > 0 }

// CheckPromotion returns api.CodeFailedPrecondition unless the nodes can serve realm with their mirrors.
// With isForced, that of realm may end in a history that a known promotion has superseded.
func (v *View) CheckPromotion(realm string, isForced bool) (err error) {
	defer v.startRead().finishRead(&err)
	history, err := v.state.findWholeMirror(realm)
	if err != nil {
		return err
	}
	lineage, err := v.Lineage(realm)
	if err != nil {
		return err
	}
	successor := history.Promotion.Lineage
	hasOnlyFencedHistory := v.state.role.isDemoted && history.Number == 0 && len(successor) > 0 && !lineage.Contains(successor.HistoryID())
	if !isForced && (hasOnlyFencedHistory || successor.Overrides(lineage.ComputeRank())) {
		return api.Errorf(api.CodeFailedPrecondition, "this standby has yet to receive the history that the last promotion of realm %q has started; "+
			"with --force that whole history is lost", realm)
	}
	if v.state.hasDeletedMirrors() {
		return newDeletedMirrorsError(v.machine.realm)
	}
	return v.CheckRestorable(realm)
}

func newDeletedMirrorsError(realm string) error {
	return api.Errorf(api.CodeFailedPrecondition, "retention has deleted mirrored events of realm %q; use `realmlog restore --from-mirror` on empty nodes", realm)
}

// findWholeMirror returns the mirror of realm if it can become the own log.
func (s *state) findWholeMirror(realm string) (*History, error) {
	refuse := func(reason string) (*History, error) {
		return nil, api.Errorf(api.CodeFailedPrecondition, "the mirror of realm %q %s", realm, reason)
	}
	index := s.findHistory(realm)
	if index < 0 || s.histories[index].IsArchive() || s.histories[index].Watermark.Position == 0 {
		return refuse("has no events")
	}
	switch history := s.histories[index]; {
	case history.Fork != "":
		return refuse("has a fork; see `realmlog status`")
	case history.HasPendingFence() || !history.hasDiverged():
		return refuse("awaits the first event of a new history")
	case history.Placement.IsPlaced() || history.Deleted.Floor.Position > 0:
		return refuse("is not whole on every node; use `realmlog restore --from-mirror` on empty nodes")
	default:
		return history, nil
	}
}

// hasDeletedMirrors reports whether a mirror depends on the own log or the archive, which a role change replaces.
func (s *state) hasDeletedMirrors() bool {
	return slices.ContainsFunc(s.histories, func(history *History) bool {
		return history.Deleted.Floor.Position > 0 || history.Placement.Released().Position > 0
	})
}

// HasDeletedEvents reports whether a demotion must drop all logs, because a standby has no archive to read from.
func (v *View) HasDeletedEvents() bool { return v.state.hasDeletedEvents() }

func (s *state) hasDeletedEvents() bool { return s.deleted.Floor.Position > 0 || s.hasDeletedMirrors() }

// pendingRoleChange is an accepted command, which ends its batch.
type pendingRoleChange struct {
	realm      string
	isDemotion bool
	start      historyStart
	handover   *Handover
}

func (b *batch) evaluateRoleChange(kind byte, reader *bincodec.Reader) (refusal error) {
	epoch := reader.Uvarint()
	change := pendingRoleChange{realm: readRealm(reader), isDemotion: reader.Bool(), start: readHistoryStart(reader)}
	if kind == commandHandover {
		change.handover = new(ReadHandover(reader))
	}
	if epoch != b.state.role.epoch || change.realm == b.realm || reader.Err() != nil {
		return api.Errorf(api.CodeUnavailable, "another request has changed the role of these nodes; repeat the request")
	}
	if !change.isDemotion {
		if _, err := b.state.findWholeMirror(change.realm); err != nil {
			return err
		}
		if b.state.hasDeletedMirrors() {
			return newDeletedMirrorsError(b.realm)
		}
	}
	if change.handover != nil {
		if err := b.state.checkHandover(change.handover); err != nil {
			return err
		}
	}
	b.roleChange = &change
	return nil
}

// buildRoleManifest returns the state after change, which the entry index has committed. The own log of realm ends at ownMark.
func (s *state) buildRoleManifest(realm string, ownMark event.Mark, change *pendingRoleChange, index core.RaftIndex) Manifest {
	next := Manifest{Realm: change.realm, state: state{
		format: s.format, commitTime: s.commitTime, fullNodes: s.fullNodes, drainingNodes: s.drainingNodes, deletionEpoch: s.deletionEpoch,
		archive: archiveState{retiredRealms: s.archive.retiredRealms},
		role:    roleState{epoch: s.role.epoch + 1, clearedEpoch: s.role.clearedEpoch, appliedIndex: index, isDemoted: change.isDemotion, start: change.start},
	}}
	if s.hasDeletedEvents() && change.isDemotion {
		next.state.role.clearedEpoch = next.state.role.epoch
		if s.format >= format.V4 {
			next.state.role.droppedLogs = s.listDroppedLogs(realm)
		}
		return next
	}
	if source, err := s.findWholeMirror(change.realm); err == nil {
		next.OwnMark, next.state.ownEnd = source.Watermark, source.Watermark.Position
		next.state.role.sourceLog = source.LogName()
	}
	for _, history := range s.histories {
		if change.isDemotion && s.format >= format.V4 && history.CanResume() && !history.IsArchive() {
			// A standby follows each fork that it has, but only an operator of the new primary may resolve this one.
			history = new(*history)
			history.Fork, history.ForkLineage = "", nil
		}
		if history.Realm != change.realm {
			next.state.histories = append(next.state.histories, history)
		}
	}
	if change.handover != nil {
		next.state.adoptHandover(change.handover)
	}
	if change.isDemotion {
		kept := &History{Origin: Origin{Realm: realm, Watermark: ownMark}, Name: realm}
		if s.supersession != nil {
			kept.Promotion.Lineage = s.supersession.Successor
		}
		next.state.histories = append(next.state.histories, kept)
		next.state.role.keptLog = kept.LogName()
	}
	return next
}

// isOfEarlierRole reports whether a node has proposed command before it applied the latest role change, and command cannot tell that itself.
func (b *batch) isOfEarlierRole(command []byte) bool {
	if b.state.role.epoch == 0 {
		return false
	}
	switch isDemoted := b.state.role.isDemoted; command[0] {
	case commandAppend, commandSkippingAppend:
		realm, _ := api.SplitStream(b.appends[0].Stream)
		return realm != b.realm
	case commandArchived, commandIdentifiedArchived, commandRelease, commandMirrorSkip, commandFloor, commandPriority:
		return isDemoted
	case commandUpstreamArchived:
		return !isDemoted
	}
	return false
}

// refuseEarlierRole replaces the evaluation of a command that follows a role change, but was proposed without it.
func (b *batch) refuseEarlierRole(result *outcome) {
	for index := range b.appends {
		b.lookups = b.lookups[countLookups(&b.appends[index]):]
	}
	result.refusal = api.Errorf(api.CodeUnavailable, "the nodes have changed their role since the request was made")
}

// leaveRole makes the logs that the next Open moves durable in their own directories, and then stores nextRole.
func (m *Machine) leaveRole() error {
	if _, err := m.own.Sync(); err != nil {
		return err
	}
	if source := m.nextRole.state.role.sourceLog; source != "" {
		if err := m.SyncMirrorFiles(source); err != nil {
			return err
		}
	}
	if err := vfs.WriteFileAtomic(m.config.FS, filepath.Join(m.config.Directory, nextRoleFile), m.nextRole.Encode()); err != nil {
		return err
	}
	return fmt.Errorf("%w: realm %q", ErrRoleChanged, m.nextRole.Realm)
}

// DescribePromotion lists, for the planner, the logs that a promotion to realm keeps. It also returns those that it sets aside.
func (v *View) DescribePromotion(realm string) (kept *restoreplan.Source, omitted []api.RestoredLog) {
	name := "realm " + v.machine.realm
	omitted = append(omitted, api.RestoredLog{Name: v.machine.realm, Position: v.state.ownEnd, Source: name})
	for _, history := range v.state.histories {
		if history.Realm == realm && history.IsArchive() {
			omitted = append(omitted, api.RestoredLog{Name: history.Name, Position: history.Watermark.Position, Source: name})
		}
	}
	next := v.state.buildRoleManifest(v.machine.realm, event.Mark{}, &pendingRoleChange{realm: realm}, 0)
	return next.DescribeSource(name, false, nil), omitted
}
