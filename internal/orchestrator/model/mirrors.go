package model

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// A realm that is restored without its mirrors keeps its import cursors, and copies the other realms' logs from their start.

// ListKnownOrigins returns the realms from which this one has imported an event, unless they are retired.
func (s *State) ListKnownOrigins() (origins []string) {
	for _, stream := range slices.Sorted(maps.Keys(s.Imports)) {
		if origin, _ := api.SplitStream(stream); !slices.Contains(s.RetiredOrigins, origin) {
			origins = append(origins, origin)
		}
	}
	return slices.Compact(origins)
}

// NewImportCursor returns the cursor of an event that was read in history.
func NewImportCursor(event api.Event, history api.HistoryID) ImportCursor {
	return ImportCursor{Stream: event.Stream, Version: event.Version, Time: event.Time, EventID: event.ID, History: history}
}

// ReadImportCursor returns the last event of stream with at most the given version, and its cursor, or else nil.
func (r Reader) ReadImportCursor(stream string, version api.Version) (api.Event, *ImportCursor, error) {
	page, err := r.ReadPage(api.ReadStreamRequest{Stream: stream, From: new(version), Backward: true, Limit: 1})
	if len(page.Events) == 0 {
		return api.Event{}, nil, err
	}
	return page.Events[0], new(NewImportCursor(page.Events[0], page.History)), nil
}

// ReadLineage returns the IDs of the histories in the mirror of origin, separated by spaces, or "" if one is unreadable.
func (r Reader) ReadLineage(origin string) (string, error) {
	var ids []string
	err := r.VisitEvents(HistoryStream(origin), 0, func(event api.Event) (bool, error) {
		ids = append(ids, formatHistoryID(event.ID))
		return true, nil
	})
	if err != nil {
		return "", ignoreUnreadable(IgnoreDeleted(err))
	}
	return strings.Join(ids, " "), nil
}

// formatHistoryID returns the ID of the history that starts with the event realmEventID of a HistoryStream.
func formatHistoryID(realmEventID string) string { return history.DeriveID(realmEventID).String() }

// SkipOutdatedPartitions returns a Reader that never shows an instance as built after its taint has been imported: the cursor
// in imports is past that taint, so nothing would correct a consumer. While a mirror is that far behind, its partitions
// count as not exported. They are then missing inputs, and the owner's answer to their wants follows the taint.
func (r Reader) SkipOutdatedPartitions(imports map[string]ImportCursor, topology Topology) Reader {
	return func(request api.ReadStreamRequest) (api.StreamPage, error) {
		origin, _ := api.SplitStream(request.Stream)
		imported, found := imports[InvalidationStream(origin)]
		if kind, _ := SplitStream(request.Stream); !found || kind != KindPartition {
			return r(request)
		}
		isBehind, err := r.isMirrorBehind(imported, topology.Statuses[origin])
		if isBehind {
			// Only this node may be behind. A linearizable read waits until it has the committed part of the mirror.
			if _, err := r(api.ReadStreamRequest{Stream: HistoryStream(origin), Backward: true, Limit: 1}); err != nil && api.CodeOf(err) != api.CodeNotFound {
				return api.StreamPage{}, err
			}
			isBehind, err = r.isMirrorBehind(imported, topology.Statuses[origin])
		}
		if isBehind {
			err = mirrorBehindError{api.Errorf(api.CodePermissionDenied,
				"the mirror of realm %q has not reached version %d of stream %q", origin, imported.Version, imported.Stream)}
		}
		if err != nil {
			return api.StreamPage{}, err
		}
		return r(request)
	}
}

// mirrorBehindError is the error of SkipOutdatedPartitions.
type mirrorBehindError struct{ error }

func (e mirrorBehindError) Unwrap() error { return e.error }

func isMirrorBehindError(err error) bool {
	_, found := errors.AsType[mirrorBehindError](err)
	return found
}

// isMirrorBehind reports whether the mirror lacks the event of imported, and does not show that its origin has lost that event.
func (r Reader) isMirrorBehind(imported ImportCursor, mirror api.MirrorStatus) (bool, error) {
	if last, _, err := r.ReadEvent(imported.Stream, imported.Version); err != nil || last.Version == imported.Version {
		return false, IgnoreLost(IgnoreDeleted(err))
	}
	origin, _ := api.SplitStream(imported.Stream)
	_, history, err := r.ReadImportCursor(HistoryStream(origin), api.StreamEnd)
	if history == nil || history.History == imported.History {
		return err == nil, err
	}
	followsOrigin := mirror.LastContact != nil && mirror.Fork == ""
	if followsOrigin && imported.Lineage != "" && !slices.Contains(strings.Fields(imported.Lineage), formatHistoryID(history.EventID)) {
		// The origin has a history that the imported one does not continue, so the mirror never reaches that event.
		return false, nil
	}
	if imported.HistoryCount > 0 && int64(history.Version)+1 > imported.HistoryCount {
		// A mirror that has yet to reach the imported history does not have more restores than that.
		return false, nil
	}
	// Otherwise the history is a later one if it starts after the event, or if it is the origin's last: a restore can move commit times back.
	isComplete := mirror.LastContact != nil && mirror.Position >= mirror.SourcePosition
	return history.Time.Before(imported.Time) && !isComplete, nil
}

// SupersedeCursor returns imported with a HistoryCount from which isMirrorBehind concludes that its event is lost, however far the
// mirror lags later and without a Lineage. It returns nil unless mirror is complete, lacks that event, and has no more restores than the imported history.
func (r Reader) SupersedeCursor(imported ImportCursor, mirror api.MirrorStatus) (*ImportCursor, error) {
	if mirror.LastContact == nil || mirror.Position < mirror.SourcePosition {
		return nil, nil
	}
	_, history, err := r.ReadImportCursor(HistoryStream(mirror.Realm), api.StreamEnd)
	if history == nil || history.History == imported.History || history.Version == 0 || int64(history.Version) >= imported.HistoryCount && imported.HistoryCount > 0 {
		return nil, IgnoreLost(err)
	}
	if last, _, err := r.ReadEvent(imported.Stream, imported.Version); err != nil || last.Version == imported.Version {
		return nil, IgnoreLost(IgnoreDeleted(err))
	}
	imported.HistoryCount = int64(history.Version)
	return &imported, nil
}
