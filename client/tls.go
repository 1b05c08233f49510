package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/published"
)

// TLSFiles are the paths of a client's PEM files.
type TLSFiles struct {
	// CA is the certificate that signed those of the nodes. Its revocation list, revoked.crl, must be beside it.
	CA string
	// Certificate and Key are empty for a client with a token or password.
	Certificate, Key string
	// KeyPEM, unless it is empty, is the private key. Key is then not read.
	KeyPEM string
	// NodeRealm, unless it is empty, is the only realm whose nodes are accepted. Sites may share addresses, so set it with a token or password.
	// With a Certificate, an enrolled node must be of that realm anyway.
	NodeRealm string
}

// checkNodeRealm takes the verified path of a node, and the realm of f.Certificate or "".
func (f TLSFiles) checkNodeRealm(path []*x509.Certificate, ownRealm string) error {
	expected := f.NodeRealm
	// The root also issues the certificates of headquarters, whose clients are valid in both data centres.
	if issuer, _ := certs.ParseSubject(path[min(1, len(path)-1)]); expected == "" && issuer.Kind == certs.KindIssuer {
		expected = ownRealm
	}
	if node, _ := certs.ParseSubject(path[0]); expected != "" && node.Realm != expected {
		return fmt.Errorf("node %q belongs to realm %q, but the credentials are for realm %q", node.Name, node.Realm, expected)
	}
	return nil
}

func (f TLSFiles) loadKeyPair() (tls.Certificate, error) {
	if f.KeyPEM == "" {
		return tls.LoadX509KeyPair(f.Certificate, f.Key)
	}
	chain, err := os.ReadFile(f.Certificate)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, []byte(f.KeyPEM))
}

const expiryWarningPeriod, expiryWarningInterval = 30 * 24 * time.Hour, 24 * time.Hour

// isIssuedByHand is false for a node, whose expiry is a health problem, and for an enrolled worker, which has grants and renews by itself.
func isIssuedByHand(certificate *x509.Certificate) bool {
	subject, _ := certs.ParseSubject(certificate)
	return subject.Kind == certs.KindClient && len(certs.ParseGrants(certificate)) == 0
}

// reloadRoots returns a copy of config, which may be nil. If that is from LoadTLS, the copy has the roots that its file has now.
func reloadRoots(config *tls.Config) *tls.Config {
	config = config.Clone()
	if config != nil && config.GetConfigForClient != nil {
		// VerifyConnection reports an unreadable file.
		if reloaded, err := config.GetConfigForClient(new(tls.ClientHelloInfo)); err == nil && reloaded != nil && reloaded.RootCAs != nil {
			config.RootCAs = reloaded.RootCAs
		}
	}
	return config
}

// LoadTLS returns the Config.TLS that the commands use. It refuses a revoked node, and one of another realm, before any credential is sent.
//
// Each handshake reads the files again, so neither a revocation, a renewal nor a rotation of the CA needs a restart.
// A list with entries is saved in $STATE_DIRECTORY or $XDG_STATE_HOME/realmlog, by default in ~/.local/state/realmlog,
// so an older one undoes no revocation. So are the revocations of headquarters that a Client learns from a node.
func LoadTLS(files TLSFiles) (*tls.Config, error) {
	trust := certs.NewSeenRevocations(files.CA)
	roots, _, err := trust.Load()
	if err != nil {
		return nil, err
	}
	var ownRealm string
	// VerifyConnection decides about path lengths.
	config := &tls.Config{RootCAs: roots.RemovePathLimits().NewPool(), VerifyConnection: func(state tls.ConnectionState) error {
		path, err := verifyNode(trust, state.PeerCertificates)
		if err == nil {
			err = files.checkNodeRealm(path, ownRealm)
		}
		if err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}}
	// crypto/tls calls this function only in a server. Here it serves reloadRoots.
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		roots, err := certs.ReadRoots(files.CA)
		return &tls.Config{RootCAs: roots.RemovePathLimits().NewPool()}, err
	}
	if files.Certificate == "" && files.Key == "" {
		return config, nil
	}
	expiryWarning := &rate.Sometimes{Interval: expiryWarningInterval}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := files.loadKeyPair()
		if err != nil {
			return nil, fmt.Errorf("load %s and %s: %w", files.Certificate, files.Key, err)
		}
		if leaf := pair.Leaf; leaf != nil && isIssuedByHand(leaf) && time.Until(leaf.NotAfter) < expiryWarningPeriod {
			expiryWarning.Do(func() {
				slog.Warn("the client certificate expires soon or has expired; issue another with `realmlog cert client`", "path", files.Certificate, "expires", leaf.NotAfter)
			})
		}
		return &pair, nil
	}
	pair, err := config.GetClientCertificate(nil)
	if err != nil {
		return nil, err
	}
	if own, err := x509.ParseCertificate(pair.Certificate[0]); err == nil {
		subject, _ := certs.ParseSubject(own) // Nodes refuse a certificate without one.
		ownRealm = subject.Realm
	}
	return config, nil
}

func verifyNode(trust *certs.SeenRevocations, chain []*x509.Certificate) (path []*x509.Certificate, _ error) {
	roots, revocations, err := trust.Load()
	if err != nil {
		return nil, err
	}
	if path, err = roots.Verify(chain, revocations.CheckCertificate); err != nil {
		return nil, err
	}
	return path, published.CheckPath(path, roots, revocations)
}
