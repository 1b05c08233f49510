package plan

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// Report is the complete shipping state of one node. It is immutable once it is in a View.
type Report struct {
	Node      string
	BootEpoch uint64
	// AppliedIndex is a recent Raft index that the node has applied.
	AppliedIndex uint64
	// OwnEnd is a recent end of the own log, or 0 unless the node is confirmed.
	OwnEnd api.Position
	// HasQuorum is true if the node is confirmed and has recently known a leader.
	HasQuorum bool
	// CaughtUp is true once the node has held every mirror up to the watermarks that it found at boot.
	CaughtUp bool
	// Eligible is true if the node can carry a link without degrading it.
	Eligible bool
	// reachesMostVoters is true if the node has the reports of a majority of the voters, and lacks some others. It is not encoded.
	reachesMostVoters bool
	// canBeFallback is true if the node is not Eligible only because it exchanges no reports
	// with a majority, or cannot write some mirror. It is not encoded.
	canBeFallback bool
	// unwritableOrigins lists the mirrors whose writes have recently failed, and servesWritableOrigins
	// is true if nothing else keeps the node from being Eligible. Neither is encoded.
	unwritableOrigins     []string
	servesWritableOrigins bool
	// IsFull is true while the node cannot write its mirrors.
	IsFull bool
	// Unreachable lists the members whose reports the node lacks.
	Unreachable []string
	Pacing      PacingReport
	Load        LoadReport
	// AnnouncedChanges lists the members that this node is about to remove or promote, and
	// AdoptedChanges those in the Quorum.Changing of all its further watermark proposals.
	AnnouncedChanges, AdoptedChanges []string
	// Mirrors is sorted by Origin, and Links by LinkID.
	Mirrors []*MirrorReport
	Links   []*LinkReport
	// Without InheritMirrors and InheritLinks, which set the indexes, searches are linear.
	mirrorIndex mirrorIndex
	linkIndex   linkIndex
}

// MirrorReport describes a node's copy of the log of Origin.
type MirrorReport struct {
	Origin     string
	Generation uint64
	// End is the last position that the node can serve to a peer.
	End api.Position
	// Durable is the last append boundary that the node has synced.
	Durable event.Mark
	// Verified is the highest watermark that the copy is known to match. It is at most End.
	Verified api.Position
	// Receiving is true while the node takes Origin from a link.
	Receiving bool
	// Damaged is true while the copy has blocks that await repair.
	Damaged bool
	// LacksSegments is true while the node lacks a sealed segment that it must hold.
	LacksSegments bool
	// Epoch is the epoch of the placement in which Durable counts.
	Epoch uint64
	// IsPrimary and IsOutside give the node's role in the copyset of that epoch. IsOutside implies that all of the copy is verified.
	IsPrimary, IsOutside bool
	// IndexEnd is the last position that the primary has indexed.
	IndexEnd api.Position
	// BytesPerEvent is the stored size in the blocks of the last backlog, or 0. It is sent only with other changes.
	BytesPerEvent uint64
	// PartialBytes is what an interrupted transfer over a link has left of the block after position PartialAfter, or 0.
	PartialBytes uint64
	PartialAfter api.Position
	// Conflicts lists the links whose log has conflicted with the copy.
	Conflicts []LinkID
	// Copyset has the nodes of that epoch. It is not encoded.
	Copyset placement.Copyset
}

// LinkID identifies a link at one of its ends.
type LinkID struct {
	// Realm is the realm at the other end.
	Realm string
	// Dialed is true at the end that opened the link.
	Dialed bool
	// Serial is chosen by the dialing node, above that of every link it knows. Both
	// ends prefer the highest, so they agree on the link that replaces the others.
	Serial uint64
}

// LinkReport describes a link that a node carries.
type LinkReport struct {
	LinkID
	RemoteNode string
	// Format is the highest version that both realms had committed when the link was opened.
	Format format.Version
	// Open is true once the other end has sent its first Advertisement, unless its incarnation is fenced.
	Open bool
	// Fenced is true if a fence has ended the history of the other end.
	Fenced bool
	// Degraded is true if the node at either end is cut off from its realm's majority.
	Degraded bool
	// Suspect is true if the other end is late in answering.
	Suspect bool
	// History is the latest history of the other end's realm.
	History api.HistoryID
	// Unverified is true unless History is known to continue the mirror of Realm. Such a link is no route.
	Unverified bool
	// RejectsHistory is true if the other end mirrors another history of the local realm.
	RejectsHistory bool
	Offers         []Offer
	// offerIndexes has the index of each of many Offers by origin. Report.InheritLinks sets it.
	offerIndexes map[string]int
}

