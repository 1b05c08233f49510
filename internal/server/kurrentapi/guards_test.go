package kurrentapi

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/server/service"
)

func TestCompiledPatternsAreBoundedAndCharged(t *testing.T) {
	reservation := budget.New(budget.DefaultCapacity).NewReservation(budget.Call, "client")
	compile := func(pattern string) api.Code {
		_, err := compilePattern(pattern, reservation)
		return api.CodeOf(err)
	}
	for _, pattern := range []string{`^[^$].*`, `^\pL{1,255}$`, `^(?!\$)`, strings.Repeat("a", maxPatternBytes)} {
		require.Empty(t, compile(pattern), pattern)
	}
	require.Equal(t, api.CodeInvalidArgument, compile("(?:"+strings.Repeat("abcdefghij", 300)+"){1000}"))
	require.Equal(t, api.CodeInvalidArgument, compile(strings.Repeat("((", 10)+"a"+strings.Repeat("){0}){1000}", 10)))
	for count := 0; compile("(?:abcdefghij){1000}") != api.CodeOverloaded; count++ {
		require.Less(t, count, 100)
	}
}

// fullBackend is a node in the given state whose disk is full.
type fullBackend struct {
	service.Backend
	state api.NodeState
}

func (fullBackend) Append(context.Context, ...api.StreamAppend) ([]api.AppendResult, error) {
	return nil, api.Errorf(api.CodeDiskFull, "injected")
}

func (b fullBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{State: b.state}, nil
}

// emptyAppendCall is an append without events.
type emptyAppendCall struct {
	streams.Streams_AppendServer
	stream         string
	hasSentOptions bool
}

func (*emptyAppendCall) Context() context.Context { return context.Background() }

func (c *emptyAppendCall) Recv() (*streams.AppendReq, error) {
	if c.hasSentOptions {
		return nil, io.EOF
	}
	c.hasSentOptions = true
	return &streams.AppendReq{Content: &streams.AppendReq_Options_{Options: &streams.AppendReq_Options{
		StreamIdentifier: &shared.StreamIdentifier{StreamName: []byte(c.stream)}, ExpectedStreamRevision: &streams.AppendReq_Options_Any{},
	}}}, nil
}

func TestFullFollowerMakesClientsSelectAnotherNode(t *testing.T) {
	for state, expected := range map[api.NodeState]codes.Code{api.StateFollower: codes.Unavailable, api.StateLeader: codes.ResourceExhausted} {
		err := streamsServer{backend: fullBackend{state: state}, names: "site"}.Append(&emptyAppendCall{stream: "sensor"})
		require.Equal(t, expected, status.Code(err))
		require.ErrorContains(t, err, "disk_full")
		err = streamsServer{backend: fullBackend{state: state}, names: "site"}.Append(&emptyAppendCall{stream: "@hq/sensor"})
		require.Equal(t, codes.ResourceExhausted, status.Code(err), "no other node helps if the owner's disks are full")
	}
}
