// Package mqtt_test runs MQTT clients against real nodes. The tests with Mosquitto need
// mosquitto, mosquitto_pub and mosquitto_sub on PATH, and fail without them if REALMLOG_TEST_MOSQUITTO is set.
package mqtt_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	v5 "github.com/eclipse/paho.golang/packets"
	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/server/mqttapi"
	"github.com/kolvana/realmlog/test/harness"
)

const deadLetterStream = "hq/mqtt/dead-letter"

var rules = []mqttapi.Rule{
	{Topic: "greenhouse/+/reading", Stream: "sensor/{1}", IDFields: []string{"number"}, Type: "Reading"},
	{Topic: "plant/reading", IDFields: []string{"number"}},
}

type fixture struct {
	*harness.Fleet
	t     *testing.T
	store *client.Client
	// address is that of the node hq-1.
	address string
}

func startFleet(t *testing.T, options harness.Options) fixture {
	t.Parallel()
	options.MQTT = true
	options.HQNodes = max(options.HQNodes, 1)
	options.ConfigureNode = func(config *node.Config) { config.MQTT.Rules = rules }
	local := harness.Start(t, options)
	return fixture{Fleet: local, t: t, store: local.NewClient("hq"), address: local.Node("hq-1").MQTTAddress}
}

func readStream(ctx context.Context, store api.Store, stream string) (events []api.Event, _ error) {
	for stored, err := range api.ReadStreamEvents(ctx, store, api.ReadStreamRequest{Stream: stream}) {
		if err != nil {
			return nil, err
		}
		events = append(events, stored)
	}
	return events, nil
}

// waitForEvents returns the events of stream, which must be exactly count once there are that many.
func (f fixture) waitForEvents(stream string, count int) (events []api.Event) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(ctx context.Context) (err error) {
		if events, err = readStream(ctx, f.store, stream); err == nil && len(events) < count {
			return fmt.Errorf("stream %s has %d events, expected %d", stream, len(events), count)
		}
		return err
	})
	require.Equal(f.t, count, len(events), "count of events of stream %s", stream)
	return events
}

func (f fixture) requirePayloads(stream string, expected ...string) {
	f.t.Helper()
	var actual []string
	for _, stored := range f.waitForEvents(stream, len(expected)) {
		actual = append(actual, string(stored.Data))
	}
	require.Equal(f.t, expected, actual)
}

func (f fixture) appendPayloads(stream string, payloads ...string) {
	part := api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion}
	for _, payload := range payloads {
		part.Events = append(part.Events, api.NewEvent{ID: api.NewID(), Type: "Command", Data: []byte(payload)})
	}
	_, err := f.store.Append(f.t.Context(), part)
	require.NoError(f.t, err)
}

func dial(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(harness.Timeout)))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// v3Client sends single MQTT 3.1.1 packets.
type v3Client struct {
	net.Conn
	t *testing.T
}

func newV3Connect(clientID string, isClean bool) *v3.ConnectPacket {
	connect := v3.NewControlPacket(v3.Connect).(*v3.ConnectPacket)
	connect.ProtocolName, connect.ProtocolVersion = "MQTT", 4
	connect.ClientIdentifier = clientID
	connect.CleanSession = isClean
	return connect
}

func newV3Publish(topic string, qos byte, packetID uint16, payload string) *v3.PublishPacket {
	return &v3.PublishPacket{FixedHeader: v3.FixedHeader{MessageType: v3.Publish, Qos: qos}, TopicName: topic, MessageID: packetID, Payload: []byte(payload)}
}

func newV3Release(packetID uint16) *v3.PubrelPacket {
	return &v3.PubrelPacket{FixedHeader: v3.FixedHeader{MessageType: v3.Pubrel, Qos: 1}, MessageID: packetID}
}

func newV3Puback(packetID uint16) *v3.PubackPacket {
	return &v3.PubackPacket{FixedHeader: v3.FixedHeader{MessageType: v3.Puback}, MessageID: packetID}
}

