package machine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func BenchmarkEmptyMergedPageOf200Origins(b *testing.B) {
	hq := machinetest.NewRealm(b, ownRealm, 1)
	for index := range 200 {
		hq.Mirror(machinetest.NewRealm(b, fmt.Sprintf("site-%03d", index), 1), 2)
	}
	request := api.ReadEventsRequest{Stale: true}
	b.ReportAllocs()
	for b.Loop() {
		page, err := hq.View().ReadEvents(request)
		require.NoError(b, err)
		request.Advance(page)
	}
}
