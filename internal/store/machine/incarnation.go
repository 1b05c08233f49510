package machine

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// The stream REALM/$realm has one event per incarnation, whose ID is the incarnation's ID.
const (
	realmStreamSuffix = "/$realm"
	realmCreatedType  = "RealmCreated"
	realmRestoredType = "RealmRestored"
)

// incarnationData is the data of an event in REALM/$realm.
type incarnationData struct {
	RealmID             string       `json:"realm_id,omitempty"`
	IncarnationID       string       `json:"incarnation_id,omitempty"`
	ParentIncarnationID string       `json:"parent_incarnation_id,omitempty"`
	ParentPosition      api.Position `json:"parent_position,omitempty"`
	ParentHash          string       `json:"parent_hash,omitempty"`
	backupExtent
}

// backupExtent describes the full backup that a restore has used. Its counts are 0 for any other source.
type backupExtent struct {
	// MergedCount is the length of the backup's merged order.
	MergedCount api.Cursor `json:"merged_count,omitempty"`
	// RecoveredCount is the count of own events that the restore has added from other realms.
	RecoveredCount api.Cursor `json:"recovered_count,omitempty"`
	// IsLossless means that a planned switch has kept every event of the parent incarnation.
	IsLossless bool `json:"is_lossless,omitempty"`
}

// newIncarnationEvent returns the first event of incarnation.
func newIncarnationEvent(realm string, incarnation Incarnation, version api.Version, commitTime time.Time, extent backupExtent) api.Event {
	eventType, data := realmCreatedType, incarnationData{RealmID: incarnation.ID}
	if incarnation.Parent.Position > 0 {
		eventType, data = realmRestoredType, incarnationData{
			IncarnationID: incarnation.ID, ParentIncarnationID: incarnation.ParentID, backupExtent: extent,
			ParentPosition: incarnation.Parent.Position, ParentHash: hex.EncodeToString(incarnation.Parent.Hash[:]),
		}
	}
	encoded, _ := json.Marshal(data) // Strings and integers always encode.
	return api.Event{
		NewEvent: api.NewEvent{ID: incarnation.ID, Type: eventType, Data: encoded},
		Stream:   realm + realmStreamSuffix, Version: version, Position: incarnation.Parent.Position + 1,
		Time: commitTime, EndsAppend: true,
	}
}

func parseIncarnationEvent(stored api.Event) (Incarnation, error) {
	var data incarnationData
	if err := json.Unmarshal(stored.Data, &data); err != nil {
		return Incarnation{}, fmt.Errorf("%w: event %d of stream %s: %w", bincodec.ErrMalformed, stored.Version, stored.Stream, err)
	}
	incarnation := Incarnation{ID: strings.Clone(stored.ID), ParentID: data.ParentIncarnationID, Parent: event.Mark{Position: stored.Position - 1}}
	hash, err := hex.DecodeString(data.ParentHash)
	copy(incarnation.Parent.Hash[:], hash)
	return incarnation, err
}

// readBackupExtent returns the backupExtent of the RealmRestored event at position.
func readBackupExtent(log *indexedlog.Log, realm string, position api.Position) (backupExtent, error) {
	var data incarnationData
	page, err := log.ReadStream(api.ReadStreamRequest{Stream: realm + realmStreamSuffix, Backward: true, Limit: 1}, position)
	if len(page.Events) > 0 {
		err = json.Unmarshal(page.Events[0].Data, &data)
	}
	return data.backupExtent, err
}

// loadLineage returns the lineage of the log of realm up to position limit.
func loadLineage(log *indexedlog.Log, realm string, limit api.Position) (Lineage, error) {
	return loadIncarnations(log, realm, 0, limit)
}

