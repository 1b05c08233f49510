package enrollment

import (
	"bytes"
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
)

const (
	issuerFileName                      = "issuer.pem"
	maxDelegationLead, maxDelegationAge = time.Minute, time.Hour
)

// issuerHolder has the node's intermediate CA.
type issuerHolder struct {
	mutex sync.Mutex
	// installed is nil until it is first read.
	installed *certs.Intermediate
	// nextKey waits for its certificate.
	nextKey crypto.Signer
}

// CreateIssuerKey implements api.Enrollment. It returns the same key until that is installed.
func (s *Service) CreateIssuerKey(context.Context, api.IssuerKeyRequest) (key api.IssuerKey, err error) {
	s.issuer.mutex.Lock()
	defer s.issuer.mutex.Unlock()
	if s.issuer.nextKey == nil {
		if s.issuer.nextKey, err = certs.GenerateKey(); err != nil {
			return key, err
		}
	}
	key = api.IssuerKey{Realm: s.config.Realm, Node: s.config.Node, ExcludedRealms: s.config.ExcludedRealms}
	key.PublicKey, err = x509.MarshalPKIXPublicKey(s.issuer.nextKey.Public())
	return key, err
}

// InstallIssuer implements api.Enrollment. It can be repeated.
func (s *Service) InstallIssuer(_ context.Context, request api.InstallIssuerRequest) (api.InstalledIssuer, error) {
	chain, err := certs.ParseCertificates([]byte(request.Chain))
	if err != nil {
		return api.InstalledIssuer{}, api.Errorf(api.CodeInvalidArgument, "chain: %v", err)
	}
	s.issuer.mutex.Lock()
	defer s.issuer.mutex.Unlock()
	intermediate := &certs.Intermediate{Chain: chain, Key: s.issuer.nextKey}
	if installed := s.issuer.installed; installed != nil && installed.Chain[0].Equal(chain[0]) {
		intermediate = installed
	}
	if intermediate.Key == nil || !certs.MatchesKey(chain[0], intermediate.Key) {
		return api.InstalledIssuer{}, api.Errorf(api.CodeFailedPrecondition, "the certificate is not for the latest key of node %s; run `realmlog cert delegate` again", s.config.Node)
	}
	for _, realm := range s.config.ExcludedRealms {
		if !intermediate.ExcludesRealm(realm) {
			return api.InstalledIssuer{}, api.Errorf(api.CodeInvalidArgument, "the name constraints of the certificate must exclude realm %q", realm)
		}
	}
	// That time orders the delegations, and decides whether a revocation covers the intermediate.
	if offset := certs.ParseIssueTime(chain[0]).Sub(s.config.Now()); offset > maxDelegationLead || offset < -maxDelegationAge {
		return api.InstalledIssuer{}, api.Errorf(api.CodeFailedPrecondition, "the time of the delegation differs by %v from the clock of realm %q; correct the clock of the machine with the CA", offset.Round(time.Second), s.config.Realm)
	}
	path, err := s.verifyIssuer(intermediate)
	if err != nil {
		return api.InstalledIssuer{}, api.Errorf(api.CodeFailedPrecondition, "node %s does not accept what this CA signs; give the node the current ca.crt and revoked.crl first: %v", s.config.Node, err)
	}
	if err := os.MkdirAll(s.config.Directory, 0o700); err != nil {
		return api.InstalledIssuer{}, err
	}
	if err := intermediate.Write(filepath.Join(s.config.Directory, issuerFileName)); err != nil {
		return api.InstalledIssuer{}, err
	}
	if intermediate != s.issuer.installed {
		s.issuer.installed, s.issuer.nextKey = intermediate, nil
	}
	return api.InstalledIssuer{Node: s.config.Node, Root: certs.ComputeFingerprint(path[len(path)-1]), Expires: chain[0].NotAfter}, nil
}

