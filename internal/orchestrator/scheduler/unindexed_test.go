package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestImportsSkipAMirrorUntilItIsIndexed(t *testing.T) {
	planner, readRealms := New(Config{}.WithDefaults(), model.NewState("hq")), map[string]bool{}
	planner.environment.Reader = func(request api.ReadStreamRequest) (api.StreamPage, error) {
		realm, _ := api.SplitStream(request.Stream)
		readRealms[realm] = true
		return api.StreamPage{LastVersion: api.NoStream}, nil
	}
	for _, unindexedCount := range []uint64{1000, 0} {
		planner.topology = model.NewTopology(api.Status{Mirrors: []api.MirrorStatus{{Realm: "a", UnindexedEvents: unindexedCount}, {Realm: "b"}}})
		planner.planImports()
		require.Equal(t, unindexedCount == 0, readRealms["a"])
		require.True(t, readRealms["b"])
	}
}
