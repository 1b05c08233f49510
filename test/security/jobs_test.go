package security_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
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
	text := stored.String() + f.readLog("hq-1") + f.readLog("hq-worker-1")
	require.NotRegexp(t, "client-worker|mistyped-secret|PRIVATE KEY", text)
	for _, name := range []string{"admin.token", "admin.password"} {
		secret, err := os.ReadFile(filepath.Join(string(f.Certificates()), name))
		require.NoError(t, err)
		require.NotContains(t, text, strings.TrimSpace(string(secret)))
	}
}