func (s *Service) loadIssuer() (_ *certs.Intermediate, err error) {
	s.issuer.mutex.Lock()
	defer s.issuer.mutex.Unlock()
	if s.issuer.installed == nil {
		s.issuer.installed, err = certs.ReadIntermediate(filepath.Join(s.config.Directory, issuerFileName))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, api.Errorf(api.CodeFailedPrecondition, "node %s has no intermediate CA; `realmlog cert delegate` creates one", s.config.Node)
	}
	return s.issuer.installed, err
}

// CheckIssuer returns why this node can issue no certificate, or nil. It verifies no signature.
func (s *Service) CheckIssuer() error {
	issuer, err := s.loadIssuer()
	if err != nil {
		return err
	}
	roots, _ := s.config.Authority.Trust()
	hasRoot := slices.ContainsFunc(issuer.Chain, func(certificate *x509.Certificate) bool {
		return slices.ContainsFunc(roots, func(root *x509.Certificate) bool { return bytes.Equal(root.RawSubject, certificate.RawIssuer) })
	})
	if !hasRoot || s.config.Authority.IsRevoked(issuer.Chain[0]) || time.Now().After(issuer.Chain[0].NotAfter) {
		return api.Errorf(api.CodeFailedPrecondition, "the intermediate CA of node %s is revoked, has expired or has another root; `realmlog cert delegate` replaces it", s.config.Node)
	}
	return nil
}

// isOfRevokedNode reports whether the node that holds intermediate has been revoked since it got that. A thief may then have its key.
func (s *Service) isOfRevokedNode(intermediate *x509.Certificate) bool {
	holder := certs.Leaf{Subject: findHolder(intermediate), IssueTime: certs.ParseIssueTime(intermediate)}
	return s.config.Authority.IsRevoked(holder.NewUnsigned(""))
}

func findHolder(intermediate *x509.Certificate) certs.Subject {
	subject, _ := certs.ParseSubject(intermediate)
	node, _ := certs.FindIssuerNode(subject.Name)
	return certs.Subject{Realm: subject.Realm, Kind: certs.KindNode, Name: node}
}

// signVerified returns only a certificate that this node accepts, as its path to a root and as a PEM chain.
// So a revoked name, an excluded realm and a revoked intermediate are all refused by the check that every connection gets.
func (s *Service) signVerified(issuer *certs.Intermediate, leaf certs.Leaf, publicKey crypto.PublicKey) (path []*x509.Certificate, encoded []byte, err error) {
	chain, err := issuer.Sign(leaf, publicKey, time.Now().Add(s.config.Settings.resolveValidity()))
	if err != nil {
		return nil, nil, api.AsError(err, api.CodeInvalidArgument)
	}
	if path, err = s.config.Authority.VerifyChain(chain); err == nil {
		return path, certs.EncodeCertificates(chain...), nil
	}
	if _, issuerErr := s.verifyIssuer(issuer); issuerErr != nil {
		return nil, nil, api.Errorf(api.CodeFailedPrecondition, "the intermediate CA of node %s is not valid; `realmlog cert delegate` replaces it: %v", s.config.Node, issuerErr)
	}
	return nil, nil, api.Errorf(api.CodePermissionDenied, "a certificate for %s/%s would not be valid; after a revocation, create a new invitation: %v", leaf.Realm, leaf.Name, err)
}

// verifyIssuer returns the path of a certificate that issuer signs for its own key, and that is then dropped.
func (s *Service) verifyIssuer(issuer *certs.Intermediate) ([]*x509.Certificate, error) {
	probe := certs.Leaf{Subject: certs.Subject{Realm: "issuer-probe", Kind: certs.KindClient, Name: "probe"}, IssueTime: time.Now()}
	chain, err := issuer.Sign(probe, issuer.Key.Public(), time.Now().Add(time.Hour))
	if err != nil {
		return nil, err
	}
	return s.config.Authority.VerifyChain(chain)
}
