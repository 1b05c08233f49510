package certs

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Record describes an issued certificate.
type Record struct {
	Subject
	Serial  string    `json:"serial"`
	Expires time.Time `json:"expires"`
	Revoked bool      `json:"revoked"`
	// IssueTime is what a revocation by name is compared with.
	IssueTime time.Time `json:"-"`

	serialNumber   *big.Int
	hasCurrentRoot bool
}

func (i *Issuer) revocationsPath() string { return filepath.Join(i.directory, RevocationsFileName) }

// List returns all issued certificates, ordered by realm, kind, name and expiry.
func (i *Issuer) List() ([]Record, error) {
	revocations, err := ReadRevocations(i.revocationsPath(), i.roots...)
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
			Subject: subject, Serial: formatSerial(serialNumber), Expires: certificate.NotAfter, IssueTime: ParseIssueTime(certificate),
			Revoked: revocations.CheckCertificate(certificate) != nil, serialNumber: serialNumber,
			hasCurrentRoot: bytes.Equal(certificate.RawIssuer, i.roots[0].RawSubject),
		})
	}
	slices.SortFunc(records, func(a, b Record) int {
		return cmp.Or(cmp.Compare(a.Realm, b.Realm), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name), a.Expires.Compare(b.Expires))
	})
	return records, nil
}

// Revoke adds records, which List returned, to the revocation list. It joins several lists in that file into one.
// It also revokes all certificates issued so far for names, each of which is REALM or REALM/NAME.
func (i *Issuer) Revoke(records []Record, names ...string) error {
	return i.RevokeUntil(time.Now(), records, names...)
}

// NewSerialRecord returns a Record with which Revoke adds the hexadecimal number serial, whoever has issued its certificate.
func NewSerialRecord(subject Subject, serial string) (Record, error) {
	number, isValid := new(big.Int).SetString(serial, 16)
	if !isValid || number.Sign() <= 0 || len(number.Bytes()) > serialBytes {
		return Record{}, fmt.Errorf("serial %.80q must be a hexadecimal number of at most %d digits", serial, 2*serialBytes)
	}
	return Record{Subject: subject, Serial: formatSerial(number), serialNumber: number}, nil
}

// FindRevocationTime returns the issue time up to which the list revokes the name of subject, or the zero time.
func (i *Issuer) FindRevocationTime(subject Subject) (time.Time, error) {
	revocations, err := ReadRevocations(i.revocationsPath(), i.roots...)
	return revocations.FindRevocationTime(subject), err
}

// RevokeUntil is Revoke for the certificates of names that were issued up to lastIssueTime.
func (i *Issuer) RevokeUntil(lastIssueTime time.Time, records []Record, names ...string) error {
	lastIssueTimes := map[string]time.Time{}
	for _, name := range names {
		lastIssueTimes[name] = lastIssueTime
	}
	return i.RevokeEachUntil(records, lastIssueTimes)
}

// RevokeEachUntil is RevokeUntil with one time for each name.
func (i *Issuer) RevokeEachUntil(records []Record, lastIssueTimes map[string]time.Time) error {
	// Without the lock, one of two concurrent calls would overwrite the other's entries.
	lock, err := lockFile(i.revocationsPath() + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	var serials []*big.Int
	for _, record := range records {
		serials = append(serials, record.serialNumber)
	}
	for name, lastIssueTime := range lastIssueTimes {
		serials = append(serials, formatNameRevocation(name, lastIssueTime))
	}
	return i.addRevocations(serials...)
}

// addRevocations requires the lock of the list.
func (i *Issuer) addRevocations(serials ...*big.Int) error {
	revocations, err := ReadRevocations(i.revocationsPath(), i.roots...)
	if err != nil {
		return err
	}
	lastNumber := new(big.Int)
	var entries []x509.RevocationListEntry
	for _, list := range revocations {
		entries = append(entries, list.RevokedCertificateEntries...)
		if list.Number != nil && list.Number.Cmp(lastNumber) > 0 {
			lastNumber = list.Number
		}
	}
	for _, serial := range serials {
		entries = append(entries, x509.RevocationListEntry{SerialNumber: serial, RevocationTime: time.Now()})
	}
	slices.SortStableFunc(entries, func(a, b x509.RevocationListEntry) int { return a.SerialNumber.Cmp(b.SerialNumber) })
	entries = slices.CompactFunc(entries, func(a, b x509.RevocationListEntry) bool { return a.SerialNumber.Cmp(b.SerialNumber) == 0 })
	return i.writeRevocations(new(big.Int).Add(lastNumber, big.NewInt(1)), entries)
}

func (i *Issuer) writeRevocations(number *big.Int, entries []x509.RevocationListEntry) error {
	var content []byte
	for index, root := range i.roots {
		// The list lasts as long as the CA, because a site that is cut off cannot fetch a newer one.
		template := &x509.RevocationList{Number: number, ThisUpdate: time.Now(), NextUpdate: root.NotAfter, RevokedCertificateEntries: entries}
		der, err := x509.CreateRevocationList(rand.Reader, template, root, i.keys[index])
		if err != nil {
			return err
		}
		content = append(content, Revocations{{Raw: der}}.Encode()...)
	}
	return WritePublicFile(i.revocationsPath(), content)
}
