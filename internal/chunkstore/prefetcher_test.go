package chunkstore

import (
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
