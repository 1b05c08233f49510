package auth

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/vfs"
)

// checkNotOlder returns an error if list, which was read from path, precedes applied. The parameter applied may be nil.
func checkNotOlder(path string, list, applied *x509.RevocationList) error {
	if applied != nil && applied.Number != nil && list.Number != nil && list.Number.Cmp(applied.Number) < 0 {
		return fmt.Errorf("%s has number %d, which is older than the applied list %d", path, list.Number, applied.Number)
	}
	return nil
}

func (s *snapshot) loadRevocations(config Config) error {
	path := config.TLS.revocationsPath()
	list, err := certs.ReadRevocations(path, s.ca)
	if err == nil {
		err = checkNotOlder(path, list, s.revocations)
	}
	if err != nil {
		return err
	}
	if s.revocations == nil {
		saved := readSavedRevocations(config.SavedRevocations, s.ca)
		// An error would keep every node that got the older file from restarting.
		if err := checkNotOlder(path, list, saved); err != nil {
			slog.Error("the revocation list is ignored; the saved copy of the applied list stays in effect", "saved_copy", config.SavedRevocations, "error", err)
			list = saved
		}
	}
	s.revocations = list
	return nil
}

// readSavedRevocations returns nil if the file at path is missing, damaged or signed by an earlier CA.
func readSavedRevocations(path string, ca *x509.Certificate) *x509.RevocationList {
	saved, err := certs.ReadRevocations(path, ca)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the saved copy of the revocation list is ignored", "error", err)
	}
	return saved
}

// revocationSaver keeps the file Config.SavedRevocations equal to the list in effect.
type revocationSaver struct {
	path      string
	savedDER  []byte
	hasFailed bool
}

// saveIfChanged logs the first of consecutive failures. The list may be nil.
func (s *revocationSaver) saveIfChanged(list *x509.RevocationList) {
	if list == nil || s.path == "" || bytes.Equal(list.Raw, s.savedDER) {
		return
	}
	err := vfs.WriteFileAtomic(new(vfs.OS), s.path, certs.EncodeRevocations(list))
	if err == nil {
		s.savedDER = list.Raw
	} else if !s.hasFailed {
		slog.Error("the revocation list is in effect, but its copy was not saved; retrying", "error", err)
	}
	s.hasFailed = err != nil
}
