package mqtt_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	v5 "github.com/eclipse/paho.golang/packets"
	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/test/harness"
)

func TestVersion5RefusesWithAReason(t *testing.T) {
	f := startFleet(t, harness.Options{})
	device, answer := connectV5(t, dial(t, f.address), v5.Connect{CleanStart: true})
	require.NotEmpty(t, answer.Properties.AssignedClientID)
	for range 2 {
		require.Zero(t, device.publish("a/b", `{"n": 1}`, "id", "r-1", "type", "Reading", "unit", "C").ReasonCode)
	}
	expected := api.NewEvent{ID: "r-1", Type: "Reading", Data: []byte(`{"n": 1}`), Metadata: []byte(`{"user_properties":[["unit","C"]]}`)}
	require.Equal(t, expected, f.waitForEvents("hq/a/b", 1)[0].NewEvent)
	for reason, refusal := range map[string]*v5.Puback{
		"event_id_conflict":    device.publish("a/b", `{"n": 2}`, "id", "r-1", "type", "Reading"),
		"too_large":            device.publish("a/b", strings.Repeat("x", api.MaxEventBytes+1)),
		"event id is required": device.publish("a/b", "1", "id", ""),
		"not JSON":             device.publish("greenhouse/7/reading", "{"),
		`"number"`:             device.publish("greenhouse/7/reading", "{}"),
		"reserved":             device.publish("mqtt/session/x", "1"),
		"wildcard":             device.publish("a/#", "1"),
		"the limit is 255":     device.publish(strings.Repeat("é", 1000), "1"),
	} {
		require.GreaterOrEqual(t, refusal.ReasonCode, byte(0x80), reason)
		require.Contains(t, refusal.Properties.ReasonString, reason)
	}
	// QoS 0 has no acknowledgement that could refuse.
	device.send(&v5.Publish{Topic: "$x", Payload: []byte("unroutable")})
	// The payload above the limit has three parts.
	letters := f.waitForEvents(deadLetterStream, 11)
	for index, letter := range letters {
		require.Equal(t, index < 10, bytes.Contains(letter.Metadata, []byte(`"refused":true`)), "dead letter %d", index)
	}
	require.Equal(t, "unroutable", string(letters[10].Data))
	f.waitForEvents("hq/a/b", 1)
}

func TestVersion3KeepsDeadLettersAndAcknowledgesInOrder(t *testing.T) {
	f := startFleet(t, harness.Options{})
	_, err := f.store.Append(t.Context(), api.StreamAppend{Stream: "hq/sealed", ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: "1", Type: "T", Seal: true}}})
	require.NoError(t, err)
	device, _ := connectV3(t, dial(t, f.address), newV3Connect("device", true))
	const topic = "greenhouse/7/reading"
	long := strings.Repeat("0123456789", 150_000)
	messages := [][2]string{
		{topic, `{"number": 1}`}, {topic, `{"number": 1}`}, {topic, `{"number": 1, "changed": true}`}, {"sealed", "late"},
		{topic, ` {"number": 2}`}, {topic, "\xff"}, {"binary", "\xff\x00"}, {"binary", ""}, {"long", long}, {topic, `{"number": 3}`},
	}
	var packets bytes.Buffer
	for index, message := range messages {
		require.NoError(t, newV3Publish(message[0], 1, uint16(index+1), message[1]).Write(&packets))
	}
	_, err = packets.WriteTo(device)
	require.NoError(t, err)
	for index := range messages {
		require.EqualValues(t, index+1, receiveV3[*v3.PubackPacket](device).MessageID)
	}
	f.requirePayloads("hq/sensor/7", `{"number": 1}`, ` {"number": 2}`, `{"number": 3}`)
	f.requirePayloads("hq/binary", "\xff\x00", "")
	const partBytes = api.MaxEventBytes / 2
	f.requirePayloads(deadLetterStream, `{"number": 1, "changed": true}`, "late", "\xff", long[:partBytes], long[partBytes:2*partBytes], long[2*partBytes:])
	letters := f.waitForEvents(deadLetterStream, 6)
	require.Regexp(t, `^{"topic":"sealed","error":"stream_sealed: .*"mqtt_client_id":"device"}$`, string(letters[1].Metadata))
	require.Contains(t, string(letters[5].Metadata), `"part":3,"part_count":3`)
}

func TestQoS0MessagesAndWillsOutlastTheirConnection(t *testing.T) {
	f := startFleet(t, harness.Options{})
	var expected []string
	for _, will := range []string{"withdrawn", "offline"} {
		connect := newV3Connect("device", true)
		connect.WillFlag, connect.WillTopic, connect.WillMessage = true, "state", []byte(will)
		device, _ := connectV3(t, dial(t, f.address), connect)
		for range 3000 {
			expected = append(expected, fmt.Sprint(len(expected)))
			device.send(newV3Publish("state", 0, 0, expected[len(expected)-1]))
		}
		if will == "withdrawn" {
			device.send(v3.NewControlPacket(v3.Disconnect))
		} else {
			expected = append(expected, will)
		}
		require.NoError(t, device.Close())
		f.requirePayloads("hq/state", expected...)
	}
}

