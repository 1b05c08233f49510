package mqtt_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestSubscriptionsReceiveEveryEventOfANewHistory(t *testing.T) {
	const stream = "hq/commands/7"
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1}, HQExports: []string{"hq/commands/"}})
	runCommand := func(arguments ...string) {
		result := f.RunCommand("hq", arguments...)
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	f.appendPayloads(stream, "before")
	f.WaitForMirror("site-01", "hq")
	address := f.Node("site-01-1").MQTTAddress
	devices := map[string]v3Client{}
	for _, name := range []string{"connected", "offline", "within a page"} {
		devices[name], _ = connectV3(t, dial(t, address), newV3Connect(name, false))
		devices[name].send(newV3Subscribe("$realms/hq/commands/#"))
		receiveV3[*v3.SubackPacket](devices[name])
	}
	receivePayloads := func(name string, expected ...string) {
		for _, payload := range expected {
			received := receiveV3[*v3.PublishPacket](devices[name])
			require.Equal(t, payload, string(received.Payload), "device %q", name)
			devices[name].send(newV3Puback(received.MessageID))
		}
	}
	devices["within a page"].send(v3.NewControlPacket(v3.Disconnect))
	requireClosed(t, devices["within a page"])
	backupPath := filepath.Join(t.TempDir(), "hq.backup")
	runCommand("backup", backupPath)

	// The acknowledged cursors exceed all those of the new history.
	f.appendPayloads("hq/commands/+", make([]string, 20)...)
	f.appendPayloads(stream, "lost 1", "lost 2")
	receivePayloads("connected", "lost 1", "lost 2")
	receivePayloads("offline", "lost 1", "lost 2")
	// This device saves a token that stays valid, and the cursor of a lost event.
	devices["within a page"], _ = connectV3(t, dial(t, address), newV3Connect("within a page", false))
	receivePayloads("within a page", "lost 1")
	receiveV3[*v3.PublishPacket](devices["within a page"])
	for _, name := range []string{"offline", "within a page"} {
		devices[name].send(v3.NewControlPacket(v3.Disconnect))
		requireClosed(t, devices[name])
	}

	f.Wipe("hq-1")
	f.Restart("hq-1")
	f.FetchStatus("hq-1")
	runCommand("restore", backupPath, "--yes", "--ignore-copies", "*")
	f.WaitForReady("hq-1")
	f.appendPayloads(stream, "new 1", "new 2")
	site := f.NewClient("site-01")
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := site.ResolveFork(ctx, api.ResolveForkRequest{Realm: "hq"})
		return err
	})
	f.WaitForMirror("site-01", "hq")
	for _, name := range []string{"offline", "within a page"} {
		devices[name], _ = connectV3(t, dial(t, address), newV3Connect(name, false))
	}
	f.appendPayloads(stream, "new 3")
	for name := range devices {
		receivePayloads(name, "new 1", "new 2", "new 3")
	}
	f.store = site
	f.requireSkips("site-01", "connected", "offline")
}

func TestSessionsOfARestoredSiteRepeatNoCommand(t *testing.T) {
	const stream = "hq/commands/7"
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1}, HQExports: []string{"hq/commands/"}})
	f.WaitForMirror("hq", "site-01")
	f.appendPayloads(stream, "before the subscription")
	f.WaitForMirror("site-01", "hq")
	address := f.Node("site-01-1").MQTTAddress
	for _, clientID := range []string{"with a delivery", "without a delivery"} {
		device, _ := connectV3(t, dial(t, address), newV3Connect(clientID, false))
		device.subscribe("$realms/hq/commands/#")
		if clientID == "with a delivery" {
			f.appendPayloads(stream, "acknowledged")
			device.receivePayloads("acknowledged")
		}
		device.disconnect()
	}
	f.WaitForMirror("hq", "site-01")
	f.Wipe("site-01-1")
	f.appendPayloads(stream, "during the restore")
	f.Restart("site-01-1")
	f.FetchStatus("site-01-1")
	harness.WaitUntil(t, func(context.Context) error {
		if result := f.RunCommand("site-01", "restore", "--yes", "--from-mirror", f.Node("hq-1").GRPCAddress); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	f.WaitForReady("site-01-1")
	for _, clientID := range []string{"with a delivery", "without a delivery"} {
		device, _ := connectV3(t, dial(t, address), newV3Connect(clientID, false))
		device.receivePayloads("during the restore")
	}
}
