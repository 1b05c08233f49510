package load

import (
	"context"
	"errors"
	"io"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
)

// kurrentDBPositionMask selects the part of a commit position that counts events.
const kurrentDBPositionMask = 1<<32 - 1

// NewKurrentDBDriver returns a Driver that appends to one stream at a time with the KurrentDB protocol, and
// reads through reader. The realm must have no mirrors, so that its merged order gives the positions.
func NewKurrentDBDriver(connection *grpc.ClientConn, reader Driver) Driver {
	return kurrentDBDriver{Driver: reader, stub: streams.NewStreamsClient(connection)}
}

type kurrentDBDriver struct {
	Driver
	stub streams.StreamsClient
}

func (d kurrentDBDriver) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	request := appends[0]
	answer, err := d.sendAppend(ctx, request)
	if err != nil {
		return nil, api.AsError(err, api.CodeOutcomeUnknown)
	}
	success := answer.GetSuccess()
	if success == nil {
		return nil, api.Errorf(api.CodeWrongExpectedVersion, "%v", answer)
	}
	lastVersion := api.Version(success.GetCurrentRevision())
	return []api.AppendResult{{
		Stream: request.Stream, FirstVersion: lastVersion - api.Version(len(request.Events)-1), LastVersion: lastVersion,
		Position: api.Position(success.GetPosition().GetCommitPosition() & kurrentDBPositionMask),
	}}, nil
}

func (d kurrentDBDriver) sendAppend(ctx context.Context, request api.StreamAppend) (*streams.AppendResp, error) {
	call, err := d.stub.Append(ctx)
	if err != nil {
		return nil, err
	}
	err = call.Send(&streams.AppendReq{Content: &streams.AppendReq_Options_{Options: newKurrentDBOptions(request)}})
	for index := 0; index < len(request.Events) && err == nil; index++ {
		event, contentType := request.Events[index], "application/json"
		if event.Binary {
			contentType = "application/octet-stream"
		}
		err = call.Send(&streams.AppendReq{Content: &streams.AppendReq_ProposedMessage_{ProposedMessage: &streams.AppendReq_ProposedMessage{
			Id:   &shared.UUID{Value: &shared.UUID_String_{String_: event.ID}},
			Data: event.Data, CustomMetadata: event.Metadata, Metadata: map[string]string{"type": event.Type, "content-type": contentType},
		}}})
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return call.CloseAndRecv()
}

func newKurrentDBOptions(request api.StreamAppend) *streams.AppendReq_Options {
	_, name := api.SplitStream(request.Stream)
	options := &streams.AppendReq_Options{StreamIdentifier: &shared.StreamIdentifier{StreamName: []byte(name)}}
	switch request.ExpectedVersion {
	case api.AnyVersion:
		options.ExpectedStreamRevision = &streams.AppendReq_Options_Any{Any: &shared.Empty{}}
	case api.NoStream:
		options.ExpectedStreamRevision = &streams.AppendReq_Options_NoStream{NoStream: &shared.Empty{}}
	default:
		options.ExpectedStreamRevision = &streams.AppendReq_Options_Revision{Revision: uint64(request.ExpectedVersion)}
	}
	return options
}
