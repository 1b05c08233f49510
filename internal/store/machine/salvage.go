package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// ListUncommittedEvents returns the own events after position end that this node has but does not know to be committed: the
// whole appends in the own log, and then the effect of entries, which must follow the view. Another node may have acknowledged them.
func (v *View) ListUncommittedEvents(end api.Position, entries []core.Entry) ([]api.Event, error) {
	own := v.machine.own
	storedEnd, err := own.BoundaryAt(own.End())
	if err != nil {
		return nil, err
	}
	var stored []api.Event
	for position := end + 1; position <= storedEnd.Position; position++ {
		block, err := own.ReadBlock(position, eventlog.AllColumns)
		if err != nil {
			return nil, err
		}
		stored = append(stored, block.Event(int(position-block.First())))
	}
	evaluated, err := v.evaluateAppends(entries)
	if err == nil {
		evaluated, err = selectContinuation(own, storedEnd.Position, evaluated)
	}
	return append(stored, evaluated...), err
}

// evaluateAppends returns the events that applying entries would add to the own log, and changes nothing.
func (v *View) evaluateAppends(entries []core.Entry) ([]api.Event, error) {
	if v.state.ownEnd == 0 {
		return nil, nil
	}
	own := v.machine.own
	b := batch{realm: v.machine.realm, own: own, policy: v.machine.config.RetentionPolicy, state: v.state, storedEnd: v.state.ownEnd, deleted: own.Checkpoint()}
	for _, entry := range entries {
		b.state.format = max(b.state.format, entry.Format)
		b.entryTime = clampCommitTime(entry.Time, b.state.commitTime)
		for _, command := range entry.Commands {
			if b.state.supersession != nil || len(command) > 0 && (command[0] == commandSupersession || command[0] == commandRoleChange) {
				// No later append is accepted in this role.
				return b.events, nil
			}
			b.appends = DecodeAppendCommand(command)
			isFloor := len(command) > 0 && command[0] == commandFloor
			if b.appends == nil && !isFloor || b.isOfEarlierRole(command) {
				continue
			}
			// Only the writer of the log may answer lookups in advance.
			for index := range b.appends {
				b.lookups = append(b.lookups, make([]indexedlog.Lookup, countLookups(&b.appends[index]))...)
			}
			if err := b.evaluateCommand(command, new(outcome)); err != nil {
				return nil, err
			}
		}
		if b.hasNewFloor {
			// The floor decides which of the later appends are refused as expired.
			b.deleted = v.machine.config.Resources.OpenCheckpoint(own.EventLog(), b.state.deleted)
			b.deleted.SetPendingEvents(b.events)
			b.hasNewFloor = false
		}
	}
	return b.events, nil
}

// selectContinuation returns those of the consecutive events that follow position end of log, or none if log differs from the others.
func selectContinuation(log WritableLog, end api.Position, events []api.Event) ([]api.Event, error) {
	count := slices.IndexFunc(events, func(candidate api.Event) bool { return candidate.Position == end+1 })
	if count < 0 {
		return nil, nil
	}
	for index := range events[:count] {
		if stored, err := readEvent(log, events[index].Position); err != nil || !isSameEvent(&stored, &events[index]) {
			return nil, err
		}
	}
	return events[count:], nil
}

// AddUncommittedEvents follows ExtendOwnLog. It appends the result of View.ListUncommittedEvents, unless another
// realm's copy has shown that other events were committed in their place.
func (s *Staging) AddUncommittedEvents(events []api.Event) error {
	own := s.machine.own
	return s.runStep(func() error {
		events, err := selectContinuation(own, s.ownMark.Position, events)
		if len(events) == 0 {
			return err
		}
		if err := truncateIfLonger(own, s.ownMark.Position); err != nil {
			return err
		}
		if err := own.Append(events); err != nil {
			return err
		}
		return s.adoptOwnEnd()
	})
}
