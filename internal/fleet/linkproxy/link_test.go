package linkproxy

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	testTimeout = time.Minute
	// silenceTime is how long a test watches for bytes that must not arrive.
	silenceTime = 100 * time.Millisecond
)

// testRoute is a route of a link to a listener of the test.
type testRoute struct {
	t        testing.TB
	address  string
	listener net.Listener
}

func newTestLink(t testing.TB) (*Link, testRoute) {
	link := New()
	t.Cleanup(link.Close)
	return link, addTestRoute(t, link, "")
}

func addTestRoute(t testing.TB, link *Link, node string) testRoute {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	address, err := link.AddRoute(node, listener.Addr().String())
	require.NoError(t, err)
	return testRoute{t: t, address: address, listener: listener}
}

func (r testRoute) trackSocket(socket net.Conn, err error) *net.TCPConn {
	require.NoError(r.t, err)
	require.NoError(r.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	r.t.Cleanup(func() { _ = socket.Close() })
	return socket.(*net.TCPConn)
}

func (r testRoute) connect() (client, server *net.TCPConn) {
	client, server = r.trackSocket(net.Dial("tcp", r.address)), r.trackSocket(r.listener.Accept())
	requireDelivery(r.t, client, server)
	return client, server
}

func (r testRoute) requireRefusal() {
	socket, err := net.Dial("tcp", r.address)
	if err == nil {
		_, err = r.trackSocket(socket, nil).Read(make([]byte, 1))
	}
	require.ErrorIs(r.t, err, syscall.ECONNRESET)
}

func sendText(t testing.TB, socket net.Conn, text string) {
	_, err := io.WriteString(socket, text)
	require.NoError(t, err)
}

func requireText(t testing.TB, socket net.Conn, expected string) {
	received := make([]byte, len(expected))
	_, err := io.ReadFull(socket, received)
	require.NoError(t, err)
	require.Equal(t, expected, string(received))
}

func requireDelivery(t testing.TB, from, to net.Conn) {
	sendText(t, from, "probe")
	requireText(t, to, "probe")
}

func requireReadError(t testing.TB, socket net.Conn, expected error) {
	_, err := socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, expected)
}

func requireSilence(t testing.TB, socket net.Conn) {
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(silenceTime)))
	requireReadError(t, socket, os.ErrDeadlineExceeded)
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
}

func waitForConnectionCount(t testing.TB, link *Link, expected int) {
	require.Eventually(t, func() bool { return link.Status().ConnectionCount == expected }, testTimeout, time.Millisecond)
}

func TestHalfCloseAndByteCountsPassThrough(t *testing.T) {
	link, route := newTestLink(t)
	client, server := route.connect()
	require.NoError(t, client.CloseWrite())
	requireReadError(t, server, io.EOF)
	sendText(t, server, "answer!")
	requireText(t, client, "answer!")
	require.NoError(t, server.Close())
	requireReadError(t, client, io.EOF)
	waitForConnectionCount(t, link, 0)
	require.EqualValues(t, 5, link.Status().UploadBytes)
	require.EqualValues(t, 7, link.Status().DownloadBytes)
}

func TestCutResetsOldAndNewConnections(t *testing.T) {
	link, route := newTestLink(t)
	client, server := route.connect()
	require.NoError(t, link.SetState(StateCut))
	requireReadError(t, client, syscall.ECONNRESET)
	requireReadError(t, server, syscall.ECONNRESET)
	route.requireRefusal()
	require.NoError(t, link.SetState(StateUp))
	route.connect()
}

func TestBlackholeHoldsDataAndCloseOfOneDirection(t *testing.T) {
	link, route := newTestLink(t)
	client, server := route.connect()
	require.NoError(t, link.SetSettings(Settings{State: StateBlackhole, Direction: DirectionUpload}))
	sendText(t, client, "held")
	require.NoError(t, client.CloseWrite())
	requireDelivery(t, server, client)
	requireSilence(t, server)
	require.NoError(t, link.SetState(StateUp))
	requireText(t, server, "held")
	requireReadError(t, server, io.EOF)
}

func TestBlackholeReleasesAbandonedConnectionAttempts(t *testing.T) {
	link, route := newTestLink(t)
	require.NoError(t, link.SetState(StateBlackhole))
	client := route.trackSocket(net.Dial("tcp", route.address))
	sendText(t, client, "hello")
	requireSilence(t, client)
	waitForConnectionCount(t, link, 1)
	require.NoError(t, client.Close())
	waitForConnectionCount(t, link, 0)
}

