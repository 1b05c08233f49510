package security_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/test/harness"
)

// sendCommand repeats a command until realm has accepted it. It must be harmless to repeat.
func (f fixture) sendCommand(realm string, arguments ...string) (output string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		result := f.RunCommand(realm, arguments...)
		if output = result.Stdout; result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	return output
}

// addFleetUser returns the token of a user that headquarters has published.
func (f fixture) addFleetUser(name, realms, grant string) (credentials login.Credentials) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		path := filepath.Join(f.t.TempDir(), "token")
		if result := f.RunCommand("hq", "user", "add", name, "--realms", realms, "--grant", grant, "--write-token", path, "--replace"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		credentials = f.loadCredentials(login.Identity{TokenFile: path})
		return nil
	})
	return credentials
}

func (f fixture) fetchStatusAs(credentials login.Credentials, nodeName string) error {
	httpClient := credentials.NewHTTPClient(&http.Transport{DisableKeepAlives: true})
	return fleet.CallJSON(f.t.Context(), httpClient, http.MethodGet, f.Node(nodeName).URL("/v1/status"), nil, nil)
}

func (f fixture) waitForLogin(expected api.Code, credentials login.Credentials, nodeNames ...string) {
	f.t.Helper()
	for _, name := range nodeNames {
		f.waitForCode(expected, func() error { return f.fetchStatusAs(credentials, name) })
	}
}

// copyNodeKey returns the credentials that the thief of a node has.
func (f fixture) copyNodeKey(realm, nodeName string) login.Credentials {
	return f.loadCredentials(login.Identity{Certificate: f.locateCertificate(realm, "node-"+nodeName)})
}

// dialAsNode opens a link connection to headquarters with the certificate of a node.
func (f fixture) dialAsNode(realm, nodeName string) error {
	identity := transport.Identity{Realm: realm, Node: nodeName}
	certificate := f.locateCertificate(realm, "node-"+nodeName)
	authority, err := auth.Open(auth.Config{Local: identity, TLS: &auth.TLSFiles{
		CA: f.Certificates().AdminLogin().CA, Certificate: certificate, Key: login.Settings{Identity: login.Identity{Certificate: certificate}}.ResolveKey(),
	}})
	require.NoError(f.t, err)
	endpoint := &transport.Endpoint{Local: identity, Security: authority.NodeSecurity()}
	conn, err := endpoint.Dial(f.t.Context(), f.Node("hq-1").LinkAddress, transport.Identity{Realm: "hq"}, "link-control")
	if err != nil {
		return err
	}
	return conn.Close()
}

func (f fixture) waitForRevocations(nodeName string, expectedCount int) {
	f.t.Helper()
	connection := f.NewNodeClient(nodeName)
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		list, err := connection.ListRevocations(ctx, api.PageRequest{})
		if err == nil && len(list.Revocations) != expectedCount {
			err = fmt.Errorf("%s has the revocations %v, expected %d", nodeName, list.Revocations, expectedCount)
		}
		return err
	})
}

