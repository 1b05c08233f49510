package client

import (
	"context"
	"sync/atomic"

	"github.com/kolvana/realmlog/internal/protoconv"
)

// expectedRealm names the client's realm in each call, because gRPC reconnects unnoticed to a node that a promotion has given another one.
type expectedRealm struct {
	headers atomic.Pointer[map[string]string]
}

func (e *expectedRealm) setOnce(realm string) {
	if e.headers.Load() == nil {
		e.headers.Store(&map[string]string{protoconv.RealmHeader: realm})
	}
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (e *expectedRealm) GetRequestMetadata(context.Context, ...string) (headers map[string]string, _ error) {
	if stored := e.headers.Load(); stored != nil {
		headers = *stored
	}
	return headers, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (*expectedRealm) RequireTransportSecurity() bool { return false }
