package auth

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/transport"
)

// connectNodes returns once both ends have completed a handshake.
func (f fixture) connectNodes(client, server *Authority) {
	accepted := make(chan struct{})
	endpoint := &transport.Endpoint{Local: server.config.Local, Security: server.NodeSecurity()}
	endpoint.Handle("test", func(context.Context, *transport.Conn) { close(accepted) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f, err)
	go func() { _ = endpoint.Serve(f.Context(), listener) }()
	dialer := &transport.Endpoint{Local: client.config.Local, Security: client.NodeSecurity()}
	conn, err := dialer.Dial(f.Context(), listener.Addr().String(), endpoint.Local, "test")
	require.NoError(f, err)
	<-accepted
	require.NoError(f, conn.Close())
}

func TestNodeWithAnOlderListTakesTheRevocationsOfItsPeer(t *testing.T) {
	for _, isClientOutdated := range []bool{true, false} {
		f := newFixture(t)
		stolen, path := f.issueCredentials("site", certs.KindNode, "stolen", time.Hour), filepath.Join(f.directory, certs.RevocationsFileName)
		olderList, err := os.ReadFile(path)
		require.NoError(t, err)
		f.revokeName("stolen")
		current := f.openNode("site", "current", "")
		require.NoError(t, os.WriteFile(path, olderList, 0o600))
		outdated := f.openNode("site", "replacement", "")
		session, release, err := outdated.Authenticate(t.Context(), stolen)
		require.NoError(t, err)
		if isClientOutdated {
			f.connectNodes(outdated, current)
		} else {
			f.connectNodes(current, outdated)
		}
		require.Error(t, session.Err())
		release()
		for _, node := range []*Authority{outdated, current} {
			require.NoError(t, node.Reload())
			_, _, err = node.Authenticate(t.Context(), stolen)
			require.ErrorContains(t, err, "is revoked")
		}
		require.Equal(t, current.NodeSecurity().RevocationDigest(), outdated.NodeSecurity().RevocationDigest())
	}
}

func TestRevocationsOfAnotherCAAreRefused(t *testing.T) {
	node, other := newFixture(t).openNode("site", "node", ""), newFixture(t).openNode("site", "node", "")
	require.ErrorContains(t, node.NodeSecurity().MergeRevocations(other.NodeSecurity().EncodeRevocations()), "not signed by the CA")
}
