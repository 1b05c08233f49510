package kurrentapi

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

// clockedBackend has a realm clock that differs from the system clock, and one stream with the given commit times.
type clockedBackend struct {
	service.Backend
	realmTime   time.Time
	commitTimes []time.Time
}

func (b clockedBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{Clock: api.ClockStatus{Time: b.realmTime}}, nil
}

func (b clockedBackend) ReadStream(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	page := api.StreamPage{LastVersion: api.Version(len(b.commitTimes) - 1)}
	if *request.From <= page.LastVersion {
		page.Events = []api.Event{{Time: b.commitTimes[*request.From]}}
	}
	return page, nil
}

func TestMaxAgeFollowsTheRealmClock(t *testing.T) {
	for _, offset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		realmTime := time.Now().Add(offset)
		backend := clockedBackend{realmTime: realmTime, commitTimes: []time.Time{realmTime.Add(-2 * time.Hour), realmTime.Add(-time.Minute)}}
		call := &readCall{streamsServer: streamsServer{backend: backend}, ctx: t.Context()}
		firstVisible, err := call.applyMetadata("hq/a", streamMetadata{MaxAgeSeconds: 3600})
		require.NoError(t, err)
		require.EqualValues(t, 1, firstVisible, offset)
	}
}
