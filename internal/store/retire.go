package store

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// RetireRealm implements api.Maintenance.
func (s *Store) RetireRealm(ctx context.Context, request api.RetireRequest) (api.Retirement, error) {
	retirement := api.Retirement{Realm: request.Realm, Retired: !request.Undo}
	if roles := s.config.Roles; s.config.Realm == roles.Standby {
		return retirement, api.Errorf(api.CodeFailedPrecondition, "a standby copies the retirements of its primary; send the request to realm %q", roles.Primary)
	}
	err := s.readOnce(ctx, false, func(view *machine.View) error {
		origin, isMirrored := view.Origin(request.Realm)
		if !isMirrored && !s.machine.IsDeclared(request.Realm) {
			return api.Errorf(api.CodeUnknownRealm, "realm %.80q is not mirrored here; `realmlog status` lists the mirrors", request.Realm)
		}
		retirement.Position = origin.Watermark.Position
		return nil
	})
	if err == nil {
		err = s.commit(ctx, machine.EncodeRetirement(request.Realm, retirement.Retired))
	}
	return retirement, err
}