// loadIncarnations is loadLineage without the incarnations before index first.
func loadIncarnations(log *indexedlog.Log, realm string, first api.Version, limit api.Position) ([]Incarnation, error) {
	if limit == 0 {
		return nil, nil
	}
	if prefix, canDelete := log.Locator().(deletedPrefix); canDelete {
		if archived := prefix.describeDeletedPrefix(); archived.Mark.Position > 0 {
			lineage, err := extendLineage(log, realm, archived.Lineage, archived.Mark.Position, limit)
			return lineage[min(int(first), len(lineage)):], err
		}
	}
	page, err := log.ReadStream(api.ReadStreamRequest{Stream: realm + realmStreamSuffix, From: new(first), Limit: api.MaxPageEvents}, limit)
	if err != nil {
		return nil, err
	}
	return parseIncarnationEvents(page.Events)
}

func parseIncarnationEvents(events []api.Event) (lineage Lineage, err error) {
	lineage = make(Lineage, len(events))
	for index, stored := range events {
		lineage[index], err = parseIncarnationEvent(stored)
		if err != nil {
			return nil, err
		}
	}
	return lineage, nil
}

// findSharedEnd returns the position up to which two logs are known to have the
// same events. Logs that conflict within one incarnation share no known prefix.
func findSharedEnd(local, remote Lineage) api.Position {
	index := 0
	for index < len(local) && index < len(remote) && local[index] == remote[index] {
		index++
	}
	switch {
	case index < len(local) && index < len(remote):
		return min(local[index].Parent.Position, remote[index].Parent.Position)
	case index < len(local):
		return local[index].Parent.Position
	case index < len(remote):
		return remote[index].Parent.Position
	}
	return 0
}

// FindReplacedPosition returns the first readable position of the mirror of origin that source has replaced
// by a restore or another init, or 0. Unlike chain hashes, the lineages outlive the deletion of events.
func (v *View) FindReplacedPosition(origin string, source Lineage) (api.Position, error) {
	local, err := v.Lineage(origin)
	if err != nil || len(source) == 0 || local.Contains(source.HistoryID()) {
		return 0, err
	}
	readable, err := v.ReadablePosition(origin)
	if sharedEnd := findSharedEnd(local, source); sharedEnd < readable {
		return sharedEnd + 1, err
	}
	return 0, err
}

// planIncarnation returns the start of incarnation id after parent, which is a
// mark of log. It keeps the commit time of parent: the realm has no clock yet, and
// another one that is ahead would hold up all later commit times.
func planIncarnation(log *indexedlog.Log, realm string, parent event.Mark, id string) (Fence, error) {
	lineage, err := loadLineage(log, realm, parent.Position)
	if err != nil {
		return Fence{}, err
	}
	if len(lineage) == 0 {
		return Fence{}, api.Errorf(api.CodeFailedPrecondition, "there are no events of realm %q to restore", realm)
	}
	last, err := readEvent(log, parent.Position)
	if err != nil {
		return Fence{}, err
	}
	incarnation := Incarnation{ID: id, ParentID: lineage[len(lineage)-1].ID, Parent: parent}
	return Fence{Incarnation: incarnation, Time: last.Time}, nil
}

// appendRestoredEvent appends the RealmRestored event of fence to log, which must end at fence.Parent.
func appendRestoredEvent(log *indexedlog.Log, realm string, fence Fence, extent backupExtent) error {
	head, err := log.Head(realm+realmStreamSuffix, fence.Parent.Position)
	if err != nil {
		return err
	}
	return log.Append([]api.Event{newIncarnationEvent(realm, fence.Incarnation, head.Version+1, fence.Time, extent)})
}

func readEvent(log WritableLog, position api.Position) (api.Event, error) {
	block, err := log.ReadBlock(position, eventlog.AllColumns)
	if err != nil {
		return api.Event{}, err
	}
	return block.Event(int(position - block.First())), nil
}

// IsArchivedHistory reports whether the latest history of source is in an archive of origin.
func (v *View) IsArchivedHistory(origin string, source Lineage) (bool, error) {
	for index := range v.state.histories {
		if archive := v.state.histories[index]; archive.Realm == origin && archive.IsArchive() {
			if lineage, err := v.Lineage(archive.Name); err != nil || lineage.Contains(source.HistoryID()) {
				return err == nil, err
			}
		}
	}
	return false, nil
}
