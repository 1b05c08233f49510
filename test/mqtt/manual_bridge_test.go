package mqtt_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/test/harness"
)

// readManualBridge returns the configuration of docs/mqtt.md, with the addresses, files and password of this fleet.
func (f fixture) readManualBridge(password string) string {
	manual, err := os.ReadFile("../../docs/mqtt.md")
	require.NoError(f.t, err)
	_, section, _ := strings.Cut(string(manual), "## Behind Mosquitto\n\n```\n")
	settings, _, _ := strings.Cut(section, "```")
	replacements := []string{"/var/lib/mosquitto", f.t.TempDir(), "ca.crt", f.Certificates().AdminLogin().CA, "PASSWORD", password}
	for index, node := range f.Nodes() {
		replacements = append(replacements, fmt.Sprintf("10.0.1.1%d:8883", index+1), node.MQTTAddress)
	}
	return strings.NewReplacer(replacements...).Replace(settings)
}

func TestManualBridgeLosesNothingInAnOutage(t *testing.T) {
	requireMosquitto(t)
	f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, TLS: true})
	users, err := auth.ReadUsersFile(f.Certificates().UsersPath())
	require.NoError(t, err)
	gateway := auth.User{Name: "gateway", Grants: []auth.Grant{{Role: auth.RoleAppend, Prefix: "hq/greenhouse/"}, {Role: auth.RoleRead, Prefix: "hq/commands"}}}
	require.NoError(t, gateway.SetPassword("secret"))
	users.Users = append(users.Users, gateway)
	require.NoError(t, users.Write(f.Certificates().UsersPath()))
	port, settings := harness.ReservePorts(t, 1), f.readManualBridge("secret")
	broker := startMosquitto(t, port, settings)
	var device v3Client
	harness.WaitUntil(t, func(ctx context.Context) error {
		if _, err := readStream(ctx, f.store, "hq/greenhouse/probe"); err == nil {
			return nil
		}
		conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			return err
		}
		defer conn.Close()
		device, _ = connectV3(t, conn, newV3Connect("probe", true))
		device.publish("greenhouse/probe", "1")
		return errors.New("the bridge has not forwarded a message")
	})

	f.Kill(f.ListNodeNames("hq")...)
	device, _ = connectV3(t, dial(t, fmt.Sprint("127.0.0.1:", port)), newV3Connect("sensor", true))
	readings := formatNumbers(0, 1500)
	for _, reading := range readings {
		device.publish("greenhouse/climate", reading)
	}
	require.NoError(t, broker.Process.Signal(syscall.SIGTERM))
	require.NoError(t, broker.Wait())
	f.Restart(f.ListNodeNames("hq")...)
	f.WaitForReady(f.ListNodeNames("hq")...)
	startMosquitto(t, port, settings)
	harness.WaitUntil(t, func(ctx context.Context) error {
		events, err := readStream(ctx, f.store, "hq/greenhouse/climate")
		// A reconnect can repeat messages without an ID.
		storedCount := 0
		for _, stored := range events {
			if storedCount < len(readings) && string(stored.Data) == readings[storedCount] {
				storedCount++
			}
		}
		if err == nil && storedCount < len(readings) {
			return fmt.Errorf("%d of %d readings are stored", storedCount, len(readings))
		}
		return err
	})
}
