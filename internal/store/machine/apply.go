package machine

import (
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/storage"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
)

// maxRetainedEvents bounds the scratch memory that is kept from one batch to the next.
const maxRetainedEvents = 16384

// batch is the effect of one call of Machine.Apply. Evaluation only reads the
// logs and collects the new events here, so that each log gets one write, and
// so that a batch that fails can be evaluated again.
type batch struct {
	realm string
	own   *storage.Log
	// storedEnd is the end of the own log before the batch.
	storedEnd api.Position
	state     state
	// changedHistories is true once state.histories is the batch's own copy.
	changedHistories bool
	// entryTime is the commit time for the events of the current entry.
	entryTime time.Time

	events       []api.Event
	mergeRecords []api.Event
	outcomes     []outcome
	// lastEvents has the last event of each stream, and eventIDs has every event.
	lastEvents, eventIDs eventTable
	// freeResults is the unused part of an allocation that the results of several appends share.
	freeResults []api.AppendResult

	lookahead lookahead
	// lookups are those of lookahead that no evaluated append has taken.
	lookups []storage.Lookup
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
// View and then answers this node's proposals. After an error nothing has been
// published or answered, and the call may be repeated with the same entries:
// codec.ErrCorrupt once the block is repaired, ENOSPC once there is space.
func (m *Machine) Apply(entries []core.Entry) error {
	if m.needsInstall {
		return fmt.Errorf("realm %s: entries cannot be applied after an incomplete snapshot has replaced applied events", m.realm)
	}
	m.endStaging()
	current := m.View()
	b := &m.batch
	b.state, b.storedEnd, b.changedHistories = current.state, current.state.ownEnd, false
	defer b.reset()
	for index := range entries {
		if err := b.evaluateEntry(&entries[index]); err != nil {
			return fmt.Errorf("apply entry %d: %w", entries[index].Index, err)
		}
	}
	if err := appendMissing(m.own, b.events); err != nil {
		return err
	}
	if err := appendMissing(m.merge, b.mergeRecords); err != nil {
		return err
	}
	m.publish(b.state, current.mergeReader, Change{Events: b.events, Origins: b.changedHistories})
	for _, outcome := range b.outcomes {
		outcome.proposal.done(outcome.proposal.tag, outcome.results, outcome.refusal)
	}
	return nil
}

// reset drops the references to commands and proposals.
func (b *batch) reset() {
	if len(b.events) > maxRetainedEvents {
		*b = batch{realm: b.realm, own: b.own}
		return
	}
	b.lastEvents.reset()
	b.eventIDs.reset()
	clear(b.events)
	clear(b.outcomes)
	b.events, b.outcomes, b.mergeRecords = b.events[:0], b.outcomes[:0], nil
	b.appends, b.lookups, b.freeResults = nil, nil, nil
	b.lookahead.reset()
}

func (b *batch) evaluateEntry(entry *core.Entry) error {
	b.entryTime = clampCommitTime(entry.Time, b.state.commitTime)
	if b.state.ownEnd == 0 {
		if entry.RealmID == "" {
			return fmt.Errorf("%w: the first entry has no realm ID", codec.ErrMalformed)
		}
		first := newIncarnationEvent(b.realm, Incarnation{ID: entry.RealmID}, 0, b.entryTime, 0)
		b.events = append(b.events, first)
		b.registerLastEvent(new(b.own.NewLookup(first.Stream, first.ID)))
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
	if now = now.UTC().Truncate(eventlog.TimePrecision); now.After(previous) {
		return now
	}
	return previous
}

func (b *batch) evaluateCommand(command []byte, result *outcome) error {
	if len(command) == 0 {
		return fmt.Errorf("%w: empty command", codec.ErrMalformed)
	}
	if command[0] == commandAppend {
		return b.evaluateAppend(result)
	}
	reader := codec.NewReader(command[1:])
	switch command[0] {
	case commandWatermarks:
		b.applyWatermarks(codec.ReadList(reader, readWatermark))
	case commandFork:
		b.applyFork(reader.Text(), reader.Uvarint(), reader.Text(), ReadLineage(reader))
	case commandFence:
		result.refusal = b.applyFence(reader.Text(), reader.Uvarint(), readFence(reader))
	case commandResolveFork:
		result.refusal = b.applyResolveFork(reader.Text(), reader.Uvarint(), readRealm(reader), event.ReadMark(reader))
	case commandDiskState:
		b.applyDiskState(reader.Text(), reader.Bool())
	default:
		return fmt.Errorf("%w: command kind %d", codec.ErrNewerFormat, command[0])
	}
	return reader.Finish()
}
