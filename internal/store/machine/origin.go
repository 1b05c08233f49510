// Package machine is the replicated state machine of a realm: its own log, the
// watermarks of its mirrors and the merged order. It starts no goroutine and
// reads no clock.
package machine

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// Origin is the replicated state of the mirror of another realm.
type Origin struct {
	Realm string
	// Number counts the earlier histories of Realm.
	Number uint64
	// Watermark ends the readable prefix of the mirror.
	Watermark event.Mark
	// Fork describes the conflicting history that stopped the mirror, if any.
	Fork string
	// ForkLineage is the lineage of the source that caused Fork. It is empty if the copies of two peers conflicted.
	ForkLineage Lineage
	// SourceHistory is the latest history of the realm whose link last continued the mirror; 0 if none has.
	SourceHistory api.HistoryID
	// Generation rises with each fence and each resolved fork. A report of
	// mirrored bytes is valid only in the generation in which it was made.
	Generation uint64
	// Fences lists the restores of Realm from this mirror, oldest first.
	Fences    []Fence
	Promotion Promotion
	Placement placement.Placement
	// Deleted has the floor of a mirror that is not archived.
	Deleted checkpoint.Root
	// unwatchedCount is a count of events up to Watermark of which none is of a watched stream.
	unwatchedCount api.Position
}

// CanResume reports whether the mirror has a fork that an Acceptance ends.
func (o Origin) CanResume() bool { return len(o.ForkLineage) > 0 }

// LogName identifies this history of Realm among peers and on disk. It never changes.
func (o Origin) LogName() string { return o.Realm + "." + strconv.FormatUint(o.Number, 10) }

// Fence ends an incarnation of an origin at a committed watermark. The only
// event that may follow Parent is the RealmRestored event of Incarnation, which
// each node writes to its mirror by itself.
type Fence struct {
	Incarnation
	// Time is the commit time of the RealmRestored event.
	Time time.Time
}

// fenceIDSeparator joins the ID of a fence and a random ID to the ID of the incarnation that a
// restore starts after that fence. So a later fence ends it even if the mirror never received it.
const fenceIDSeparator = "/"

// extractFenceID returns the ID of the fence that an incarnation continues, or else incarnationID.
func extractFenceID(incarnationID string) string {
	fenceID, _, _ := strings.Cut(incarnationID, fenceIDSeparator)
	return fenceID
}

// IsFenced reports whether a source with the given lineage belongs to an
// incarnation that a fence or a promotion has ended. Its bytes are refused, and its conflict
// with the mirror is not a fork.
func (o Origin) IsFenced(source Lineage) bool {
	return o.Promotion.Lineage.Supersedes(source.HistoryID()) || len(source) > 0 && slices.ContainsFunc(o.Fences, func(fence Fence) bool {
		return extractFenceID(fence.ParentID) == extractFenceID(source[len(source)-1].ID)
	})
}

// Watermark advances the readable prefix of a mirror. It is applied only if
// Previous is the committed watermark, Generation and the placement's Epoch are current and the origin has
// not forked. It also opens the placement's next segment, for which Mark may equal Previous.
type Watermark struct {
	Origin            string
	Generation, Epoch uint64
	Previous, Mark    event.Mark
	// shared is how far the marked events repeat the latest archive of Origin.
	shared event.Mark
	// unwatchedCount is described in mirror_progress.go. It needs format.V3.
	unwatchedCount api.Position
}