// Offer says that the other end of a link can serve the log of Origin.
type Offer struct {
	Origin string
	// End is the last position that it can serve.
	End api.Position
	// Distance is the count of links on its working route to Origin, including this
	// one. It is 0 without such a route, when End is not expected to grow.
	Distance int
	// Conflicts is set by the recipient if the offered log has conflicted with its mirror. Distance is then 0.
	Conflicts bool
}

// MirrorEnd is the end of a mirror or fork archive of Origin.
type MirrorEnd struct {
	// Name is Origin, except for a fork archive.
	Name, Origin string
	End          event.Mark
	// IsServed is true if the sender accepts a transfer of this log to the recipient.
	IsServed bool
}

// Advertisement is what each end of a link tells the other whenever it changes.
type Advertisement struct {
	HasQuorum bool
	// Incarnation is the ID of the current incarnation of the sender's realm.
	Incarnation string
	// Confirmed is the sender's watermark for the recipient's log, once it has verified the recipient's history.
	Confirmed api.Position
	// Archived is how far the sender has archived that log.
	Archived event.Mark
	// RelayedMirrors are the mirrors and fork archives that the sender has from the recipient. They are set with MirrorEnd, for a restore.
	RelayedMirrors []MirrorEnd
	// ReadsThroughUplink is true if the sender has deleted events that only another realm can supply.
	ReadsThroughUplink bool
	// MirrorEnd is that watermark until then, and IsMirrorFiltered describes that mirror. A restore uses them.
	MirrorEnd        api.Position
	IsMirrorFiltered bool
	// RejectsHistory is true if the sender mirrors another history of the recipient's realm.
	RejectsHistory bool
	Offers         []Offer
	// Contacts has the sender's last contact with each relayed origin.
	Contacts []Contact
	// Clock is a recent reading of the sender's realm clock. It is zero while the sender's system clocks disagree with that.
	Clock time.Time
	// Interval, unless 0, is the time between the further advertisements of both ends. Only the accepting end sets it. It needs format.V3.
	Interval time.Duration
	// IsStandbyLinked is true while the sender has a link to its standby, which therefore has not been promoted.
	IsStandbyLinked bool
}

// Contact is what was known about Realm when it was last heard from.
type Contact struct {
	Realm string
	Time  time.Time
	// End is the end of the log of Realm.
	End api.Position
	// Confirmed is the watermark of Realm for the local log. Only a link tells it.
	Confirmed api.Position
}

// Origin is the committed state of a mirrored realm.
type Origin struct {
	Realm      string
	Generation uint64
	Watermark  event.Mark
	Placement  placement.Placement
}

// findCopy returns the report on the current generation of origin, or that of an empty copy.
func (r *Report) findCopy(origin Origin) *MirrorReport {
	if mirror := r.FindMirror(origin.Realm); mirror != nil && mirror.Generation == origin.Generation {
		return mirror
	}
	return emptyCopy
}

var emptyCopy = &MirrorReport{}

// FindDurableEnd returns the last append boundary of origin that the node has synced, or 0.
func (r *Report) FindDurableEnd(origin Origin) api.Position {
	return r.findCopy(origin).Durable.Position
}

// findTargetCopy is findCopy if the node takes part in the current epoch of origin.
func (r *Report) findTargetCopy(origin Origin) *MirrorReport {
	if mirror := r.findCopy(origin); mirror.Epoch == origin.Placement.Epoch && !mirror.IsOutside {
		return mirror
	}
	return emptyCopy
}

// Holds reports whether the node durably holds its segments of all origins up to their watermarks.
func (r *Report) Holds(origins []Origin) bool {
	return !slices.ContainsFunc(origins, func(origin Origin) bool {
		mirror := r.findCopy(origin)
		return mirror.Generation != origin.Generation || mirror.Damaged || mirror.LacksSegments ||
			!mirror.IsOutside && min(mirror.Durable.Position, mirror.Verified) < origin.Watermark.Position
	})
}
