package enrollment_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/join"
	"github.com/kolvana/realmlog/test/harness"
)

// life is a fleet with two data centres of one node, and two enrolled sites of one node and one worker.
type life struct {
	fixture
	random *rand.Rand
	// primary is the data centre that serves hq, by its first name.
	primary    string
	sites      []*lifeSite
	backupPath string
	isRotating bool
	// proxies has, by data centre, the proxy at its enrollment.addresses, once that has moved.
	proxies   map[string]*linkproxy.Link
	hostCount int
}

type lifeSite struct {
	name         string
	node, worker *machine
	// reconnect is nil unless the site is disconnected.
	reconnect func()
	// revoked has the stopped machines that have been revoked.
	revoked []*machine
}

func (s *lifeSite) listMachines() []*machine { return []*machine{s.node, s.worker} }

func startLife(f fixture, random *rand.Rand) *life {
	l := &life{fixture: f, random: random, primary: fleet.HQ, proxies: map[string]*linkproxy.Link{}}
	l.delegate(fleet.Standby)
	l.takeBackup()
	for _, name := range []string{"site-41", "site-42"} {
		added := &lifeSite{name: name}
		token := l.inviteTo(added, "--nodes", "1", "--workers", "1")
		added.node, added.worker = l.startNewNode(token), l.startWorker(token)
		l.sites = append(l.sites, added)
	}
	for _, added := range l.sites {
		l.waitForRecords(added)
		l.checkShipping(added)
	}
	return l
}

func (l *life) selectFixture(selected *lifeSite) fixture {
	f := l.fixture
	f.realm = selected.name
	return f
}

func (l *life) inviteTo(invited *lifeSite, flags ...string) (token string) {
	return l.runUntilSuccess(l.primary, append([]string{"site", "invite", invited.name}, flags...)...)
}

func (l *life) readName(enrolled *machine) (name string) {
	harness.WaitUntil(l.t, func(context.Context) error {
		opened, err := join.Open(enrolled.directory, nil)
		if err == nil && opened.State().Name == "" {
			err = fmt.Errorf("%s has not enrolled", enrolled.directory)
		}
		if err == nil {
			name = opened.State().Name
		}
		return err
	})
	return name
}

// waitForRecords waits until headquarters lists both machines of a connected site, and they satisfy conditions.
func (l *life) waitForRecords(listed *lifeSite, conditions ...func(api.Machine) bool) {
	l.t.Helper()
	conditions = append(conditions, func(record api.Machine) bool { return record.Joined && !record.Revoked })
	for _, enrolled := range listed.listMachines() {
		name := l.readName(enrolled)
		harness.WaitUntil(l.t, func(ctx context.Context) error {
			list, err := l.headquarters.ListMachines(ctx, api.MachineListRequest{Realm: listed.name})
			index := slices.IndexFunc(list.Machines, func(record api.Machine) bool { return record.Name == name })
			if index < 0 || slices.ContainsFunc(conditions, func(condition func(api.Machine) bool) bool { return !condition(list.Machines[index]) }) {
				return fmt.Errorf("%s is not in its final state: %+v, %w", name, list.Machines, err)
			}
			return nil
		})
	}
}

func (l *life) checkShipping(shipping *lifeSite) {
	l.t.Helper()
	f := l.selectFixture(shipping)
	running := f.startLoad(f.connect(shipping.node))
	f.waitForReplay(running)
	running.stop()
}

func (l *life) listConnected() []*lifeSite {
	return slices.DeleteFunc(slices.Clone(l.sites), func(candidate *lifeSite) bool { return candidate.reconnect != nil })
}

// selectConnected returns a site whose machines headquarters knows, as --replace requires.
func (l *life) selectConnected() *lifeSite {
	connected := l.listConnected()
	selected := connected[l.random.IntN(len(connected))]
	l.waitForRecords(selected)
	return selected
}

// toggleSite freezes or stops a site, or ends that. One site stays connected.
func (l *life) toggleSite() {
	if len(l.listConnected()) < len(l.sites) {
		l.reconnectSites()
		return
	}
	selected, isFrozen := l.selectConnected(), l.random.IntN(2) == 0
	for _, running := range selected.listMachines() {
		if isFrozen {
			running.SendSignal(syscall.SIGSTOP)
		} else {
			running.kill()
		}
	}
	selected.reconnect = func() {
		for _, stopped := range selected.listMachines() {
			if isFrozen {
				stopped.SendSignal(syscall.SIGCONT)
			} else {
				l.startMachine(stopped)
			}
		}
	}
}

func (l *life) reconnectSites() {
	for _, candidate := range l.sites {
		if candidate.reconnect != nil {
			candidate.reconnect()
			candidate.reconnect = nil
		}
	}
}

// replaceMachine replaces a node or a worker, and returns its site.
func (l *life) replaceMachine() *lifeSite {
	selected := l.selectConnected()
	if l.random.IntN(2) == 0 {
		l.replaceNodeOf(selected)
	} else {
		l.replaceWorkerOf(selected)
	}
	return selected
}

