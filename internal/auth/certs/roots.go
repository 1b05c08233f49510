package certs

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
)

// Roots are the trusted root certificates: one, or two during a rotation. The first signs new certificates.
type Roots []*x509.Certificate

// ReadRoots reads all certificates of a PEM file.
func ReadRoots(path string) (Roots, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots, err := ParseCertificates(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return roots, nil
}

// ComputeFingerprint identifies the public key of certificate, so a root keeps it when it is signed again.
func ComputeFingerprint(certificate *x509.Certificate) string {
	hash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(hash[:16])
}

// ListFingerprints returns ComputeFingerprint of each root.
func (r Roots) ListFingerprints() (fingerprints []string) {
	for _, root := range r {
		fingerprints = append(fingerprints, ComputeFingerprint(root))
	}
	return fingerprints
}

// Equal reports whether both have the same certificates in the same order.
func (r Roots) Equal(other Roots) bool { return slices.EqualFunc(r, other, (*x509.Certificate).Equal) }

// SharesKey reports whether a root of r has the public key of a root of other.
func (r Roots) SharesKey(other Roots) bool {
	return slices.ContainsFunc(r, func(root *x509.Certificate) bool {
		return slices.ContainsFunc(other, func(candidate *x509.Certificate) bool {
			return bytes.Equal(root.RawSubjectPublicKeyInfo, candidate.RawSubjectPublicKeyInfo)
		})
	})
}

// NewPool returns a pool with the roots.
func (r Roots) NewPool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, root := range r {
		pool.AddCert(root)
	}
	return pool
}

// newPoolFor is NewPool for verifying chain. A root of format version 2 has a path length of 0, which the cross
// certificate of a rotation exceeds. Only that root's key can sign one, so the limit is ignored for such a chain.
func (r Roots) newPoolFor(chain []*x509.Certificate) *x509.CertPool {
	if !slices.ContainsFunc(chain, mayBeCrossCertificate) {
		return r.NewPool()
	}
	return r.RemovePathLimits().NewPool()
}

// RemovePathLimits returns copies of the roots without a path length.
func (r Roots) RemovePathLimits() (unlimited Roots) {
	for _, root := range r {
		copied := *root
		copied.MaxPathLen, copied.MaxPathLenZero = -1, false
		unlimited = append(unlimited, &copied)
	}
	return unlimited
}

// Verify checks the signatures, expiry and name constraints of chain, whose first certificate is that of a node or
// a client, and returns its path to a root. checkRevocation must accept every certificate of the path below the root.
func (r Roots) Verify(chain []*x509.Certificate, checkRevocation func(*x509.Certificate) error) ([]*x509.Certificate, error) {
	if len(chain) == 0 {
		return nil, errors.New("the other end presented no certificate")
	}
	if chain[0].IsCA {
		return nil, fmt.Errorf("the certificate of %q is a CA's, not a node's or client's", chain[0].Subject.CommonName)
	}
	paths, err := chain[0].Verify(x509.VerifyOptions{
		Roots: r.newPoolFor(chain), Intermediates: Roots(chain[1:]).NewPool(),
		// Every certificate of a node or client has this usage.
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return nil, err
	}
	// The other paths add only the certificate with which the previous root has signed the current one.
	path := slices.MinFunc(paths, func(a, b []*x509.Certificate) int { return len(a) - len(b) })
	for _, certificate := range path[:len(path)-1] {
		if err := checkRevocation(certificate); err != nil {
			return nil, err
		}
	}
	return path, nil
}
