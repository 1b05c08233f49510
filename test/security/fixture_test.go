// Package security_test checks what TLS and authorization allow and deny, on real processes.
package security_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

type fixture struct {
	*harness.Fleet
	t *testing.T
}

func startFleet(t *testing.T, options harness.Options) fixture {
	t.Parallel()
	options.TLS, options.Nodes, options.HQNodes = true, 1, 1
	return fixture{harness.Start(t, options), t}
}

func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	result := harness.RunCommand(t, arguments...)
	require.Zero(t, result.ExitCode, result.Stderr)
	return result.Stdout
}

func (f fixture) runCert(arguments ...string) string {
	return runCommand(f.t, append([]string{"cert", "--dir", string(f.Certificates())}, arguments...)...)
}

func (f fixture) locateCertificate(realm, stem string) string {
	return filepath.Join(string(f.Certificates()), realm, stem+".crt")
}

func (f fixture) loadCredentials(identity login.Identity) login.Credentials {
	credentials, err := login.Load(login.Settings{CA: f.Certificates().AdminLogin().CA, Identity: identity})
	require.NoError(f.t, err)
	return credentials
}

// addUser returns the token of a new user once every node has reloaded the users file.
func (f fixture) addUser(name string, grants ...string) login.Credentials {
	tokenPath := filepath.Join(f.t.TempDir(), "token")
	arguments := []string{"user", "add", name, "--file", f.Certificates().UsersPath(), "--write-token", tokenPath}
	for _, grant := range grants {
		arguments = append(arguments, "--grant", grant)
	}
	runCommand(f.t, arguments...)
	credentials := f.loadCredentials(login.Identity{TokenFile: tokenPath})
	for _, realm := range f.Realms() {
		f.waitForCode("", func() error { return f.callHTTP(credentials, realm.Name, "GET /v1/status", nil) })
	}
	return credentials
}

func (f fixture) connectClient(credentials login.Credentials, realm string) *client.Client {
	connection, err := credentials.NewClient(client.Config{Endpoints: f.Realm(realm).Endpoints()})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// callHTTP sends route, which is "METHOD PATH", to the node of realm.
func (f fixture) callHTTP(credentials login.Credentials, realm, route string, body any) error {
	method, path, _ := strings.Cut(route, " ")
	httpClient := credentials.NewHTTPClient(&http.Transport{DisableKeepAlives: true})
	return fleet.CallJSON(f.t.Context(), httpClient, method, f.Realm(realm).Nodes[0].URL(path), body, nil)
}

func (f fixture) waitForCode(expected api.Code, call func() error) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		if err := call(); api.CodeOf(err) != expected {
			return fmt.Errorf("expected code %q: %w", expected, err)
		}
		return nil
	})
}

func (f fixture) readLog(processName string) string {
	content, err := os.ReadFile(f.Process(processName).LogPath)
	require.NoError(f.t, err)
	return string(content)
}

func (f fixture) waitForLog(processName, text string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		if !strings.Contains(f.readLog(processName), text) {
			return fmt.Errorf("the log of %s lacks %q", processName, text)
		}
		return nil
	})
}

func newAppend(stream, eventType string) api.StreamAppend {
	return api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: uuid.NewString(), Type: eventType, Data: []byte("{}")}}}
}

func (f fixture) appendEvent(store api.Store, stream string) error {
	return extractError(store.Append(f.t.Context(), newAppend(stream, "Reading")))
}

func extractError[Result any](_ Result, err error) error { return err }

func requireDenied(t *testing.T, errs ...error) {
	t.Helper()
	for index, err := range errs {
		require.Equal(t, api.CodePermissionDenied, api.CodeOf(err), "call %d: %v", index, err)
	}
}
