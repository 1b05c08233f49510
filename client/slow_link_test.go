package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

func TestNodeIsNotSilentWhileALargeAppendArrives(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "site", echoAppend)
	// The upload would take 84 s, and ends with the first batch.
	require.NoError(t, realm.nodes[0].link.SetSettings(linkproxy.Settings{UploadMbitPerSecond: 0.1}))
	connection, err := grpc.NewClient(realm.members[0].GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	stream, err := pb.NewStoreClient(connection).AppendStream(t.Context())
	require.NoError(t, err)
	large := &pb.StreamAppend{Stream: "site/a", Events: []*pb.NewEvent{{Id: "1", Type: "T", Data: make([]byte, api.MaxEventBytes)}}}
	require.NoError(t, stream.Send(&pb.AppendBatch{Requests: []*pb.AppendRequest{{Appends: []*pb.StreamAppend{large}}}}))
	batch, err := stream.Recv()
	require.NoError(t, err)
	require.Empty(t, batch.Outcomes)
}
