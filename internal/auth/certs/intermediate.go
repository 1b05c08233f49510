package certs

import (
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	intermediateValidity = 2 * DefaultValidity
	issuerNamePrefix     = "issuer-"
)

// Intermediate is a CA that a node of headquarters holds. Its certificate has name constraints
// that exclude the realms of headquarters, so no verifier accepts what it signs for them.
type Intermediate struct {
	// Chain starts with the intermediate's own certificate.
	Chain []*x509.Certificate
	Key   crypto.Signer
}

// Delegation describes the intermediates that one run of `realmlog cert delegate` signs.
type Delegation struct {
	// Realm holds the intermediates. It is excluded in addition to ExcludedRealms.
	Realm          string
	ExcludedRealms []string
	// Time orders delegations. A machine moves from an intermediate only to a later one.
	Time time.Time
}

// Delegate returns the Chain of an Intermediate for the node that holds the private key of publicKey.
//
// Its name is issuer-NODE. So the revocation of a replaced node does not invalidate the certificates that it has issued.
func (i *Issuer) Delegate(delegation Delegation, node string, publicKey crypto.PublicKey) ([]*x509.Certificate, error) {
	template, err := Leaf{Subject: Subject{Realm: delegation.Realm, Kind: KindIssuer, Name: issuerNamePrefix + node}, IssueTime: delegation.Time}.newTemplate()
	if err != nil {
		return nil, err
	}
	excluded := slices.Compact(slices.Sorted(slices.Values(append([]string{delegation.Realm}, delegation.ExcludedRealms...))))
	for _, realm := range excluded {
		if err := api.ValidateRealm(realm); err != nil {
			return nil, err
		}
	}
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageCertSign, nil
	template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero = true, true, true
	template.ExcludedURIDomains = excluded
	chain, err := i.signAndRecord(template, publicKey, intermediateValidity)
	if err != nil {
		return nil, err
	}
	// Firefox refuses every certificate below a constraint on URIs, so it gets a second path. Roots.Verify
	// requires the usage for clients, and so accepts only the first. No other verifier reads the realm.
	template.ExcludedURIDomains, template.ExtKeyUsage = nil, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	serverOnly, err := signCertificate(template, publicKey, i.roots[0], i.keys[0])
	return slices.Insert(chain, 1, serverOnly), err
}

// FindIssuerNode returns NODE if name is issuer-NODE, which is that of the node's intermediates.
func FindIssuerNode(name string) (node string, isIssuer bool) {
	return strings.CutPrefix(name, issuerNamePrefix)
}

// ReadIntermediate reads the file of Intermediate.Write.
func ReadIntermediate(path string) (*Intermediate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	chain, chainErr := ParseCertificates(content)
	keys, keyErr := ParseKeys(content)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Intermediate{Chain: chain, Key: keys[0]}, nil
}

// Write replaces path atomically with the chain and the key. Only its owner can read it.
func (i *Intermediate) Write(path string) error {
	key, err := EncodeKeys(i.Key)
	if err != nil {
		return err
	}
	return writeFileAtomic(path, append(EncodeCertificates(i.Chain...), key...))
}

// ExcludesRealm reports whether the certificates that i signs for realm are invalid.
func (i *Intermediate) ExcludesRealm(realm string) bool {
	return slices.Contains(i.Chain[0].ExcludedURIDomains, realm)
}

// Sign returns a certificate with the content leaf, followed by Chain. It expires no later than the intermediate.
func (i *Intermediate) Sign(leaf Leaf, publicKey crypto.PublicKey, expiry time.Time) ([]*x509.Certificate, error) {
	template, err := leaf.newTemplate()
	if err != nil {
		return nil, err
	}
	template.NotAfter = expiry
	certificate, err := signCertificate(template, publicKey, i.Chain[0], i.Key)
	if err != nil {
		return nil, err
	}
	return append([]*x509.Certificate{certificate}, i.Chain...), nil
}
