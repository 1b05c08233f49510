package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

const (
	helloMagic = "RLOG"
	// protocolVersion covers only the framing of hello, in which the ends negotiate everything else.
	protocolVersion = 1
)

// hello is the one message that each end sends. Its frame follows helloMagic and protocolVersion.
type hello struct {
	Realm   string       `json:"realm"`
	Node    string       `json:"node"`
	Channel Channel      `json:"channel,omitempty"`
	Refusal string       `json:"refusal,omitempty"`
	Formats format.Range `json:"formats,omitzero"`
	// Revocations is Security.RevocationDigest. It is empty without TLS, and from a node of format.V2.
	Revocations string `json:"revocations,omitempty"`
}

func (e *Endpoint) newHello(channel Channel) hello {
	message := hello{Realm: e.Local.Realm, Node: e.Local.Node, Channel: channel, Formats: format.Supported()}
	if e.MinFormat != nil {
		message.Formats.Min = max(message.Formats.Min, e.MinFormat())
	}
	if e.Security != nil {
		message.Revocations = e.Security.RevocationDigest()
	}
	return message
}

// ErrRefused is the error of a Dial that has reached the expected node, which does not accept the connection.
var ErrRefused = errors.New("refused the connection")

func (h hello) identity() Identity { return Identity{Realm: h.Realm, Node: h.Node} }

func writeHello(writer io.Writer, message hello) error {
	return WriteJSONFrame(writer, append([]byte(helloMagic), protocolVersion), message)
}

func readHello(reader io.Reader) (message hello, err error) {
	var header [len(helloMagic) + 1]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return message, err
	}
	if string(header[:len(helloMagic)]) != helloMagic {
		return message, errors.New("the other end uses another protocol; check the port, and that both ends or neither use TLS")
	}
	if version := header[len(helloMagic)]; version != protocolVersion {
		return message, fmt.Errorf("the other end uses protocol version %d; this release supports %d", version, protocolVersion)
	}
	if err := ReadJSONFrame(reader, &message); err != nil {
		return message, err
	}
	return message, api.ValidateRealm(message.Realm)
}

func (e *Endpoint) checkClaim(claimed, proven Identity) error {
	if e.Security != nil && claimed != proven {
		return fmt.Errorf("node %.255q of realm %q presented the certificate of node %q of realm %q", claimed.Node, claimed.Realm, proven.Node, proven.Realm)
	}
	return nil
}

func (e *Endpoint) runClientHandshake(ctx context.Context, stream net.Conn, expected Identity, channel Channel) (conn *Conn, err error) {
	var proven Identity
	if e.Security != nil {
		if stream, proven, err = secureSocket(ctx, stream, e.Security.SecureClient); err != nil {
			return nil, err
		}
	}
	defer func() {
		if err != nil {
			_ = stream.Close()
		}
	}()
	request := e.newHello(channel)
	if err := writeHello(stream, request); err != nil {
		return nil, err
	}
	reply, err := readHello(stream)
	if err != nil {
		return nil, err
	}
	if err := e.checkClaim(reply.identity(), proven); err != nil {
		return nil, err
	}
	if !e.isSameRealm(reply.Realm, expected.Realm) || expected.Node != "" && reply.Node != expected.Node {
		return nil, fmt.Errorf("reached node %q of realm %q, expected node %q of realm %q", reply.Node, reply.Realm, expected.Node, expected.Realm)
	}
	version, err := request.Formats.Negotiate(reply.Formats)
	if err != nil {
		return nil, fmt.Errorf("node %q: %w", reply.Node, err)
	}
	if reply.Refusal != "" {
		return nil, fmt.Errorf("node %q %w: %s", reply.Node, ErrRefused, reply.Refusal)
	}
	if err := e.exchangeRevocations(stream, request, reply, true); err != nil {
		return nil, err
	}
	return &Conn{Conn: stream, Remote: reply.identity(), Format: version}, nil
}

func (e *Endpoint) runServerHandshake(ctx context.Context, stream net.Conn) (conn *Conn, handler Handler, err error) {
	var proven Identity
	if e.Security != nil {
		if stream, proven, err = secureSocket(ctx, stream, e.Security.SecureServer); err != nil {
			return nil, nil, err
		}
	}
	request, err := readHello(stream)
	if err == nil {
		handler, err = e.selectHandler(request, proven)
	}
	reply := e.newHello("")
	conn = &Conn{Conn: stream, Remote: request.identity()}
	if err == nil {
		conn.Format, err = reply.Formats.Negotiate(request.Formats)
	}
	if err != nil {
		reply.Refusal = err.Error()
	}
	if err := errors.Join(err, writeHello(stream, reply)); err != nil {
		return conn, nil, err
	}
	return conn, handler, e.exchangeRevocations(stream, request, reply, false)
}

func (e *Endpoint) selectHandler(request hello, proven Identity) (Handler, error) {
	if err := e.checkClaim(request.identity(), proven); err != nil {
		return nil, err
	}
	if e.isSameRealm(request.Realm, e.Local.Realm) == e.AcceptsOtherRealms && (e.AnyRealmChannel == "" || request.Channel != e.AnyRealmChannel) {
		return nil, fmt.Errorf("this port of realm %q does not accept nodes of realm %q", e.Local.Realm, request.Realm)
	}
	handler, found := e.handlers.Load(request.Channel)
	if !found {
		return nil, fmt.Errorf("channel %.64q is not served", request.Channel)
	}
	return handler.(Handler), nil
}
