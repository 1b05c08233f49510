package machine

import (
	"encoding/binary"
	"errors"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// The floor ends the deleted prefix of the own log. It is replicated, and an append is evaluated against
// the events after it and the checkpoint, never against an earlier event that a node still has. So
// each node can delete its files at any later time, once a restart cannot return to an earlier floor.

// Floor returns the end of the deleted prefix of the own log.
func (v *View) Floor() event.Mark { return v.state.deleted.Floor }

// Floor returns the mark after which a backup has the own log.
func (m Manifest) Floor() event.Mark { return m.state.deleted.Floor }

// Floors is parallel to Marks, and has the mark after which a backup has each log.
func (m Manifest) Floors() []event.Mark {
	floors := []event.Mark{m.Floor(), {}}
	for index := range m.state.histories {
		floors = append(floors, m.state.histories[index].Deleted.Floor)
	}
	return floors
}

// withLatestCheckpoint returns m with the last checkpoint that log, a copy of the realm's log, has up to OwnMark.
func (m Manifest) withLatestCheckpoint(log *indexedlog.Log) (Manifest, error) {
	page, err := log.ReadStream(api.ReadStreamRequest{Stream: m.Realm + checkpointStreamSuffix, Backward: true, Limit: 1}, m.OwnMark.Position)
	if len(page.Events) == 0 {
		return m, err
	}
	reader := bincodec.NewReader(page.Events[0].Data)
	m.state.deleted, m.state.format = checkpoint.ReadRoot(reader), max(m.state.format, format.V2)
	return m, reader.Finish()
}

// sumLastPages rises with every change of a checkpoint.
func (s *state) sumLastPages() api.Position {
	sum := s.deleted.LastPage()
	for index := range s.histories {
		sum += s.histories[index].Deleted.LastPage()
	}
	return sum
}

// encodeFloors returns the command that sets the roots of the own log and of each history, unless one has changed since previous.
func encodeFloors(previous *state, own checkpoint.Root, mirrors []checkpoint.Root) []byte {
	buffer := bincodec.AppendBytes([]byte{commandFloor}, own.Encode())
	buffer = bincodec.AppendList(buffer, mirrors, func(buffer []byte, root checkpoint.Root) []byte { return bincodec.AppendBytes(buffer, root.Encode()) })
	return binary.AppendUvarint(buffer, uint64(previous.sumLastPages()))
}

func readOptionalRoot(reader *bincodec.Reader) (root checkpoint.Root) {
	if encoded := reader.Bytes(); len(encoded) > 0 {
		root = checkpoint.ReadRoot(bincodec.NewReader(encoded))
	}
	return root
}

// applyFloors takes effect with the next entry.
func (b *batch) applyFloors(reader *bincodec.Reader) {
	own, mirrors := readOptionalRoot(reader), bincodec.ReadList(reader, readOptionalRoot)
	if api.Position(reader.Uvarint()) != b.state.sumLastPages() {
		return
	}
	if b.state.format >= format.V4 && b.state.isRaisedInArchive(mirrors) {
		return
	}
	b.state.deleted = own
	b.hasNewFloor = true
	b.editHistoryList()
	for index := range min(len(mirrors), len(b.state.histories)) {
		if !b.state.histories[index].Placement.IsPlaced() {
			b.editHistoryAt(index).Deleted = mirrors[index]
		}
	}
}

// isRaisedInArchive reports whether one of mirrors was planned before a fork of its history was resolved.
// The nodes copy the shared prefix from the fork archive, so that must keep it.
func (s *state) isRaisedInArchive(mirrors []checkpoint.Root) bool {
	for index, history := range s.histories[:min(len(mirrors), len(s.histories))] {
		if history.IsArchive() && mirrors[index].Floor.Position > history.Deleted.Floor.Position {
			return true
		}
	}
	return false
}

// findExpiredPart returns the index of a part of b.appends that may repeat a deleted event, or -1.
func (b *batch) findExpiredPart() (int, error) {
	for index := 0; b.deleted.Floor.Position > 0 && index < len(b.appends); index++ {
		if isExpired, err := b.isPartExpired(&b.appends[index], &b.streams[index]); isExpired || err != nil {
			return index, err
		}
	}
	return -1, nil
}

func (b *batch) isPartExpired(part *api.StreamAppend, current *streamState) (bool, error) {
	if isOmitted, err := b.isOmitted(part.Stream); isOmitted || err != nil || current.Version == api.NoStream {
		return isOmitted, err
	}
	for index := range part.Events {
		id := part.Events[index].ID
		mayBeDeleted, err := b.mayHaveDeleted(part.Stream, id, current.Sealed)
		var stored *api.Event
		if mayBeDeleted && err == nil {
			stored, err = b.findEvent(part.Stream, id, &current.lookups[index])
		}
		if mayBeDeleted && stored == nil || err != nil {
			return true, err
		}
	}
	return false, nil
}

// isOmitted is indexedlog.Log.IsOmitted with the events of the batch, whose boundaries differ between nodes.
func (b *batch) isOmitted(stream string) (bool, error) {
	if isOmitted, err := b.own.IsOmitted(b.deleted, stream, b.storedEnd); !isOmitted {
		return false, err
	}
	anchor, _, _ := b.policy.SplitSerial(stream)
	_, isInBatch := b.lastIndexes[anchor]
	return !isInBatch, nil
}

func (b *batch) mayHaveDeleted(stream, id string, isSealed bool) (bool, error) {
	if !isSealed {
		return b.deleted.MayHaveID(stream, id)
	}
	summary, err := b.deleted.FindSummary(stream)
	return summary.Version != api.NoStream, err
}

func newExpiredError(stream string) error {
	return newStreamError(api.CodeEventIDExpired, stream, "retention has deleted events that may have the same ids, so the append may already be stored; "+
		"give an event a new id only if it is known to be new, and a new stream if this one has ended")
}

// DropDeletedFiles deletes the files that are below the floors of the last recorded manifest.
func (m *Machine) DropDeletedFiles() error {
	m.floorMutex.Lock()
	defer m.floorMutex.Unlock()
	err := m.dropMirrorFiles(m.recorded.histories)
	if deleted := (eventlog.Range{First: 1, Last: m.recorded.deleted.Floor.Position}); m.own.CanDrop(deleted) {
		err = errors.Join(err, m.own.Drop(deleted))
	}
	if released := (eventlog.Range{First: 1, Last: m.recorded.archive.mergeFloor.Position}); m.merge.CanDrop(released) {
		err = errors.Join(err, m.merge.Drop(released))
	}
	return err
}

func (m *Machine) setRecordedState(recorded state) {
	m.floorMutex.Lock()
	defer m.floorMutex.Unlock()
	m.recorded = recorded
}

// useCheckpoint makes root that of the own log.
func (m *Machine) useCheckpoint(root checkpoint.Root) *checkpoint.Checkpoint {
	if root != m.own.Checkpoint().Root {
		m.own.SetCheckpoint(m.config.Resources.OpenCheckpoint(m.own.EventLog(), root))
	}
	return m.own.Checkpoint()
}

// NeedsCheckpoint implements core.Deleter.
func (m *Machine) NeedsCheckpoint() bool { return m.hasNewFloor.Load() || m.hasNewRole.Load() }

// AcceptSnapshot implements core.Deleter.
func (m *Machine) AcceptSnapshot(encoded []byte) bool {
	manifest, err := DecodeManifest(encoded)
	if err == nil && m.acceptLaterRole(manifest) {
		return true
	}
	floor := uint64(manifest.Floor().Position)
	if err != nil || floor <= max(uint64(m.View().Floor().Position), m.installedFloor.Load()) {
		return false
	}
	m.acceptedFloor.Store(floor)
	return true
}

// abandonIfAccepted returns err, the failure to apply entries, unless AcceptSnapshot has replaced them.
func (m *Machine) abandonIfAccepted(entries []core.Entry, err error) error {
	if !m.hasAcceptedRole.Load() && m.acceptedFloor.Load() <= uint64(m.View().Floor().Position) {
		return err
	}
	failProposals(entries)
	return core.ErrSuperseded
}

// failProposals answers the proposals of entries that this Machine does not evaluate.
func failProposals(entries []core.Entry) {
	for index := range entries {
		for _, proposal := range entries[index].Proposals {
			if proposal != nil {
				proposal.Fail(api.AsError(core.ErrSuperseded, api.CodeOutcomeUnknown))
			}
		}
	}
}

// findLastAbsent returns the last position that the own log lacks, or 0.
func (m *Machine) findLastAbsent() api.Position {
	if absent := m.own.ListAbsent(); len(absent) > 0 {
		return absent[len(absent)-1].Last
	}
	return 0
}

// startAtFloor makes the own log continue after floor without a gap, because peers may lack all earlier events.
func (m *Machine) startAtFloor(floor event.Mark) (err error) {
	hasLaterGap := m.findLastAbsent() > floor.Position
	if (hasLaterGap || m.own.End() < floor.Position) && m.View().Position() > 0 {
		m.needsInstall = true
		m.replaceState(newEmptyState())
	}
	if hasLaterGap {
		err = m.own.Truncate(0)
	}
	if err == nil && m.own.End() < floor.Position {
		err = m.own.SkipTo(floor)
	}
	// No chain hash proves that the events before a gap are of this history.
	if unverified := (eventlog.Range{First: 1, Last: m.findLastAbsent()}); err == nil && m.own.CanDrop(unverified) {
		err = m.own.Drop(unverified)
	}
	return err
}
