package metrics

import (
	"context"
	"testing"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/service"
)

type immediateBackend struct{ service.Backend }

func (immediateBackend) AppendAsync(_ context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	for _, request := range requests {
		done(request.Tag, nil, nil)
	}
}

// The exported values are tested on real nodes, in test/monitoring.
func BenchmarkAppendMeter(b *testing.B) {
	meter, ctx := NewAppendMeter(immediateBackend{}), b.Context()
	requests := make([]event.AppendRequest, 1)
	b.ReportAllocs()
	for b.Loop() {
		meter.AppendAsync(ctx, requests, func(uint64, []api.AppendResult, error) {})
	}
}
