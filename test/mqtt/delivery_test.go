package mqtt_test

import (
	"encoding/json"
	"fmt"
	"strconv"
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

func formatNumbers(first, end int) (numbers []string) {
	for number := first; number < end; number++ {
		numbers = append(numbers, strconv.Itoa(number))
	}
	return numbers
}

// requireSkips waits for the records of skipped events, and compares their client IDs.
func (f fixture) requireSkips(realm string, expectedClientIDs ...string) {
	f.t.Helper()
	var actual []string
	for _, stored := range f.waitForEvents(realm+"/mqtt/session/skipped", len(expectedClientIDs)) {
		var skipped struct {
			ClientID string `json:"client_id"`
		}
		require.NoError(f.t, json.Unmarshal(stored.Data, &skipped))
		actual = append(actual, skipped.ClientID)
	}
	require.ElementsMatch(f.t, expectedClientIDs, actual)
}

func TestOnlyAnUnacknowledgedMessageIsResent(t *testing.T) {
	f := startFleet(t, harness.Options{})
	device, _ := connectV3(t, dial(t, f.address), newV3Connect("device", false))
	device.subscribe("commands")
	// The count exceeds the window and the packet IDs of one record.
	numbers := formatNumbers(0, 2500)
	f.appendPayloads("hq/commands", append([]string{"first", "ignored"}, numbers...)...)
	device.receivePayloads("first")
	ignored := receiveV3[*v3.PublishPacket](device)
	device.receivePayloads(numbers...)
	for round := range 2 {
		device.disconnect()
		f.appendPayloads("hq/commands", fmt.Sprint("new ", round))
		device, _ = connectV3(t, dial(t, f.address), newV3Connect("device", false))
		resent := receiveV3[*v3.PublishPacket](device)
		require.Equal(t, []any{"ignored", ignored.MessageID, true}, []any{string(resent.Payload), resent.MessageID, resent.Dup})
		device.receivePayloads(fmt.Sprint("new ", round))
	}
	device.send(newV3Puback(ignored.MessageID))
	device.disconnect()
	f.appendPayloads("hq/commands", "last")
	device, _ = connectV3(t, dial(t, f.address), newV3Connect("device", false))
	device.receivePayloads("last")
}

func TestPacketIDOfACrashedNodeAcknowledgesNoOtherMessage(t *testing.T) {
	f := startFleet(t, harness.Options{})
	device, _ := connectV3(t, dial(t, f.address), newV3Connect("device", false))
	device.subscribe("commands")
	f.appendPayloads("hq/commands", "0", "1")
	device.receivePayloads("0")
	late := receiveV3[*v3.PublishPacket](device)
	device.disconnect()
	f.appendPayloads("hq/commands", "2", "3")
	for range 2 {
		device, _ = connectV3(t, dial(t, f.address), newV3Connect("device", false))
		for _, expected := range []string{"1", "2", "3"} {
			received := receiveV3[*v3.PublishPacket](device)
			require.Equal(t, expected, string(received.Payload))
			require.Equal(t, expected == "1", received.MessageID == late.MessageID, "message %s has packet ID %d", expected, received.MessageID)
		}
		f.Kill("hq-1")
		f.Restart("hq-1")
		f.WaitForReady("hq-1")
	}
}

func TestSubscriberGetsThePropertiesOfUnexpiredMessages(t *testing.T) {
	f := startFleet(t, harness.Options{})
	device, _ := connectV5(t, dial(t, f.address), newPersistentConnect("device", true))
	device.subscribe("commands")
	device.send(&v5.Disconnect{})
	requireClosed(t, device)
	controller, _ := connectV5(t, dial(t, f.address), v5.Connect{CleanStart: true})
	sent := &v5.Properties{
		ResponseTopic: "replies", CorrelationData: []byte{0xff}, ContentType: "text/plain", PayloadFormat: new(byte(1)),
		User: []v5.User{{Key: "unit", Value: "C"}}, MessageExpiry: new(uint32(3600)),
	}
	controller.send(&v5.Publish{Topic: "commands", Payload: []byte("expired"), Properties: &v5.Properties{MessageExpiry: new(uint32(0))}})
	controller.send(&v5.Publish{Topic: "commands", Payload: []byte("21"), Retain: true, Properties: sent})
	f.waitForEvents("hq/commands", 2)
	// An interval of 0 ends 1 s after the commit.
	time.Sleep(2 * time.Second)
	device, _ = connectV5(t, dial(t, f.address), newPersistentConnect("device", false))
	received := receiveV5[*v5.Publish](device)
	require.Equal(t, "21", string(received.Payload))
	require.InDelta(t, 3600, *received.Properties.MessageExpiry, harness.Timeout.Seconds())
	received.Properties.MessageExpiry = sent.MessageExpiry
	received.Properties.User = received.Properties.User[3:]
	require.Equal(t, sent, received.Properties)
	require.Contains(t, string(f.waitForEvents("hq/commands", 2)[1].Metadata), `"retain":true`)
}

func TestTopicWithANoncharacterIsSkippedWithARecord(t *testing.T) {
	f := startFleet(t, harness.Options{})
	device, _ := connectV3(t, dial(t, f.address), newV3Connect("dashboard", false))
	device.subscribe("sensor/#")
	f.appendPayloads("hq/sensor/\uffff", "malformed for Mosquitto")
	f.appendPayloads("hq/sensor/é", "next")
	device.receivePayloads("next")
	f.requireSkips("hq", "dashboard")
}

func TestNoLocalOmitsOnlyMessagesOfTheSameRealm(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1}})
	f.WaitForMirror("site-01", "hq")
	gateways := map[string]v5Client{}
	for nodeName, filter := range map[string]string{"hq-1": "alarms", "site-01-1": "$realms/hq/commands"} {
		gateways[nodeName], _ = connectV5(t, dial(t, f.Node(nodeName).MQTTAddress), v5.Connect{ClientID: "gateway", CleanStart: true})
		gateways[nodeName].send(&v5.Subscribe{PacketID: 1, Subscriptions: []v5.SubOptions{{Topic: filter, NoLocal: true}}})
		receiveV5[*v5.Suback](gateways[nodeName])
	}
	require.Zero(t, gateways["hq-1"].publish("commands", "from the other gateway").ReasonCode)
	f.appendPayloads("hq/commands", "later")
	require.Equal(t, "from the other gateway", string(receiveV5[*v5.Publish](gateways["site-01-1"]).Payload))
}

func TestDisconnectWithoutExpiryEndsTheSession(t *testing.T) {
	f := startFleet(t, harness.Options{})
	for _, expiry := range []*uint32{nil, new(uint32(0))} {
		device, _ := connectV5(t, dial(t, f.address), newPersistentConnect("device", false))
		device.send(&v5.Disconnect{Properties: &v5.Properties{SessionExpiryInterval: expiry}})
		requireClosed(t, device)
		_, answer := connectV5(t, dial(t, f.address), newPersistentConnect("device", false))
		require.Equal(t, expiry == nil, answer.SessionPresent)
	}
}
