package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"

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

// LoadTLS returns the Config.TLS that the commands use. It refuses a revoked node before any credential is sent.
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
	// VerifyConnection decides about path lengths.
	config := &tls.Config{RootCAs: roots.RemovePathLimits().NewPool(), VerifyConnection: func(state tls.ConnectionState) error {
		if err := verifyNode(trust, state.PeerCertificates); err != nil {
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
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := files.loadKeyPair()
		if err != nil {
			return nil, fmt.Errorf("load %s and %s: %w", files.Certificate, files.Key, err)
		}
		return &pair, nil
	}
	if _, err := config.GetClientCertificate(nil); err != nil {
		return nil, err
	}
	return config, nil
}

func verifyNode(trust *certs.SeenRevocations, chain []*x509.Certificate) error {
	roots, revocations, err := trust.Load()
	if err != nil {
		return err
	}
	path, err := roots.Verify(chain, revocations.CheckCertificate)
	if err != nil {
		return err
	}
	return published.CheckPath(path, roots, revocations)
}
