package plan

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// Source is where a node copies a mirror from: a peer, one of its own links, or
// nowhere if it is the zero value.
type Source struct {
	Peer string
	Link LinkID
}

// IsLink reports whether the source is in another realm.
func (s Source) IsLink() bool { return s.Link.Realm != "" }

func (s Source) String() string {
	if s.IsLink() {
		return "realm " + s.Link.Realm
	}
	return "node " + s.Peer
}

// ChooseSource returns where this node should copy origin from. The parameter
// current is its present source, and failed lists those that failed recently.
//
// The node with the best offer is the origin's receiver. It first copies what
// any peer has, so that no event crosses a link twice, and then takes the link.
// The other nodes follow it. Without a receiver, the longest copy spreads.
func (v *View) ChooseSource(origin Origin, current Source, failed []Source) Source {
	offer, offered := v.bestOffers[origin.Realm]
	receiver := Source{}
	switch {
	case offered && offer.link.Node == v.Local.Node:
		receiver.Link = offer.link.LinkID
	case offered:
		receiver.Peer = offer.link.Node
	}
	if slices.Contains(failed, receiver) {
		receiver = Source{}
	}
	if receiver.Peer != "" && v.FindReport(receiver.Peer).findCopy(origin).Receiving {
		return receiver
	}
	if peer := v.chooseLongerCopy(origin, current, failed); peer != "" {
		return Source{Peer: peer}
	}
	if receiver.IsLink() {
		return receiver
	}
	// The current peer may be following a receiver that this node cannot reach.
	if v.FindReport(current.Peer) != nil && !slices.Contains(failed, current) {
		return current
	}
	return Source{}
}

// chooseLongerCopy returns a peer that has more of origin than this node, or "".
func (v *View) chooseLongerCopy(origin Origin, current Source, failed []Source) (peer string) {
	local := v.Local.findCopy(origin)
	var best MirrorReport
	for _, report := range v.Reports {
		mirror := report.findCopy(origin)
		if mirror.End <= local.End || slices.Contains(failed, Source{Peer: report.Node}) {
			continue
		}
		if peer == "" || cmp.Or(
			compareBools(mirror.Verified > local.End, best.Verified > local.End),
			compareBools(report.Node == current.Peer, peer == current.Peer),
			cmp.Compare(mirror.End, best.End),
		) > 0 {
			peer, best = report.Node, mirror
		}
	}
	return peer
}

// HasBacklog reports whether this node is so far behind on origin that throughput matters more than latency.
func (v *View) HasBacklog(origin Origin) bool {
	const minBacklogEvents = 20_000
	return max(v.bestOffers[origin.Realm].End, origin.Watermark.Position) > v.Local.findCopy(origin).End+minBacklogEvents
}

// ForkResponse is what a node does when its source has another history than its mirror.
type ForkResponse int

// Responses to a chain mismatch.
const (
	// ForkRetry changes nothing: either side may be the one that contradicts the watermark.
	ForkRetry ForkResponse = iota
	// ForkTruncate discards the unverified end of the mirror, which contradicts a watermark.
	ForkTruncate
	// ForkCommit stops the origin and raises the alarm.
	ForkCommit
)

// forkAttempts gives the end of the mirror time to become a watermark before the origin stops.
const forkAttempts = 4

// JudgeFork decides on a chain mismatch with source at position. The parameter
// attempts counts the mismatches since the mirror or its watermark last changed.
//
// Bytes are discarded only if they contradict a committed watermark. Any others
// may be part of a report from which a watermark is being committed.
func (v *View) JudgeFork(origin Origin, source Source, position api.Position, attempts int) ForkResponse {
	local := v.Local.findCopy(origin)
	sourceMatchesWatermark := source.IsLink()
	if report := v.FindReport(source.Peer); report != nil {
		verified := report.findCopy(origin).Verified
		if local.Verified < position && position <= verified {
			return ForkTruncate
		}
		sourceMatchesWatermark = verified == origin.Watermark.Position && position > verified
	}
	if local.Verified < origin.Watermark.Position || !sourceMatchesWatermark {
		return ForkRetry
	}
	if attempts >= forkAttempts || source.IsLink() && local.End == origin.Watermark.Position {
		return ForkCommit
	}
	return ForkRetry
}
