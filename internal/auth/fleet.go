package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/published"
)

// FleetRules is what headquarters has published for the realm of a node. It is immutable.
type FleetRules struct {
	// Users are accepted in addition to those of Config.UsersFile.
	Users UsersFile
	// Revocations has the issue time up to which the certificates of each target are revoked.
	Revocations map[RevocationTarget]time.Time
	// ForClients has the signed form of those that can cover a node of this realm.
	ForClients published.Batch
}

// RevocationTarget selects the certificates of Realm. Name and Serial narrow the selection unless they are empty.
type RevocationTarget struct {
	Realm, Name string
	// Serial is in lower-case hexadecimal, without leading zeros. It covers its certificate whatever the issue time.
	Serial string
}

func (r *FleetRules) checkCertificate(subject certs.Subject, certificate *x509.Certificate) error {
	if len(r.Revocations) == 0 {
		return nil
	}
	serial := certificate.SerialNumber.Text(16)
	for _, name := range []string{"", subject.Name} {
		_, isSerialRevoked := r.Revocations[RevocationTarget{Realm: subject.Realm, Name: name, Serial: serial}]
		revokedAt, isNameRevoked := r.Revocations[RevocationTarget{Realm: subject.Realm, Name: name}]
		if isSerialRevoked || isNameRevoked && !certs.ParseIssueTime(certificate).After(revokedAt) {
			return fmt.Errorf("certificate %s of %q is revoked", serial, subject.Name)
		}
	}
	return nil
}

// SetFleetRules replaces the rules, and ends the sessions that they no longer permit.
func (a *Authority) SetFleetRules(rules FleetRules) {
	a.updateMutex.Lock()
	defer a.updateMutex.Unlock()
	a.fleetRules = rules
	// Run reports an invalid file.
	loaded, _ := loadSnapshot(a.config, a.current.Load())
	a.applySnapshot(loaded)
}

// Changed returns a channel that is closed when the certificates, revocations or users next change.
func (a *Authority) Changed() <-chan struct{} { return a.changed.Changed() }

// Sign returns the node's signature of message, and the DER certificates that verify it, the node's own first.
func (a *Authority) Sign(message []byte) (signature []byte, chain [][]byte, err error) {
	keyPair := a.current.Load().keyPair
	signer, isSigner := keyPair.PrivateKey.(crypto.Signer)
	if !isSigner {
		return nil, nil, errors.New("TLS is not configured")
	}
	digest := sha256.Sum256(message)
	signature, err = signer.Sign(rand.Reader, digest[:], crypto.SHA256)
	return signature, keyPair.Certificate, err
}

// CheckSigner returns an error unless chain proves a node of realm, and has neither expired nor been revoked.
func (a *Authority) CheckSigner(realm string, chain []*x509.Certificate) error {
	identity, err := a.current.Load().verifyNode(chain)
	if err == nil && identity.Realm != realm {
		err = fmt.Errorf("the signer is node %q of realm %q, not a node of realm %q", identity.Node, identity.Realm, realm)
	}
	return err
}

// selectUsers returns the users that decide about the certificate or password of name. The realm's own file takes precedence.
func (s *snapshot) selectUsers(name string) UsersFile {
	if s.users.FindUser(name) == nil && s.fleet.Users.FindUser(name) != nil {
		return s.fleet.Users
	}
	return s.users
}
