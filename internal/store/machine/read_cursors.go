package machine

import (
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// AssignCursors sets the Cursor of events, which are of the realm or archive
// with the given name, to their cursor in the merged order.
func (v *View) AssignCursors(name string, events []api.Event) error {
	cursors, err := v.loadMergedCursors()
	if err != nil {
		return err
	}
	order := v.newOrder()
	for eventIndex := range events {
		position, err := v.findStoredPosition(name, &events[eventIndex])
		if err != nil {
			return err
		}
		index, err := v.findMergedIndex(order, name, position)
		if err != nil {
			return err
		}
		events[eventIndex].Cursor = cursors.current().encodeIndex(index)
	}
	return nil
}

// findStoredPosition returns where the log name has the event read. A filtered copy has an event that was sent late after its Position.
// An event without a Stream is the result of an append.
func (v *View) findStoredPosition(name string, read *api.Event) (api.Position, error) {
	if name == v.machine.realm || read.Stream == "" {
		return read.Position, nil
	}
	found, err := v.openSource(name)
	if err == nil && found.readable < min(read.Position, found.committed) {
		err = found.newBehindError()
	}
	if err != nil {
		return 0, err
	}
	if coverage, err := v.readCoverage(&found); coverage == nil || err != nil {
		return read.Position, err
	}
	request := api.ReadStreamRequest{Stream: replaceRealm(read.Stream, found.name, found.realm), From: &read.Version, Limit: 1}
	page, err := found.log.ReadStream(request, found.readable)
	if len(page.Events) == 0 {
		if err == nil && found.readable < found.committed {
			err = found.newBehindError()
		}
		return read.Position, err
	}
	return page.Events[0].Position, err
}

func (v *View) findMergedIndex(order *mergelog.Order, name string, position api.Position) (api.Cursor, error) {
	id, ordinal, isMerged := v.findOrdinal(name, position)
	if !isMerged {
		return 0, fmt.Errorf("position %d of realm %q is not in the merged order", position, name)
	}
	return v.findOrdinalIndex(order, id, ordinal)
}

// findOrdinal attributes a position up to the base of a history to the archive through which it was merged.
func (v *View) findOrdinal(name string, position api.Position) (id mergelog.Source, ordinal uint64, isMerged bool) {
	if name == v.machine.realm {
		return mergelog.OwnSource, uint64(position), position > 0 && position <= v.state.ownEnd
	}
	namedIndex := v.state.findHistory(name)
	for index := namedIndex; index >= 0; index-- {
		if history := v.state.histories[index]; history.Realm == v.state.histories[namedIndex].Realm && position > history.Base.Position {
			return firstMirrorIndex + mergelog.Source(index), uint64(position - history.Base.Position), position <= history.Watermark.Position
		}
	}
	return 0, 0, false
}
