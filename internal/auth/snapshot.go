package auth

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/transport"
)

// TLSFiles are the paths of a node's PEM files.
type TLSFiles struct {
	CA          string `yaml:"ca"`
	Certificate string `yaml:"certificate"`
	Key         string `yaml:"key"`
	// Revocations defaults to revoked.crl in the directory of CA. The file must exist.
	Revocations string `yaml:"revocations,omitempty"`
}

func (f *TLSFiles) revocationsPath() string {
	return cmp.Or(f.Revocations, certs.LocateRevocations(f.CA))
}

// snapshot is the content of the files at one time. Only its caches change.
type snapshot struct {
	users UsersFile
	// fleet is set by Authority.applySnapshot.
	fleet FleetRules
	// The TLS fields are zero without TLS.
	keyPair     tls.Certificate
	roots       certs.Roots
	revocations certs.Revocations

	// The caches hold successes only, so the issued credentials bound their size.
	verifiedCertificates sync.Map // DER string to *verifiedChain
	revocationsByRealm   sync.Map // realm to the result of Authority.SelectRevocations
	revocationDigest     string
	digestOnce           sync.Once
}

// loadSnapshot returns a snapshot also with an error. What an invalid file would
// have replaced is taken from previous, so that it cannot delay a revocation or
// the removal of a user.
func loadSnapshot(config Config, previous *snapshot) (*snapshot, error) {
	loaded := &snapshot{}
	var tlsErr, usersErr error
	if config.TLS != nil {
		loaded, tlsErr = loadTLSFiles(config, previous)
	}
	if config.UsersFile != "" {
		if loaded.users, usersErr = ReadUsersFile(config.UsersFile); usersErr != nil {
			loaded.users = previous.users
		}
	}
	return loaded, errors.Join(tlsErr, usersErr)
}

// loadTLSFiles replaces the roots only together with a revocation list and a key pair that they have signed.
func loadTLSFiles(config Config, previous *snapshot) (*snapshot, error) {
	roots, err := certs.ReadRoots(config.TLS.CA)
	loaded := &snapshot{}
	if err == nil {
		loaded, err = loadSignedFiles(config, roots, previous)
	}
	if err != nil && previous.roots != nil && !previous.roots.Equal(roots) {
		loaded, _ = loadSignedFiles(config, previous.roots, previous)
	}
	return loaded, err
}

func loadSignedFiles(config Config, roots certs.Roots, previous *snapshot) (*snapshot, error) {
	loaded := &snapshot{roots: roots, keyPair: previous.keyPair}
	if roots.SharesKey(previous.roots) {
		loaded.revocations = previous.revocations
	}
	err := loaded.loadRevocations(config)
	if loaded.revocations == nil {
		return loaded, err
	}
	return loaded, errors.Join(err, loaded.loadKeyPair(config))
}

func (s *snapshot) loadKeyPair(config Config) error {
	keyPair, err := tls.LoadX509KeyPair(config.TLS.Certificate, config.TLS.Key)
	if err != nil {
		return fmt.Errorf("load %s and %s: %w", config.TLS.Certificate, config.TLS.Key, err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(keyPair.Certificate...))
	if err != nil {
		return fmt.Errorf("%s: %w", config.TLS.Certificate, err)
	}
	identity, err := s.verifyNode(chain)
	if err != nil {
		return fmt.Errorf("%s: %w", config.TLS.Certificate, err)
	}
	if identity != config.Local {
		return fmt.Errorf("%s is for node %q of realm %q, but this is node %q of realm %q",
			config.TLS.Certificate, identity.Node, identity.Realm, config.Local.Node, config.Local.Realm)
	}
	s.keyPair = keyPair
	return nil
}

// verifyCertificate checks the signatures, expiry and revocation of chain, which must not be empty.
func (s *snapshot) verifyCertificate(chain []*x509.Certificate) (certs.Subject, error) {
	verified, err := s.verifyAgainstFiles(chain)
	if err != nil {
		return certs.Subject{}, err
	}
	// The cache is filled before s.fleet is set, so it must not cover this check.
	for index, subject := range verified.subjects {
		if err := s.fleet.checkCertificate(subject, verified.path[index]); err != nil {
			return certs.Subject{}, err
		}
	}
	return verified.subjects[0], nil
}

// verifiedChain is the result of certs.Roots.Verify, and the subjects of its certificates below the root.
type verifiedChain struct {
	path     []*x509.Certificate
	subjects []certs.Subject
}

func (s *snapshot) verifyAgainstFiles(chain []*x509.Certificate) (*verifiedChain, error) {
	if s.roots == nil {
		return nil, errors.New("TLS is not configured")
	}
	// A certificate does not outlast its issuer.
	if cached, found := s.verifiedCertificates.Load(string(chain[0].Raw)); found && time.Now().Before(chain[0].NotAfter) {
		return cached.(*verifiedChain), nil
	}
	path, err := s.roots.Verify(chain, s.revocations.CheckCertificate)
	if err != nil {
		return nil, err
	}
	verified := &verifiedChain{path: path}
	for index, certificate := range path[:len(path)-1] {
		// A root that the previous root has signed has no subject.
		subject, err := certs.ParseSubject(certificate)
		if err != nil && index == 0 {
			return nil, err
		}
		verified.subjects = append(verified.subjects, subject)
	}
	s.verifiedCertificates.Store(string(chain[0].Raw), verified)
	return verified, nil
}

func (s *snapshot) verifyNode(chain []*x509.Certificate) (transport.Identity, error) {
	if len(chain) == 0 {
		return transport.Identity{}, errors.New("the other end presented no certificate")
	}
	subject, err := s.verifyCertificate(chain)
	if err == nil && subject.Kind != certs.KindNode {
		err = fmt.Errorf("the certificate of %q is a %s certificate, not a node certificate", subject.Name, subject.Kind)
	}
	return transport.Identity{Realm: subject.Realm, Node: subject.Name}, err
}
