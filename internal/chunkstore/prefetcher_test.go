package chunkstore

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestDeclaredInputHasAnyValueButTheNameOfAnotherSite(t *testing.T) {
	job := &model.Job{Info: api.JobInfo{Realm: "hq", Job: api.Job{
		Name: "forecast", Partition: "forecast/{site}/{crop}", Command: []string{"true"}, Realms: []string{"site-*"},
		Inputs: []string{"@hq/model/{crop}", "@hq/plan/{site}/{crop}"},
	}}}
	require.NoError(t, job.Compile())
	store := &Store{config: Config{Realm: "site-01", Upstreams: []string{"hq"}}}
	for name, expected := range map[string]bool{
		"hq/model/tomato": true, "hq/plan/site-01/tomato": true, "hq/plan/site-02/tomato": false, "hq/model/tomato/draft": false, "hq/other/tomato": false,
	} {
		require.Equal(t, expected, store.isDeclared(model.JobSet{job}, name), name)
	}
}

func TestRunningPrefetchOutlastsTheRecordOfASuccessor(t *testing.T) {
	store := New(Config{Realm: "site-01", Peers: testNetwork{&testRealm{t: t}, "node"}})
	t.Cleanup(store.stop)
	newInput := func(name, runID string) model.Input {
		return model.Input{Instance: api.Instance{Partition: name, RunID: runID}}
	}
	isCanceled := make(map[string]bool)
	for _, name := range []string{"hq/model/kept", "hq/model/undeclared"} {
		store.prefetcher.findState(newInput(name, "hq.1")).cancel = func() { isCanceled[name] = true }
	}
	store.startFetches(t.Context(), new(sync.WaitGroup), []declaredPartition{{input: newInput("hq/model/kept", "hq.2")}})
	require.Equal(t, map[string]bool{"hq/model/undeclared": true}, isCanceled)
}
