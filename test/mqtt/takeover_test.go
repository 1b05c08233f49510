package mqtt_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

// connectWithWill opens a session whose will is "offline" in the topic clientID, and publishes "online" there.
func connectWithWill(t *testing.T, address, clientID string, isClean bool) v3Client {
	connect := newV3Connect(clientID, isClean)
	connect.WillFlag, connect.WillTopic, connect.WillMessage = true, clientID, []byte("offline")
	device, answer := connectV3(t, dial(t, address), connect)
	require.Zero(t, answer.ReturnCode)
	device.publish(clientID, "online")
	return device
}

func newPersistentConnect(clientID string, isCleanStart bool) v5.Connect {
	return v5.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: clientID, CleanStart: isCleanStart, Properties: &v5.Properties{SessionExpiryInterval: new(uint32(60))}}
}

func TestReplacedConnectionStoresNothing(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	f.WaitForReady(f.ListNodeNames("hq")...)
	leader, follower := f.WaitForLeader("hq"), f.ListFollowers("hq")[0]
	cleanByClientID := map[string]bool{"clean": true, "persistent": false}
	replaced := map[string]v3Client{}
	for clientID, isClean := range cleanByClientID {
		replaced[clientID] = connectWithWill(t, follower.MQTTAddress, clientID, isClean)
	}
	f.Pause(follower.Name)
	for clientID, isClean := range cleanByClientID {
		replaced[clientID].send(newV3Publish(clientID, 0, 0, "old"), newV3Publish(clientID, 1, 2, "old"))
		connectWithWill(t, leader.MQTTAddress, clientID, isClean).send(v3.NewControlPacket(v3.Disconnect))
	}
	f.Resume(follower.Name)
	f.WaitForReady(follower.Name)
	for clientID, isClean := range cleanByClientID {
		requireClosed(t, replaced[clientID])
		// This CONNACK follows the last append of the replaced connection.
		connectWithWill(t, follower.MQTTAddress, clientID, isClean)
		events, err := readStream(t.Context(), f.store, "hq/"+clientID)
		require.NoError(t, err)
		var payloads []string
		for _, stored := range events {
			payloads = append(payloads, string(stored.Data))
		}
		// If the pause lasts 10 s before the second CONNECT, the leader stores the will first.
		require.Regexp(t, "^online (offline )?online online$", strings.Join(payloads, " "))
	}

	idle, _ := connectV5(t, dial(t, leader.MQTTAddress), v5.Connect{ClientID: "idle", CleanStart: true})
	connectV5(t, dial(t, follower.MQTTAddress), v5.Connect{ClientID: "idle", CleanStart: true})
	require.EqualValues(t, 0x8e, receiveV5[*v5.Disconnect](idle).ReasonCode)
}

func TestConnectThatWaitedAtAPausedNodeKeepsTheLaterSession(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	leader, follower := f.WaitForLeader("hq"), f.ListFollowers("hq")[0]
	f.Pause(follower.Name)
	abandoned := map[string]v5Client{}
	for _, clientID := range []string{"closed", "silent"} {
		abandoned[clientID] = v5Client{dial(t, follower.MQTTAddress), t}
		abandoned[clientID].send(new(newPersistentConnect(clientID, true)))
	}
	require.NoError(t, abandoned["closed"].Conn.(*net.TCPConn).CloseWrite())
	// The client's timeout.
	time.Sleep(1100 * time.Millisecond)
	devices := map[string]v5Client{}
	for clientID := range abandoned {
		devices[clientID], _ = connectV5(t, dial(t, leader.MQTTAddress), newPersistentConnect(clientID, true))
		devices[clientID].subscribe("commands")
	}
	f.Resume(follower.Name)
	for clientID, client := range abandoned {
		require.EqualValues(t, 0x88, receiveV5[*v5.Connack](client).ReasonCode, clientID)
	}
	f.appendPayloads("hq/commands", "open")
	for _, device := range devices {
		require.Equal(t, "open", string(receiveV5[*v5.Publish](device).Payload))
	}
}

