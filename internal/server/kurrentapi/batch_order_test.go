package kurrentapi

import (
	"context"
	"io"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
	"github.com/kolvana/realmlog/internal/server/service"
)

// reorderingBackend takes the less time for an append, the higher its expected version is.
type reorderingBackend struct {
	service.Backend
	completed chan string
}

func (b reorderingBackend) AppendAsync(_ context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	part := requests[0].Appends[0]
	time.AfterFunc(time.Duration(10-part.ExpectedVersion)*time.Millisecond, func() {
		b.completed <- part.Stream + "@" + strconv.Itoa(int(part.ExpectedVersion))
		done(0, nil, api.Errorf(api.CodeStreamSealed, "injected"))
	})
}

// listedBatchCall sends one append to each of names, with its index as the expected version.
type listedBatchCall struct {
	streams.Streams_BatchAppendServer
	names     []string
	sentCount int
}

func (*listedBatchCall) Context() context.Context { return context.Background() }

func (*listedBatchCall) Send(*streams.BatchAppendResp) error { return nil }

func (c *listedBatchCall) RecvMsg(message any) error {
	if c.sentCount == len(c.names) {
		return io.EOF
	}
	proto.Merge(message.(grpcapi.ContinuedMessage).Message.(protoconv.BoundedMessage).Message.(proto.Message), &streams.BatchAppendReq{
		CorrelationId: &shared.UUID{Value: &shared.UUID_String_{String_: strconv.Itoa(c.sentCount)}}, IsFinal: true,
		Options: &streams.BatchAppendReq_Options{
			StreamIdentifier:       &shared.StreamIdentifier{StreamName: []byte(c.names[c.sentCount])},
			ExpectedStreamPosition: &streams.BatchAppendReq_Options_StreamPosition{StreamPosition: uint64(c.sentCount)},
		},
	})
	c.sentCount++
	return nil
}

func TestBatchAppendsToAnotherRealmKeepTheOrderOfTheirStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := &listedBatchCall{names: []string{"@site/a", "@site/a", "@site/a", "@site/b", "local"}}
		backend := reorderingBackend{completed: make(chan string, len(call.names))}
		require.NoError(t, streamsServer{backend: backend, names: "hq"}.BatchAppend(call))
		for _, expected := range []string{"hq/local@4", "site/b@3", "site/a@0", "site/a@1", "site/a@2"} {
			require.Equal(t, expected, <-backend.completed)
		}
	})
}
