// Package auth authenticates nodes and clients from local files, so that it
// works while a site is cut off, and describes what a client may do.
package auth

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// Role is a set of operations.
type Role string

// Roles. RoleAdmin includes all others, and RoleWorker includes RoleRead.
const (
	RoleRead   Role = "read"
	RoleAppend Role = "append"
	RoleWorker Role = "worker"
	RoleAdmin  Role = "admin"
)

func (r Role) includes(other Role) bool {
	return r == other || r == RoleAdmin || r == RoleWorker && other == RoleRead
}

// Grant gives a role for the streams that start with Prefix, which includes the
// realm. Its text form is ROLE or ROLE:PREFIX.
type Grant struct {
	Role   Role
	Prefix string
}

func (g Grant) String() string {
	if g.Prefix == "" {
		return string(g.Role)
	}
	return string(g.Role) + ":" + g.Prefix
}

// MarshalText implements encoding.TextMarshaler.
func (g Grant) MarshalText() ([]byte, error) { return []byte(g.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It refuses "ROLE:", which
// an unset shell variable produces and which would cover every stream, and
// "ROLE:site-1", which looks like one realm and would also cover site-10.
func (g *Grant) UnmarshalText(text []byte) error {
	role, prefix, hasPrefix := strings.Cut(string(text), ":")
	if !slices.Contains([]Role{RoleRead, RoleAppend, RoleWorker, RoleAdmin}, Role(role)) || hasPrefix && prefix == "" {
		return fmt.Errorf("grant %q must be ROLE or ROLE:STREAM_PREFIX, with the role read, append, worker or admin", text)
	}
	if hasPrefix {
		realm, _ := api.SplitStream(prefix)
		if api.ValidateRealm(realm) != nil || api.ValidateText("prefix", prefix, api.MaxStreamBytes) != nil || strings.HasSuffix(prefix, "*") {
			return fmt.Errorf("the prefix of grant %q must be the start of a REALM/NAME stream, without wildcards", text)
		}
		if realm == prefix && !strings.HasSuffix(prefix, "-") && !strings.HasSuffix(prefix, "_") {
			return fmt.Errorf("grant %q would cover every realm whose name starts with %q; write \"%s/\" for one realm, or end the prefix with - or _ for several", text, prefix, text)
		}
	}
	*g = Grant{Role: Role(role), Prefix: prefix}
	return nil
}

// Principal is an authenticated client. It is immutable.
type Principal struct {
	Name   string
	Grants []Grant
}

// Allows reports whether the principal has role for every stream that starts with prefix.
func (p *Principal) Allows(role Role, prefix string) bool {
	for _, grant := range p.Grants {
		if grant.Role.includes(role) && strings.HasPrefix(prefix, grant.Prefix) {
			return true
		}
	}
	return false
}

// ListPrefixes returns the parts of the prefix scope for which the principal has
// role, as sorted prefixes of which none starts with another.
func (p *Principal) ListPrefixes(role Role, scope string) (prefixes []string) {
	if p.Allows(role, scope) {
		return []string{scope}
	}
	for _, grant := range p.Grants {
		if grant.Role.includes(role) && strings.HasPrefix(grant.Prefix, scope) && !p.Allows(role, grant.Prefix[:len(grant.Prefix)-1]) {
			prefixes = append(prefixes, grant.Prefix)
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

// Require returns api.CodePermissionDenied unless Allows is true.
func (p *Principal) Require(role Role, prefix string) error {
	if p.Allows(role, prefix) {
		return nil
	}
	return api.Errorf(api.CodePermissionDenied, "user %q lacks the grant %.300q", p.Name, Grant{Role: role, Prefix: prefix})
}

type principalKey struct{}

// WithPrincipal returns a context that carries principal.
func WithPrincipal(ctx context.Context, principal *Principal) context.Context {
	return context.WithValue(ctx, principalKey{}, principal)
}

// PrincipalFrom returns the principal of ctx, or one without grants.
func PrincipalFrom(ctx context.Context) *Principal {
	if principal, found := ctx.Value(principalKey{}).(*Principal); found {
		return principal
	}
	return &Principal{Name: "anonymous"}
}

type anonymousKey struct{}

// WithoutCredentials marks the context of a public call whose client has not authenticated, although the node has TLS.
func WithoutCredentials(ctx context.Context) context.Context {
	return context.WithValue(ctx, anonymousKey{}, true)
}

// IsAnonymous reports whether ctx is from WithoutCredentials.
func IsAnonymous(ctx context.Context) bool { return ctx.Value(anonymousKey{}) != nil }
