package link

import (
	"context"
	"encoding/json"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// maxHealthBytes exceeds the report of a realm with the most members.
const maxHealthBytes = 64 << 10

// Health returns the last report of the other end, or nil.
func (l *Link) Health() *api.RealmHealth { return l.health.Load() }

// SendHealth returns once report, an api.RealmHealth as JSON, has replaced the other end's Health.
func (l *Link) SendHealth(ctx context.Context, report []byte) error {
	if err := l.checkOpen(); err != nil {
		return err
	}
	_, err := l.control.Call(ctx, kindHealth, report, 0)
	return err
}

func (l *Link) receiveHealth(_ context.Context, stream *mux.Stream) {
	var report api.RealmHealth
	if message, err := stream.ReadMessage(maxHealthBytes); err == nil && json.Unmarshal(message, &report) == nil {
		l.health.Store(&report)
		_ = stream.WriteMessage(nil)
	}
}
