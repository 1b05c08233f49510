package importer

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
)

type discardingStore struct{ Store }

func (discardingStore) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	return make([]api.AppendResult, len(appends)), nil
}

func BenchmarkImportedLine(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var lines []byte
	for range b.N {
		sensor := random.IntN(50_000)
		event := workload.NewSensorEvent(random, sensor, time.Now())
		lines = fmt.Appendf(lines, `{"stream":"hq/%s","id":"%s","type":"%s","data":%s}`+"\n", workload.FormatSensorName(sensor), event.ID, event.Type, event.Data)
	}
	b.ReportAllocs()
	b.ResetTimer()
	summary, err := Import(b.Context(), discardingStore{}, bytes.NewReader(lines), Options{ExpectedVersion: api.AnyVersion})
	require.NoError(b, err)
	require.Equal(b, b.N, summary.AppendedCount)
}
