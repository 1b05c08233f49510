package worker_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestJobGetsItsVariablesAndNoSecretOfTheWorker(t *testing.T) {
	t.Setenv("REALMLOG_TOKEN", "hunter2")
	t.Setenv("DATABASE_PASSWORD", "hunter2")
	t.Setenv("PASSED", "on request")
	f := newFixture(t, 0)
	f.startWorker("w")
	f.startJob("day-2027-01-08", `env; ls /proc/$$/fd`, func(job *api.Job) { job.Partition = "day-{day}" })
	run := f.awaitRun("day-2027-01-08")
	logs := f.readLogs(run.ID)
	require.Subset(t, strings.Split(logs, "\n"), []string{
		"REALMLOG_PARTITION=site/day-2027-01-08", "REALMLOG_PARAM_DAY=2027-01-08", "REALMLOG_RUN_ID=" + run.ID,
		"REALMLOG_ATTEMPT=1", "REALMLOG_ENDPOINT=node:1", "PASSED=on request", "PATH=" + os.Getenv("PATH"),
	})
	require.NotContains(t, logs, "hunter2")
	require.NotContains(t, logs, "DATABASE_PASSWORD")
	require.True(t, strings.HasSuffix(logs, "\n0\n1\n2\n"), "the job inherited a descriptor: %s", logs)
}

func TestSecretReachesAJobThatNamesItAndIsRedacted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	setSecret := func(name string) func(*api.Job) { return func(job *api.Job) { job.Secrets = []string{name} } }
	f.startJob("named", `echo "<$DATABASE_PASSWORD>"; echo ${#DATABASE_PASSWORD} > "$REALMLOG_OUTPUT"`, setSecret("DATABASE_PASSWORD"))
	require.Equal(t, "7\n", string(f.awaitOutput("named").Data))
	require.Equal(t, "<[redacted]>\n", f.readLogs(f.awaitRun("named").ID))

	f.startJob("result", `echo "{\"$DATABASE_PASSWORD\": 1}" > "$REALMLOG_RESULT"`, setSecret("DATABASE_PASSWORD"))
	require.Contains(t, f.awaitRun("result").Message, `unknown field "[redacted]"`)
	f.startJob("unknown", "true", setSecret("HOME"))
	require.Contains(t, f.awaitRun("unknown").Message, "start the worker with --pass-env HOME")
}

func TestOutputsReachDeclaredAndDiscoveredConsumers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	stop, wait := f.startWorker("w")
	f.startJob("largest", `seq 9999999 | head -c 16777216 | tee "$TEST_DIRECTORY/expected" > "$REALMLOG_OUTPUT"`)
	f.startJob("none", `mkdir -p locked/inner; chmod 0 locked`)
	f.startJob("empty", `: > "$REALMLOG_OUTPUT"`)
	f.startJob("copy", `cd "$REALMLOG_INPUT_DIR/site"
		[ -e largest ] || { echo '{"missing": ["site/largest"]}' > "$REALMLOG_RESULT"; exit 1; }
		cat none empty largest > "$REALMLOG_OUTPUT"`, setInputs("none", "empty"))
	content := f.awaitOutput("copy")
	expected, err := os.ReadFile(filepath.Join(f.directory, "expected"))
	require.NoError(t, err)
	require.Len(t, expected, api.MaxOutputBytes)
	require.True(t, string(expected) == string(content.Data))
	require.Equal(t, []string{model.ReasonMissingInputs, "succeeded"}, f.readRuns().ForPartition("site/copy").ListOutcomes())

	stop()
	require.NoError(t, wait())
	remaining, err := os.ReadDir(filepath.Join(f.directory, "work"))
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestLargeOutputIsRecordedByURIAndHash(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("first")
	f.startJob("large", `head -c 16777217 /dev/zero > "$REALMLOG_OUTPUT"`)
	f.startJob("external", `printf '{"output": {"uri": "s3://bucket/key", "size_bytes": 1, "sha256": "%064d"}}' 0 > "$REALMLOG_RESULT"`)
	f.startJob("hash", `grep -q s3://bucket/key "$REALMLOG_INPUT_MANIFEST"; sha256sum < "$REALMLOG_INPUT_DIR/site/large" > "$REALMLOG_OUTPUT"`, setInputs("large", "external"))
	large := f.awaitOutput("large")
	require.Empty(t, large.Data)
	require.Regexp(t, "^file://", large.URI)
	require.Contains(t, string(f.awaitOutput("hash").Data), large.SHA256)

	_, err := f.DrainWorker(f.ctx, api.DrainWorkerRequest{Name: "first"})
	require.NoError(t, err)
	f.startWorker("second")
	f.startJob("elsewhere", "true", setInputs("large"))
	require.Contains(t, f.awaitRun("elsewhere").Message, "must share --output-dir")
}

func TestFailureNamesItsCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	f.startJob("given", "true")
	for name, test := range map[string]struct{ script, reason, message string }{
		"status":    {`echo partial > "$REALMLOG_OUTPUT"; exit 7`, model.ReasonExitStatus, "exit status 7"},
		"signal":    {`kill -9 $$`, model.ReasonExitStatus, "signal 9"},
		"key":       {`echo '{"needs": ["site/x"]}' > "$REALMLOG_RESULT"`, model.ReasonInvalidResult, `"needs"`},
		"trailing":  {`echo '{} {"missing": ["site/x"]}' > "$REALMLOG_RESULT"`, model.ReasonInvalidResult, "one JSON object"},
		"traversal": {`echo '{"missing": ["site/../x"]}' > "$REALMLOG_RESULT"`, model.ReasonInvalidResult, `".."`},
		"repeated":  {`echo '{"missing": ["site/given"]}' > "$REALMLOG_RESULT"`, model.ReasonInvalidResult, "repeat forever"},
		"fifo":      {`mkfifo "$REALMLOG_OUTPUT"`, model.ReasonInvalidResult, "regular file"},
		"long":      {`printf '{"missing": ["%0300d"]}' 0 > "$REALMLOG_RESULT"`, model.ReasonInvalidResult, "a name in missing has 300 bytes"},
		"extension": {`echo rows > "$REALMLOG_OUTPUT.zip"`, model.ReasonInvalidResult, "realmlog-output.zip"},
	} {
		f.startJob(name, test.script, setInputs("given"))
		run := f.awaitRun(name)
		require.Equal(t, test.reason, run.Reason, name)
		require.Contains(t, run.Message, test.message)
		require.Nil(t, run.Output)
	}
	f.startJob("absent", "", func(job *api.Job) { job.Command = []string{"no-such-program"} })
	require.Contains(t, f.awaitRun("absent").Message, `"no-such-program": executable file not found`)
}

func TestOneWorkerReportsEveryRunOfAPartition(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	f.startJob("a", `[ $REALMLOG_ATTEMPT = 2 ]`, func(job *api.Job) { job.MaxAttempts, job.RetryBackoff = 2, 1 })
	f.awaitRun("a")
	_, err := f.CreateTaint(f.ctx, api.CreateTaintRequest{Partition: "site/a"})
	require.NoError(t, err)
	f.awaitOutcomes(model.ReasonExitStatus, "succeeded", model.ReasonExitStatus, "succeeded")
}

func TestLogIsReadableDuringTheRunAndKeepsItsHeadAndTail(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	f.startJob("a", "echo first"+buildtest.AwaitReleaseScript+"seq 1000000; echo last >&2")
	logs, err := f.GetRunLogs(f.ctx, api.RunLogsRequest{ID: f.awaitOutcomes("live")[0].ID, Wait: true})
	require.NoError(t, err)
	require.Equal(t, api.RunLogs{Data: []byte("first\n"), Next: 1}, logs)

	buildtest.ReleaseJobs(t, f.directory)
	text := f.readLogs(f.awaitRun("a").ID)
	require.LessOrEqual(t, len(text), api.MaxRunLogBytes)
	require.True(t, strings.HasPrefix(text, "first\n1\n2\n") && strings.Contains(text, " bytes omitted]") && strings.HasSuffix(text, "\n1000000\nlast\n"))
}
