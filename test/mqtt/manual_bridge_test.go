package mqtt_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/test/harness"
)

const bridgePassword = "secret"

// startManualFleet returns three nodes with the user of the manual's bridge.
func startManualFleet(t *testing.T) fixture {
	requireMosquitto(t)
	f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, TLS: true})
	users, err := auth.ReadUsersFile(f.Certificates().UsersPath())
	require.NoError(t, err)
	gateway := auth.User{Name: "gateway", Grants: []auth.Grant{{Role: auth.RoleAppend, Prefix: "hq/greenhouse/"}, {Role: auth.RoleRead, Prefix: "hq/commands"}}}
	require.NoError(t, gateway.SetPassword(bridgePassword))
	users.Users = append(users.Users, gateway)
	require.NoError(t, users.Write(f.Certificates().UsersPath()))
	return f
}

// readManualBridge returns the configuration of docs/mqtt.md, with three addresses and the files of this fleet.
func (f fixture) readManualBridge(addresses []string) string {
	manual, err := os.ReadFile("../../docs/mqtt.md")
	require.NoError(f.t, err)
	_, section, _ := strings.Cut(string(manual), "## Behind Mosquitto\n\n```\n")
	settings, _, _ := strings.Cut(section, "```")
	replacements := []string{"/var/lib/mosquitto", f.t.TempDir(), "ca.crt", f.Certificates().AdminLogin().CA, "PASSWORD", bridgePassword}
	for index, address := range addresses {
		replacements = append(replacements, fmt.Sprintf("10.0.1.1%d:8883", index+1), address)
	}
	return strings.NewReplacer(replacements...).Replace(settings)
}

func TestManualBridgeLosesNothingInAnOutage(t *testing.T) {
	f := startManualFleet(t)
	port, settings := harness.ReservePorts(t, 1), f.readManualBridge(*f.listAddresses(""))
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
	f.waitForReadings(readings)
}

// waitForReadings waits until hq/greenhouse/climate has all readings in their order.
func (f fixture) waitForReadings(readings []string) {
	harness.WaitUntil(f.t, func(ctx context.Context) error {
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

// Every packet ID is in use during such a catch-up, so the PUBACK of any other message of the bridge would delete a reading.
func TestManualBridgeLosesNothingWhenALongCatchUpIsInterrupted(t *testing.T) {
	f := startManualFleet(t)
	// The connections of the bridge wait in the backlog of the listener until the readings are queued.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	port := harness.ReservePorts(t, 1)
	startMosquitto(t, port, f.readManualBridge(slices.Repeat([]string{listener.Addr().String()}, 3)))
	var conn net.Conn
	harness.WaitUntil(t, func(context.Context) (err error) {
		conn, err = net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
		return err
	})
	defer conn.Close()
	device, _ := connectV3(t, conn, newV3Connect("sensor", true))
	readings := formatNumbers(0, 70_000)
	for _, reading := range readings {
		device.publish("greenhouse/climate", reading)
	}

	var proxies sync.WaitGroup
	t.Cleanup(proxies.Wait)
	proxies.Go(func() {
		// Connections end after a few readings, until one has had that many.
		for maxBytes := int64(64 << 10); ; {
			bridge, err := listener.Accept()
			if err != nil {
				return
			}
			if forwardConnection(t.Context(), bridge, f.address, maxBytes) == maxBytes {
				maxBytes = math.MaxInt64
			}
		}
	})
	f.waitForReadings(readings)
}

// forwardConnection returns how many bytes of client it has passed to address. After maxBytes, the answers get another second.
func forwardConnection(ctx context.Context, client net.Conn, address string, maxBytes int64) (byteCount int64) {
	defer client.Close()
	defer context.AfterFunc(ctx, func() { _ = client.Close() })()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return 0
	}
	defer server.Close()
	go func() {
		_, _ = io.Copy(client, server)
		_ = client.Close()
	}()
	if byteCount, err = io.CopyN(server, client, maxBytes); err == nil {
		time.Sleep(time.Second)
	}
	return byteCount
}
