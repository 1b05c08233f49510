package chunkstore

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// buildOutput stores a whole tree with the given chunks of data, and records the success of its run.
func (r *testRealm) buildOutput(id string, chunks ...string) (input model.Input) {
	input.Instance = r.startRun(id)
	writer := chunktree.NewWriter(r.t.Context(), func(_ context.Context, data []byte) error {
		var err error
		buildtest.PollUntil(func() bool { err = r.writeChunk(id, string(data)); return err == nil })
		return err
	})
	for _, chunk := range chunks {
		_, err := writer.Write([]byte(chunk))
		require.NoError(r.t, err)
		writer.EndChunk()
	}
	var err error
	input.Output, err = writer.Finish(false)
	require.NoError(r.t, err)
	r.commitBatch(func(batch *model.Batch) {
		batch.EndRun(id, &testRun, api.StreamExists, model.RunOutcome{State: api.RunSucceeded, Output: input.Output})
	})
	return input
}

func (r *testRealm) deleteChunk(input model.Input, chunk string) {
	for _, node := range r.nodes {
		require.NoError(r.t, os.RemoveAll(node.disk.resolveInstance(input.Instance, chunktree.Hash([]byte(chunk)))))
	}
}

// standbyLinks connects a standby of one node to the first node of primary.
type standbyLinks struct {
	Links
	primary *testRealm
	failure error
}

func (*standbyLinks) FindLinkNode(string) (string, bool) { return "standby-1", true }

func (l *standbyLinks) FetchChunk(ctx context.Context, _ string, request []byte) ([]byte, error) {
	return l.primary.nodes[0].ServeLink(ctx, "standby", request), l.failure
}

func TestStandbyFetchesEachCurrentOutputThatItsPrimaryHas(t *testing.T) {
	r := newTestRealm(t, 1)
	links := &standbyLinks{primary: r}
	config := Config{
		Realm: "standby", Node: "standby-1", Directory: t.TempDir(), Log: r.log, Peers: testNetwork{r, "standby-1"}, Links: links,
		ListMembers: func() []api.Member { return []api.Member{{Name: "standby-1"}} }, CountSpareBytes: r.spareBytes.Load,
	}
	standby := New(config)
	t.Cleanup(standby.stop)
	config.Realm = "hq"
	promoted := New(config)
	t.Cleanup(promoted.stop)
	fetcher := standby.NewOutputFetcher("hq")
	requireFetches := func(expectedCount int) {
		t.Helper()
		fetchedCount, err := fetcher.FetchOutputs(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedCount, fetchedCount)
	}

	for _, id := range []string{"hq.1", "hq.2"} {
		output := r.buildOutput(id, "shared", id)
		links.failure = api.Errorf(api.CodeOwnerUnreachable, "the link has closed")
		_, err := fetcher.FetchOutputs(t.Context())
		require.ErrorContains(t, err, "hq/model")
		require.Equal(t, api.CodeNotFound, api.CodeOf(promoted.VerifyOutput(t.Context(), output)))

		links.failure = nil
		requireFetches(1)
		require.NoError(t, promoted.VerifyOutput(t.Context(), output))
		requireFetches(0)
	}

	lost := r.buildOutput("hq.3", "shared", "lost")
	require.NoError(t, os.RemoveAll(r.nodes[0].disk.directory))
	requireFetches(0)
	require.Equal(t, api.CodeNotFound, api.CodeOf(promoted.VerifyOutput(t.Context(), lost)))
}

func TestOutputIsVerifiedOnlyIfSomeNodeHasEachOfItsChunks(t *testing.T) {
	r := newTestRealm(t, 3)
	output := r.buildOutput("hq.1", "a", "b", "c", "d")
	require.NoError(t, os.RemoveAll(r.nodes[0].disk.directory))
	require.True(t, buildtest.PollUntil(func() bool { return r.nodes[0].VerifyOutput(t.Context(), output) == nil }))

	r.deleteChunk(output, "c")
	require.True(t, buildtest.PollUntil(func() bool { return api.CodeOf(r.nodes[0].VerifyOutput(t.Context(), output)) == api.CodeNotFound }))
}

func TestOutputIsNotLostWhileItsNodesDoNotAnswer(t *testing.T) {
	r := newTestRealm(t, 3)
	output := r.buildOutput("hq.1", "a")
	r.deleteChunk(output, "a")
	r.handlers.Delete("node-0")
	r.handlers.Delete("node-2")
	require.Equal(t, api.CodeUnavailable, api.CodeOf(r.nodes[1].VerifyOutput(t.Context(), output)))
}