func TestQoS2SessionMovesBetweenNodes(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	connect := func(nodeName string, isClean, expectsSession bool) v3Client {
		device, answer := connectV3(t, dial(t, f.Node(nodeName).MQTTAddress), newV3Connect("device", isClean))
		require.Zero(t, answer.ReturnCode)
		require.Equal(t, expectsSession, answer.SessionPresent)
		return device
	}
	publish := func(device v3Client, payload string) {
		device.send(newV3Publish("valve", 2, 1, payload))
		receiveV3[*v3.PubrecPacket](device)
	}
	first := connect("hq-1", false, false)
	publish(first, "open")
	second := connect("hq-2", false, true)
	publish(second, "open")
	second.send(newV3Release(1))
	receiveV3[*v3.PubcompPacket](second)
	f.requirePayloads("hq/valve", "open")

	first.send(newV3Publish("valve", 2, 2, "from a replaced connection"))
	requireClosed(t, first)

	// After its release, the packet ID names a new message. So it does with other content, from a device that has lost its state.
	third := connect("hq-2", false, true)
	requireClosed(t, second)
	publish(third, "open")
	publish(third, "close")
	f.requirePayloads("hq/valve", "open", "open", "close")

	connect("hq-3", true, false)
	connect("hq-1", false, false)
}

func TestInvalidPacketEndsOnlyItsConnection(t *testing.T) {
	f := startFleet(t, harness.Options{})
	bystander, _ := connectV5(t, dial(t, f.address), v5.Connect{CleanStart: true})
	for _, first := range []string{"GET / HTTP/1.1\r\n\r\n", "\x10\xff\xff\xff\x7f", "\x30\x03\x00\x01a"} {
		conn := dial(t, f.address)
		_, err := conn.Write([]byte(first))
		require.NoError(t, err)
		requireClosed(t, conn)
	}
	for invalid, reason := range map[string]byte{
		"\x30\xff\xff\xff\x7f":              0x95,
		"\x30\xff\xff\xff\xff":              0x81,
		"\x36\x06\x00\x01a\x00\x01\x00":     0x81,
		"\x30\x04\x00\x01\xff\x00":          0x81,
		"\x30\x04\x00\x09a\x00":             0x81,
		"\x30\x07\x00\x01a\x03\x23\x00\x01": 0x94,
		"\x20\x02\x00\x00":                  0x82,
	} {
		device, _ := connectV5(t, dial(t, f.address), v5.Connect{CleanStart: true})
		_, err := device.Write([]byte(invalid))
		require.NoError(t, err)
		require.Equal(t, reason, receiveV5[*v5.Disconnect](device).ReasonCode, "%q", invalid)
		requireClosed(t, device)
	}
	silent, _ := connectV5(t, dial(t, f.address), v5.Connect{CleanStart: true, KeepAlive: 1})
	requireClosed(t, silent)
	require.Zero(t, bystander.publish("a", "1").ReasonCode)
	f.requirePayloads("hq/a", "1")
}

func TestDeadLettersContinueAfterTheirStreamIsSealed(t *testing.T) {
	f := startFleet(t, harness.Options{})
	device, _ := connectV3(t, dial(t, f.address), newV3Connect("device", false))
	for _, streams := range [][2]string{{deadLetterStream, deadLetterStream + "-2"}, {deadLetterStream + "-2", deadLetterStream + "-3"}} {
		sealed, next := streams[0], streams[1]
		_, err := f.store.Append(t.Context(), api.StreamAppend{Stream: sealed, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: "1", Type: "T", Seal: true}}})
		require.NoError(t, err)
		device.send(newV3Publish("$invalid", 2, 1, sealed), newV3Release(1))
		receiveV3[*v3.PubrecPacket](device)
		receiveV3[*v3.PubcompPacket](device)
		f.requirePayloads(next, sealed)
	}
}

func TestKnownIssueResentRetainedMessageBecomesTheLatestEvent(t *testing.T) {
	f := startFleet(t, harness.Options{})
	retained := newV3Publish("pump", 1, 1, "ON")
	retained.Retain = true
	// A bridge sends its retained messages after each CONNECT.
	for _, messages := range [][]v3.ControlPacket{{retained, newV3Publish("pump", 1, 2, "OFF")}, {retained}} {
		bridge, _ := connectV3(t, dial(t, f.address), newV3Connect("bridge", false))
		for _, message := range messages {
			bridge.send(message)
			receiveV3[*v3.PubackPacket](bridge)
		}
	}
	events, err := readStream(t.Context(), f.store, "hq/pump")
	require.NoError(t, err)
	knownissue.ExpectFailure(t, string(events[len(events)-1].Data) == "OFF", "a resent retained message without an ID is stored after later messages")
}
