package budget_test

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/kolvana/realmlog/internal/budget"
)

func TestFullListenerWaitsBrieflyAndThenRefusesConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner, accepted := bufconn.Listen(1), make(chan net.Conn, 5)
		listener := budget.New(budget.DefaultCapacity).WrapListener(inner, 2)
		defer listener.Close()
		readErrors := make(chan error, cap(accepted)+1)
		connect := func() {
			connection, err := inner.Dial()
			if err == nil {
				context.AfterFunc(t.Context(), func() { _ = connection.Close() })
				_, err = connection.Read(make([]byte, 1))
			}
			readErrors <- err
		}
		for range cap(accepted) {
			go connect()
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
		require.Len(t, readErrors, 1)

		startedAt := time.Now()
		for range 3 {
			require.ErrorIs(t, <-readErrors, io.EOF)
		}
		require.Equal(t, 250*time.Millisecond, time.Since(startedAt))

		require.NoError(t, (<-accepted).Close())
		go connect()
		synctest.Wait()
		require.Len(t, accepted, 2)
	})
}
