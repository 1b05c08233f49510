package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A rotation replaces the root with an overlap. The previous root signs the new one, and every certificate that is
// issued during the overlap carries that cross certificate. So a process that trusts only the previous root accepts
// the new certificates, one that trusts both accepts all, and the order in which they are updated does not matter.

// newRootTemplate sets no path length, because a path may have both a cross certificate and an Intermediate.
func newRootTemplate(expiry time.Time) *x509.Certificate {
	return &x509.Certificate{NotAfter: expiry, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, IsCA: true, BasicConstraintsValid: true}
}

func createRoot(name string) (*x509.Certificate, crypto.Signer, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, nil, err
	}
	template := newRootTemplate(time.Now().Add(caValidity))
	template.Subject = pkix.Name{CommonName: name}
	root, err := signCertificate(template, key.Public(), template, key)
	return root, key, err
}

// signRootAgain returns a certificate with the name and key of root.
func signRootAgain(root, parent *x509.Certificate, parentKey crypto.Signer) (*x509.Certificate, error) {
	template := newRootTemplate(root.NotAfter)
	template.RawSubject, template.SubjectKeyId = root.RawSubject, root.SubjectKeyId
	return signCertificate(template, root.PublicKey, parent, parentKey)
}

// AllowIntermediates signs a root of format version 2 again, with the same name and key, but without its path length of 0.
// Everything that it has signed stays valid. It reports whether the CA's certificate file has changed.
func (i *Issuer) AllowIntermediates() (hasChanged bool, err error) {
	if !i.roots[0].MaxPathLenZero {
		return false, nil
	}
	if i.roots[0], err = signRootAgain(i.roots[0], i.roots[0], i.keys[0]); err != nil {
		return false, err
	}
	return true, i.writeRoots()
}

func (i *Issuer) writeRoots() error {
	return WritePublicFile(locateCAFiles(i.directory).Certificate, EncodeCertificates(i.roots...))
}

// IsRotating reports whether the previous root is still trusted.
func (i *Issuer) IsRotating() bool { return len(i.roots) > 1 }

// StartRotation adds a new root, which signs all further certificates.
func (i *Issuer) StartRotation() error {
	lock, err := lockFile(i.revocationsPath() + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if i.IsRotating() {
		return errors.New("the CA is already being rotated; `realmlog cert rotate finish` ends that rotation")
	}
	if _, err := i.AllowIntermediates(); err != nil {
		return err
	}
	root, key, err := createRoot("realmlog CA " + rand.Text()[:8])
	if err != nil {
		return err
	}
	cross, err := signRootAgain(root, i.roots[0], i.keys[0])
	if err != nil {
		return err
	}
	i.roots, i.keys, i.crossChain = Roots{root, i.roots[0]}, []crypto.Signer{key, i.keys[0]}, []*x509.Certificate{cross}
	// The roots are written last. Until then, a reader ignores the new key, the cross certificate and the new list.
	if err := WriteKeys(locateCAFiles(i.directory).Key, i.keys...); err != nil {
		return err
	}
	if err := WritePublicFile(filepath.Join(i.directory, crossFileName), EncodeCertificates(cross)); err != nil {
		return err
	}
	if err := i.addRevocations(); err != nil {
		return err
	}
	return i.writeRoots()
}

// ListOutdated returns the nodes and clients whose valid certificates are all from the previous root.
func (i *Issuer) ListOutdated() (outdated []Subject, _ error) {
	records, err := i.List()
	records = slices.DeleteFunc(records, func(record Record) bool {
		return record.Revoked || record.Kind == KindIssuer || record.Expires.Before(time.Now())
	})
	isCurrent := map[Subject]bool{}
	for _, record := range records {
		isCurrent[record.Subject] = isCurrent[record.Subject] || record.hasCurrentRoot
	}
	for _, record := range records {
		if !isCurrent[record.Subject] {
			outdated = append(outdated, record.Subject)
		}
	}
	return slices.Compact(outdated), err
}

// FinishRotation removes the previous root and its key.
func (i *Issuer) FinishRotation() error {
	lock, err := lockFile(i.revocationsPath() + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if !i.IsRotating() {
		return errors.New("the CA is not being rotated; `realmlog cert rotate start` begins a rotation")
	}
	// The new root must also sign the entries of a list that was appended to the file.
	if err := i.addRevocations(); err != nil {
		return err
	}
	i.roots, i.keys, i.crossChain = i.roots[:1], i.keys[:1], nil
	if err := i.writeRoots(); err != nil {
		return err
	}
	if err := i.addRevocations(); err != nil {
		return err
	}
	if err := WriteKeys(locateCAFiles(i.directory).Key, i.keys...); err != nil {
		return err
	}
	return os.Remove(filepath.Join(i.directory, crossFileName))
}

// SelectSuccessors returns those of offered that a holder of r may trust: the ones whose key is that of a root in r, or
// of a cross certificate in evidence that such a root has signed. So only the holder of a root key can introduce a root.
func (r Roots) SelectSuccessors(offered Roots, evidence []*x509.Certificate) (successors Roots) {
	trusted := slices.Clone(r)
	for _, certificate := range evidence {
		if mayBeCrossCertificate(certificate) && slices.ContainsFunc(r, func(root *x509.Certificate) bool { return certificate.CheckSignatureFrom(root) == nil }) {
			trusted = append(trusted, certificate)
		}
	}
	for _, root := range offered {
		if trusted.SharesKey(Roots{root}) && root.CheckSignatureFrom(root) == nil {
			successors = append(successors, root)
		}
	}
	return successors
}

// mayBeCrossCertificate is false for an Intermediate, which has a path length of 0.
func mayBeCrossCertificate(certificate *x509.Certificate) bool {
	return certificate.IsCA && !certificate.MaxPathLenZero
}
