// Package export decides which events of a realm's log another realm receives, and makes
// the filtered copy. It uses no network. It reads no clock, and starts no goroutine except after
// Planner.EnableBackgroundSteps.
//
// A filtered copy has the positions of its origin. The sender replaces hidden events by
// their count (filter.go), and the receiver stores a placeholder for each (sink.go).
//
// The copy must be the same whichever node or relay sends it. So it depends on the origin's
// log alone, where the leader records its decisions (planner.go):
//
//	ORIGIN/$exports                 the rules, from the leader's configuration
//	ORIGIN/$exports/REALM/ID        the selections for one subscriber: a realm, from one init or restore to the next
//	ORIGIN/$grants/REALM/ID/HASH    one event that adds a job, a partition or an output to all later selections
//	ORIGIN/$reserved                positions for events that are sent late
//	SERVER/$subscribers/ORIGIN      requests for a first selection, by the origin's nodes or by a relay
//
// A subscriber's first selection applies from position 1, because it has received nothing
// under another one. The index finds its earlier events (candidates.go). A later selection applies from its own position.
//
// A stream that a later selection adds may have earlier events, whose positions hold
// placeholders by then. A backfill (backfill.go) sends those events in reserved positions.
// The receiver keeps an event only if it is the next version of its stream, so each
// stream is a prefix at all times, whatever is sent early or twice. A tombstone
// (gap_rounds.go) takes the version of an event that the origin has lost.
package export
