package event

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
)

const (
	// TombstoneType is the type of a row of a filtered copy that has the stream and the version of an event which its origin has lost.
	TombstoneType = "$lost"
	// tombstoneMarker ends the ID of a tombstone at which reads fail. No valid ID has a control character.
	tombstoneMarker = "\x02"
)

// Tombstone is the data of a row of TombstoneType.
type Tombstone struct {
	// First and Last are the positions in the copy of the adjacent tombstones, including this one.
	First api.Position `json:"first"`
	Last  api.Position `json:"last"`
	// NextVersion follows the versions of the stream among those.
	NextVersion api.Version `json:"next_version"`
}

// NewEvent returns the tombstone for version. Unless failsReads is set, readers get it as an event.
func (t Tombstone) NewEvent(version api.Version, failsReads bool) api.NewEvent {
	id := TombstoneType + "-" + strconv.FormatInt(int64(version), 10)
	if failsReads {
		id += tombstoneMarker
	}
	data, _ := json.Marshal(t) // Integers always encode.
	return api.NewEvent{ID: id, Type: TombstoneType, Data: data}
}

// FindTombstone returns the index and the data of the first of events at which a read fails, or -1.
func FindTombstone(events []api.Event) (int, Tombstone) {
	for index := range events {
		if row := &events[index]; row.Type == TombstoneType && strings.HasSuffix(row.ID, tombstoneMarker) {
			var tombstone Tombstone
			_ = json.Unmarshal(row.Data, &tombstone) // Only NewEvent creates such an ID.
			return index, tombstone
		}
	}
	return -1, Tombstone{}
}
