package machine

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// founding is what reads derive from the incarnations of the realm. Only a snapshot can change it.
type founding struct {
	// mergeReader identifies the views to which the founding applies: each snapshot replaces it.
	mergeReader *mergelog.Reader
	own, merged cursorRanges
	// originalCounts has the events of each source that precede the first restore in the merged order.
	originalCounts mergelog.Counts
}

func (f *founding) isRestored() bool { return len(f.own) > 1 }

// loadFounding reads the logs only once per snapshot.
func (v *View) loadFounding() (*founding, error) {
	if cached := v.machine.founding.Load(); cached != nil && cached.mergeReader == v.mergeReader {
		return cached, nil
	}
	restores, err := loadIncarnations(v.machine.own, v.machine.realm, 1, v.state.ownEnd)
	loaded := &founding{mergeReader: v.mergeReader, own: newCursorRanges(restores)}
	loaded.merged = slices.Clone(loaded.own)
	for index, restore := range restores {
		err = cmp.Or(err, v.locateRestore(loaded, index+1, restore.Parent.Position+1))
	}
	if err == nil {
		v.machine.founding.Store(loaded)
	}
	return loaded, err
}

// locateRestore sets the boundary in loaded.merged before the incarnation with the
// given index, whose RealmRestored event is at position.
//
// A restore of only the own log removes every mirrored event before it from the merged order,
// which voids all earlier cursors. So they are valid if a mirrored event still precedes
// this restore, or if its backup was a full one and had no mirrored event.
func (v *View) locateRestore(loaded *founding, index int, position api.Position) error {
	order := v.newOrder()
	span, err := order.FindSpan(mergelog.OwnSource, uint64(position))
	if err != nil {
		return err
	}
	backupEnd, err := readMergedCount(v.machine.own, position)
	if err != nil {
		return err
	}
	previous, boundary := &loaded.merged[index-1], span.CursorOf(uint64(position))-1
	if boundary < api.Cursor(position) && boundary != backupEnd {
		boundary = previous.after
	}
	previous.last, loaded.merged[index].after = boundary, boundary
	if index == 1 {
		loaded.originalCounts, err = order.CountsAt(boundary)
	}
	return err
}

// ReadRealmID returns the ID of the first incarnation, which a restore keeps. The realm must be founded.
func (v *View) ReadRealmID() (string, error) {
	created, err := readEvent(v.machine.own, 1)
	return created.ID, err
}
