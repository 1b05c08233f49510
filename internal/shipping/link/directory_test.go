package link

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// countingHandler counts the bytes of transfers.
type countingHandler struct {
	Handler
	transferredBytes atomic.Int64
}

func (*countingHandler) Advertise(*Link) plan.Advertisement { return plan.Advertisement{} }

func (*countingHandler) HandleChange(*Link) {}

func (h *countingHandler) ServeTransfer(_ context.Context, _ *Link, stream *mux.Stream) {
	for buffer := make([]byte, 1<<10); ; {
		count, err := stream.Read(buffer)
		if h.transferredBytes.Add(int64(count)); err != nil {
			return
		}
	}
}

// startLinks returns both ends of a running link, and the handler of the dialing end.
func startLinks(t *testing.T, dialerExchange, acceptorExchange DirectoryExchange) (dialer, acceptor *Link, handler *countingHandler) {
	var dialed, accepted [plan.ConnectionCount]*transport.Conn
	for index := range dialed {
		first, second := net.Pipe()
		dialed[index], accepted[index] = &transport.Conn{Conn: first}, &transport.Conn{Conn: second}
	}
	negotiated := negotiation{Format: format.V3}
	dialer, acceptor, handler = newLink(dialed, negotiated, true, 1), newLink(accepted, negotiated, false, 1), new(countingHandler)
	dialer.ExchangeDirectory, acceptor.ExchangeDirectory = dialerExchange, acceptorExchange
	go dialer.Run(t.Context(), handler) //nolint:errcheck // The test ends it.
	for _, conn := range accepted {
		_, err := readGreeting(conn)
		require.NoError(t, err)
	}
	go acceptor.Run(t.Context(), new(countingHandler)) //nolint:errcheck // The test ends it.
	time.Sleep(time.Second)
	return dialer, acceptor, handler
}

func awaitAnswer(_ context.Context, _ transport.Identity, stream *mux.Stream, onSynchronized func()) error {
	for {
		if _, err := stream.ReadMessage(1); err != nil {
			return err
		}
		onSynchronized()
	}
}

func TestDialingEndServesNothingBeforeItHasTheRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		steps := make(chan struct{})
		dialer, acceptor, handler := startLinks(t, awaitAnswer, func(_ context.Context, _ transport.Identity, stream *mux.Stream, _ func()) error {
			<-steps
			err := stream.WriteMessage(nil)
			<-steps
			return errors.Join(err, errors.New("a malformed message"))
		})
		defer close(steps)
		transfer, err := acceptor.OpenTransfer()
		require.NoError(t, err)
		_, err = transfer.Write([]byte("event"))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Nil(t, dialer.Advertisement())
		require.Zero(t, handler.transferredBytes.Load())

		steps <- struct{}{}
		time.Sleep(time.Second)
		require.NotNil(t, dialer.Advertisement())
		require.NotZero(t, handler.transferredBytes.Load())

		steps <- struct{}{}
		time.Sleep(time.Second)
		require.True(t, dialer.IsRetired(), "a link without its exchange would miss later revocations")
	})
}

func TestSendLimitChangesOnAnOpenLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialer, acceptor, _ := startLinks(t, awaitAnswer, nil)
		require.NotNil(t, dialer.Advertisement(), "the other end has no directory")
		transfer, err := acceptor.OpenTransfer()
		require.NoError(t, err)
		measureSeconds := func(mbitPerSecond float64, isSet bool) float64 {
			acceptor.SetSendLimit(mbitPerSecond, isSet)
			start := time.Now()
			_, err := transfer.Write(make([]byte, 16*bytesPerMbit))
			require.NoError(t, err)
			for sent := uint64(0); sent != acceptor.CountBulkBytes(); time.Sleep(100 * time.Millisecond) {
				sent = acceptor.CountBulkBytes()
			}
			return time.Since(start).Seconds()
		}
		require.InDelta(t, 8, measureSeconds(2, true), 0.5)
		require.InDelta(t, 2, measureSeconds(8, true), 0.5)
		require.InDelta(t, 0, measureSeconds(8, false), 0.5)
	})
}
