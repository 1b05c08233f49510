package machine

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// readCache is what reads derive from the committed events of the logs. Only a snapshot can replace those.
type readCache struct {
	// mergeReader identifies the views to which the cache applies: each snapshot replaces it.
	mergeReader *mergelog.Reader
	// own and merged have one range for each history of this realm.
	own, merged cursorRanges
	// keptCounts has, for each restore of this realm, the count of events of each source that kept their merged cursors.
	keptCounts []mergelog.Counts
	// ownHistory is the result of View.ReadOwnHistory, or 0 until it is known.
	ownHistory atomic.Uint64
	// ancestors is the result of View.ListAncestors.
	ancestors atomic.Pointer[api.Ancestors]
	// lineages maps each *indexedlog.Log to its *recordedLineage.
	lineages sync.Map
	// checkedLineages has, by mergelog.Source, the lineages of the mirrors without a resolved fork that a token was checked against.
	checkedLineages [mergelog.MaxSources]atomic.Pointer[recordedLineage]
	// mergedCursors is the last result of View.loadMergedCursors.
	mergedCursors atomic.Pointer[cursorEncoding]
	// origins is the last result of View.ListOrigins.
	origins atomic.Pointer[cachedOrigins]
}

func (c *readCache) isRestored() bool { return len(c.own) > 1 }

// loadReadCache reads the logs only once per snapshot.
func (v *View) loadReadCache() (*readCache, error) {
	if cached := v.machine.readCache.Load(); cached != nil && cached.mergeReader == v.mergeReader {
		return cached, nil
	}
	restores, err := loadIncarnations(v.machine.own, v.machine.realm, 1, v.state.ownEnd)
	loaded := &readCache{mergeReader: v.mergeReader, own: newCursorRanges(appendStarts(nil, restores))}
	loaded.merged = slices.Clone(loaded.own)
	for index, restore := range restores {
		cursor, cursorErr := v.findMergedIndex(v.newOrder(), v.machine.realm, restore.Parent.Position+1)
		err = cmp.Or(err, cursorErr, v.locateRestore(loaded.merged[:index+2], restore.Parent.Position+1, cursor))
	}
	if err == nil {
		loaded.keptCounts, err = v.countKeptEvents(loaded.merged[:len(restores)])
	}
	if err == nil {
		v.machine.readCache.Store(loaded)
	}
	return loaded, err
}

// locateRestore sets the boundary in the merged order before the last of ranges, whose RealmRestored event is at position and cursor.
//
// A full backup keeps the merged order up to its own end. A restore of only the own log removes every mirrored
// event before it, which voids all earlier cursors. A backup of format 1 does not say which kind it is,
// but it was a full one if a mirrored event still precedes the restore.
func (v *View) locateRestore(ranges cursorRanges, position api.Position, cursor api.Cursor) error {
	extent, err := readBackupExtent(v.machine.own, v.machine.realm, position)
	if err != nil {
		return err
	}
	earlier, boundary := ranges[:len(ranges)-1], cursor-1
	previous := &earlier[len(earlier)-1]
	if extent.MergedCount > 0 {
		boundary = min(boundary, extent.MergedCount)
	}
	hadOnlyOwnEvents := extent.MergedCount+extent.RecoveredCount == api.Cursor(position-1)
	if isOwnLogOnly := cursor == api.Cursor(position); isOwnLogOnly && !hadOnlyOwnEvents {
		boundary = previous.after
	}
	previous.last, ranges[len(earlier)].after = boundary, boundary
	for index := range earlier {
		earlier[index].window = window{after: min(earlier[index].after, boundary), last: min(earlier[index].last, boundary)}
	}
	return nil
}

// ReadRealmID returns the ID of the first event of REALM/$realm, which a restore keeps. The realm must be bootstrapped.
func (v *View) ReadRealmID() (string, error) {
	lineage, err := loadLineage(v.machine.own, v.machine.realm, 1)
	if len(lineage) == 0 {
		return "", cmp.Or(err, eventlog.ErrOutOfRange)
	}
	return lineage[0].ID, nil
}
