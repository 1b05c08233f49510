package enrollment_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestEnrollmentContinuesAfterAPromotionAndRestoresALostSite(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1, HasStandby: true})
	f.delegate(fleet.Standby)
	nodes := []*machine{f.startNewNode(f.invite("--nodes", "1"))}
	f.waitForMachines(1)
	token := f.invite("--nodes", "1")
	running := f.startLoad(f.connect(nodes...))
	f.waitForReplay(running)
	f.WaitForMirror(fleet.Standby, fleet.HQ)

	f.Kill("hq-1")
	f.runUntilSuccess(fleet.Standby, "promote", "--yes")
	f.headquarters = f.NewClient(fleet.Standby)
	f.waitForReplay(running)
	// The lost headquarters may have canceled the token, or admitted a machine with it.
	f.requireRefusal(f.startNewNode(token), "restored or promoted")
	token = f.runUntilSuccess(fleet.Standby, "site", "invite", site, "--nodes", "1")
	nodes = append(nodes, f.startNewNode(token))
	before := f.waitForMachines(2)
	f.requireRefusal(f.startNewNode(token), "admits no further node")
	f.delegate(fleet.Standby)
	f.waitForMachines(2, func(listed api.Machine) bool {
		return listed.Serial != before[0].Serial && listed.Serial != before[1].Serial
	})
	f.waitForReplay(running)

	mirrored := running.listAcknowledged()
	f.waitForReplay(running)
	running.stop()
	for _, node := range nodes {
		node.kill()
	}
	token = f.runUntilSuccess(fleet.Standby, "site", "invite", site, "--restore", "--nodes", "1")
	f.runCert("client", fleet.AdminUser, "--realm", "hq")
	restored := f.startNewNode(token)
	harness.WaitUntil(t, func(context.Context) error {
		result := harness.RunCommand(t, "restore", "--endpoint", restored.formatEndpoint(),
			"--ca", filepath.Join(restored.directory, "ca.crt"), "--cert", filepath.Join(restored.directory, "machine.crt"),
			"--from-mirror", f.Realm(fleet.Standby).Endpoints()[0], "--mirror-cert", filepath.Join(string(f.Certificates()), "hq", "client-admin.crt"), "--yes")
		if result.ExitCode != 0 && !strings.Contains(restored.ReadOutput().Stderr, "joined the realm") {
			return fmt.Errorf("restore: %s", result.Stderr)
		}
		return nil
	})
	require.Regexp(t, "^"+site+"-node-3-[0-9a-f]{6}$", f.waitForMachines(1)[0].Name)
	store := f.connect(restored)
	harness.WaitUntil(t, func(ctx context.Context) error {
		page, err := store.ReadStream(ctx, api.ReadStreamRequest{Stream: running.stream, Limit: 1})
		if err == nil {
			require.GreaterOrEqual(t, int(page.LastVersion)+1, len(mirrored))
		}
		return err
	})
	f.waitForReplay(f.startLoad(store))
}
