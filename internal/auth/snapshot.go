package auth

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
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
	return cmp.Or(f.Revocations, filepath.Join(filepath.Dir(f.CA), certs.RevocationsFileName))
}

// snapshot is the content of the files at one time. Only its caches change.
type snapshot struct {
	users UsersFile
	// The TLS fields are zero without TLS.
	keyPair     tls.Certificate
	roots       *x509.CertPool
	revocations *x509.RevocationList

	// The caches hold successes only, so the issued credentials bound their size.
	verifiedCertificates sync.Map // DER string to certs.Subject
	verifiedPasswords    sync.Map // user name to the SHA-256 of the password
}

func loadSnapshot(config Config) (_ *snapshot, err error) {
	loaded := new(snapshot)
	if config.UsersFile != "" {
		if loaded.users, err = ReadUsersFile(config.UsersFile); err != nil {
			return nil, err
		}
	}
	if config.TLS == nil {
		return loaded, nil
	}
	ca, err := certs.ReadCertificate(config.TLS.CA)
	if err != nil {
		return nil, err
	}
	loaded.roots = x509.NewCertPool()
	loaded.roots.AddCert(ca)
	if loaded.revocations, err = certs.ReadRevocations(config.TLS.revocationsPath(), ca); err != nil {
		return nil, err
	}
	if loaded.keyPair, err = tls.LoadX509KeyPair(config.TLS.Certificate, config.TLS.Key); err != nil {
		return nil, fmt.Errorf("load %s and %s: %w", config.TLS.Certificate, config.TLS.Key, err)
	}
	identity, err := loaded.verifyNode([]*x509.Certificate{loaded.keyPair.Leaf})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", config.TLS.Certificate, err)
	}
	if identity != config.Local {
		return nil, fmt.Errorf("%s is for node %q of realm %q, but this is node %q of realm %q",
			config.TLS.Certificate, identity.Node, identity.Realm, config.Local.Node, config.Local.Realm)
	}
	return loaded, nil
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
	if certs.IsRevoked(s.revocations, certificate.SerialNumber) {
		return certs.Subject{}, fmt.Errorf("certificate %s of %q is revoked", certs.FormatSerial(certificate.SerialNumber), certificate.Subject.CommonName)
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