func TestMessageThatFollowsItsConnectWithoutAConnackIsStored(t *testing.T) {
	f := startFleet(t, harness.Options{})
	f.Pause("hq-1")
	device := v3Client{dial(t, f.address), t}
	device.send(newV3Connect("script", true), newV3Publish("reading", 0, 0, "21.4"), v3.NewControlPacket(v3.Disconnect))
	require.NoError(t, device.Close())
	f.Resume("hq-1")
	f.requirePayloads("hq/reading", "21.4")
}

func TestWillsOutlastTheirNode(t *testing.T) {
	for name, nodeCount := range map[string]int{"the node restarts": 1, "the node stays down": 3} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: nodeCount}})
			f.WaitForFormat("hq", format.V4)
			f.WaitForReady(f.ListNodeNames("hq")...)
			for _, clientID := range []string{"disconnected", "returned", "clean"} {
				if device := connectWithWill(t, f.address, clientID, true); clientID == "disconnected" {
					device.send(v3.NewControlPacket(v3.Disconnect))
					requireClosed(t, device)
				}
			}
			persistent := connectWithWill(t, f.address, "persistent", false)
			persistent.subscribe("commands")
			f.Kill("hq-1")
			survivor := "hq-2"
			if nodeCount == 1 {
				survivor = "hq-1"
				f.Restart(survivor)
			}
			f.WaitForLeader("hq")
			f.WaitForReady(survivor)
			address := f.Node(survivor).MQTTAddress
			returned := connectWithWill(t, address, "returned", true)
			f.requirePayloads("hq/clean", "online", "offline")
			f.requirePayloads("hq/persistent", "online", "offline")
			f.requirePayloads("hq/disconnected", "online")
			returned.publish("reading", "1")
			events, err := readStream(t.Context(), f.store, "hq/returned")
			require.NoError(t, err)
			require.Equal(t, "online", string(events[len(events)-1].Data))

			f.appendPayloads("hq/commands", "open")
			persistent, _ = connectV3(t, dial(t, address), newV3Connect("persistent", false))
			persistent.receivePayloads("open")
		})
	}
}

func TestLeaderWithoutAnMQTTListenerStoresTheWillOfAFailedNode(t *testing.T) {
	t.Parallel()
	f := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, MQTT: true, ConfigureNode: func(config *node.Config) {
		if config.Node != "hq-1" {
			config.Listen.MQTT = ""
		}
	}})
	f.WaitForFormat("hq", format.V4)
	f.WaitForReady(f.ListNodeNames("hq")...)
	connectWithWill(t, f.Node("hq-1").MQTTAddress, "valve", true)
	f.Kill("hq-1")
	f.WaitForLeader("hq")
	fixture{Fleet: f, t: t, store: f.NewClient("hq")}.requirePayloads("hq/valve", "online", "offline")
}

func TestConnectionThatIsReplacedAtItsOwnNodeStoresNoWill(t *testing.T) {
	f := startFleet(t, harness.Options{})
	f.WaitForFormat("hq", format.V4)
	connectWithWill(t, f.address, "valve", true)
	device := connectWithWill(t, f.address, "valve", true)
	f.requirePayloads("hq/valve", "online", "online")
	require.NoError(t, device.Close())
	f.requirePayloads("hq/valve", "online", "online", "offline")
}

func TestWillOfAConnectionFromTheRollingUpgradeOutlastsItsNode(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, Executable: harness.ReleaseBinary(t)})
	f.WaitForFormat("hq", harness.ReleaseFormat)
	f.ReplaceBinary(harness.BuildBinary(t), "hq-1")
	f.WaitForReady(f.ListNodeNames("hq")...)
	device := connectWithWill(t, f.address, "valve", true)
	for _, name := range []string{"hq-2", "hq-3"} {
		f.ReplaceBinary(harness.BuildBinary(t), name)
		f.WaitForReady(f.ListNodeNames("hq")...)
	}
	f.WaitForFormat("hq", format.V4)
	device.publish("reading", "1")
	harness.WaitUntil(t, func(ctx context.Context) error {
		page, err := f.store.ReadLatest(ctx, api.ReadLatestRequest{StreamPrefix: "hq/" + api.MQTTSessionPrefix})
		if err == nil && !bytes.Contains(page.Events[0].Data, []byte(`"will"`)) {
			return fmt.Errorf("the session record has no will: %s", page.Events[0].Data)
		}
		return err
	})
	f.Kill("hq-1")
	f.requirePayloads("hq/valve", "online", "offline")
}
