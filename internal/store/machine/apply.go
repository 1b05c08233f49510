package machine

import (
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/retention"
)

// maxRetainedEvents bounds the scratch memory that is kept from one batch to the next.
const maxRetainedEvents = 16384

// batch is the effect of one call of Machine.Apply. Evaluation only reads the
// logs and collects the new events here, so that each log gets one write, and
// so that a batch that fails can be evaluated again.
type batch struct {
	policy retention.Policy
	realm  string
	own    *indexedlog.Log
	// storedEnd is the end of the own log before the batch.
	storedEnd api.Position
	// deleted is the checkpoint before the batch.
	deleted     *checkpoint.Checkpoint
	hasNewFloor bool
	state       state
	// roleChange ends the batch, and the use of the Machine.
	roleChange *pendingRoleChange
	// changedHistories is true once state.histories is the batch's own copy of publishedHistories.
	changedHistories   bool
	publishedHistories []*History
	// entryTime is the commit time for the events of the current entry.
	entryTime time.Time

	events       []api.Event
	mergeRecords []api.Event
	outcomes     []outcome
	// lastIndexes has the index in events of the last event of each stream, and idIndexes that of every event.
	lastIndexes map[string]int
	idIndexes   map[eventKey]int
	// freeResults is the unused part of an allocation that the results of several appends share.
	freeResults []api.AppendResult

	lookahead lookahead
	// lookups are those of lookahead that no evaluated append has taken.
	lookups []indexedlog.Lookup
	// appends is the append being evaluated, and streams is parallel to it.
	appends []api.StreamAppend
	streams []streamState
}

// outcome is the answer to one command.
type outcome struct {
	// proposal is nil if another node proposed the command; results and refusal are then not needed.
	proposal *Proposal
	results  []api.AppendResult
	refusal  error
}

// Apply evaluates committed entries, writes their events, publishes the new
// View and then answers this node's proposals. After an error the call may be repeated with the same entries:
// bincodec.ErrCorrupt once the block is repaired, ENOSPC once there is space.
func (m *Machine) Apply(entries []core.Entry) error {
	if m.nextRole != nil {
		return m.leaveRole()
	}
	if m.minRoleEpoch > 0 {
		return m.abandonIfAccepted(entries, errRoleUnknown)
	}
	if m.needsInstall {
		return fmt.Errorf("realm %s: entries cannot be applied after an incomplete snapshot has replaced applied events", m.realm)
	}
	m.endStaging()
	entries, err := m.skipCoveredEntries(entries)
	if err != nil || m.uninstalled != nil {
		return err
	}
	if m.View().Position() == 0 {
		// An unfinished restore or snapshot may have left a gap.
		if err := m.startAtFloor(m.View().Floor()); err != nil {
			return err
		}
	}
	for len(entries) > 0 && m.partialIndex > 0 && entries[0].Index <= m.partialIndex {
		entries = entries[1:]
	}
	for {
		count, err := m.applyBatch(entries)
		if err != nil {
			return m.abandonIfAccepted(entries, err)
		}
		if m.nextRole != nil {
			failProposals(entries[count:])
			return m.leaveRole()
		}
		if count == len(entries) {
			m.partialIndex = 0
			return nil
		}
		m.partialIndex, entries = entries[count-1].Index, entries[count:]
	}
}

// applyBatch applies entries up to the first that raises the floor, because later ones read its pages from the log.
// It returns their count. After an error nothing has been published or answered.
func (m *Machine) applyBatch(entries []core.Entry) (count int, _ error) {
	current := m.View()
	b := &m.batch
	b.state, b.storedEnd, b.changedHistories = current.state, current.state.ownEnd, false
	defer b.reset()
	b.deleted, b.hasNewFloor, b.roleChange = m.useCheckpoint(current.state.deleted), false, nil
	for ; count < len(entries) && !b.hasNewFloor && b.roleChange == nil; count++ {
		if err := b.evaluateEntry(&entries[count]); err != nil {
			return 0, fmt.Errorf("apply entry %d: %w", entries[count].Index, err)
		}
	}
	if err := m.appendMissing(m.own, b.events); err != nil {
		return 0, err
	}
	if err := m.appendMissing(m.merge, b.mergeRecords); err != nil {
		return 0, err
	}
	if b.state.ownEnd != b.storedEnd+api.Position(len(b.events)) || b.state.commitTime.Before(current.state.commitTime) {
		panic(fmt.Sprintf("machine: %d events moved the own log from position %d at %v to %d at %v",
			len(b.events), b.storedEnd, current.state.commitTime, b.state.ownEnd, b.state.commitTime))
	}
	if b.roleChange != nil {
		ownMark, err := m.own.MarkAt(b.state.ownEnd)
		if err != nil {
			return 0, err
		}
		m.nextRole = new(b.state.buildRoleManifest(m.realm, ownMark, b.roleChange, entries[count-1].Index))
	}
	m.publish(b.state, current.mergeReader, Change{Events: b.events, Origins: b.changedHistories, hasNewFloor: b.hasNewFloor})
	if b.hasNewFloor {
		m.hasNewFloor.Store(true)
	}
	if len(b.outcomes) > 0 {
		ownHistory, _ := m.View().ReadOwnHistory() // While its block awaits a repair, the answers have no history.
		for index := range b.outcomes {
			b.outcomes[index].deliver(ownHistory)
		}
	}
	return count, nil
}

