package readbudget_test

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kolvana/realmlog/internal/readbudget"
)

func TestListenerAcceptsUpToItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner, accepted := bufconn.Listen(1), make(chan net.Conn, 5)
		listener := readbudget.New(readbudget.DefaultCapacity).WrapListener(inner, 2)
		defer listener.Close()
		for range cap(accepted) {
			go func() { _, _ = inner.Dial() }()
		}
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				accepted <- connection
			}
		}()
		synctest.Wait()
		require.Len(t, accepted, 2)
		require.True(t, listener.IsNearlyFull())

		first := <-accepted
		_, _ = first.Close(), first.Close()
		synctest.Wait()
		require.Len(t, accepted, 2)
	})
}
