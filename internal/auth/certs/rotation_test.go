package certs

import (
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// createFormat2Issuer creates a CA with a path length of 0, as the previous release does.
func createFormat2Issuer(t *testing.T) *Issuer {
	key, err := GenerateKey()
	require.NoError(t, err)
	template := newRootTemplate(time.Now().Add(caValidity))
	template.Subject, template.MaxPathLenZero = pkix.Name{CommonName: "realmlog CA"}, true
	root, err := signCertificate(template, key.Public(), template, key)
	require.NoError(t, err)
	issuer := &Issuer{directory: t.TempDir(), roots: Roots{root}, keys: []crypto.Signer{key}}
	require.NoError(t, os.Mkdir(filepath.Join(issuer.directory, issuedDirectoryName), 0o755))
	require.NoError(t, issuer.writeRevocations(big.NewInt(1), nil))
	require.NoError(t, writeKeyPair(locateCAFiles(issuer.directory), issuer.roots, key))
	return reopenIssuer(t, issuer)
}

func reopenIssuer(t *testing.T, issuer *Issuer) *Issuer {
	reopened, err := OpenIssuer(issuer.directory)
	require.NoError(t, err)
	return reopened
}

func issueChain(t *testing.T, issuer *Issuer, name string) []*x509.Certificate {
	files, err := issuer.Issue(Subject{Realm: "hq", Kind: KindNode, Name: name}, nil, DefaultValidity)
	require.NoError(t, err)
	chain, err := ReadRoots(files.Certificate)
	require.NoError(t, err)
	return chain
}

func issueSiteChain(t *testing.T, issuer *Issuer) []*x509.Certificate {
	key, err := GenerateKey()
	require.NoError(t, err)
	chain, err := issuer.Delegate(Delegation{Realm: "hq", Time: time.Now()}, "hq-1", key.Public())
	require.NoError(t, err)
	leaf := Leaf{Subject: Subject{Realm: "site-1", Kind: KindNode, Name: "node"}, IssueTime: time.Now()}
	chain, err = (&Intermediate{Chain: chain, Key: key}).Sign(leaf, key.Public(), time.Now().Add(2*caValidity))
	require.NoError(t, err)
	require.Equal(t, chain[1].NotAfter, chain[0].NotAfter)
	return chain
}

// verifyChain uses the current revocation list of issuer, and the possibly older roots.
func verifyChain(issuer *Issuer, roots Roots, chain []*x509.Certificate) error {
	revocations, err := ReadRevocations(issuer.revocationsPath(), roots...)
	if err == nil {
		_, err = roots.Verify(chain, revocations.CheckCertificate)
	}
	return err
}

func TestRootOfFormat2KeepsItsCertificatesWhenItAllowsIntermediates(t *testing.T) {
	issuer := createFormat2Issuer(t)
	original, before := reopenIssuer(t, issuer).roots, issueChain(t, issuer, "before")
	require.Error(t, verifyChain(issuer, original, issueSiteChain(t, issuer)))
	for _, expected := range []bool{true, false} {
		hasChanged, err := issuer.AllowIntermediates()
		require.NoError(t, err)
		require.Equal(t, expected, hasChanged)
		issuer = reopenIssuer(t, issuer)
	}
	require.NoError(t, verifyChain(issuer, issuer.roots, before))
	require.NoError(t, verifyChain(issuer, issuer.roots, issueSiteChain(t, issuer)))
	require.NoError(t, verifyChain(issuer, original, issueChain(t, issuer, "after")))
}

func TestRotationOverlapsAndKeepsRevocations(t *testing.T) {
	issuer := createFormat2Issuer(t)
	require.ErrorContains(t, issuer.FinishRotation(), "not being rotated")
	before, stolen := issueChain(t, issuer, "before"), issueChain(t, issuer, "stolen")
	require.NoError(t, issuer.Revoke(nil, "hq/stolen"))
	require.NoError(t, issuer.StartRotation())
	issuer = reopenIssuer(t, issuer)
	require.ErrorContains(t, issuer.StartRotation(), "already being rotated")
	during, site, stolenDuring := issueChain(t, issuer, "during"), issueSiteChain(t, issuer), issueChain(t, issuer, "stolen-during")
	require.NoError(t, issuer.Revoke(nil, "hq/stolen-during"))
	previous := issuer.roots[1:]
	for _, roots := range []Roots{previous, issuer.roots} {
		for _, chain := range [][]*x509.Certificate{before, during, site} {
			require.NoError(t, verifyChain(issuer, roots, chain))
		}
		for _, chain := range [][]*x509.Certificate{stolen, stolenDuring} {
			require.ErrorContains(t, verifyChain(issuer, roots, chain), "revoked")
		}
	}
	require.True(t, previous.Equal(previous.SelectSuccessors(issuer.roots, before)))
	require.True(t, issuer.roots.Equal(previous.SelectSuccessors(issuer.roots, during)))

	outdated, err := issuer.ListOutdated()
	require.NoError(t, err)
	require.Equal(t, []Subject{{Realm: "hq", Kind: KindNode, Name: "before"}}, outdated)
	require.NoError(t, issuer.FinishRotation())
	issuer = reopenIssuer(t, issuer)
	require.NoError(t, verifyChain(issuer, issuer.roots, during))
	require.NoError(t, verifyChain(issuer, issuer.roots, site))
	require.ErrorContains(t, verifyChain(issuer, issuer.roots, before), "unknown authority")
	require.ErrorContains(t, verifyChain(issuer, issuer.roots, stolenDuring), "revoked")
	content, err := os.ReadFile(locateCAFiles(issuer.directory).Key)
	require.NoError(t, err)
	keys, err := ParseKeys(content)
	require.NoError(t, err)
	require.Len(t, keys, 1)
}

func TestUnchangedRootOfFormat2AcceptsTheCertificatesOfARotation(t *testing.T) {
	issuer := createFormat2Issuer(t)
	original := reopenIssuer(t, issuer).roots
	require.NoError(t, issuer.StartRotation())
	require.NoError(t, verifyChain(issuer, original, issueChain(t, issuer, "during")))
	require.NoError(t, verifyChain(issuer, original, issueSiteChain(t, issuer)))
}

func TestEnrolledNodeHasAPathWithoutURIConstraintsOnlyAsAServer(t *testing.T) {
	issuer, err := CreateIssuer(t.TempDir())
	require.NoError(t, err)
	// Firefox finds no path through a certificate with such a constraint.
	chain := slices.DeleteFunc(issueSiteChain(t, issuer), func(certificate *x509.Certificate) bool { return len(certificate.ExcludedURIDomains) > 0 })
	_, err = chain[0].Verify(x509.VerifyOptions{Roots: issuer.roots.NewPool(), Intermediates: Roots(chain[1:]).NewPool()})
	require.NoError(t, err)
	require.ErrorContains(t, verifyChain(issuer, issuer.roots, chain), "incompatible key usage")
}
