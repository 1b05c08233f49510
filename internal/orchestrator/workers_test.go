package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestDrainWithAnUnknownOutcomeCannotUndoALaterResume(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 1)
		var commitDrain func() ([]api.AppendResult, error)
		site.store.Intercept(func(_ []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			commitDrain = commit
			return nil, api.Errorf(api.CodeOutcomeUnknown, "injected")
		})
		requireRefusal(t, site.DrainWorker, api.DrainWorkerRequest{Name: "w"}, api.CodeOutcomeUnknown, "injected")
		site.store.Intercept(nil)
		call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "w", Resume: true})
		_, err := commitDrain()
		require.Equal(t, api.CodeWrongExpectedVersion, api.CodeOf(err))
		require.Equal(t, api.WorkerReady, call(t, site.ListWorkers, api.BuildListRequest{}).Workers[0].State)
	})
}
