package security_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/test/harness"
)

// applyJob defines, in realm, a job for all realms with the name REALM and the partitions REALM/{key}.
func (f fixture) applyJob(realm string, command ...string) {
	job := api.Job{Name: realm, Partition: realm + "/{key}", Command: command, Realms: []string{"*"}, MaxAttempts: 1}
	require.NoError(f.t, extractError(f.NewClient(realm).ApplyJobs(f.t.Context(), api.ApplyJobsRequest{Jobs: []api.Job{job}})))
}

func TestOnlyTrustedRealmsDefineJobs(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Workers: 1}})
	f.applyJob("hq", "true")
	f.applyJob("site-01", "true")
	trusted := f.RunCommand("hq", "want", "create", "site-01/hq/1", "--wait")
	require.Zero(t, trusted.ExitCode, "%+v", trusted)
	untrusted := f.RunCommand("site-01", "want", "create", "hq/site-01/1", "--wait")
	require.NotZero(t, untrusted.ExitCode)
	require.Contains(t, untrusted.Stdout+untrusted.Stderr, "no job")
}

func TestJobReadsStoreWithoutWorkerRightsAndNoSecretIsStored(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Workers: 1}})
	require.NoError(t, f.appendEvent(f.connectClient(f.loadCredentials(login.Identity{User: "admin", PasswordFile: f.Certificates().PasswordPath()}), "hq"), "hq/sensor"))
	require.Error(t, f.callHTTP(f.loadCredentials(login.Identity{User: "admin", Password: "mistyped-secret"}), "hq", "GET /v1/status", nil))
	f.applyJob("hq", "sh", "-ec", `env; "$0" read hq/sensor; ! "$0" append "hq/build/run/$REALMLOG_RUN_ID" --type RunHeartbeat --data '{}'`, harness.BuildBinary(t))
	result := f.RunCommand("hq", "want", "create", "hq/hq/1", "--wait")
	require.Zero(t, result.ExitCode, "%+v", result)

	var stored strings.Builder
	for event, err := range api.ReplayEvents(t.Context(), f.NewClient("hq"), api.ReadEventsRequest{}) {
		require.NoError(t, err)
		stored.Write(event.Data)
		stored.Write(event.Metadata)
	}
	require.Contains(t, stored.String(), `user "job" lacks the grant`)
	require.Contains(t, f.readLog("hq-worker-1"), "they can read its credentials")
	text := stored.String() + f.readLog("hq-1") + f.readLog("hq-worker-1")
	require.NotRegexp(t, "client-worker|mistyped-secret|PRIVATE KEY", text)
	for _, name := range []string{"admin.token", "admin.password"} {
		secret, err := os.ReadFile(filepath.Join(string(f.Certificates()), name))
		require.NoError(t, err)
		require.NotContains(t, text, strings.TrimSpace(string(secret)))
	}
}

func TestJobCannotReadTokenFromWorkerProcess(t *testing.T) {
	f := startFleet(t, harness.Options{})
	admin := f.Certificates().AdminLogin()
	token, err := os.ReadFile(admin.TokenFile)
	require.NoError(t, err)
	// Root can read every process, so the worker runs as another user, from a directory that it can use.
	directory := harness.CreateFleetDirectory(t)
	require.NoError(t, os.Chmod(directory, 0o777))
	require.NoError(t, exec.Command("install", harness.BuildBinary(t), admin.CA, certs.LocateRevocations(admin.CA), directory).Run())
	worker := harness.NewCommand(t.Context(), t, "worker", "--name=board", "--work-dir=.", "--ca=ca.crt", "--inherit-env=REALMLOG_TOKEN",
		"--pass-env=DATABASE_PASSWORD", "--endpoint", f.Node("hq-1").GRPCAddress)
	worker.Path, worker.Dir = filepath.Join(directory, "realmlog"), directory
	worker.Env = []string{"PATH=" + os.Getenv("PATH"), "REALMLOG_TOKEN=" + strings.TrimSpace(string(token)), "DATABASE_PASSWORD=hunter2"}
	if os.Getuid() == 0 {
		worker.SysProcAttr.Credential = &syscall.Credential{Uid: 65534, Gid: 65534}
	}
	require.NoError(t, worker.Start())
	t.Cleanup(func() { _ = worker.Wait() })

	f.applyJob("hq", "sh", "-c", `LC_ALL=C cat /proc/self/environ /proc/$PPID/environ /proc/$0/environ > "$REALMLOG_OUTPUT" 2>&1; true`, strconv.Itoa(worker.Process.Pid))
	require.Zero(t, f.RunCommand("hq", "want", "create", "hq/hq/1", "--wait").ExitCode)
	output := f.RunCommand("hq", "partition", "cat", "hq/hq/1").Stdout
	require.Contains(t, output, "REALMLOG_CA=")
	require.Contains(t, output, "Permission denied")
	require.NotContains(t, output, "rlt_")
	require.NotContains(t, output, "hunter2")
}

func TestOtherUsersCannotReadDataBackupsOrOutputs(t *testing.T) {
	f := startFleet(t, harness.Options{})
	admin, directory := f.Certificates().AdminLogin(), t.TempDir()
	harness.StartCommand(t, "worker", "--name=board", "--work-dir", f.Directory(), "--output-dir", directory,
		"--endpoint", f.Node("hq-1").GRPCAddress, "--ca", admin.CA, "--token-file", admin.TokenFile)
	f.applyJob("hq", "sh", "-c", `truncate --size "$0" "$REALMLOG_OUTPUT"`, strconv.Itoa(api.MaxOutputBytes+1))
	require.Zero(t, f.RunCommand("hq", "want", "create", "hq/hq/1", "--wait").ExitCode)
	require.Zero(t, f.RunCommand("hq", "backup", filepath.Join(directory, "hq.backup")).ExitCode)
	f.Stop("hq-1")
	require.DirExists(t, filepath.Join(f.Node("hq-1").DataDirectory, "outputs"))
	for root, minEntryCount := range map[string]int{directory: 1, f.Node("hq-1").DataDirectory: 2} {
		entryCount := 0
		require.NoError(t, filepath.Walk(root, func(path string, info os.FileInfo, err error) error {
			if err == nil && path != root {
				entryCount++
				require.Zero(t, info.Mode()&0o007, "%s has mode %v", path, info.Mode())
			}
			return err
		}))
		require.GreaterOrEqual(t, entryCount, minEntryCount)
	}
}
