package budget

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSmallPageDoesNotWaitBehindStalledReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startedAt := New(DefaultCapacity), time.Now()
		readRepeatable := func(ctx context.Context, byteCount int) (heldBytes int, err error) {
			err = ReadRepeatablePage(ctx, 1, func(PageLimit) (int, error) {
				assert.Zero(t, heldBytes, "a large page was kept during the wait")
				heldBytes = byteCount
				return byteCount, nil
			}, func() { heldBytes = 0 })
			return heldBytes, err
		}
		for range 1000 {
			ctx, _ := startTestCall(t, budget)
			stalled, cancel := context.WithCancel(ctx)
			defer synctest.Wait()
			defer cancel()
			go func() { _, _ = readRepeatable(stalled, 2<<20) }()
			synctest.Wait()
		}
		// An encoded page can exceed its reservation.
		const excessBytes = 64 << 20
		ctx, _ := startTestCall(t, budget)
		HoldEncodedPage(ctx, excessBytes)
		heldBytes, err := readRepeatable(ctx, 400<<10)
		require.NoError(t, err)
		require.Equal(t, 400<<10, heldBytes)
		smallCount := 0
		for ; time.Since(startedAt) == 0; smallCount++ {
			require.LessOrEqual(t, sumUsage(budget), int64(excessBytes+readClassBytes+readClassBytes/overdraftShare))
			ctx, _ := startTestCall(t, budget)
			heldBytes, err := readRepeatable(ctx, 10<<10)
			require.NoError(t, err)
			require.Equal(t, 10<<10, heldBytes)
		}
		require.Greater(t, smallCount, 1000)
		// This lets the planned eviction end.
		t.Cleanup(func() { time.Sleep(stallTimeout) })
	})
}

// dialBackloggedClient returns a client with an old unsent page that is being written to remote.
func dialBackloggedClient(t *testing.T, listener *Listener) (client *Client, remote net.Conn) {
	remote, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = accepted.Close(), remote.Close() })
	client = accepted.(*Client)
	page := client.NewReservation(Read)
	page.SetSize(readClassBytes / 2)
	page.MarkUnsent()
	page.unsentSince = page.unsentSince.Add(-time.Minute)
	go func() {
		for data, err := make([]byte, 16<<20), error(nil); err == nil; {
			_, err = client.Write(data)
		}
	}()
	return client, remote
}

func TestEvictionSparesReceivingClientsOnlyWithinHalfOfTheClass(t *testing.T) {
	for _, isSecondReading := range []bool{false, true} {
		budget := New(DefaultCapacity)
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer socket.Close()
		listener := budget.WrapListener(socket, 10)
		_, firstRemote := dialBackloggedClient(t, listener)
		second, secondRemote := dialBackloggedClient(t, listener)
		readers := []net.Conn{firstRemote}
		if isSecondReading {
			readers = append(readers, secondRemote)
		}
		state := &budget.classes[Read]
		state.turns.PushBack(&account{})
		defer state.turns.Init()
		// The first client has the older page, so it is selected unless it is spared.
		require.Eventually(t, func() bool {
			for _, reader := range readers {
				_, err := reader.Read(make([]byte, 1<<20))
				assert.NoError(t, err)
			}
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			return second.isDraining() == isSecondReading && budget.findStalledClient(state) == second && second.isDraining() == isSecondReading
		}, time.Minute, 10*time.Millisecond)
	}
}
