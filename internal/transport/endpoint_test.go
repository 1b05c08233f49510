package transport

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandshakeChecksBothIdentitiesAndTheChannel(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &Endpoint{Local: Identity{Realm: "hq", Node: "hq-1"}}
	server.Handle("name", func(_ context.Context, conn *Conn) { _, _ = io.WriteString(conn, conn.Remote.Node) })
	served := make(chan error)
	go func() { served <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	address, peer := listener.Addr().String(), &Endpoint{Local: Identity{Realm: "hq", Node: "hq-2"}}

	conn, err := peer.Dial(t.Context(), address, Identity{Realm: "hq"}, "name")
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, server.Local, conn.Remote)
	reply, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, "hq-2", string(reply))

	_, err = peer.Dial(t.Context(), address, Identity{Realm: "hq", Node: "hq-3"}, "name")
	require.ErrorContains(t, err, `expected node "hq-3"`)
	_, err = peer.Dial(t.Context(), address, server.Local, "other")
	require.ErrorContains(t, err, `channel "other" is not served`)
	site := &Endpoint{Local: Identity{Realm: "site-01", Node: "hq-2"}}
	_, err = site.Dial(t.Context(), address, server.Local, "name")
	require.ErrorContains(t, err, `does not accept nodes of realm "site-01"`)
}
