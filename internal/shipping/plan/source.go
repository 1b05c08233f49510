package plan

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// Source is where a node copies a mirror from: a peer, a link, or
// nowhere if it is the zero value.
type Source struct {
	Peer string
	Link LinkID
	// Carrier is the node that has Link, unless that is this node.
	Carrier string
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
// The primary, or without one the node with the best offer, is the origin's receiver. It first copies what
// any peer has, so that no event crosses a link twice, and then takes the link.
// The other nodes follow it. Without a receiver, the longest copy spreads.
//
// A peer that does not hear this node probably gets no request from it either, so it is the last choice.
func (v *View) ChooseSource(origin Origin, current Source, failed []Source) Source {
	if !origin.Placement.Target().Nodes.Includes(v.Local.Node) {
		return Source{}
	}
	avoided := slices.Clip(failed)
	for _, peer := range listDeafPeers(v.Local.Node, v.Reports) {
		avoided = append(avoided, Source{Peer: peer})
	}
	source := v.chooseSourceExcept(origin, current, avoided)
	if source == (Source{}) && len(avoided) > len(failed) {
		return v.chooseSourceExcept(origin, current, failed)
	}
	return source
}

func (v *View) chooseSourceExcept(origin Origin, current Source, failed []Source) Source {
	offer := v.findBestOffer(origin.Realm)
	offered := offer.link.LinkReport != nil
	receiver, nodes := Source{}, origin.Placement.Target().Nodes
	switch {
	case len(nodes) > 0 && nodes[0] != v.Local.Node:
		receiver.Peer = nodes[0]
	case offered && offer.link.Node == v.Local.Node:
		receiver.Link = offer.link.LinkID
	case offered && len(nodes) > 0:
		receiver.Link, receiver.Carrier = offer.link.LinkID, offer.link.Node
	case offered:
		receiver.Peer = offer.link.Node
	}
	if slices.Contains(failed, receiver) {
		receiver = Source{}
	}
	if report := v.FindReport(receiver.Peer); report != nil && report.findCopy(origin).Receiving {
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
	best := emptyCopy
	nodes := origin.Placement.Target().Nodes
	for _, report := range v.Reports {
		// A node outside the copyset keeps nothing after the watermark.
		if local.End >= origin.Watermark.Position && !nodes.Includes(report.Node) {
			continue
		}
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

// FindOfferedEnd returns the end of the best offer of origin, or 0.
func (v *View) FindOfferedEnd(origin string) api.Position { return v.findBestOffer(origin).End }

const minBacklogEvents = 20_000

// HasBacklog reports whether this node is so far behind on origin that throughput matters more than latency.
func (v *View) HasBacklog(origin Origin) bool {
	return origin.Placement.Target().Nodes.Includes(v.Local.Node) &&
		max(v.findBestOffer(origin.Realm).End, origin.Watermark.Position) > v.Local.findCopy(origin).End+minBacklogEvents
}

// FindPrimary returns the reports of the primary of origin, or nil.
func (v *View) FindPrimary(origin string) (node *Report, mirror *MirrorReport) {
	if local := v.Local.FindMirror(origin); local != nil && len(local.Copyset) > 0 {
		if expected := v.FindReport(local.Copyset[0]); expected != nil {
			if candidate := expected.FindMirror(origin); candidate != nil && candidate.IsPrimary && candidate.Epoch >= local.Epoch {
				return expected, candidate
			}
		}
	}
	for _, report := range v.Reports {
		if candidate := report.FindMirror(origin); candidate != nil && candidate.IsPrimary && (mirror == nil || candidate.Epoch > mirror.Epoch) {
			node, mirror = report, candidate
		}
	}
	return node, mirror
}

// AwaitsIndex reports whether this node should copy the index of origin, because its primary is indexing a backlog.
func (v *View) AwaitsIndex(origin Origin) bool {
	if slices.Index(origin.Placement.Target().Nodes, v.Local.Node) <= 0 {
		return false
	}
	_, primary := v.FindPrimary(origin.Realm)
	return primary != nil && max(v.findBestOffer(origin.Realm).End, origin.Watermark.Position) > primary.IndexEnd+minBacklogEvents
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

// ClassifyFork decides on a chain mismatch with source at position. The parameter
// attempts counts the mismatches since the mirror or its watermark last changed.
//
// Bytes are discarded only if they contradict a committed watermark. Any others
// may be part of a report from which a watermark is being committed.
func (v *View) ClassifyFork(origin Origin, source Source, position api.Position, attempts int) ForkResponse {
	local := v.Local.findCopy(origin)
	sourceMatchesWatermark := source.IsLink()
	if report := v.FindReport(source.Peer); report != nil {
		verified := report.findCopy(origin).Verified
		if local.Verified < position && position <= verified {
			return ForkTruncate
		}
		// A peer that has only part of an append after the watermark discards it.
		sourceMatchesWatermark = verified == origin.Watermark.Position && position > verified && report.FindDurableEnd(origin) > verified
	}
	if local.Verified < origin.Watermark.Position || !sourceMatchesWatermark {
		return ForkRetry
	}
	if attempts >= forkAttempts || source.IsLink() && local.End == origin.Watermark.Position {
		return ForkCommit
	}
	return ForkRetry
}
