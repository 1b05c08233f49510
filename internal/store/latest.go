package store

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// ReadLatest implements api.LatestReader. A client's page that is longer than the default is background work.
func (s *Store) ReadLatest(ctx context.Context, request api.ReadLatestRequest) (page api.LatestPage, err error) {
	if err := machine.ResolveLatestRequest(&request); err != nil {
		return page, err
	}
	err = s.readStreams(ctx, request.StreamPrefix, request.Stale, func(view *machine.View) error {
		readPage := func() (byteCount int, err error) {
			err = budget.ReadRepeatablePage(ctx, request.Limit, func(limit budget.PageLimit) (_ int, err error) {
				page, err = view.ReadLatestWithin(request, limit.MaxBytes)
				byteCount = budget.CountEventBytes(page.Events)
				return byteCount, err
			}, func() { page = api.LatestPage{} })
			return byteCount, err
		}
		if budget.ClientFrom(ctx) != nil && request.Limit > api.DefaultPageEvents {
			return s.scheduler.Run(ctx, background.Replay, readPage)
		}
		_, err := readPage()
		return err
	})
	return page, err
}
