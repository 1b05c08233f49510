package security_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestClientsAuthenticateWhileCutOff(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}})
	f.Cut("site-01")
	f.runCert("client", "admin", "--realm", "site-01")
	f.runCert("client", "admin", "--realm", "hq")
	otherCA := t.TempDir()
	runCommand(t, "cert", "ca", "--dir", otherCA)
	runCommand(t, "cert", "client", "admin", "--realm", "site-01", "--dir", otherCA)

	for identity, expected := range map[login.Identity]api.Code{
		f.Certificates().AdminLogin().Identity:                         "",
		{Certificate: f.locateCertificate("site-01", "client-admin")}:  "",
		{User: "admin", PasswordFile: f.Certificates().PasswordPath()}: "",
		{}:                                  api.CodeUnauthenticated,
		{Token: "rlt_wrong"}:                api.CodeUnauthenticated,
		{User: "admin", Password: "wrong"}:  api.CodeUnauthenticated,
		{User: "absent", Password: "wrong"}: api.CodeUnauthenticated,
		{Certificate: f.locateCertificate("hq", "client-admin")}: api.CodeUnauthenticated,
		{Certificate: f.locateCertificate("hq", "node-hq-1")}:    api.CodeUnauthenticated,
		{Certificate: otherCA + "/site-01/client-admin.crt"}:     api.CodeUnauthenticated,
	} {
		credentials := f.loadCredentials(identity)
		require.Equal(t, expected, api.CodeOf(f.appendEvent(f.connectClient(credentials, "site-01"), "site-01/a")), "%+v", identity)
		require.Equal(t, expected, api.CodeOf(f.callHTTP(credentials, "site-01", "GET /v1/events", nil)), "%+v", identity)
	}
	admin := f.Certificates().AdminLogin()
	require.Contains(t, runCommand(t, "streams", "--endpoint", f.Node("site-01-1").HTTPAddress, "--ca", admin.CA, "--token-file", admin.TokenFile), "site-01/a")
	require.Contains(t, harness.RunCommand(t, "status", "--endpoint", f.Node("site-01-1").GRPCAddress, "--token-file", admin.TokenFile).Stderr, "only over TLS")
}

// sendGet returns the status and headers with which hq-1 answers.
func (f fixture) sendGet(identity login.Identity, path string, header http.Header) (int, http.Header) {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.Node("hq-1").URL(path), nil)
	require.NoError(f.t, err)
	request.Header, request.Host = header, header.Get("Host")
	response, err := f.loadCredentials(identity).NewHTTPClient(&http.Transport{DisableKeepAlives: true}).Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode, response.Header
}

func TestHTTPPortServesHealthChecksAndBrowsers(t *testing.T) {
	f := startFleet(t, harness.Options{})
	for path, expected := range map[string]int{"/healthz": 200, "/readyz": 200, "/": 401, "/metrics": 401, "/v1/status": 401, "/debug/pprof/": 401} {
		status, header := f.sendGet(login.Identity{}, path, http.Header{})
		require.Equal(t, expected, status, path)
		require.Equal(t, expected == 401, strings.HasPrefix(header.Get("WWW-Authenticate"), "Basic "), path)
	}
	admin := f.Certificates().AdminLogin().Identity
	for _, header := range []http.Header{{"Origin": {"https://page.example"}}, {"Host": {"store.example"}}} {
		status, _ := f.sendGet(admin, "/v1/status", header)
		require.Equal(t, http.StatusForbidden, status, header)
	}
	f.runCert("node", "hq-1", "--realm", "hq", "--host", "127.0.0.1,store.example")
	harness.WaitUntil(t, func(context.Context) error {
		if status, _ := f.sendGet(admin, "/v1/status", http.Header{"Host": {"store.example"}}); status != http.StatusOK {
			return fmt.Errorf("status %d for the host name in the renewed certificate", status)
		}
		return nil
	})
}

