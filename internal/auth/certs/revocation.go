package certs

import (
	"cmp"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/vfs"
)

// Record describes an issued certificate.
type Record struct {
	Subject
	Serial  string    `json:"serial"`
	Expires time.Time `json:"expires"`
	Revoked bool      `json:"revoked"`

	serialNumber *big.Int
}

// FormatSerial returns a serial number in hexadecimal.
func FormatSerial(serialNumber *big.Int) string { return serialNumber.Text(16) }

// IsRevoked reports whether list contains serialNumber.
func IsRevoked(list *x509.RevocationList, serialNumber *big.Int) bool {
	return slices.ContainsFunc(list.RevokedCertificateEntries, func(entry x509.RevocationListEntry) bool {
		return entry.SerialNumber.Cmp(serialNumber) == 0
	})
}

// CheckRevocation returns an error if list contains certificate.
func CheckRevocation(list *x509.RevocationList, certificate *x509.Certificate) error {
	if IsRevoked(list, certificate.SerialNumber) {
		return fmt.Errorf("certificate %s of %q is revoked", FormatSerial(certificate.SerialNumber), certificate.Subject.CommonName)
	}
	return nil
}

// LocateRevocations returns the path of the revocation list beside the CA certificate at caPath.
func LocateRevocations(caPath string) string {
	return filepath.Join(filepath.Dir(caPath), RevocationsFileName)
}

func (i *Issuer) revocationsPath() string { return filepath.Join(i.directory, RevocationsFileName) }

// List returns all issued certificates, ordered by realm, kind, name and expiry.
func (i *Issuer) List() ([]Record, error) {
	list, err := ReadRevocations(i.revocationsPath(), i.certificate)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(filepath.Join(i.directory, issuedDirectoryName))
	if err != nil {
		return nil, err
	}
	records := []Record{}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".crt" {
			continue
		}
		certificate, err := ReadCertificate(filepath.Join(i.directory, issuedDirectoryName, entry.Name()))
		if err != nil {
			return nil, err
		}
		subject, err := ParseSubject(certificate)
		if err != nil {
			return nil, err
		}
		serialNumber := certificate.SerialNumber
		records = append(records, Record{
			Subject: subject, Serial: FormatSerial(serialNumber), Expires: certificate.NotAfter,
			Revoked: IsRevoked(list, serialNumber), serialNumber: serialNumber,
		})
	}
	slices.SortFunc(records, func(a, b Record) int {
		return cmp.Or(cmp.Compare(a.formatURI().String(), b.formatURI().String()), a.Expires.Compare(b.Expires))
	})
	return records, nil
}

// Revoke adds records, which List returned, to the revocation list.
func (i *Issuer) Revoke(records []Record) error {
	// Without the lock, one of two concurrent calls would overwrite the other's entries.
	lock, err := new(vfs.OS).Lock(i.revocationsPath() + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	list, err := ReadRevocations(i.revocationsPath(), i.certificate)
	if err != nil {
		return err
	}
	entries := list.RevokedCertificateEntries
	for _, record := range records {
		if !IsRevoked(list, record.serialNumber) {
			entries = append(entries, x509.RevocationListEntry{SerialNumber: record.serialNumber, RevocationTime: time.Now()})
		}
	}
	return i.writeRevocations(new(big.Int).Add(list.Number, big.NewInt(1)), entries)
}

func (i *Issuer) writeRevocations(number *big.Int, entries []x509.RevocationListEntry) error {
	// The list lasts as long as the CA, because a site that is cut off cannot fetch a newer one.
	template := &x509.RevocationList{Number: number, ThisUpdate: time.Now(), NextUpdate: i.certificate.NotAfter, RevokedCertificateEntries: entries}
	der, err := x509.CreateRevocationList(rand.Reader, template, i.certificate, i.key)
	if err != nil {
		return err
	}
	return writePEM(i.revocationsPath(), revocationBlock, der)
}
