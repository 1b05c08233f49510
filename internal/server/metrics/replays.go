package metrics

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/server/service"
)

// ReplayMeter is a service.Backend that counts the blocks of long replays.
type ReplayMeter struct {
	service.Backend
	byteCounts *prometheus.CounterVec
}

// NewReplayMeter returns a decorator of backend.
func NewReplayMeter(backend service.Backend) *ReplayMeter {
	byteCounts := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: namePrefix + "replay_bytes_total", Help: "Bytes of the blocks that long replays have fetched from this node, by encoding.",
	}, []string{"encoding"})
	for _, encoding := range []replay.Encoding{replay.EncodingBlocks, replay.EncodingSelection} {
		byteCounts.WithLabelValues(string(encoding))
	}
	return &ReplayMeter{Backend: backend, byteCounts: byteCounts}
}

// FetchGroup implements replay.Source.
func (m *ReplayMeter) FetchGroup(ctx context.Context, request replay.FetchRequest) (replay.Group, error) {
	group, err := m.Backend.FetchGroup(ctx, request)
	if err == nil {
		for _, counted := range append([]replay.Group{group}, group.Further...) {
			m.byteCounts.WithLabelValues(string(counted.Encoding)).Add(float64(len(counted.Data)))
		}
	}
	return group, err
}
