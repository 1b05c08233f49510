package kafkaapi

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
)

const plainMechanism = "PLAIN"

// loginState is the authentication of a connection, which happens once.
type loginState struct {
	deadline time.Time
	// session is the context of the calls. It is nil before the login.
	session context.Context
	release func()
	// hasHandshake is true between SASLHandshake and the credentials. With version 0 those are a frame without a header.
	hasHandshake, expectsRawToken bool
}

// requireLogin authenticates a connection without SASL by its client certificate.
func (c *connection) requireLogin(ctx context.Context) error {
	if c.login.session != nil {
		return nil
	}
	return c.startSession(ctx, "", "")
}

func (c *connection) startSession(ctx context.Context, user, password string) error {
	session := ctx
	if c.config.Login != nil {
		authenticated, release, err := c.config.Login(ctx, c.conn, user, password)
		if err != nil {
			return fmt.Errorf("%w: %w", errProtocol, err)
		}
		context.AfterFunc(authenticated, func() { _ = c.conn.Close() })
		session = authenticated
		c.login.release = release
	}
	c.login.session = session
	c.views = c.listReadableTopics()
	return nil
}

// findPrincipal returns the user of the session. Without credentials every client is an admin.
func (c *connection) findPrincipal() *auth.Principal {
	if c.config.Login == nil {
		return &auth.Principal{Grants: []auth.Grant{{Role: auth.RoleAdmin}}}
	}
	return auth.PrincipalFrom(c.login.session)
}

func (c *connection) startSASL(request *kmsg.SASLHandshakeRequest) (kmsg.Response, error) {
	response := request.ResponseKind().(*kmsg.SASLHandshakeResponse)
	response.SupportedMechanisms = []string{plainMechanism}
	switch {
	case c.login.session != nil || c.login.hasHandshake:
		response.ErrorCode = kerr.IllegalSaslState.Code
		return response, fmt.Errorf("%w: the connection has already started its login", errProtocol)
	case request.Mechanism != plainMechanism:
		response.ErrorCode = kerr.UnsupportedSaslMechanism.Code
	default:
		c.login.hasHandshake = true
		c.login.expectsRawToken = request.Version == 0
	}
	return response, nil
}

func (c *connection) authenticateSASL(ctx context.Context, request *kmsg.SASLAuthenticateRequest) (kmsg.Response, error) {
	response := request.ResponseKind().(*kmsg.SASLAuthenticateResponse)
	if c.login.session != nil || !c.login.hasHandshake {
		response.ErrorCode = kerr.IllegalSaslState.Code
		return response, fmt.Errorf("%w: SASLAuthenticate must follow SASLHandshake", errProtocol)
	}
	err := c.acceptToken(ctx, request.SASLAuthBytes)
	if err != nil {
		response.ErrorCode = kerr.SaslAuthenticationFailed.Code
		response.ErrorMessage = new(api.AsError(err, api.CodeUnauthenticated).Message)
	}
	return response, err
}

func (c *connection) serveRawToken(ctx context.Context) error {
	c.login.expectsRawToken = false
	size, err := peekSize(c.reader, 0)
	if err != nil {
		return err
	}
	if size > maxLoginBytes {
		return fmt.Errorf("%w: the SASL token has %d bytes; the limit is %d", errProtocol, size, maxLoginBytes)
	}
	token, err := c.readFrame(size)
	if err == nil {
		err = c.acceptToken(ctx, token)
	}
	if err != nil {
		return err
	}
	return c.writeFrame(make([]byte, sizeBytes))
}

// acceptToken logs in with a message of RFC 4616.
func (c *connection) acceptToken(ctx context.Context, token []byte) error {
	fields := strings.SplitN(string(token), "\x00", 3)
	if len(fields) != 3 || fields[0] != "" && fields[0] != fields[1] {
		return fmt.Errorf("%w: the PLAIN token must have a user and a password, and no other authorization identity", errProtocol)
	}
	return c.startSession(ctx, fields[1], fields[2])
}