func newV3Subscribe(filter string) *v3.SubscribePacket {
	return &v3.SubscribePacket{FixedHeader: v3.FixedHeader{MessageType: v3.Subscribe, Qos: 1}, MessageID: 1, Topics: []string{filter}, Qoss: []byte{2}}
}

func connectV3(t *testing.T, conn net.Conn, connect *v3.ConnectPacket) (v3Client, *v3.ConnackPacket) {
	c := v3Client{conn, t}
	c.send(connect)
	return c, receiveV3[*v3.ConnackPacket](c)
}

func (c v3Client) send(packets ...v3.ControlPacket) {
	for _, sent := range packets {
		require.NoError(c.t, sent.Write(c))
	}
}

func receiveV3[Packet v3.ControlPacket](c v3Client) Packet {
	c.t.Helper()
	received, err := v3.ReadPacket(c)
	require.NoError(c.t, err)
	require.IsType(c.t, *new(Packet), received)
	return received.(Packet)
}

// publish sends at QoS 1, and waits for the acknowledgement.
func (c v3Client) publish(topic, payload string) {
	c.t.Helper()
	c.send(newV3Publish(topic, 1, 1, payload))
	receiveV3[*v3.PubackPacket](c)
}

func (c v3Client) subscribe(filter string) {
	c.t.Helper()
	c.send(newV3Subscribe(filter))
	require.Equal(c.t, []byte{1}, receiveV3[*v3.SubackPacket](c).ReturnCodes)
}

// receivePayloads acknowledges each message.
func (c v3Client) receivePayloads(expected ...string) {
	c.t.Helper()
	for _, payload := range expected {
		received := receiveV3[*v3.PublishPacket](c)
		require.Equal(c.t, payload, string(received.Payload))
		c.send(newV3Puback(received.MessageID))
	}
}

// disconnect returns once the node has saved the session.
func (c v3Client) disconnect() {
	c.t.Helper()
	c.send(v3.NewControlPacket(v3.Disconnect))
	requireClosed(c.t, c)
}

// requireClosed fails if the node sends anything else, or keeps the connection open.
func requireClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	_, err := conn.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

// v5Client sends single MQTT 5 packets.
type v5Client struct {
	net.Conn
	t *testing.T
}

func connectV5(t *testing.T, conn net.Conn, connect v5.Connect) (v5Client, *v5.Connack) {
	c := v5Client{conn, t}
	connect.ProtocolName, connect.ProtocolVersion = "MQTT", 5
	c.send(&connect)
	return c, receiveV5[*v5.Connack](c)
}

func (c v5Client) send(sent v5.Packet) {
	_, err := sent.WriteTo(c)
	require.NoError(c.t, err)
}

func receiveV5[Packet v5.Packet](c v5Client) Packet {
	c.t.Helper()
	received, err := v5.ReadPacket(c)
	require.NoError(c.t, err)
	require.IsType(c.t, *new(Packet), received.Content)
	return received.Content.(Packet)
}

func (c v5Client) subscribe(filter string) {
	c.t.Helper()
	c.send(&v5.Subscribe{PacketID: 1, Subscriptions: []v5.SubOptions{{Topic: filter, QoS: 1}}})
	require.Equal(c.t, []byte{1}, receiveV5[*v5.Suback](c).Reasons)
}

// publish sends at QoS 1. The parameter properties has pairs of name and value.
func (c v5Client) publish(topic, payload string, properties ...string) *v5.Puback {
	sent := &v5.Publish{Topic: topic, QoS: 1, PacketID: 1, Payload: []byte(payload), Properties: &v5.Properties{}}
	for pair := range slices.Chunk(properties, 2) {
		sent.Properties.User = append(sent.Properties.User, v5.User{Key: pair[0], Value: pair[1]})
	}
	c.send(sent)
	return receiveV5[*v5.Puback](c)
}
