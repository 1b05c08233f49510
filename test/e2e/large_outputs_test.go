package e2e

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

const outputSite = "site-01"

type outputFleet struct {
	t *testing.T
	*harness.Fleet
}

func startOutputFleet(t *testing.T, shape harness.Shape) outputFleet {
	f := outputFleet{t, harness.Start(t, harness.Options{Shape: shape, HQExports: []string{}})}
	f.WaitForFormat(fleet.HQ, format.Newest)
	return f
}

func newOutputJob(name, script string, inputs ...string) api.Job {
	return api.Job{Name: name, Partition: name, Command: []string{"sh", "-ec", script}, Inputs: inputs, MaxAttempts: 10}
}

func (f outputFleet) applyJobs(jobs ...api.Job) {
	hq := f.NewClient(fleet.HQ)
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		_, err := hq.ApplyJobs(ctx, api.ApplyJobsRequest{Jobs: jobs})
		return err
	})
}

// buildPartition returns the output of partition once a want in realm is satisfied.
func (f outputFleet) buildPartition(realm, partition string) api.OutputContent {
	return f.buildPartitionWith(f.NewClient(realm), partition)
}

func (f outputFleet) buildPartitionWith(builds api.Builds, partition string) (output api.OutputContent) {
	id := api.NewID()
	var want api.Want
	harness.WaitUntil(f.t, func(ctx context.Context) (err error) {
		if want, err = builds.CreateWant(ctx, api.CreateWantRequest{ID: id, Partition: partition}); err == nil {
			want, err = builds.GetWant(ctx, api.GetRequest{ID: id})
		}
		if err == nil && !want.State.IsTerminal() {
			err = fmt.Errorf("the want is %s", want.State)
		} else if err == nil && want.State == api.WantSatisfied {
			output, err = builds.GetOutput(ctx, api.PartitionRequest{Partition: partition})
		}
		return err
	})
	require.Equal(f.t, api.WantSatisfied, want.State, want.Message)
	return output
}

func (f outputFleet) requireContent(expected api.OutputContent, open func(context.Context) (io.ReadCloser, error)) {
	digest := sha256.New()
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		content, err := open(ctx)
		if err != nil {
			return err
		}
		digest.Reset()
		_, err = io.Copy(digest, content)
		return errors.Join(err, content.Close())
	})
	require.Equal(f.t, expected.SHA256, fmt.Sprintf("%x", digest.Sum(nil)))
}

func (f outputFleet) waitUntilFetched(realm string) {
	harness.WaitUntil(f.t, func(context.Context) error { return f.checkFetched(realm) })
}

// checkFetched returns nil if a node of realm has fetched a whole output of another realm.
func (f outputFleet) checkFetched(realm string) error {
	for _, name := range f.ListNodeNames(realm) {
		if marks, _ := filepath.Glob(filepath.Join(f.Node(name).DataDirectory, "outputs/instances/*/fetched")); len(marks) > 0 {
			return nil
		}
	}
	return errors.New("the output is not fetched")
}

func TestLargeOutputSurvivesANodeAndIsRebuiltWhenLost(t *testing.T) {
	t.Parallel()
	f := startOutputFleet(t, harness.Shape{HQNodes: 3, Workers: 2})
	const hashScript = `sha256sum < "$REALMLOG_INPUT_DIR/hq/model" > "$REALMLOG_OUTPUT"`
	f.applyJobs(newOutputJob("model", `head -c 16777217 /dev/urandom > "$REALMLOG_OUTPUT"`), newOutputJob("first", hashScript, "model"), newOutputJob("second", hashScript, "model"))
	model := f.buildPartition(fleet.HQ, "hq/model")
	require.True(t, model.IsChunked(), model.URI)

	f.Kill("hq-1")
	require.Contains(t, string(f.buildPartition(fleet.HQ, "hq/first").Data), model.SHA256)
	f.requireContent(model, func(ctx context.Context) (io.ReadCloser, error) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+f.Node("hq-2").HTTPAddress+"/v1/outputs/hq/model", nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		} else if response.StatusCode != http.StatusOK {
			return nil, errors.Join(errors.New(response.Status), response.Body.Close())
		}
		return response.Body, nil
	})
	f.requireContent(model, func(context.Context) (io.ReadCloser, error) {
		result := f.RunCommand(fleet.HQ, "partition", "cat", "hq/model")
		if result.ExitCode != 0 {
			return nil, errors.New(result.Stderr)
		}
		return io.NopCloser(strings.NewReader(result.Stdout)), nil
	})

	f.Kill("hq-2", "hq-3")
	for _, name := range f.ListNodeNames(fleet.HQ) {
		require.NoError(t, os.RemoveAll(filepath.Join(f.Node(name).DataDirectory, "outputs")))
	}
	f.Restart("hq-1", "hq-2", "hq-3")
	second := f.buildPartition(fleet.HQ, "hq/second")
	rebuilt := f.buildPartition(fleet.HQ, "hq/model")
	require.NotEqual(t, model.RunID, rebuilt.RunID)
	require.Contains(t, string(second.Data), rebuilt.SHA256)
}

