package store

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// AcceptBareVersions implements api.Maintenance.
func (s *Store) AcceptBareVersions(ctx context.Context, _ api.AcceptBareVersionsRequest) (api.BareVersionAcceptance, error) {
	acceptance := api.BareVersionAcceptance{Realm: s.config.Realm}
	var command []byte
	err := s.readOnce(ctx, false, func(view *machine.View) (err error) {
		command, acceptance.History, err = view.PlanBareVersionAcceptance()
		return err
	})
	if err != nil || command == nil {
		return acceptance, err
	}
	acceptance.IsNew = true
	return acceptance, s.commit(ctx, command)
}
