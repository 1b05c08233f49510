package mqtt_test

import (
	"testing"

	v5 "github.com/eclipse/paho.golang/packets"
	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

func TestPersistentSubscriptionResumesAfterItsLastAcknowledgement(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1}})
	f.appendPayloads("hq/commands/7", "before")
	f.WaitForMirror("site-01", "hq")
	address := f.Node("site-01-1").MQTTAddress
	device, _ := connectV3(t, dial(t, address), newV3Connect("device", false))
	device.send(newV3Subscribe("$realms/hq/commands/7/#"))
	require.Equal(t, []byte{1}, receiveV3[*v3.SubackPacket](device).ReturnCodes)
	f.appendPayloads("hq/commands/70", "for another device")
	f.appendPayloads("hq/commands/7", "first", "second")
	first := receiveV3[*v3.PublishPacket](device)
	require.Equal(t, []string{"$realms/hq/commands/7", "first"}, []string{first.TopicName, string(first.Payload)})
	require.Equal(t, "second", string(receiveV3[*v3.PublishPacket](device).Payload))
	device.send(newV3Puback(first.MessageID), v3.NewControlPacket(v3.Disconnect))
	requireClosed(t, device)

	f.appendPayloads("hq/commands/7/valve", "third")
	f.Restart("site-01-1")
	f.WaitForReady("site-01-1")
	device, answer := connectV3(t, dial(t, address), newV3Connect("device", false))
	require.True(t, answer.SessionPresent)
	for _, expected := range []string{"second", "third"} {
		require.Equal(t, expected, string(receiveV3[*v3.PublishPacket](device).Payload))
	}
}

func TestSubscriptionOptionsOfVersion5(t *testing.T) {
	f := startFleet(t, harness.Options{})
	device, _ := connectV5(t, dial(t, f.address), v5.Connect{ClientID: "device", Properties: &v5.Properties{ReceiveMaximum: new(uint16(1)), SessionExpiryInterval: new(uint32(60))}})
	device.send(&v5.Subscribe{PacketID: 1, Subscriptions: []v5.SubOptions{
		{Topic: "#", QoS: 1, NoLocal: true}, {Topic: "a/#/b"}, {Topic: "$share/g/a"}, {Topic: "$realms/none/a"},
	}})
	require.Equal(t, []byte{1, 0x8f, 0x9e, 0x83}, receiveV5[*v5.Suback](device).Reasons)
	require.Zero(t, device.publish("a", "own").ReasonCode)
	f.appendPayloads("hq/a", "first", "second")
	first := receiveV5[*v5.Publish](device)
	require.Equal(t, "first", string(first.Payload))
	require.Equal(t, []v5.User{{Key: "type", Value: "Command"}, {Key: "version", Value: "1"}}, first.Properties.User[1:])
	// The second event waits for the acknowledgement, and does not delay the client's own messages.
	require.Zero(t, device.publish("b", "own").ReasonCode)
	device.send(&v5.Puback{PacketID: first.PacketID})
	second := receiveV5[*v5.Publish](device)
	require.Equal(t, "second", string(second.Payload))
	device.send(&v5.Unsubscribe{PacketID: 2, Topics: []string{"#", "other"}})
	require.Equal(t, []byte{0, 0x11}, receiveV5[*v5.Unsuback](device).Reasons)
	device.send(&v5.Puback{PacketID: second.PacketID})
	device.send(&v5.Subscribe{PacketID: 3, Subscriptions: []v5.SubOptions{{Topic: "c", QoS: 1}}})
	receiveV5[*v5.Suback](device)
	f.appendPayloads("hq/a", "unsubscribed")
	f.appendPayloads("hq/c", "third")
	require.Equal(t, "third", string(receiveV5[*v5.Publish](device).Payload))
}
