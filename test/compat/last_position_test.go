package compat_test

import (
	"errors"
	"io"
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth/login"
)

// The Java and .NET clients need this message, which the Go client does not expose.
func TestStreamReadEndsWithTheLastPosition(t *testing.T) {
	local, c := startSingleNode(t)
	lastLink := c.appendEvents("order-1", newEvents("A B C")...).Commit
	c.appendEvents("hidden", newEvents("A B")...)
	var metadata kurrentdb.StreamMetadata
	metadata.SetTruncateBefore(5)
	require.NoError(t, extractError(c.SetStreamMetadata(c.ctx, "hidden", kurrentdb.AppendToStreamOptions{}, metadata)))
	connection, err := login.Credentials{}.DialGRPC(local.Realm("hq").Endpoints()[0])
	require.NoError(t, err)
	defer connection.Close()
	readOneEvent := func(stream string, revision uint64, compatibility uint32) (messages []*streams.ReadResp) {
		call, err := streams.NewStreamsClient(connection).Read(c.ctx, &streams.ReadReq{Options: &streams.ReadReq_Options{
			StreamOption: &streams.ReadReq_Options_Stream{Stream: &streams.ReadReq_Options_StreamOptions{
				StreamIdentifier: &shared.StreamIdentifier{StreamName: []byte(stream)},
				RevisionOption:   &streams.ReadReq_Options_StreamOptions_Revision{Revision: revision},
			}},
			CountOption:   &streams.ReadReq_Options_Count{Count: 1},
			ControlOption: &streams.ReadReq_Options_ControlOption{Compatibility: compatibility},
		}})
		require.NoError(t, err)
		for {
			message, err := call.Recv()
			if errors.Is(err, io.EOF) {
				return messages
			}
			require.NoError(t, err)
			messages = append(messages, message)
		}
	}
	for _, read := range []struct {
		stream             string
		revision, expected uint64
		eventCount         int
	}{{"order-1", 0, 2, 1}, {"order-1", 3, 2, 0}, {"hidden", 0, 1, 0}, {"$ce-order", 0, lastLink, 1}, {"$et-C", lastLink + 1, lastLink, 0}} {
		messages := readOneEvent(read.stream, read.revision, 1)
		require.Len(t, messages, read.eventCount+1, "%+v", read)
		require.Equal(t, read.expected, messages[read.eventCount].GetLastStreamPosition(), "%+v", read)
		require.Len(t, readOneEvent(read.stream, read.revision, 0), read.eventCount)
	}
	for _, stream := range []string{"absent", "$ce-absent"} {
		messages := readOneEvent(stream, 0, 1)
		require.Len(t, messages, 1)
		require.NotNil(t, messages[0].GetStreamNotFound())
	}
}
