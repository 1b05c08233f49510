package mqtt_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/eclipse/paho.golang/paho"
	mqtt "github.com/eclipse/paho.mqtt.golang"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

func TestPahoClientsExchangeMessages(t *testing.T) {
	f := startFleet(t, harness.Options{})
	received := make(chan string, 3)
	subscriber := mqtt.NewClient(mqtt.NewClientOptions().AddBroker("tcp://" + f.address).SetConnectTimeout(harness.Timeout).SetKeepAlive(0))
	defer subscriber.Disconnect(0)
	await := func(token mqtt.Token) {
		require.True(t, token.WaitTimeout(harness.Timeout))
		require.NoError(t, token.Error())
	}
	await(subscriber.Connect())
	await(subscriber.Subscribe("v5/+", 1, func(_ mqtt.Client, message mqtt.Message) { received <- string(message.Payload()) }))
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	publisher := paho.NewClient(paho.ClientConfig{Conn: dial(t, f.address), PacketTimeout: harness.Timeout})
	_, err := publisher.Connect(ctx, &paho.Connect{CleanStart: true})
	require.NoError(t, err)
	for qos := range byte(3) {
		payload := fmt.Sprint(qos)
		await(subscriber.Publish("v3", qos, false, payload))
		_, err := publisher.Publish(ctx, &paho.Publish{Topic: "v5/a", QoS: qos, Payload: []byte(payload)})
		require.NoError(t, err)
		select {
		case actual := <-received:
			require.Equal(t, payload, actual)
		case <-ctx.Done():
			t.Fatalf("the subscriber has not received the message with QoS %d", qos)
		}
	}
	f.requirePayloads("hq/v3", "0", "1", "2")
}

func requireMosquitto(t *testing.T) {
	if _, err := exec.LookPath("mosquitto"); err != nil && os.Getenv("REALMLOG_TEST_MOSQUITTO") == "" {
		t.Skip("mosquitto is not on PATH")
	}
}

func runMosquittoClient(t *testing.T, program, address string, arguments ...string) string {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(address)
	output, err := exec.CommandContext(ctx, program, append([]string{"-h", host, "-p", port}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// startMosquitto runs a broker on port, with settings after those of its listener.
func startMosquitto(t *testing.T, port int, settings string) *exec.Cmd {
	configPath := filepath.Join(t.TempDir(), "mosquitto.conf")
	// A change of the user would clear Pdeathsig. Only root makes one.
	config := fmt.Sprintf("user root\nlistener %d 127.0.0.1\nallow_anonymous true\n%s", port, settings)
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	broker := exec.Command("mosquitto", "-c", configPath)
	broker.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, broker.Start())
	t.Cleanup(func() {
		_ = broker.Process.Kill()
		_ = broker.Wait()
	})
	return broker
}

func TestMosquittoPubReachesHeadquartersFromACutOffSite(t *testing.T) {
	requireMosquitto(t)
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1}})
	f.Cut("site-01")
	address := f.Node("site-01-1").MQTTAddress
	for _, version := range []string{"311", "5"} {
		for _, qos := range []string{"0", "1", "2"} {
			runMosquittoClient(t, "mosquitto_pub", address, "-V", version, "-q", qos, "-t", version+"/"+qos, "-m", "21.4")
		}
	}
	for range 2 {
		runMosquittoClient(t, "mosquitto_pub", address, "-V", "5", "-q", "1", "-t", "once", "-m", "21.4", "-D", "publish", "user-property", "id", "r-1")
	}
	f.Heal("site-01")
	for _, name := range []string{"311/0", "311/1", "311/2", "5/0", "5/1", "5/2", "once"} {
		f.requirePayloads("site-01/"+name, "21.4")
	}
}

func TestMosquittoBridgeForwardsBothWaysAcrossARestart(t *testing.T) {
	requireMosquitto(t)
	f := startFleet(t, harness.Options{})
	port := harness.ReservePorts(t, 1)
	brokerAddress := fmt.Sprint("127.0.0.1:", port)
	startMosquitto(t, port, fmt.Sprintf("connection realmlog\naddress %s\nremote_clientid bridge\ncleansession false\nrestart_timeout 1\ntopic plant/# both 2\n", f.address))
	f.requirePayloads("hq/mqtt/$SYS/broker/connection/bridge/state", "1")
	subscribe := []string{"-c", "-i", "valve", "-q", "1", "-t", "plant/#"}
	runMosquittoClient(t, "mosquitto_sub", brokerAddress, append(subscribe, "-E")...)
	publish := func(payload string) {
		runMosquittoClient(t, "mosquitto_pub", brokerAddress, "-q", "2", "-t", "plant/reading", "-m", payload)
	}
	const first, second = `{"number":1}`, `{"number":2}`
	publish(first)
	f.requirePayloads("hq/plant/reading", first)
	f.Kill("hq-1")
	publish(second)
	f.Restart("hq-1")
	f.requirePayloads("hq/plant/reading", first, second)
	f.appendPayloads("hq/plant/command", "open")
	// An echo of a reading would precede the command.
	require.Equal(t, []string{first, second, "open"}, strings.Fields(runMosquittoClient(t, "mosquitto_sub", brokerAddress, append(subscribe, "-C", "3")...)))
}
