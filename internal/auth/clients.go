package auth

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

// Credentials is what a client presents with a request.
type Credentials struct {
	// Authorization is the header of that name. It takes precedence over a certificate.
	Authorization string
	// TLS is nil on a plain connection.
	TLS *tls.ConnectionState
}

var errWrongPassword = errors.New("the user name or password is wrong")

// principalResolver finds the principal of credentials whose expensive check has passed.
type principalResolver func(*snapshot) (*Principal, error)

// Authenticate returns a context that carries the client's principal, or
// api.CodeUnauthenticated. The context is canceled if a reload invalidates the
// credentials or changes the grants. Call release when the request has ended.
func (a *Authority) Authenticate(ctx context.Context, credentials Credentials) (_ context.Context, release func(), err error) {
	current := a.current.Load()
	var principal *Principal
	resolvePrincipal, err := a.selectResolver(ctx, current, credentials)
	if err == nil {
		principal, err = resolvePrincipal(current)
	}
	if err != nil {
		return nil, nil, api.AsError(err, api.CodeUnauthenticated)
	}
	ctx, cancel := context.WithCancel(WithPrincipal(ctx, principal))
	releaseSession := a.trackSession(current, &session{end: cancel, isValid: func(loaded *snapshot) bool {
		reloaded, err := resolvePrincipal(loaded)
		return err == nil && slices.Equal(reloaded.Grants, principal.Grants)
	}})
	return ctx, func() { releaseSession(); cancel() }, nil
}

func (a *Authority) selectResolver(ctx context.Context, current *snapshot, credentials Credentials) (principalResolver, error) {
	request := http.Request{Header: http.Header{"Authorization": {credentials.Authorization}}}
	if name, password, isBasic := request.BasicAuth(); isBasic {
		verified := current.selectUsers(name).FindUser(name)
		return func(loaded *snapshot) (*Principal, error) {
			return loaded.findPrincipal(errWrongPassword, func(user User) bool {
				return user.Name == name && user.PasswordBcrypt == verified.PasswordBcrypt
			})
		}, a.passwords.verifyPassword(ctx, verified, password)
	}
	if scheme, token, _ := strings.Cut(credentials.Authorization, " "); strings.EqualFold(scheme, "Bearer") {
		hash := hashToken(token)
		return func(loaded *snapshot) (*Principal, error) {
			return loaded.findPrincipal(errors.New("the token is unknown"), func(user User) bool { return user.TokenSHA256 == hash })
		}, nil
	}
	if credentials.Authorization != "" {
		return nil, errors.New("the Authorization header must use the Basic or Bearer scheme")
	}
	if credentials.TLS == nil || len(credentials.TLS.PeerCertificates) == 0 {
		return nil, errors.New("the request has no client certificate, token or password")
	}
	return func(loaded *snapshot) (*Principal, error) {
		certificate := credentials.TLS.PeerCertificates[0]
		subject, err := loaded.verifyCertificate(credentials.TLS.PeerCertificates)
		switch {
		case err != nil && loaded.keyPair.Leaf != nil && time.Now().After(loaded.keyPair.Leaf.NotAfter):
			// The clock of this node may be wrong, so the client must try another.
			return nil, api.Errorf(api.CodeUnavailable, "by the clock of node %q, its own certificate has expired: %v", a.config.Local.Node, err)
		case err != nil:
			return nil, err
		case subject.Realm != a.config.Local.Realm && subject.Realm != a.config.OtherRealm:
			return nil, fmt.Errorf("the certificate of %q is for realm %q, not %q", subject.Name, subject.Realm, a.config.Local.Realm)
		case subject.Kind == certs.KindNode:
			return &Principal{Name: subject.Name, Grants: []Grant{{Role: RoleAdmin}}}, nil
		}
		if grants := certs.ParseGrants(certificate); len(grants) > 0 {
			return newCertificatePrincipal(subject.Name, grants)
		}
		// A removal from the realm's own file also counts if the name now belongs to a user of the fleet.
		if err := cmp.Or(loaded.users.checkCertificate(subject.Name, certificate), loaded.selectUsers(subject.Name).checkCertificate(subject.Name, certificate)); err != nil {
			return nil, err
		}
		notFound := fmt.Errorf("the users file has no user %q, and headquarters has published none", subject.Name)
		return loaded.findPrincipal(notFound, func(user User) bool { return user.Name == subject.Name })
	}, nil
}

// findPrincipal ignores a user of the fleet whose name is in the realm's own file, so that a name has one owner.
func (s *snapshot) findPrincipal(notFound error, matches func(User) bool) (*Principal, error) {
	user := cmp.Or(s.users.findMatch(matches), s.fleet.Users.findMatch(func(user User) bool {
		return matches(user) && s.users.FindUser(user.Name) == nil
	}))
	if user == nil {
		return nil, notFound
	}
	return &Principal{Name: user.Name, Grants: user.Grants}, nil
}
