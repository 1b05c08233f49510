package access

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"net"

	"github.com/kolvana/realmlog/internal/auth"
)

// TokenUser is the user name with which a password is a token. No user can have it.
const TokenUser = "$token"

// AuthenticateLogin is auth.Authority.Authenticate for a protocol whose connections log in with a user name and a password.
// Without a password the client certificate applies. A node without TLS accepts every login.
func AuthenticateLogin(ctx context.Context, authority *auth.Authority, conn net.Conn, user, password string) (_ context.Context, release func(), err error) {
	if !authority.RequiresCredentials() {
		return ctx, func() {}, nil
	}
	var presented auth.Credentials
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		presented.TLS = new(secured.ConnectionState())
	}
	switch {
	case user == TokenUser:
		presented.Authorization = "Bearer " + password
	case password != "":
		presented.Authorization = "Basic " + base64.StdEncoding.EncodeToString([]byte(user+":"+password))
	}
	return authority.Authenticate(ctx, presented)
}
