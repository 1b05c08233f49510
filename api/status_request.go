package api

import "context"

// StatusRequest selects the other realms that a Status describes in Mirrors, Links and Storage.Logs. The zero value selects all.
type StatusRequest struct {
	// Brief selects none, and omits Placement.
	Brief bool `json:"brief"`
	// Realms, unless it is empty, has names or patterns of path.Match.
	Realms []string `json:"realms"`
	// After is the Status.NextAfter of the previous page.
	After string `json:"after"`
	// Limit bounds the count of realms, unless it is 0.
	Limit int `json:"limit"`
	// Health says how much of each MirrorStatus.Health is set.
	Health HealthDetail `json:"health"`
}

// HealthDetail selects a part of a RealmHealth. The zero value selects all of it.
type HealthDetail string

// Health details. HealthSummary omits RealmHealth.Nodes, which is most of a Status. HealthOmitted also omits Status.Placement.
const (
	HealthFull    HealthDetail = "full"
	HealthSummary HealthDetail = "summary"
	HealthOmitted HealthDetail = "none"
)

// maxStatusPatterns bounds the work of a request, which needs no grant.
const maxStatusPatterns = 100

// Validate returns an *Error with CodeInvalidArgument, or nil.
func (r *StatusRequest) Validate() error {
	switch {
	case r.Limit < 0:
		return Errorf(CodeInvalidArgument, "limit %d must not be negative", r.Limit)
	case r.Health != "" && r.Health != HealthFull && r.Health != HealthSummary && r.Health != HealthOmitted:
		return Errorf(CodeInvalidArgument, "health %.40q must be %s, %s or %s", r.Health, HealthFull, HealthSummary, HealthOmitted)
	case len(r.Realms) > maxStatusPatterns:
		return Errorf(CodeInvalidArgument, "the request has %d realms; the limit is %d", len(r.Realms), maxStatusPatterns)
	}
	for _, pattern := range r.Realms {
		if err := ValidateText("realm", pattern, MaxRealmBytes); err != nil {
			return err
		}
	}
	if err := ValidateRealmPatterns(r.Realms); err != nil {
		return Errorf(CodeInvalidArgument, "invalid realm: %v", err)
	}
	return nil
}

// SelectsRealm reports whether realm is on this page or a later one.
func (r *StatusRequest) SelectsRealm(realm string) bool {
	return !r.Brief && realm > r.After && (len(r.Realms) == 0 || MatchRealm(r.Realms, realm))
}

// StatusReader is a Store that can describe only some of the other realms.
type StatusReader interface {
	ReadStatus(ctx context.Context, request StatusRequest) (Status, error)
}

// ReadStatus returns at least what request selects. A store that is no StatusReader, and a node of format version 2, return more.
func ReadStatus(ctx context.Context, store Store, request StatusRequest) (Status, error) {
	if reader, isReader := store.(StatusReader); isReader {
		return reader.ReadStatus(ctx, request)
	}
	return store.Status(ctx)
}