func TestChangingSettingsNeverCorruptsAStream(t *testing.T) {
	link, route := newTestLink(t)
	client, server := route.connect()
	sequence := []Settings{{RTTMilliseconds: 5, JitterMilliseconds: 10}, {}, {State: StateBlackhole}, {UploadMbitPerSecond: 50}, {MTUBytes: 100}, {}}
	const chunkBytes = 50_000
	sent := make([]byte, 30*len(sequence)*chunkBytes)
	_, _ = rand.Read(sent)
	var group sync.WaitGroup
	finished := make(chan struct{})
	group.Go(func() {
		for index := 0; ; index++ {
			assert.NoError(t, link.SetSettings(sequence[index%len(sequence)]))
			select {
			case <-finished:
				return
			case <-time.After(time.Millisecond):
			}
		}
	})
	group.Go(func() {
		for chunk := range slices.Chunk(sent, chunkBytes) {
			_, err := client.Write(chunk)
			assert.NoError(t, err)
			time.Sleep(time.Millisecond)
		}
		assert.NoError(t, client.CloseWrite())
	})
	received, err := io.ReadAll(server)
	close(finished)
	group.Wait()
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
}

func TestExpiredConnectionsStaySilentWhileNewOnesWork(t *testing.T) {
	link, route := newTestLink(t)
	client, server := route.connect()
	link.ExpireConnections()
	sendText(t, client, "lost")
	sendText(t, server, "lost")
	route.connect()
	requireSilence(t, client)
	require.NoError(t, client.Close())
	requireSilence(t, server)
	require.NoError(t, server.Close())
	waitForConnectionCount(t, link, 1)
}

func TestOnlyListedNodesUseTheLink(t *testing.T) {
	link, _ := newTestLink(t)
	allowed, excluded := addTestRoute(t, link, "a"), addTestRoute(t, link, "b")
	client, server := allowed.connect()
	excludedClient, _ := excluded.connect()
	require.NoError(t, link.SetSettings(Settings{Nodes: []string{"a"}}))
	requireReadError(t, excludedClient, syscall.ECONNRESET)
	excluded.requireRefusal()
	requireDelivery(t, client, server)
}

func TestMTUPassesSmallWritesAndHoldsLargeOnes(t *testing.T) {
	link, route := newTestLink(t)
	require.NoError(t, link.SetSettings(Settings{MTUBytes: 10}))
	client, server := route.connect()
	sendText(t, client, "more than ten bytes")
	requireSilence(t, server)
	require.NoError(t, link.SetSettings(Settings{}))
	requireText(t, server, "more than ten bytes")
}

func TestSenderLearnsThatTheReceiverIsGone(t *testing.T) {
	_, route := newTestLink(t)
	client, server := route.connect()
	require.NoError(t, server.Close())
	require.Eventually(t, func() bool {
		_, err := client.Write([]byte("x"))
		return err != nil
	}, testTimeout/2, time.Millisecond)
}

func TestConnectionsShareTheRateAndWaitForTheDelay(t *testing.T) {
	link, route := newTestLink(t)
	firstClient, firstServer := route.connect()
	secondClient, secondServer := route.connect()
	require.NoError(t, link.SetSettings(Settings{UploadMbitPerSecond: 0.8, RTTMilliseconds: 100}))
	start, text := time.Now(), string(make([]byte, 10_000))
	sendText(t, firstClient, text)
	sendText(t, secondClient, text)
	requireText(t, firstServer, text)
	requireText(t, secondServer, text)
	require.GreaterOrEqual(t, time.Since(start), 249*time.Millisecond)
}

func TestInvalidSettingsChangeNothing(t *testing.T) {
	link, _ := newTestLink(t)
	for field, settings := range map[string]Settings{
		"state":           {State: "down"},
		"direction":       {State: StateCut, Direction: "sideways"},
		"upload_mbit_s":   {State: StateCut, UploadMbitPerSecond: -1},
		"download_mbit_s": {State: StateCut, DownloadMbitPerSecond: math.NaN()},
		"rtt_ms":          {State: StateCut, RTTMilliseconds: 1e18},
		"node":            {State: StateCut, Nodes: []string{"unknown"}},
	} {
		require.ErrorContains(t, link.SetSettings(settings), field)
		require.Equal(t, StateUp, link.Status().State)
	}
}

func BenchmarkDeliveredRate(b *testing.B) {
	for _, mbitPerSecond := range []float64{0, 2, 50, 1000} {
		b.Run(fmt.Sprint("cap=", mbitPerSecond), func(b *testing.B) {
			link, route := newTestLink(b)
			client, server := route.connect()
			require.NoError(b, link.SetSettings(Settings{UploadMbitPerSecond: mbitPerSecond}))
			go func() {
				for chunk, err := make([]byte, 1<<20), error(nil); err == nil; {
					_, err = client.Write(chunk)
				}
			}()
			buffer, totalBytes := make([]byte, 1<<20), 0
			for b.Loop() {
				byteCount, err := server.Read(buffer)
				require.NoError(b, err)
				totalBytes += byteCount
			}
			b.ReportMetric(float64(totalBytes)*8/1e6/b.Elapsed().Seconds(), "Mbit/s")
		})
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, milliseconds := range []float64{0, 100} {
		b.Run(fmt.Sprint("rtt=", milliseconds), func(b *testing.B) {
			link, route := newTestLink(b)
			client, server := route.connect()
			require.NoError(b, link.SetSettings(Settings{RTTMilliseconds: milliseconds}))
			for b.Loop() {
				requireDelivery(b, client, server)
				requireDelivery(b, server, client)
			}
		})
	}
}
