package metrics

import (
	"context"
	"testing"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

type immediateBackend struct{ service.Backend }

func (immediateBackend) AppendAsync(_ context.Context, _ []api.StreamAppend, done api.AppendCallback) {
	done(nil, nil)
}

// The exported values are tested on real nodes, in test/monitoring.
func BenchmarkAppendMeter(b *testing.B) {
	meter, ctx := NewAppendMeter(immediateBackend{}), b.Context()
	b.ReportAllocs()
	for b.Loop() {
		meter.AppendAsync(ctx, nil, func([]api.AppendResult, error) {})
	}
}
