package transfer_test

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// startReceiver returns a receiver and its first output.
func startReceiver(t testing.TB, sink transfer.Sink, maxWindowBytes int) (*transfer.Receiver, []byte) {
	receiver, err := transfer.NewReceiver(logName, sink, transfer.FetchOptions{VerifyChain: true, MaxWindowBytes: maxWindowBytes})
	require.NoError(t, err)
	return receiver, slices.Clone(receiver.Poll(time.Time{}))
}

// collectResponse returns all that a new sender of source sends for input.
func collectResponse(source *eventlog.Log, input []byte) (response []byte, err error) {
	sender := transfer.NewSender(newResolver(transfer.Source{Log: source}), 0)
	for piece := range slices.Chunk(input, 1) {
		sender.Receive(piece)
	}
	for {
		output, err := sender.Poll(time.Time{})
		if response = append(response, output.Data...); len(output.Data) == 0 {
			return response, err
		}
	}
}

func TestSenderStopsExactlyAtItsCredit(t *testing.T) {
	_, request := startReceiver(t, newLog(t), 20_000)
	response, err := collectResponse(newLog(t, eventlogtest.GenerateSensorEvents(1, 3000)...), request)
	require.NoError(t, err)
	require.Len(t, response, 20_000)
}

func TestNewerProtocolVersionIsRefusedWithAMessage(t *testing.T) {
	receiver, request := startReceiver(t, newLog(t), 0)
	const versionOffset = 3
	request[versionOffset] = 3
	response, err := collectResponse(newLog(t), request)
	require.ErrorIs(t, err, bincodec.ErrNewerFormat)
	_, err = receiver.Receive(time.Time{}, response)
	require.ErrorContains(t, err, "protocol version 3")
}

func FuzzSender(f *testing.F) {
	events := eventlogtest.GenerateSensorEvents(1, 600)
	source := newLog(f, events...)
	for _, count := range []int{0, 10, 600} {
		_, request := startReceiver(f, newLog(f, events[:count]...), 0)
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		response, _ := collectResponse(source, input)
		require.Less(t, len(response), 52*len(events))
		require.Empty(t, source.Damaged())
	})
}

func FuzzReceiver(f *testing.F) {
	events := eventlogtest.GenerateSensorEvents(1, 1030)
	for _, count := range []int{1, 9, len(events)} {
		_, request := startReceiver(f, newLog(f, events[:2]...), 0)
		response, err := collectResponse(newLog(f, events[:count]...), request)
		require.NoError(f, err)
		f.Add(response, uint16(count-1))
	}
	f.Fuzz(func(t *testing.T, input []byte, pieceBytes uint16) {
		sink := newLog(t, events[:2]...)
		receiver, _ := startReceiver(t, sink, 0)
		for piece := range slices.Chunk(input, 1+int(pieceBytes)) {
			if _, err := receiver.Receive(time.Time{}, piece); err != nil {
				break
			}
		}
		eventlogtest.RequireEvents(t, sink, events[:sink.End()])
	})
}

func BenchmarkLoopbackTransfer(b *testing.B) {
	source := eventlogtest.OpenDiskLog(b, eventlogtest.GenerateSensorEvents(1, 1_000_000)...)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	for name, verifyChain := range map[string]bool{"ChecksumOnly": false, "VerifyChain": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				client, err := net.Dial("tcp", listener.Addr().String())
				require.NoError(b, err)
				server, err := listener.Accept()
				require.NoError(b, err)
				startGoroutine(b, func() error {
					return transfer.Serve(b.Context(), server, newResolver(transfer.Source{Log: source}), transfer.ServeOptions{})
				})
				require.NoError(b, <-startFetch(b, client, eventlogtest.OpenDiskLog(b), transfer.FetchOptions{Until: source.End(), VerifyChain: verifyChain}))
			}
			b.ReportMetric(float64(source.End())*float64(b.N)/b.Elapsed().Seconds(), "events/s")
		})
	}
}