func TestSiteFetchesADeclaredDirectoryAheadAndBuildsWhileCutOff(t *testing.T) {
	t.Parallel()
	f := startOutputFleet(t, harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1, Workers: 1})
	f.WaitForFormat(outputSite, format.Newest)
	const modelScript = `mkdir -p "$REALMLOG_OUTPUT/layers"; cd "$REALMLOG_OUTPUT"; head -c 1200000 /dev/urandom > layers/0; sha256sum layers/0 > sums`
	forecast := newOutputJob("forecast", `cd "$REALMLOG_INPUT_DIR/hq/model"; sha256sum -c sums; cp -r . "$REALMLOG_OUTPUT"`, "@hq/model")
	forecast.Realms = []string{outputSite}
	report := newOutputJob("report", `cd "$REALMLOG_INPUT_DIR/site-01/forecast"; sha256sum -c sums > "$REALMLOG_OUTPUT"`, "@site-01/forecast")
	f.applyJobs(newOutputJob("model", modelScript), newOutputJob("secret", modelScript), forecast, report)
	model, secret := f.buildPartition(fleet.HQ, "hq/model"), f.buildPartition(fleet.HQ, "hq/secret")
	f.waitUntilFetched(outputSite)

	site := f.NewClient(outputSite)
	secretTree, _ := secret.FindChunkTree()
	modelTree, _ := model.FindChunkTree()
	for _, request := range []api.ChunkRequest{
		{Partition: secret.Partition, RunID: secret.RunID, Path: []string{secretTree.Root}},
		{Partition: model.Partition, RunID: model.RunID, Path: []string{secretTree.Root}},
		{Partition: model.Partition, RunID: model.RunID, Path: []string{modelTree.Root, secretTree.Root}},
	} {
		harness.WaitUntil(t, func(ctx context.Context) error {
			_, err := site.ReadChunk(ctx, request)
			require.Error(t, err, "the site has read a chunk that is not exported")
			if api.CodeOf(err) == api.CodePermissionDenied {
				return nil
			}
			return err
		})
	}

	f.Cut(outputSite)
	copied := f.buildPartition(outputSite, outputSite+"/forecast")
	require.Equal(t, model.SHA256, copied.SHA256)
	f.Heal(outputSite)
	require.Equal(t, "layers/0: OK\n", string(f.buildPartition(fleet.HQ, "hq/report").Data))
	f.waitUntilFetched(fleet.HQ)
	f.Cut(outputSite)
	hq := f.NewClient(fleet.HQ)
	f.requireContent(copied, func(ctx context.Context) (io.ReadCloser, error) { return hq.OpenOutput(ctx, copied) })
}

func TestOneRunFindsAllItsLostInputs(t *testing.T) {
	t.Parallel()
	f := startOutputFleet(t, harness.Shape{HQNodes: 1, Workers: 1})
	part := newOutputJob("part", `mkdir "$REALMLOG_OUTPUT"; echo "$REALMLOG_PARAM_INDEX" > "$REALMLOG_OUTPUT/index"`)
	total := newOutputJob("total", `cat "$REALMLOG_INPUT_DIR"/hq/part/*/index > "$REALMLOG_OUTPUT"`, "part/{1..5}")
	part.Partition, total.Partition = "part/{index}", "total/{index}"
	f.applyJobs(part, total)
	f.buildPartition(fleet.HQ, "hq/total/1")

	f.Kill("hq-1")
	require.NoError(t, os.RemoveAll(filepath.Join(f.Node("hq-1").DataDirectory, "outputs")))
	f.Restart("hq-1")
	require.Equal(t, "1\n2\n3\n4\n5\n", string(f.buildPartition(fleet.HQ, "hq/total/2").Data))
}

