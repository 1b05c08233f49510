package kurrentapi

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

// stoppedMirrorBackend is a node with a full disk. Its own mirror, which serves stale reads, ends before version 1 of each stream.
type stoppedMirrorBackend struct {
	service.Backend
	metadata string
}

func (stoppedMirrorBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{Clock: api.ClockStatus{Time: time.Unix(10, 0)}}, nil
}

// ReadStream has the versions 0 to 9, each committed that many seconds after 1970.
func (b stoppedMirrorBackend) ReadStream(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if isMetadataStream(request.Stream) {
		return api.StreamPage{Events: []api.Event{{NewEvent: api.NewEvent{Data: []byte(b.metadata)}}}}, nil
	}
	page := api.StreamPage{LastVersion: 9}
	if request.Stale {
		page.LastVersion = 0
	}
	if from := request.ResolveFrom(); from <= page.LastVersion {
		page.Events = []api.Event{{Time: time.Unix(int64(from), 0)}}
	}
	return page, nil
}

func TestReadOfAMirroredStreamDoesNotUseTheLocalMirrorOfAFullNode(t *testing.T) {
	for metadata, expected := range map[string]api.Version{`{}`: 0, `{"$maxCount": 2}`: 8, `{"$maxAge": 3}`: 7} {
		call := &readCall{streamsServer: streamsServer{backend: stoppedMirrorBackend{metadata: metadata}, names: "site"}, ctx: t.Context()}
		request := api.ReadStreamRequest{Stream: "hq/prices"}
		firstVisible, err := call.findFirstVisible(&request)
		require.NoError(t, err)
		require.Equal(t, expected, firstVisible, metadata)
		require.False(t, request.Stale)
	}
}
