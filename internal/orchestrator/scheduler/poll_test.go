package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestEachTickPollsOnceAlthoughSomeAreHandledLate(t *testing.T) {
	planner, pollCount := New(Config{}, model.NewState("site")), 0
	environment := Environment{
		Reader: func(api.ReadStreamRequest) (api.StreamPage, error) { return api.StreamPage{}, nil },
		ReadTopology: func() (model.Topology, error) {
			pollCount++
			return model.Topology{}, nil
		},
	}
	interval := planner.PollInterval()
	for index, tickDelay := range []time.Duration{time.Microsecond, 0, interval / 10, 0, 0} {
		// The later rounds are those that events cause between two ticks.
		for _, offset := range []time.Duration{tickDelay, interval / 4, 3 * interval / 4} {
			environment.Monotonic = time.Duration(index)*interval + offset
			require.Empty(t, planner.Plan(environment))
			require.Equal(t, index+1, pollCount, "at %s", environment.Monotonic)
		}
	}
}

func TestImportsSkipAMirrorUntilItIsIndexed(t *testing.T) {
	planner, readRealms := New(Config{}.WithDefaults(), model.NewState("hq")), map[string]bool{}
	planner.environment.Reader = func(request api.ReadStreamRequest) (api.StreamPage, error) {
		realm, _ := api.SplitStream(request.Stream)
		readRealms[realm] = true
		return api.StreamPage{LastVersion: api.NoStream}, nil
	}
	for _, unindexedCount := range []uint64{1000, 0} {
		planner.topology = model.NewTopology(api.Status{Mirrors: []api.MirrorStatus{{Realm: "a", UnindexedEvents: unindexedCount}, {Realm: "b"}}})
		planner.imports.planImports(true)
		require.Equal(t, unindexedCount == 0, readRealms["a"])
		require.True(t, readRealms["b"])
	}
}
