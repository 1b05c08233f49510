package packet

import (
	"bytes"
	"slices"
	"testing"

	reference "github.com/eclipse/paho.golang/packets"
	"github.com/stretchr/testify/require"
)

func encodeWithReference(t testing.TB, source reference.Packet) []byte {
	var encoded bytes.Buffer
	_, err := source.WriteTo(&encoded)
	require.NoError(t, err)
	return encoded.Bytes()
}

// FuzzDecode requires that no input panics, that every error has a reason code, and that a PUBLISH survives a round trip.
func FuzzDecode(f *testing.F) {
	properties := &reference.Properties{User: []reference.User{{Key: "id", Value: "1"}}, ContentType: "text/plain", CorrelationData: []byte{1}}
	for _, seed := range []reference.Packet{
		&reference.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: "a", WillFlag: true, WillTopic: "w", WillProperties: properties, UsernameFlag: true, Username: "u"},
		&reference.Publish{Topic: "a/b", QoS: 2, PacketID: 7, Properties: properties, Payload: []byte("{}")},
		&reference.Subscribe{PacketID: 1, Subscriptions: []reference.SubOptions{{Topic: "a/#", QoS: 1, NoLocal: true}}},
		&reference.Pubrel{PacketID: 1},
	} {
		f.Add(encodeWithReference(f, seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewBuffer(input)
		header, err := ReadHeader(reader)
		if err != nil {
			return
		}
		require.Less(t, header.Length, 1<<28)
		body := reader.Bytes()
		for _, version := range []Version{V311, V5} {
			_, connectErr := DecodeConnect(body)
			_, acknowledgementErr := DecodeAcknowledgement(version, body)
			_, disconnectErr := DecodeDisconnect(version, body)
			_, subscribeErr := DecodeSubscribe(version, header.Type, body)
			publish, publishErr := DecodePublish(version, header.Flags, body)
			for _, err := range []error{connectErr, acknowledgementErr, disconnectErr, subscribeErr, publishErr} {
				if err != nil {
					require.IsType(t, &Error{}, err)
				}
			}
			if publishErr == nil {
				requireRoundTrip(t, version, publish)
			}
		}
	})
}

func requireRoundTrip(t *testing.T, version Version, publish Publish) {
	publish.IsRetained = false
	publish.Properties = Properties{
		User:          slices.DeleteFunc(publish.Properties.User, func(pair [2]string) bool { return !IsPortableString(pair[0]) || !IsPortableString(pair[1]) }),
		MessageExpiry: publish.Properties.MessageExpiry, IsPayloadUTF8: publish.Properties.IsPayloadUTF8,
	}
	if len(publish.Properties.User) == 0 {
		publish.Properties.User = nil
	}
	reader := bytes.NewBuffer(Encoder{Version: version}.AppendPublish(nil, &publish))
	header, err := ReadHeader(reader)
	require.NoError(t, err)
	require.Equal(t, reader.Len(), header.Length)
	decoded, err := DecodePublish(version, header.Flags, reader.Bytes())
	require.NoError(t, err)
	require.Equal(t, publish, decoded)
}

func TestEveryTruncatedConnectIsRefused(t *testing.T) {
	reader := bytes.NewBuffer(encodeWithReference(t, &reference.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: "device", KeepAlive: 60, Properties: &reference.Properties{SessionExpiryInterval: new(uint32(9))},
		WillFlag: true, WillTopic: "state", WillMessage: []byte("offline"), UsernameFlag: true, Username: "user", PasswordFlag: true, Password: []byte("secret"),
	}))
	_, err := ReadHeader(reader)
	require.NoError(t, err)
	body := reader.Bytes()
	connect, err := DecodeConnect(body)
	require.NoError(t, err)
	require.Equal(t, Connect{
		Version: V5, ClientID: "device", KeepAliveSeconds: 60, User: "user", Password: "secret", Properties: Properties{SessionExpiry: new(uint32(9))},
		Will: &Publish{Topic: "state", Payload: []byte("offline")},
	}, connect)
	for length := range len(body) {
		_, err := DecodeConnect(body[:length])
		require.Error(t, err, "%d bytes", length)
	}
}