func TestRevocationEndsOpenStreamsOfClient(t *testing.T) {
	f := startFleet(t, harness.Options{})
	token := f.addUser("stolen", "read", "append")
	f.runCert("client", "stolen", "--realm", "hq")
	checkRevocation := func(stream string, credentials login.Credentials, revoke func()) {
		store := f.connectClient(credentials, "hq")
		require.NoError(t, f.appendEvent(store, stream))
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		receiveEvent, stop := iter.Pull2(api.SubscribeStream(ctx, store, api.ReadStreamRequest{Stream: stream}))
		defer stop()
		_, err, _ := receiveEvent()
		require.NoError(t, err)
		revoke()
		_, err, _ = receiveEvent()
		require.Equal(t, api.CodeUnauthenticated, api.CodeOf(err), err)
		require.Error(t, f.appendEvent(store, stream))
		page, err := f.NewClient("hq").ReadStream(ctx, api.ReadStreamRequest{Stream: stream})
		require.NoError(t, err)
		require.Len(t, page.Events, 1)
	}
	checkRevocation("hq/certificate", f.loadCredentials(login.Identity{Certificate: f.locateCertificate("hq", "client-stolen")}), func() {
		f.runCert("revoke", "hq/stolen", "--dry-run")
		require.NotContains(t, f.runCert("list"), "true")
		f.runCert("revoke", "hq/stolen", "--yes")
		require.Equal(t, 1, strings.Count(f.runCert("list"), "true"))
	})
	checkRevocation("hq/token", token, func() { runCommand(t, "user", "remove", "stolen", "--yes", "--file", f.Certificates().UsersPath()) })
}

func TestOlderRevocationListIsIgnoredAfterARestart(t *testing.T) {
	f := startFleet(t, harness.Options{})
	f.addUser("stolen", "append")
	f.runCert("client", "stolen", "--realm", "hq")
	certificate := f.locateCertificate("hq", "client-stolen")
	credentials := f.loadCredentials(login.Identity{Certificate: certificate})
	getStatus := func() error { return f.callHTTP(credentials, "hq", "GET /v1/status", nil) }
	require.NoError(t, getStatus())
	path := filepath.Join(filepath.Dir(certificate), "..", certs.RevocationsFileName)
	olderList, err := os.ReadFile(path)
	require.NoError(t, err)
	f.runCert("revoke", "hq/stolen", "--yes")
	f.waitForCode(api.CodeUnauthenticated, getStatus)

	f.Stop("hq-1")
	require.NoError(t, os.WriteFile(path, olderList, 0o600))
	f.Restart("hq-1")
	f.WaitForReady("hq-1")
	require.Equal(t, api.CodeUnauthenticated, api.CodeOf(getStatus()))
	require.Contains(t, f.readLog("hq-1"), "older than the applied list")
}

func TestDemoBuildsWithTLSAndCommandsFindItsCredentials(t *testing.T) {
	t.Parallel()
	harness.AcquireFleetSlot(t)
	address := fmt.Sprintf("127.0.0.1:%d", harness.ReservePorts(t, 1))
	dev := harness.StartCommand(t, "dev", "--tls", "--demo", "--sites=1", "--nodes=1", "--hq-nodes=1", "--workers=1", "--worker-slots=2",
		"--control", address, "--data-dir", harness.CreateFleetDirectory(t))
	harness.WaitUntil(t, func(ctx context.Context) error {
		command := harness.NewCommand(ctx, t, "run", "list", "--state", "succeeded")
		command.Env = append(command.Env, "REALMLOG_CONTROL="+address)
		output, err := command.CombinedOutput()
		if !strings.Contains(string(output), "site-01/rollup/") {
			return errors.Join(err, fmt.Errorf("no rollup is built: %s %+v", output, dev.ReadOutput()))
		}
		return err
	})
	require.Contains(t, dev.ReadOutput().Stdout, "https://")
	require.Contains(t, dev.ReadOutput().Stdout, "Console login: "+fleet.AdminUser)
	dev.SendSignal(syscall.SIGTERM)
	require.Zero(t, dev.WaitForExit().ExitCode)
}
