//go:build analytics

package analytics

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

func findPython() string { return cmp.Or(os.Getenv("REALMLOG_TEST_PYTHON"), "python3") }

// installPackage installs a copy of the package with pip, which writes to its source, and returns the PYTHONPATH.
func installPackage(t *testing.T) string {
	source, target := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(source, os.DirFS("../../python")))
	output, err := exec.CommandContext(t.Context(), findPython(), "-m", "pip", "install", "--no-index", "--no-build-isolation", "--target", target, source).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.FileExists(t, filepath.Join(target, "realmlog", "py.typed"))
	return target
}

// startPythonTest runs one class of python/test_client.py against hq-1. The channel receives an empty text, or the failure.
func startPythonTest(t *testing.T, local *harness.Fleet, className string, environment ...string) <-chan string {
	command := exec.CommandContext(t.Context(), findPython(), "-B", "-m", "unittest", "test_client."+className)
	command.Dir = "python"
	command.Env = append(os.Environ(), "PYTHONPATH="+installPackage(t), "TEST_TIMEOUT_SECONDS=300", "REALMLOG_HTTP_ENDPOINT="+local.Node("hq-1").URL(""))
	command.Env = append(command.Env, environment...)
	failure := make(chan string, 1)
	go func() {
		defer close(failure)
		if output, err := command.CombinedOutput(); err != nil {
			failure <- err.Error() + "\n" + string(output)
		}
	}()
	return failure
}

func TestPythonClientWithTLS(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, TLS: true})
	admin := local.Certificates().AdminLogin()
	require.Empty(t, <-startPythonTest(t, local, "ClientTest", "REALMLOG_CA="+admin.CA, "REALMLOG_TOKEN_FILE="+admin.TokenFile))
	require.Empty(t, <-startPythonTest(t, local, "OutageTest"))
}

func TestPythonClientLosesAndRepeatsNothingWhileNodesFail(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	store, failure := local.NewClient("hq"), startPythonTest(t, local, "FailoverTest")
	waitForAppends := func() {
		const appendCount = 20
		readVersion := func() (api.Version, error) {
			page, err := store.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/counter", Limit: 1})
			return page.LastVersion, err
		}
		first, err := readVersion()
		for last := first; err != nil || last < first+appendCount; last, err = readVersion() {
			select {
			case text := <-failure:
				require.FailNow(t, "the Python test has ended early", text)
			case <-time.After(50 * time.Millisecond):
			}
		}
	}
	waitForAppends()
	local.Pause("hq-1")
	waitForAppends()
	local.Resume("hq-1")
	for _, name := range []string{"hq-2", "hq-3"} {
		local.Kill(name)
		waitForAppends()
		local.Restart(name)
		local.WaitForReady(name)
	}
	_, err := store.Append(t.Context(), api.StreamAppend{Stream: "hq/faults", ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: "end", Type: "Ended", Seal: true}}})
	require.NoError(t, err)
	require.Empty(t, <-failure)
}

func TestPythonJobReadsTheInputThatItHasDeclared(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}})
	script, err := filepath.Abs("python/job.py")
	require.NoError(t, err)
	python, err := exec.LookPath(findPython())
	require.NoError(t, err)
	store := local.NewClient("hq")
	_, err = store.ApplyJobs(t.Context(), api.ApplyJobsRequest{Jobs: []api.Job{
		buildtest.NewShellJob("reading/{day}", `echo 21 > "$REALMLOG_OUTPUT"`, t.TempDir()),
		{Name: "report", Partition: "report/{day}", Command: []string{python, script}, Env: map[string]string{"PYTHONPATH": installPackage(t)}},
	}})
	require.NoError(t, err)
	require.Zero(t, local.RunCommand("hq", "want", "create", "hq/report/2027-01-08", "--wait").ExitCode)
	require.Equal(t, "2027-01-08: hq/reading/2027-01-08=21", local.RunCommand("hq", "partition", "cat", "hq/report/2027-01-08").Stdout)
}