func TestStolenNodeIsRevokedAcrossAFleetWithOneSiteCutOff(t *testing.T) {
	t.Parallel()
	f := fixture{harness.Start(t, harness.Options{TLS: true, Shape: harness.Shape{Sites: 2, Nodes: 3, HQNodes: 1}}), t}
	connected, cutOff := []string{"site-01-1", "site-01-2"}, []string{"site-02-1", "site-02-2"}
	support := f.addFleetUser("support", "site-*", "read")
	f.waitForLogin("", support, slices.Concat(connected, cutOff)...)
	f.waitForLogin(api.CodeUnauthenticated, support, "hq-1")
	connectedThief, cutOffThief := f.copyNodeKey("site-01", "site-01-3"), f.copyNodeKey("site-02", "site-02-3")
	// The other stolen node keeps running, and may be the leader or carry the link.
	f.Kill("site-02-3")
	f.waitForLogin("", connectedThief, connected...)
	f.waitForCode("", func() error { return f.dialAsNode("site-02", "site-02-3") })
	openRead, thiefClient := make(chan error, 1), f.connectClient(connectedThief, "site-01")
	go func() {
		for {
			_, err := thiefClient.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "site-01/never", Wait: true})
			if api.CodeOf(err) == api.CodeUnauthenticated || t.Context().Err() != nil {
				openRead <- err
				return
			}
		}
	}()

	f.Cut("site-02")
	f.sendCommand("hq", "cert", "revoke", "site-01/site-01-3", "--yes")
	f.sendCommand("hq", "cert", "revoke", "site-02/site-02-3", "--yes", "--allow-unknown-realm")
	f.waitForCode("", func() error {
		return extractError(f.NewClient("hq").RemoveUser(t.Context(), api.RemoveUserRequest{ID: "removal", Name: "support"}))
	})
	f.waitForLogin(api.CodeUnauthenticated, connectedThief, connected...)
	f.waitForLogin(api.CodeUnauthenticated, support, connected...)
	harness.WaitUntil(t, func(context.Context) error {
		if result := f.RunCommand("hq", "cert", "revoke", "site-01/site-01-3", "--yes"); !regexp.MustCompile(`when they reconnect: .*site-02`).MatchString(result.Stderr) {
			return fmt.Errorf("the command does not name the site that is cut off: %s", result.Stderr)
		}
		return nil
	})
	require.Equal(t, api.CodeUnauthenticated, api.CodeOf(<-openRead))
	harness.WaitUntil(t, func(context.Context) error {
		if err := f.dialAsNode("site-02", "site-02-3"); err == nil || !strings.Contains(err.Error(), "bad certificate") {
			return fmt.Errorf("expected headquarters to refuse the certificate: %w", err)
		}
		return nil
	})

	f.Kill(cutOff...)
	f.Restart(cutOff...)
	f.waitForLogin("", support, cutOff...)
	f.waitForLogin("", cutOffThief, cutOff...)

	f.Heal("site-02")
	f.waitForLogin(api.CodeUnauthenticated, cutOffThief, cutOff...)
	f.waitForLogin(api.CodeUnauthenticated, support, cutOff...)

	// A node with an empty disk gets the revocations from its peer, and the site's own users file still works.
	f.Cut("site-01")
	f.Kill("site-01-2")
	f.Wipe("site-01-2")
	f.Restart("site-01-2")
	f.waitForLogin(api.CodeUnauthenticated, connectedThief, connected...)
	f.waitForLogin("", f.Credentials(), connected...)
}

