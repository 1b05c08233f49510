package kafkaapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
)

const testToken = "\x00reader\x00secret"

func acceptReader(ctx context.Context, _ net.Conn, user, password string) (context.Context, func(), error) {
	if user != "reader" || password != "secret" {
		return nil, nil, api.Errorf(api.CodeUnauthenticated, "wrong password")
	}
	return auth.WithPrincipal(ctx, &auth.Principal{Grants: []auth.Grant{{Role: auth.RoleRead}}}), func() {}, nil
}

func encodePrefix(size uint32, key kmsg.Key) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(nil, size), uint16(key))
}

func TestInvalidRequestEndsOnlyItsConnection(t *testing.T) {
	connect := startServer(t, newTestServer(newGeneratedBackend(1, 1), nil))
	bystander := connect()
	truncated := encodeRequest(newFetch(0))
	truncated = truncated[:len(truncated)-20]
	binary.BigEndian.PutUint32(truncated, uint32(len(truncated)-sizeBytes))
	for name, frame := range map[string][]byte{
		"oversized":           encodePrefix(maxRequestBytes+1, kmsg.Fetch),
		"negative size":       encodePrefix(1<<31, kmsg.Fetch),
		"oversized login":     encodePrefix(maxLoginBytes+1, kmsg.SASLAuthenticate),
		"HTTP":                []byte("GET / HTTP/1.1\r\n\r\n"),
		"truncated body":      truncated,
		"unsupported key":     encodeRequest(kmsg.NewPtrCreateTopicsRequest()),
		"unsupported version": encodeRequest(&kmsg.FetchRequest{Version: 12}),
		"produce without ack": encodeRequest(&kmsg.ProduceRequest{Version: 7}),
	} {
		client := connect()
		client.sendBytes(frame)
		client.requireClosed()
		require.NotEmpty(t, bystander.callServer(newFetch(0)).(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches, name)
	}
}

func TestUnknownVersionOfApiVersionsIsAnsweredInVersion0(t *testing.T) {
	client := startServer(t, newTestServer(newGeneratedBackend(1, 1), acceptReader))()
	client.sendBytes(encodeRequest(&kmsg.ApiVersionsRequest{Version: 4}))
	response := client.receiveResponse(&kmsg.ApiVersionsRequest{}).(*kmsg.ApiVersionsResponse)
	require.Equal(t, kerr.UnsupportedVersion.Code, response.ErrorCode)
	require.Len(t, response.ApiKeys, len(supportedVersions))
}

func TestLoginPrecedesTheBodyOfAnyOtherRequest(t *testing.T) {
	connect := startServer(t, newTestServer(newGeneratedBackend(1, 1), acceptReader))
	anonymous := connect()
	anonymous.sendBytes(encodePrefix(maxRequestBytes, kmsg.Fetch))
	anonymous.requireClosed()

	wrong := connect()
	wrong.callServer(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: plainMechanism})
	refusal := wrong.callServer(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte(testToken + "x")}).(*kmsg.SASLAuthenticateResponse)
	require.Equal(t, kerr.SaslAuthenticationFailed.Code, refusal.ErrorCode)
	wrong.requireClosed()

	raw := connect()
	raw.callServer(&kmsg.SASLHandshakeRequest{Version: 0, Mechanism: plainMechanism})
	raw.sendBytes(append(binary.BigEndian.AppendUint32(nil, uint32(len(testToken))), testToken...))
	require.Empty(t, raw.receiveFrame())
	require.NotEmpty(t, raw.callServer(newFetch(0)).(*kmsg.FetchResponse).Topics[0].Partitions[0].RecordBatches)
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for message, settings := range map[string]Settings{
		"HOST:PORT":     {AdvertisedAddress: ":9092"},
		"must match":    {Topics: []Topic{{Name: "a/b"}}},
		"appears twice": {Topics: []Topic{{Name: "a"}, {Name: "a"}}},
		"pattern":       {Topics: []Topic{{Name: "a", Origins: []string{"["}}}},
	} {
		require.ErrorContains(t, settings.Validate(), message)
	}
}

// scriptedConn has fixed input, and discards its output.
type scriptedConn struct {
	net.Conn
	input *bytes.Reader
}

func (c scriptedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (scriptedConn) Write(data []byte) (int, error)    { return len(data), nil }
func (scriptedConn) Close() error                      { return nil }
func (scriptedConn) SetDeadline(time.Time) error       { return nil }
func (scriptedConn) LocalAddr() net.Addr               { return &net.TCPAddr{} }
func (scriptedConn) RemoteAddr() net.Addr              { return &net.TCPAddr{} }

// FuzzConnection requires that no input panics or outlasts its context.
func FuzzConnection(f *testing.F) {
	session := newFetch(0, 1, -1, 0)
	session.SessionEpoch = initialEpoch
	seeds := []kmsg.Request{
		session,
		&kmsg.JoinGroupRequest{Version: 5, Group: "g", SessionTimeoutMillis: 1000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}},
		&kmsg.OffsetCommitRequest{Version: 7, Group: "g", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: DefaultTopic, Partitions: make([]kmsg.OffsetCommitRequestTopicPartition, 2)}}},
		&kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{{Topic: DefaultTopic, Partitions: make([]kmsg.ListOffsetsRequestTopicPartition, 2)}}},
		&kmsg.OffsetFetchRequest{Version: 5, Group: "g", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: DefaultTopic, Partitions: []int32{0}}}},
	}
	for key, versions := range supportedVersions {
		request := key.Request()
		request.SetVersion(versions.max)
		seeds = append(seeds, request)
	}
	login := append(encodeRequest(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: plainMechanism}), encodeRequest(&kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte(testToken)})...)
	for _, request := range seeds {
		f.Add(encodeRequest(request), false)
		f.Add(append(bytes.Clone(login), encodeRequest(request)...), true)
	}
	servers := map[bool]*Server{false: newTestServer(newGeneratedBackend(3, 5), nil), true: newTestServer(newGeneratedBackend(3, 5), acceptReader)}
	f.Fuzz(func(t *testing.T, input []byte, requiresLogin bool) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		servers[requiresLogin].serveConnection(ctx, scriptedConn{input: bytes.NewReader(input)})
	})
}
