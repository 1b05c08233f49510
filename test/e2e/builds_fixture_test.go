package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// expiringLeaseTimeout is for tests that wait for a lease to expire.
const expiringLeaseTimeout = 6 * time.Second

// buildClient makes build requests that must succeed.
type buildClient struct {
	*client.Client
	t     *testing.T
	realm string
	// directory is the $TEST_DIRECTORY of jobs.
	directory string
}

// connectBuilds returns once all workers of realm have registered.
func connectBuilds(t *testing.T, local *harness.Fleet, realm string) *buildClient {
	builds := &buildClient{Client: local.NewClient(realm), t: t, realm: realm, directory: t.TempDir()}
	require.True(t, buildtest.PollUntil(func() bool {
		return len(callBuilds(t, builds.ListWorkers, api.BuildListRequest{}).Workers) == len(local.Realm(realm).Workers)
	}))
	return builds
}

// callBuilds repeats an idempotent request through elections.
func callBuilds[Request, Response any](t *testing.T, method func(context.Context, Request) (Response, error), request Request) (response Response) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	defer cancel()
	response, err := method(ctx, request)
	for (api.IsTransient(err) || api.CodeOf(err) == api.CodeOutcomeUnknown) && ctx.Err() == nil {
		response, err = method(ctx, request)
	}
	require.NoError(t, err)
	return response
}

func (b *buildClient) applyJobs(jobs ...api.Job) {
	callBuilds(b.t, b.ApplyJobs, api.ApplyJobsRequest{Jobs: jobs})
}

// applyScript defines the job that wantItem uses.
func (b *buildClient) applyScript(script string) {
	b.applyJobs(buildtest.NewShellJob("item/{name}", script, b.directory))
}

// wantItem wants the partition item/NAME with the ID name.
func (b *buildClient) wantItem(name string) {
	callBuilds(b.t, b.CreateWant, api.CreateWantRequest{ID: name, Partition: b.realm + "/item/" + name})
}

func (b *buildClient) awaitWant(id string, expected api.WantState) {
	b.t.Helper()
	want := callBuilds(b.t, b.GetWant, api.GetRequest{ID: id, Wait: true})
	require.Equal(b.t, expected, want.State, want.Message)
}

func (b *buildClient) readRuns() buildtest.Runs { return buildtest.CheckHistory(b.t, b, b.realm) }

func (b *buildClient) awaitOutcomes(expected ...string) buildtest.Runs {
	b.t.Helper()
	return buildtest.AwaitOutcomes(b.t, b, b.realm, expected...)
}