func (o *outcome) deliver(ownHistory api.HistoryID) {
	for index := range o.results {
		o.results[index].History = ownHistory
	}
	if api.CodeOf(o.refusal) == api.CodeWrongExpectedVersion {
		api.AsError(o.refusal, api.CodeInternal).History = ownHistory
	}
	o.proposal.done(o.proposal.tag, o.results, o.refusal)
}

// reset drops the references to commands and proposals.
func (b *batch) reset() {
	if len(b.events) > maxRetainedEvents {
		*b = batch{realm: b.realm, own: b.own, policy: b.policy}
		return
	}
	// Clearing a map takes time in proportion to its largest size, so a small batch drops the maps of a large one.
	if len(b.events) < cap(b.events)/256 {
		b.lastIndexes, b.idIndexes = nil, nil
	}
	clear(b.lastIndexes)
	clear(b.idIndexes)
	clear(b.events)
	clear(b.outcomes)
	b.events, b.outcomes, b.mergeRecords = b.events[:0], b.outcomes[:0], nil
	b.appends, b.lookups, b.freeResults = nil, nil, nil
	b.lookahead.reset()
}

func (b *batch) evaluateEntry(entry *core.Entry) error {
	b.state.format = max(b.state.format, entry.Format)
	b.entryTime = clampCommitTime(entry.Time, b.state.commitTime)
	if b.state.role.epoch > 0 {
		b.state.role.appliedIndex = entry.Index
	}
	if b.state.ownEnd == 0 {
		if entry.RealmID == "" {
			return fmt.Errorf("%w: the first entry has no realm ID", bincodec.ErrMalformed)
		}
		first := newIncarnationEvent(b.realm, Incarnation{ID: entry.RealmID}, 0, b.entryTime, backupExtent{})
		b.events = append(b.events, first)
		b.registerLastEvent()
	}
	var decoded [][]api.StreamAppend
	for index, command := range entry.Commands {
		if len(decoded) == 0 {
			count, err := b.lookahead.load(entry.Commands[index:], b.own, b.storedEnd)
			if err != nil {
				return err
			}
			decoded, b.lookups = b.lookahead.appends[:count], b.lookahead.lookups
		}
		b.appends, decoded = decoded[0], decoded[1:]
		var result outcome
		if entry.Proposals != nil {
			result.proposal, _ = entry.Proposals[index].(*Proposal)
		}
		if err := b.evaluateCommand(command, &result); err != nil {
			return err
		}
		if result.proposal != nil {
			b.outcomes = append(b.outcomes, result)
		}
	}
	return nil
}

// clampCommitTime returns now at the precision of the log, but not before previous.
func clampCommitTime(now, previous time.Time) time.Time {
	now = now.UTC().Truncate(eventlog.TimePrecision)
	if now.After(previous) {
		return now
	}
	return previous
}

func (b *batch) evaluateCommand(command []byte, result *outcome) error {
	if len(command) == 0 {
		return fmt.Errorf("%w: empty command", bincodec.ErrMalformed)
	}
	if b.state.supersession != nil && isRefusedWhenSuperseded(command[0]) {
		result.refusal = b.state.checkNotSuperseded(b.realm)
		return nil
	}
	if b.roleChange != nil || b.isOfEarlierRole(command) {
		b.refuseEarlierRole(result)
		return nil
	}
	if command[0] == commandAppend {
		return b.evaluateAppend(result)
	}
	if command[0] == commandSkippingAppend {
		return b.evaluateSkippingAppend(result)
	}
	reader := bincodec.NewReader(command[1:])
	switch command[0] {
	case commandWatermarks, commandPlacedWatermarks, commandClassifiedWatermarks:
		b.applyWatermarks(readWatermarks(command[0], reader))
	case commandCopysets:
		b.applyCopysets(reader)
	case commandDeletionFence:
		b.state.deletionEpoch++
	case commandDraining:
		b.applyDraining(reader.Text(), reader.Bool())
	case commandRelocation:
		b.applyRelocation(reader)
	case commandFork:
		b.applyFork(reader.Text(), reader.Uvarint(), reader.Text(), ReadLineage(reader))
	case commandFence:
		result.refusal = b.applyFence(reader.Text(), reader.Uvarint(), readFence(reader))
	case commandResolveFork:
		result.refusal = b.applyResolveFork(reader.Text(), reader.Uvarint(), readRealm(reader), event.ReadMark(reader))
	case commandAcceptances:
		b.applyAcceptances(bincodec.ReadList(reader, readAcceptance))
	case commandArchived, commandIdentifiedArchived, commandRelease, commandUpstreamArchived, commandRetirement:
		b.applyArchiveCommand(command[0], reader)
	case commandPriority:
		b.state.priorityMarks = b.state.priorityMarks.Apply(priority.ReadUpdates(reader))
	case commandPromotion:
		b.applyPromotion(reader.Text(), reader.Uvarint(), readPromotion(reader))
	case commandSupersession:
		b.applySupersession(reader.Text(), ReadLineage(reader))
	case commandHandoverCancel:
		result.refusal = b.applyHandoverCancel()
	case commandCancelableFence:
		b.applyCancelableFence(reader.Text())
	case commandHandoverDecision:
		result.refusal = b.applyHandoverDecision(api.Position(reader.Uvarint()))
	case commandRoleChange, commandHandover:
		result.refusal = b.evaluateRoleChange(command[0], reader)
	case commandMirrorSkip:
		b.applyMirrorSkip(reader)
	case commandFloor:
		b.applyFloors(reader)
	case commandDiskState:
		b.applyDiskState(reader.Text(), reader.Bool())
	default:
		return fmt.Errorf("%w: command kind %d", bincodec.ErrNewerFormat, command[0])
	}
	return reader.Finish()
}
