package certs

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Revocations is the union of revocation lists of one CA. The list with the highest
// number is not sufficient: a CA that was restored from a backup numbers its lists anew,
// and they omit what was revoked after the backup.
type Revocations []*x509.RevocationList

// LocateRevocations returns the path of the revocation list beside the CA certificate at caPath.
func LocateRevocations(caPath string) string {
	return filepath.Join(filepath.Dir(caPath), RevocationsFileName)
}

// ReadRevocations reads the PEM revocation lists that one of roots has signed. There must be at least one.
// It skips the others, because during a rotation each list is signed by both roots, of which a reader may trust one.
func ReadRevocations(path string, roots ...*x509.Certificate) (Revocations, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	lists, err := ParseRevocations(content, roots...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return lists, nil
}

// ParseRevocations is ReadRevocations for the content of a file.
func ParseRevocations(content []byte, roots ...*x509.Certificate) (Revocations, error) {
	lists, err := parsePEM(content, revocationBlock, x509.ParseRevocationList)
	if err != nil {
		return nil, err
	}
	signed := Revocations(lists).selectSignedBy(roots)
	if len(signed) == 0 {
		return nil, errors.New("the list is not signed by the CA")
	}
	return signed, nil
}

func (r Revocations) selectSignedBy(roots Roots) (signed Revocations) {
	for _, list := range r {
		if slices.ContainsFunc(roots, func(root *x509.Certificate) bool { return list.CheckSignatureFrom(root) == nil }) {
			signed = append(signed, list)
		}
	}
	return signed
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
		if !r.Covers(Revocations{list}) {
			r = append(slices.Clip(r), list)
		}
	}
	return r
}

// Covers reports whether r has every entry of other.
func (r Revocations) Covers(other Revocations) bool {
	serials := r.listSerials()
	return !slices.ContainsFunc(other.listSerials(), func(serial string) bool {
		_, found := slices.BinarySearch(serials, serial)
		return !found
	})
}

// ComputeDigest returns a text that is equal for lists with the same entries.
func (r Revocations) ComputeDigest() string {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(strings.Join(r.listSerials(), ","))))
}

// listSerials returns the distinct serial numbers, sorted.
func (r Revocations) listSerials() (serials []string) {
	for _, list := range r {
		for _, entry := range list.RevokedCertificateEntries {
			serials = append(serials, formatSerial(entry.SerialNumber))
		}
	}
	slices.Sort(serials)
	return slices.Compact(serials)
}

// CheckCertificate returns an error if certificate is revoked.
func (r Revocations) CheckCertificate(certificate *x509.Certificate) error {
	// A certificate without a valid subject has no name revocation.
	subject, _ := ParseSubject(certificate)
	if r.hasSerial(certificate.SerialNumber) || !ParseIssueTime(certificate).After(r.FindRevocationTime(subject)) {
		return NewRevokedError(certificate)
	}
	return nil
}

// ErrRevoked is in every error of NewRevokedError.
var ErrRevoked = errors.New("revoked")

// NewRevokedError returns the refusal of certificate.
func NewRevokedError(certificate *x509.Certificate) error {
	return fmt.Errorf("certificate %s of %q is %w", formatSerial(certificate.SerialNumber), certificate.Subject.CommonName, ErrRevoked)
}

func (r Revocations) hasSerial(serialNumber *big.Int) bool {
	return slices.ContainsFunc(r, func(list *x509.RevocationList) bool {
		return slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool { return entry.SerialNumber.Cmp(serialNumber) == 0 })
	})
}

func formatSerial(serialNumber *big.Int) string { return serialNumber.Text(16) }
