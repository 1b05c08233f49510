package event

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

const (
	// PlaceholderStream is the stream and the type of every placeholder in a filtered
	// copy of a log; see package export. It has no realm, so no stream prefix matches it.
	PlaceholderStream = "$hidden"
	// resentMarker starts the stored ID of an event in a slot. No valid ID has a control character.
	resentMarker = "\x00"
)

// MoveToSlot gives stored the time and the append boundary of slot, and saves its own in its ID.
func MoveToSlot(stored, slot *api.Event) {
	id := binary.AppendUvarint([]byte(resentMarker), uint64(stored.Position))
	id = bincodec.AppendBool(binary.AppendVarint(id, stored.Time.UnixMicro()), stored.EndsAppend)
	stored.ID, stored.Time, stored.EndsAppend = string(id)+stored.ID, slot.Time, slot.EndsAppend
}

// MatchesFilter is api.Filter.Matches for an event as it is stored. One in a slot is selected by the time that it has at its origin.
func MatchesFilter(filter *api.Filter, stored *api.Event) bool {
	if !strings.HasPrefix(stored.ID, resentMarker) {
		return filter.Matches(stored)
	}
	restored := []api.Event{*stored}
	RestoreResent(restored)
	return filter.Matches(&restored[0])
}

// RestoreResent gives each event that was read from a slot the fields that it has at its origin. Cursor is not changed.
func RestoreResent(events []api.Event) {
	for index := range events {
		stored := &events[index]
		if saved, isResent := strings.CutPrefix(stored.ID, resentMarker); isResent {
			reader := bincodec.NewReader([]byte(saved))
			stored.Position, stored.Time = api.Position(reader.Uvarint()), time.UnixMicro(reader.Varint()).UTC()
			stored.EndsAppend = reader.Bool()
			stored.ID = saved[len(saved)-reader.Len():]
		}
	}
}
