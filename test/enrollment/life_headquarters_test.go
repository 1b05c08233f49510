package enrollment_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

var dataCentres = []string{fleet.HQ, fleet.Standby}

func (l *life) findNode(dataCentre string) *fleet.Node { return l.Realm(dataCentre).Nodes[0] }

// waitForStandby waits until the standby has what headquarters has now.
func (l *life) waitForStandby() {
	l.t.Helper()
	harness.WaitUntil(l.t, func(context.Context) error {
		if result := l.RunCommand(selectOtherDataCentre(l.primary), "promote", "--planned", "--dry-run"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	// The HTTP client of the harness keeps its first roots.
	standby := l.NewClient(selectOtherDataCentre(l.primary))
	var end api.Position
	harness.WaitUntil(l.t, func(ctx context.Context) error {
		status, err := l.headquarters.Status(ctx)
		end = status.Position
		return err
	})
	harness.WaitUntil(l.t, func(ctx context.Context) error {
		status, err := standby.Status(ctx)
		if position := fleet.FindReadablePosition(status, fleet.HQ); position < end {
			return fmt.Errorf("the standby has position %d of %d: %w", position, end, err)
		}
		return err
	})
}

func (l *life) promoteStandby(flag string) {
	l.primary = selectOtherDataCentre(l.primary)
	l.runUntilSuccess(l.primary, "promote", flag, "--yes")
	l.headquarters = l.NewClient(l.primary)
}

func (l *life) switchDataCentres() {
	l.waitForStandby()
	l.promoteStandby("--planned")
}

// loseHeadquarters also loses the enrollment of one machine, and the revocation of another.
func (l *life) loseHeadquarters() {
	l.waitForStandby()
	lost, promoted := l.findNode(l.primary).Name, l.findNode(selectOtherDataCentre(l.primary)).Name
	l.Kill(promoted)
	selected := l.replaceMachine()
	l.Kill(lost)
	l.Restart(promoted)
	l.promoteStandby("--force")
	// The manual asks for this before a lost node is revoked.
	l.waitForRevocation(selected, selected.revoked[len(selected.revoked)-1])
	l.Restart(lost)
}

func (l *life) takeBackup() {
	l.backupPath = filepath.Join(l.t.TempDir(), "hq.backup")
	l.runUntilSuccess(l.primary, "backup", l.backupPath)
}

// prepareRestore selects the data centre whose files name it hq, which an empty node serves.
func (l *life) prepareRestore() {
	if l.primary != fleet.HQ {
		l.switchDataCentres()
	}
	l.waitForStandby()
}

// restoreHeadquarters takes the later events from the standby. The sites resend theirs.
func (l *life) restoreHeadquarters() {
	l.prepareRestore()
	l.restoreBackup(l.backupPath, "site-*")
}

// restoreWithLoss loses the enrollment of one machine, and the revocation of another.
func (l *life) restoreWithLoss() {
	l.prepareRestore()
	l.takeBackup()
	selected := l.replaceMachine()
	l.waitForStandby()
	l.restoreBackup(l.backupPath, "*")
	l.waitForRevocation(selected, selected.revoked[len(selected.revoked)-1])
	l.runUntilSuccess(fleet.Standby, "fork", "resolve", fleet.HQ, "--yes")
}

func (l *life) issueCertificates(dataCentre string) {
	for _, realm := range dataCentres {
		l.runCert("node", l.findNode(dataCentre).Name, "--realm", realm, "--host", "127.0.0.1")
	}
}

func (l *life) advanceRotation() {
	if l.isRotating = !l.isRotating; l.isRotating {
		l.runCert("rotate", "start")
		for _, dataCentre := range dataCentres {
			l.issueCertificates(dataCentre)
			l.delegate(dataCentre)
		}
		return
	}
	l.reconnectSites()
	// The command does not wait for a machine whose record is lost.
	for _, listed := range l.sites {
		l.waitForRecords(listed)
	}
	l.runUntilSuccess(l.primary, "cert", "rotate", "finish", "--yes", "--dir", string(l.Certificates()))
}

// revokeStandbyNode gives the node new keys. Its intermediate may have issued the certificates of a disconnected site.
func (l *life) revokeStandbyNode() {
	standby := selectOtherDataCentre(l.primary)
	name := l.findNode(standby).Name
	l.waitForStandby()
	l.Kill(name)
	l.runUntilSuccess(l.primary, "cert", "revoke", fleet.HQ+"/"+name, "--yes", "--dir", string(l.Certificates()))
	l.issueCertificates(standby)
	l.Restart(name)
	l.delegate(standby)
}

// publishSettings returns once each connected machine has saved the text expected.
func (l *life) publishSettings(expected string, edit func(*node.Config)) {
	name := l.findNode(l.primary).Name
	l.EditConfig(edit, name)
	l.Restart(name)
	for _, connected := range l.listConnected() {
		for _, running := range connected.listMachines() {
			running.waitForState(l.t, expected)
		}
	}
}

// moveHeadquarters closes the previous address, unless a disconnected site has no other.
func (l *life) moveHeadquarters() {
	proxy := linkproxy.New()
	l.t.Cleanup(proxy.Close)
	address, err := proxy.AddRoute("", l.findNode(l.primary).LinkAddress)
	require.NoError(l.t, err)
	l.publishSettings(address, func(config *node.Config) { config.Enrollment.Addresses = []string{address} })
	if previous := l.proxies[l.primary]; previous != nil && len(l.listConnected()) == len(l.sites) {
		require.NoError(l.t, previous.SetState(linkproxy.StateCut))
	}
	l.proxies[l.primary] = proxy
}

// correctWrongSettings restarts a node while the address of headquarters is wrong, and no site can bind its MQTT port.
func (l *life) correctWrongSettings() {
	restarted := l.selectConnected()
	used, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(l.t, err)
	l.t.Cleanup(func() { _ = used.Close() })
	var correct []string
	wrong := "127.0.0.1:" + strconv.Itoa(harness.ReservePorts(l.t, 1))
	l.publishSettings(wrong, func(config *node.Config) {
		correct, config.Enrollment.Addresses = config.Enrollment.Addresses, []string{wrong}
		config.Enrollment.Site = map[string]any{"listen": map[string]any{"mqtt": used.Addr().String()}}
	})
	restarted.node.kill()
	l.startMachine(restarted.node)
	l.checkShipping(restarted)
	l.publishSettings(correct[0], func(config *node.Config) { config.Enrollment.Addresses, config.Enrollment.Site = correct, nil })
}
