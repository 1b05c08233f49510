package model

import (
	"crypto/sha256"
	"encoding/hex"
	"time"

	"github.com/kolvana/realmlog/api"
)

// TickTrace names the tick that has caused a want or a run. The wants for inputs inherit it, also in other realms,
// and so does a rebuild. So after a clock error, a TickRange selects what was built early without any other record.
type TickTrace struct {
	// Source is empty for a tick of the local realm, and otherwise a result of ChainTickSource.
	Source string `json:"source,omitempty"`
	// Position is in the log of the tick's realm. It follows every event that its scheduler had seen.
	Position api.Position `json:"position"`
	Time     time.Time    `json:"time"`
}

// TickRange selects the traces with Source, with a position after After up to End, and with a time after AfterTime up
// to EndTime. A zero EndTime is no limit.
type TickRange struct {
	Source    string       `json:"source,omitempty"`
	After     api.Position `json:"after"`
	End       api.Position `json:"end"`
	AfterTime time.Time    `json:"after_time"`
	EndTime   time.Time    `json:"end_time,omitzero"`
}

// ChainTickSource returns the Source that a realm records for one that it has received from sender.
// It starts with sender, so a realm's range reaches only what that realm has requested.
func ChainTickSource(sender, source string) string { return sender + ":" + digestTickSource(source) }

func digestTickSource(source string) string {
	digest := sha256.Sum256([]byte(source))
	return hex.EncodeToString(digest[:8])
}

// SentBy returns t as the recipient of a message of sender records it. It accepts nil.
func (t *TickTrace) SentBy(sender string) *TickTrace {
	if t == nil {
		return nil
	}
	received := *t
	received.Source = ChainTickSource(sender, t.Source)
	return &received
}

// SentBy is TickTrace.SentBy for a range.
func (r *TickRange) SentBy(sender string) *TickRange {
	if r == nil {
		return nil
	}
	received := *r
	received.Source = ChainTickSource(sender, r.Source)
	return &received
}

// Includes accepts nil for r and for tick.
func (r *TickRange) Includes(tick *TickTrace) bool {
	return r != nil && tick != nil && tick.Source == r.Source && r.After < tick.Position && tick.Position <= r.End &&
		tick.Time.After(r.AfterTime) && (r.EndTime.IsZero() || !tick.Time.After(r.EndTime))
}

// NamesRun reports whether the Ticks of the taint of the realm local include the run of owner with the PartitionBuilding record start.
func (t *Taint) NamesRun(local, owner string, start PartitionHead) bool {
	if owner != local {
		return t.FindOwner(local) == owner && t.Ticks.SentBy(local).Includes(start.Tick)
	}
	// A rebuild that the taint has requested has the same trace.
	return t.FindOwner(local) == local && t.Ticks.Includes(start.Tick) && (t.NoRebuild || start.Position < t.Position)
}

// TypeTickRequestSent has no fields. Earlier releases skip it.
const TypeTickRequestSent = "TickRequestSent"

// NameTickRequestsPrefix returns the prefix, which the name of another realm completes, of the streams that have one
// TickRequestSent event for each want with source that realm has sent there. Retention keeps the last one.
func NameTickRequestsPrefix(realm, source string) string {
	return KindScheduler.Stream(realm, "ticks/"+digestTickSource(source)+"/")
}
