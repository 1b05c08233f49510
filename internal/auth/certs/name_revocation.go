package certs

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"time"
)

// A name revocation revokes every certificate of REALM or REALM/NAME that was issued up to its time, also one
// of which a restored CA has no record. It is a list entry whose serial number consists of the name's
// prefix and that time in nanoseconds. So every program that merges or rewrites lists preserves it.
const (
	serialBytes     = 20
	namePrefixBytes = serialBytes - 8
)

func computeNamePrefix(name string) []byte {
	hash := sha256.Sum256([]byte(name))
	// A serial number is positive, and has no leading zero.
	hash[0] = 1
	return hash[:namePrefixBytes]
}

func formatNameRevocation(name string, revokedAt time.Time) *big.Int {
	return new(big.Int).SetBytes(binary.BigEndian.AppendUint64(computeNamePrefix(name), uint64(revokedAt.UnixNano())))
}

// FindRevocationTime returns the time of the latest name revocation that covers subject, or the zero time.
func (r Revocations) FindRevocationTime(subject Subject) (latest time.Time) {
	for _, name := range []string{subject.Realm, subject.Realm + "/" + subject.Name} {
		prefix := computeNamePrefix(name)
		for _, list := range r {
			for _, entry := range list.RevokedCertificateEntries {
				if serial := entry.SerialNumber.Bytes(); len(serial) == serialBytes && bytes.HasPrefix(serial, prefix) {
					if revokedAt := time.Unix(0, int64(binary.BigEndian.Uint64(serial[namePrefixBytes:]))); revokedAt.After(latest) {
						latest = revokedAt
					}
				}
			}
		}
	}
	return latest
}
