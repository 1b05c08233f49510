package traffic

import (
	"context"
	"encoding/base64"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// unaryStore calls one node without retries. It appends with the generated unary stub, which the Go client does not use.
type unaryStore struct {
	grpcStore
	connection    *grpc.ClientConn
	authorization string
}

func newUnaryStore(address string, user login.Settings, loaded login.Credentials) (store unaryStore, _ error) {
	transport, err := credentials.NewClientTLSFromFile(user.CA, "")
	if err != nil {
		return store, err
	}
	if store.Client, err = loaded.NewClient(client.Config{Endpoints: []string{address}, DisableDiscovery: true, RetryTimeout: -1}); err != nil {
		return store, err
	}
	store.authorization = "Basic " + base64.StdEncoding.EncodeToString([]byte(user.User+":"+user.Password))
	store.connection, err = grpc.NewClient(address, grpc.WithTransportCredentials(transport))
	return store, err
}

func (u unaryStore) Close() error { return errors.Join(u.Client.Close(), u.connection.Close()) }

func (u unaryStore) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	var batch pb.AppendBatch
	encoded, err := protoconv.EncodeAppend(nil, appends)
	if err := errors.Join(err, proto.Unmarshal(encoded, &batch)); err != nil {
		return nil, err
	}
	answer, err := pb.NewStoreClient(u.connection).Append(metadata.AppendToOutgoingContext(ctx, "authorization", u.authorization), batch.Requests[0])
	if refusal := protoconv.FromStatusError(err); refusal != nil {
		return nil, refusal
	} else if err != nil {
		return nil, api.AsError(err, api.CodeOutcomeUnknown)
	}
	results, err := protoconv.FromOutcome(&pb.AppendOutcome{Results: answer.Results})
	for index := range min(len(results), len(appends)) {
		results[index].Stream = appends[index].Stream
	}
	return results, err
}
