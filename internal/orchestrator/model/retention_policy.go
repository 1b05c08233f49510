package model

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/retention"
)

// RetentionPolicy is the retention.Policy of the build streams.
type RetentionPolicy struct{}

// StreamPrefix implements retention.Policy.
func (RetentionPolicy) StreamPrefix(realm string) string { return StreamPrefix(realm) }

// SplitSerial implements retention.Policy.
func (RetentionPolicy) SplitSerial(stream string) (anchor, series string, number uint64) {
	return SplitSerial(stream)
}

// NewSelector implements retention.Policy.
func (RetentionPolicy) NewSelector(deletion retention.Deletion) (retention.Selector, error) {
	selector := &Retention{Deletion: deletion}
	return selector, selector.LoadFold(deletion.Realm, deletion.PreviousState)
}

// Position implements retention.Selector.
func (r *Retention) Position() api.Position { return r.Fold.State.Position }