func (l *life) replaceNode() { l.replaceNodeOf(l.selectConnected()) }

func (l *life) replaceNodeOf(selected *lifeSite) {
	replaced := selected.node
	selected.node = l.startNewNode(l.inviteTo(selected, "--replace", l.readName(replaced)))
	l.waitForRecords(selected)
	// A worker that knows only the replaced node would need headquarters to find the new one.
	selected.worker.waitForState(l.t, selected.node.formatEndpoint())
	replaced.kill()
	selected.revoked = append(selected.revoked, replaced)
	l.waitForRevocation(selected, replaced)
}

func (l *life) moveNode() {
	selected := l.selectConnected()
	token := l.inviteTo(selected, "--replace", l.readName(selected.node))
	selected.node.kill()
	l.hostCount++
	selected.node.host = fmt.Sprint("127.0.0.", 1+l.hostCount)
	l.startMachine(selected.node, "--host", selected.node.host, "--token", token)
	l.selectFixture(selected).waitForVoters(selected.node)
}

func (l *life) replaceWorker() { l.replaceWorkerOf(l.selectConnected()) }

func (l *life) replaceWorkerOf(selected *lifeSite) {
	replaced := selected.worker
	replaced.kill()
	l.runUntilSuccess(l.primary, "cert", "revoke", selected.name+"/"+l.readName(replaced), "--yes", "--dir", l.t.TempDir())
	selected.worker, selected.revoked = l.startWorker(l.inviteTo(selected, "--workers", "1")), append(selected.revoked, replaced)
	l.waitForRecords(selected)
	l.waitForRevocation(selected, replaced)
}

// waitForRevocation waits until headquarters and the node of a site list the revocation of revoked.
func (l *life) waitForRevocation(owner *lifeSite, revoked *machine) {
	l.t.Helper()
	name := l.readName(revoked)
	for _, connection := range []*client.Client{l.headquarters, l.connect(owner.node)} {
		harness.WaitUntil(l.t, func(ctx context.Context) error {
			list, err := connection.ListRevocations(ctx, api.PageRequest{})
			if !slices.ContainsFunc(list.Revocations, func(listed api.Revocation) bool { return listed.Realm == owner.name && listed.Name == name }) {
				return fmt.Errorf("%s is not among %v: %w", name, list.Revocations, err)
			}
			return nil
		})
	}
}

// checkFleet requires that every site ships and renews, and that no revoked machine is accepted.
func (l *life) checkFleet() {
	l.reconnectSites()
	delegated := time.Now()
	l.delegate(l.primary)
	for _, checked := range l.sites {
		l.waitForRecords(checked, func(record api.Machine) bool { return record.Delegated.After(delegated) })
		l.checkShipping(checked)
		for _, revoked := range checked.revoked {
			l.waitForRevocation(checked, revoked)
			l.checkRefusal(checked, revoked)
		}
	}
}

// checkRefusal gives revoked the current roots, so that only its own certificate can make its requests fail.
func (l *life) checkRefusal(owner *lifeSite, revoked *machine) {
	for _, name := range []string{certs.CAFileName, certs.RevocationsFileName} {
		content, err := os.ReadFile(filepath.Join(string(l.Certificates()), name))
		require.NoError(l.t, err)
		require.NoError(l.t, os.WriteFile(filepath.Join(revoked.directory, name), content, 0o600))
	}
	locateFile := func(name string) string { return filepath.Join(revoked.directory, name) }
	credentials, err := login.Load(login.Settings{CA: locateFile(certs.CAFileName), Identity: login.Identity{Certificate: locateFile(join.CertificateFileName)}})
	require.NoError(l.t, err)
	connection, err := credentials.NewClient(client.Config{Endpoints: []string{owner.node.formatEndpoint()}})
	require.NoError(l.t, err)
	defer connection.Close()
	harness.WaitUntil(l.t, func(ctx context.Context) error {
		_, err := connection.Status(ctx)
		require.Error(l.t, err, "realm %s has accepted %s", owner.name, revoked.directory)
		if api.CodeOf(err) != api.CodeUnauthenticated {
			return err
		}
		return nil
	})

	keyPair, err := tls.LoadX509KeyPair(locateFile(join.CertificateFileName), locateFile(join.KeyFileName))
	require.NoError(l.t, err)
	caller := enrollment.Caller{
		Headquarters: fleet.HQ, Addresses: []string{l.findNode(l.primary).LinkAddress}, KeyPair: keyPair,
		SelectRoots: func([]*x509.Certificate) certs.Roots { return l.readRoots() },
	}
	harness.WaitUntil(l.t, func(ctx context.Context) error {
		_, err := caller.Call(ctx, func(net.IP) (*enrollmentpb.Request, error) {
			return &enrollmentpb.Request{Kind: &enrollmentpb.Request_Renew{Renew: &enrollmentpb.RenewRequest{}}}, nil
		})
		require.Error(l.t, err, "headquarters has answered %s", revoked.directory)
		if !strings.Contains(err.Error(), "cannot be renewed") {
			return err
		}
		return nil
	})
}
