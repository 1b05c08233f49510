package mqttapi

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

// A node of format version 3 deletes the records of sessions.
func TestSessionIsReplacedIfNoRetryCanSupplyItsDeletedRecord(t *testing.T) {
	backend := &deletingBackend{readErrors: []error{event.NewDeletedError("hq", 30, errors.New("no working uplink"), false)}}
	opened := newSession(backend, "hq", "", "device", time.Now())
	isPresent, err := opened.open(t.Context(), &packet.Connect{Version: packet.V311, ClientID: "device"}, func(*sessionRecord) error { return nil })
	require.NoError(t, err)
	require.False(t, isPresent)
}
