package access

import (
	"context"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Actions says which changes of one realm's builds a principal may request.
type Actions struct {
	Want        bool `json:"want"`
	Backfill    bool `json:"backfill"`
	Taint       bool `json:"taint"`
	CancelRun   bool `json:"cancel_run"`
	DrainWorker bool `json:"drain_worker"`
}

// ListActions returns what NewBuilds of the realm local permits to the principal of ctx in owner, which may be a realm pattern.
func ListActions(ctx context.Context, local, owner string) Actions {
	b := builds{realm: local}
	return Actions{
		Want:        b.requireRequest(ctx, auth.RoleAppend, model.KindWant, owner) == nil,
		Backfill:    b.requireRequest(ctx, auth.RoleAppend, model.KindBackfill, owner) == nil,
		Taint:       b.requireRequest(ctx, auth.RoleAdmin, model.KindTaint, owner) == nil,
		CancelRun:   b.requireCommand(ctx, model.KindRun, owner+"/") == nil,
		DrainWorker: b.requireCommand(ctx, model.KindWorker, owner+"/") == nil,
	}
}