func TestDirectoryCrossesARelay(t *testing.T) {
	t.Parallel()
	const consumerSite = "site-02"
	f := outputFleet{t, harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1, Workers: 1}, HQExports: []string{},
		Mirrors: map[string][]string{consumerSite: {outputSite}, outputSite: {consumerSite}},
	})}
	for _, realm := range []string{fleet.HQ, outputSite, consumerSite} {
		f.WaitForFormat(realm, format.Newest)
	}
	model := newOutputJob("model", `mkdir "$REALMLOG_OUTPUT"; head -c 1200000 /dev/urandom > "$REALMLOG_OUTPUT/weights"`)
	forecast := newOutputJob("forecast", `cp -r "$REALMLOG_INPUT_DIR/site-01/model" "$REALMLOG_OUTPUT"`, "@site-01/model")
	model.Realms, forecast.Realms, forecast.MaxAttempts = []string{outputSite}, []string{consumerSite}, 1
	f.applyJobs(model, forecast)
	built := f.buildPartition(outputSite, outputSite+"/model")
	require.Equal(t, built.SHA256, f.buildPartition(consumerSite, consumerSite+"/forecast").SHA256)
}

// requireRootIsDenied asks a node of realm for the first chunk of output.
func (f outputFleet) requireRootIsDenied(realm string, output api.OutputContent) {
	tree, _ := output.FindChunkTree()
	client := f.NewClient(realm)
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		_, err := client.ReadChunk(ctx, api.ChunkRequest{Partition: output.Partition, RunID: output.RunID, Path: []string{tree.Root}})
		require.Error(f.t, err, "realm %s has read a chunk of %s", realm, output.Partition)
		if api.CodeOf(err) == api.CodePermissionDenied {
			return nil
		}
		return err
	})
}

func TestRelayPassesOnlyTheOutputsThatItsRulesAndTheExportsOfTheOwnerPermit(t *testing.T) {
	t.Parallel()
	const leafSite, unlistedSite = "site-02", "site-03"
	f := outputFleet{t, harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 3, Nodes: 1, HQNodes: 1, Workers: 1}, Mirrors: map[string][]string{unlistedSite: {outputSite}},
		DirectLinks: []fleet.DirectLink{{From: leafSite, To: outputSite, Mirrors: []string{fleet.HQ}}},
		ConfigureNode: func(config *node.Config) {
			if config.Realm == fleet.HQ {
				config.Relays = nil
				config.Exports = []api.PrefixRule{
					{Realms: []string{outputSite, unlistedSite}, Prefixes: []string{"hq/"}}, {Realms: []string{leafSite}, Prefixes: []string{"hq/build/partition/model"}},
				}
			}
		},
	})}
	for _, realm := range []string{fleet.HQ, outputSite, leafSite, unlistedSite} {
		f.WaitForFormat(realm, format.Newest)
	}
	f.Cut(leafSite)
	const script = `mkdir "$REALMLOG_OUTPUT"; head -c 100000 /dev/urandom > "$REALMLOG_OUTPUT/weights"`
	forecast := newOutputJob("forecast", script)
	forecast.Realms = []string{outputSite}
	f.applyJobs(newOutputJob("model", script), newOutputJob("secret", script), forecast)
	secret, model := f.buildPartition(fleet.HQ, "hq/secret"), f.buildPartition(fleet.HQ, "hq/model")
	leaf := f.NewClient(leafSite)
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := leaf.GetOutput(ctx, api.PartitionRequest{Partition: model.Partition})
		return err
	})
	f.requireContent(model, func(ctx context.Context) (io.ReadCloser, error) { return leaf.OpenOutput(ctx, model) })
	f.requireRootIsDenied(leafSite, secret)
	f.requireRootIsDenied(unlistedSite, f.buildPartition(fleet.HQ, outputSite+"/forecast"))
}
