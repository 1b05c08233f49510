package event_test

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

func TestBlockedWriteRetainsNoEventsAndKeepsTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var expected []byte
		events := make([]api.Event, 100)
		for index := range events {
			events[index].Data = bytes.Repeat([]byte{byte(index)}, 50_000)
			expected = append(expected, events[index].Data...)
		}
		page := event.StartEncoding(events, func(buffer []byte, stored *api.Event) []byte { return append(buffer, stored.Data...) }, true)
		reader, writer := io.Pipe()
		go func() { writer.CloseWithError(page.WriteAndRelease(writer)) }()
		synctest.Wait()
		require.Equal(t, make([]api.Event, len(events)), events)
		written, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, written))
	})
}
