package certs

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
)

// Revocations is the union of revocation lists of one CA. The list with the highest
// number is not sufficient: a CA that was restored from a backup numbers its lists anew,
// and they omit what was revoked after the backup.
type Revocations []*x509.RevocationList

// LocateRevocations returns the path of the revocation list beside the CA certificate at caPath.
func LocateRevocations(caPath string) string {
	return filepath.Join(filepath.Dir(caPath), RevocationsFileName)
}

// ReadRevocations reads one or more PEM revocation lists and checks that ca signed them.
func ReadRevocations(path string, ca *x509.Certificate) (Revocations, error) {
	lists, err := readPEM(path, revocationBlock, x509.ParseRevocationList)
	for _, list := range lists {
		if err := list.CheckSignatureFrom(ca); err != nil {
			return nil, fmt.Errorf("%s is not signed by the CA: %w", path, err)
		}
	}
	return lists, err
}

// Encode returns the lists in the format of ReadRevocations.
func (r Revocations) Encode() (content []byte) {
	for _, list := range r {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: revocationBlock, Bytes: list.Raw})...)
	}
	return content
}

// Merge returns r and those lists of other that revoke a further certificate.
func (r Revocations) Merge(other Revocations) Revocations {
	for _, list := range other {
		if slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool { return !r.hasSerial(entry.SerialNumber) }) {
			r = append(slices.Clip(r), list)
		}
	}
	return r
}

// CheckCertificate returns an error if certificate is revoked.
func (r Revocations) CheckCertificate(certificate *x509.Certificate) error {
	// A certificate without a valid subject has no name revocation.
	subject, _ := ParseSubject(certificate)
	if r.hasSerial(certificate.SerialNumber) || !ParseIssueTime(certificate).After(r.findRevocationTime(subject)) {
		return fmt.Errorf("certificate %s of %q is revoked", formatSerial(certificate.SerialNumber), certificate.Subject.CommonName)
	}
	return nil
}

func (r Revocations) hasSerial(serialNumber *big.Int) bool {
	return slices.ContainsFunc(r, func(list *x509.RevocationList) bool {
		return slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool { return entry.SerialNumber.Cmp(serialNumber) == 0 })
	})
}

func formatSerial(serialNumber *big.Int) string { return serialNumber.Text(16) }