func TestRevocationsAndUsersSurviveARestoreOfHeadquarters(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}})
	issueCertificate := func(name string) login.Credentials {
		f.addFleetUser(name, "hq", "read")
		f.runCert("client", name, "--realm", "hq")
		credentials := f.loadCredentials(login.Identity{Certificate: f.locateCertificate("hq", "client-"+name)})
		f.waitForLogin("", credentials, "hq-1")
		return credentials
	}
	early, late := issueCertificate("early"), issueCertificate("late")
	f.sendCommand("hq", "cert", "revoke", "hq/early", "--yes")
	backup := filepath.Join(t.TempDir(), "hq.backup")
	f.sendCommand("hq", "backup", backup)
	f.sendCommand("hq", "cert", "revoke", "hq/late", "--yes")
	support := f.addFleetUser("support", "hq,site-01", "read")
	f.waitForLogin("", support, "site-01-1")
	f.waitForRevocations("site-01-1", 2)

	f.Cut("site-01")
	f.Kill("hq-1")
	f.Wipe("hq-1")
	f.Restart("hq-1")
	harness.WaitUntil(t, func(context.Context) error {
		// An earlier attempt may have succeeded without an answer.
		if result := f.RunCommand("hq", "restore", backup, "--yes", "--ignore-copies", "*"); result.ExitCode != 0 && !strings.Contains(result.Stderr, "already founded") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	f.waitForLogin("", late, "hq-1")
	f.waitForLogin(api.CodeUnauthenticated, early, "hq-1")

	f.Heal("site-01")
	f.waitForLogin(api.CodeUnauthenticated, late, "hq-1")
	f.waitForLogin("", support, "hq-1")
	f.waitForRevocations("site-01-1", 2)
	f.waitForAuditRecord("hq", "realm.restore", fleet.AdminUser, "")
}

func TestOnlyAnAdminOfHeadquartersChangesTheFleet(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 2}})
	const password = "a password for one site"
	request := api.AddUserRequest{ID: "addition", Name: "clerk", Realms: []string{"site-01"}, Grants: []string{"read"}, Password: password}
	hq := f.NewClient("hq")
	f.waitForCode(api.CodeFailedPrecondition, func() error { return extractError(f.NewClient("site-01").AddUser(t.Context(), request)) })
	limited := f.addFleetUser("limited", "hq", "admin:site-01/")
	f.waitForCode(api.CodePermissionDenied, func() error { return f.callHTTP(limited, "hq", "POST /v1/users", request) })
	f.waitForCode("", func() error { return f.callHTTP(f.Credentials(), "hq", "POST /v1/users", request) })
	f.waitForLogin("", f.loadCredentials(login.Identity{User: "clerk", Password: password}), "site-01-1")

	for expected, call := range map[api.Code]func() error{
		api.CodeFailedPrecondition: func() error {
			return extractError(hq.AddUser(t.Context(), api.AddUserRequest{Name: "clerk", Realms: []string{"*"}}))
		},
		api.CodeUnknownRealm: func() error {
			return extractError(hq.RevokeCertificates(t.Context(), api.RevokeRequest{Realm: "site-1"}))
		},
		api.CodeInvalidArgument: func() error { return extractError(hq.RevokeCertificates(t.Context(), api.RevokeRequest{Realm: "hq"})) },
		api.CodeNotFound:        func() error { return f.callHTTP(f.Credentials(), "hq", "DELETE /v1/users/admin", nil) },
	} {
		f.waitForCode(expected, call)
	}
	f.waitForCode(api.CodeInvalidArgument, func() error { return f.appendEvent(hq, "hq/$directory") })

	harness.WaitUntil(t, func(context.Context) error {
		if result := f.RunCommand("hq", "cert", "revoke", "site-01/site-1-1", "--yes"); !strings.Contains(result.Stderr, `not among the current nodes of site-01: ["site-01-1"]`) {
			return fmt.Errorf("the command does not reveal the misspelled name: %s", result.Stderr)
		}
		return nil
	})
	f.waitForRevocations("site-02-1", 1)
	require.NotContains(t, f.sendCommand("site-02", "user", "list"), "clerk")
	f.WaitForMirror("site-02", "hq")
	paths, err := harness.ListFiles(f.Node("site-02-1").DataDirectory)
	require.NoError(t, err)
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The node may have replaced it.
		require.NotContains(t, string(content), "$2a$10$", "a bcrypt hash in %s", path)
	}
}

func (f fixture) waitForAuditRecord(realm, action, user, target string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		var list struct{ Records []api.AuditRecord }
		require.NoError(f.t, json.Unmarshal([]byte(f.sendCommand("hq", "audit", "--json", "--realm", realm, "--action", action, "--by", user)), &list))
		if !slices.ContainsFunc(list.Records, func(record api.AuditRecord) bool { return record.Target == target }) {
			return fmt.Errorf("expected %s of %q by %s, got %v", action, target, user, list.Records)
		}
		return nil
	})
}

