package api_test

import (
	"context"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// intermittentStore has five events, the last of which seals their stream. It
// returns them one per page and fails every second read with failure, if set.
type intermittentStore struct {
	api.Store
	failure   error
	readCount int
}

func (s *intermittentStore) injectFailure() error {
	if s.readCount++; s.readCount%2 == 0 {
		return s.failure
	}
	return nil
}

func (s *intermittentStore) ReadStream(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	return api.StreamPage{Events: []api.Event{{Version: min(request.ResolveFrom(), 4)}}, LastVersion: 4, Sealed: true}, s.injectFailure()
}

func (s *intermittentStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.After == 5 {
		<-ctx.Done()
		return api.EventPage{}, ctx.Err()
	}
	return api.EventPage{Events: []api.Event{{Version: api.Version(request.After)}}, Cursor: request.After + 1, End: request.After == 4}, s.injectFailure()
}

func collectVersions(events iter.Seq2[api.Event, error]) (versions []api.Version, err error) {
	for event, err := range events {
		if err != nil {
			return versions, err
		}
		versions = append(versions, event.Version)
	}
	return versions, nil
}

func TestSubscriptionsRetryTransientErrorsWithoutGapOrRepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		store := &intermittentStore{failure: api.Errorf(api.CodeUnavailable, "no leader")}
		versions, err := collectVersions(api.SubscribeStream(ctx, store, api.ReadStreamRequest{From: new(api.Version(1))}))
		require.NoError(t, err, "the seal ends the subscription")
		require.Equal(t, []api.Version{1, 2, 3, 4}, versions)

		versions, err = collectVersions(api.SubscribeEvents(ctx, store, api.ReadEventsRequest{}))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, []api.Version{0, 1, 2, 3, 4}, versions)
	})
}

func TestSubscriptionEndsWithPermanentError(t *testing.T) {
	store := &intermittentStore{failure: api.Errorf(api.CodePermissionDenied, "revoked")}
	versions, err := collectVersions(api.SubscribeEvents(t.Context(), store, api.ReadEventsRequest{}))
	require.Equal(t, store.failure, err)
	require.Equal(t, []api.Version{0}, versions)
}

func TestReadsWithoutWaitStopAtEitherEnd(t *testing.T) {
	versions, err := collectVersions(api.ReplayEvents(t.Context(), &intermittentStore{}, api.ReadEventsRequest{After: 3}))
	require.NoError(t, err)
	require.Equal(t, []api.Version{3, 4}, versions)

	versions, err = collectVersions(api.ReadStreamEvents(t.Context(), &intermittentStore{}, api.ReadStreamRequest{Backward: true}))
	require.NoError(t, err)
	require.Equal(t, []api.Version{4, 3, 2, 1, 0}, versions)
}
