package auth

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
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
	// The TLS fields are zero without TLS.
	keyPair     tls.Certificate
	ca          *x509.Certificate
	roots       *x509.CertPool
	revocations certs.Revocations

	// The caches hold successes only, so the issued credentials bound their size.
	verifiedCertificates sync.Map // DER string to certs.Subject
	verifiedPasswords    sync.Map // user name to the SHA-256 of the password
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

// loadTLSFiles replaces the CA only together with a revocation list and a key pair that it has signed.
func loadTLSFiles(config Config, previous *snapshot) (*snapshot, error) {
	ca, err := certs.ReadCertificate(config.TLS.CA)
	loaded := &snapshot{}
	if err == nil {
		loaded, err = loadSignedFiles(config, ca, previous)
	}
	if err != nil && previous.ca != nil && !previous.ca.Equal(ca) {
		loaded, _ = loadSignedFiles(config, previous.ca, previous)
	}
	return loaded, err
}

func loadSignedFiles(config Config, ca *x509.Certificate, previous *snapshot) (*snapshot, error) {
	loaded := &snapshot{ca: ca, roots: x509.NewCertPool(), keyPair: previous.keyPair}
	loaded.roots.AddCert(ca)
	if ca.Equal(previous.ca) {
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
	identity, err := s.verifyNode([]*x509.Certificate{keyPair.Leaf})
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

// verifyCertificate checks the signature, expiry and revocation of certificate.
func (s *snapshot) verifyCertificate(certificate *x509.Certificate) (certs.Subject, error) {
	if s.roots == nil {
		return certs.Subject{}, errors.New("TLS is not configured")
	}
	if subject, found := s.verifiedCertificates.Load(string(certificate.Raw)); found && time.Now().Before(certificate.NotAfter) {
		return subject.(certs.Subject), nil
	}
	options := x509.VerifyOptions{Roots: s.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := certificate.Verify(options); err != nil {
		return certs.Subject{}, err
	}
	if err := s.revocations.CheckCertificate(certificate); err != nil {
		return certs.Subject{}, err
	}
	subject, err := certs.ParseSubject(certificate)
	if err == nil {
		s.verifiedCertificates.Store(string(certificate.Raw), subject)
	}
	return subject, err
}

func (s *snapshot) verifyNode(chain []*x509.Certificate) (transport.Identity, error) {
	if len(chain) == 0 {
		return transport.Identity{}, errors.New("the other end presented no certificate")
	}
	subject, err := s.verifyCertificate(chain[0])
	if err == nil && subject.Kind != certs.KindNode {
		err = fmt.Errorf("the certificate of %q is a %s certificate, not a node certificate", subject.Name, subject.Kind)
	}
	return transport.Identity{Realm: subject.Realm, Node: subject.Name}, err
}
