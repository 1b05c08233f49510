// Package kurrentapi serves the KurrentDB gRPC protocol, so that its official
// clients can use a realm. docs/kurrentdb.md describes the mapping.
package kurrentapi

import (
	"context"
	"strconv"
	"sync/atomic"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/gossip"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/serverfeatures"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/server/service"
)

// Register adds the protocol's services for a node of realm to server.
func Register(server grpc.ServiceRegistrar, backend service.Backend, realm string) {
	streams.RegisterStreamsServer(server, streamsServer{backend: service.OmitPriority(backend), names: namespace(realm), cachedBase: new(atomic.Uint64)})
	gossip.RegisterGossipServer(server, gossipServer{backend: backend})
	serverfeatures.RegisterServerFeaturesServer(server, featuresServer{})
}

type streamsServer struct {
	streams.UnimplementedStreamsServer
	backend service.Backend
	names   namespace
	// cachedBase is the positionBase, or 0 until it has been read. It never changes in a process.
	cachedBase *atomic.Uint64
}

var errDeletion = status.Error(codes.Unimplemented, "realmlog does not delete streams: events are permanent")

func (streamsServer) Delete(context.Context, *streams.DeleteReq) (*streams.DeleteResp, error) {
	return nil, errDeletion
}

func (streamsServer) Tombstone(context.Context, *streams.TombstoneReq) (*streams.TombstoneResp, error) {
	return nil, errDeletion
}

// convertError returns the status of a call that ended with err, and sets the
// trailer by which clients classify it.
func convertError(stream grpc.ServerStream, err error) error {
	switch api.CodeOf(err) {
	case api.CodePermissionDenied:
		stream.SetTrailer(metadata.Pairs("exception", "access-denied"))
	case api.CodeTooLarge:
		stream.SetTrailer(metadata.Pairs("exception", "maximum-append-size-exceeded", "maximum-append-size", strconv.Itoa(api.MaxAppendBytes)))
	}
	return convertStatus(err)
}

// convertStatus returns nil or a gRPC status error.
func convertStatus(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	apiError := api.AsError(err, api.CodeUnavailable)
	if apiError.Code == api.CodeUnknownRealm {
		// Clients interpret NotFound as a stream without events.
		return status.Error(codes.FailedPrecondition, apiError.Error())
	}
	return protoconv.ToStatusError(apiError)
}
