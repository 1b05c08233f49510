package auth

import (
	"crypto/x509"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/published"
)

// CheckCertificate returns an error if r revokes certificate.
func (r *FleetRules) CheckCertificate(certificate *x509.Certificate) error {
	// A certificate without a valid subject matches no target.
	subject, _ := certs.ParseSubject(certificate)
	return r.checkCertificate(subject, certificate)
}

// IsRevoked checks only the name, issue time and serial number of certificate, which need not be signed.
func (a *Authority) IsRevoked(certificate *x509.Certificate) bool {
	current := a.current.Load()
	return current.revocations.CheckCertificate(certificate) != nil || current.fleet.CheckCertificate(certificate) != nil
}

// SelectRevocations returns the part of FleetRules.Revocations that concerns realm. The caller must not modify it.
func (a *Authority) SelectRevocations(realm string) map[RevocationTarget]time.Time {
	current := a.current.Load()
	if cached, found := current.revocationsByRealm.Load(realm); found {
		return cached.(map[RevocationTarget]time.Time)
	}
	selected := map[RevocationTarget]time.Time{}
	for target, revokedAt := range current.fleet.Revocations {
		if target.Realm == realm {
			selected[target] = revokedAt
		}
	}
	current.revocationsByRealm.Store(realm, selected)
	return selected
}

// GetClientRevocations returns FleetRules.ForClients.
func (a *Authority) GetClientRevocations() published.Batch { return a.current.Load().fleet.ForClients }

// FindRevocationTime returns the issue time up to which the certificates of name in realm are revoked, or the zero time.
func (a *Authority) FindRevocationTime(realm, name string) time.Time {
	current := a.current.Load()
	return slices.MaxFunc([]time.Time{
		current.revocations.FindRevocationTime(certs.Subject{Realm: realm, Name: name}),
		current.fleet.Revocations[RevocationTarget{Realm: realm}], current.fleet.Revocations[RevocationTarget{Realm: realm, Name: name}],
	}, time.Time.Compare)
}
