package login

import (
	"context"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// DialGRPC returns a gRPC connection with default settings to one node.
func (c Credentials) DialGRPC(address string) (*grpc.ClientConn, error) {
	if c.tlsConfig == nil {
		return grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	}
	request, metadata := http.Request{Header: http.Header{}}, callMetadata{}
	c.setAuthorization(&request)
	if authorization := request.Header.Get("Authorization"); authorization != "" {
		metadata["authorization"] = authorization
	}
	return grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(c.tlsConfig)), grpc.WithPerRPCCredentials(metadata))
}

// callMetadata implements credentials.PerRPCCredentials.
type callMetadata map[string]string

func (m callMetadata) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return m, nil
}

func (callMetadata) RequireTransportSecurity() bool { return true }