func TestAuditTrailNamesTheUserOfEachAction(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}})
	alice := f.addFleetUser("alice", "*", "admin")
	f.waitForLogin("", alice, "site-01-1")
	site := f.connectClient(alice, "site-01")
	job := api.Job{Name: "report", Partition: "report/{day}", Command: []string{"true"}, Env: map[string]string{"KEY": "not-for-the-trail"}}
	f.waitForCode("", func() error {
		return extractError(site.ApplyJobs(t.Context(), api.ApplyJobsRequest{Jobs: []api.Job{job}}))
	})
	f.waitForCode("", func() error {
		return f.callHTTP(alice, "site-01", "POST /v1/wants", api.CreateWantRequest{ID: "monday", Partition: "site-01/report/1"})
	})
	f.waitForCode("", func() error { return extractError(site.CancelWant(t.Context(), api.CancelRequest{ID: "monday"})) })
	f.waitForCode(api.CodeNotFound, func() error {
		return extractError(site.DrainWorker(t.Context(), api.DrainWorkerRequest{Name: "absent"}))
	})
	f.waitForCode("", func() error { return f.appendEvent(site, "site-01/build/taint/direct") })
	f.waitForCode(api.CodeInvalidArgument, func() error { return f.appendEvent(site, api.AuditStream("site-01")) })

	f.waitForAuditRecord("hq", "user.add", fleet.AdminUser, "alice")
	for action, target := range map[string]string{
		"job.apply": "report", "want.create": "site-01/report/1", "want.cancel": "monday", "worker.drain": "absent", "build.append": "site-01/build/taint/direct",
	} {
		f.waitForAuditRecord("site-01", action, "alice", target)
	}
	harness.WaitUntil(t, func(context.Context) error {
		var list struct{ Records []api.AuditRecord }
		require.NoError(t, json.Unmarshal([]byte(f.sendCommand("site-01", "audit", "--json", "--action", "worker")), &list))
		if !slices.ContainsFunc(list.Records, func(record api.AuditRecord) bool { return record.Error != "" }) {
			return errors.New("the failure of the drain is not recorded")
		}
		return nil
	})
	require.NotRegexp(t, "rlt_|not-for-the-trail", f.sendCommand("hq", "audit", "--json")+f.sendCommand("site-01", "audit", "--json"))
}

func TestStandbyEnforcesRevocationsAndKeepsThemWhenPromoted(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, HasStandby: true}})
	const password = "a password for headquarters"
	request := api.AddUserRequest{ID: "addition", Name: "clerk", Realms: []string{"hq"}, Grants: []string{"read"}, Password: password}
	f.waitForCode("", func() error { return extractError(f.NewClient("hq").AddUser(t.Context(), request)) })
	thief := f.copyNodeKey("hq", "hq-1")
	f.sendCommand("hq", "cert", "revoke", "site-09", "--yes", "--allow-unknown-realm")
	f.waitForRevocations("standby-1", 1)
	clerk := f.loadCredentials(login.Identity{User: "clerk", Password: password})
	f.waitForLogin("", clerk, "standby-1")
	f.WaitForMirror("standby", "hq")
	f.Kill("hq-1")
	f.sendCommand("standby", "promote", "--yes", "--force")
	f.waitForLogin("", clerk, "standby-1")
	f.waitForLogin("", thief, "standby-1")

	f.sendCommand("standby", "cert", "revoke", "hq/hq-1", "--yes")
	f.waitForLogin(api.CodeUnauthenticated, thief, "standby-1")
	f.waitForRevocations("standby-1", 3)
	f.waitForRevocations("site-01-1", 3)
	harness.WaitUntil(t, func(ctx context.Context) error {
		// The command sends only a dry run to a complete promotion, which its repetition above may have found.
		return extractError(f.NewNodeClient("standby-1").Promote(ctx, api.PromoteRequest{}))
	})
	require.Regexp(t, `(?s)admin +realm.promote +hq.*admin +cert.revoke +site-09`, f.sendCommand("standby", "audit"))
}
