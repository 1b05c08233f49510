package auth

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// loadRevocations adds the configured list to those in effect.
func (s *snapshot) loadRevocations(config Config) error {
	path := config.TLS.revocationsPath()
	loaded, err := certs.ReadRevocations(path, s.roots...)
	if err != nil {
		return err
	}
	if s.revocations == nil {
		s.revocations = readSavedRevocations(config.SavedRevocations, s.roots)
	}
	// An error would keep every node that got the outdated file from restarting.
	if s.revocations = loaded.Merge(s.revocations); len(s.revocations) > len(loaded) {
		slog.Error("the revocation list is older than the applied list, or was derived from an older one; the certificates that it omits stay revoked on this node; "+
			"append saved_copy to the CA's revocation list", "path", path, "saved_copy", config.SavedRevocations)
	}
	return nil
}

// readSavedRevocations returns nil if the file at path is missing, damaged or signed by an earlier CA.
func readSavedRevocations(path string, roots certs.Roots) certs.Revocations {
	saved, err := certs.ReadRevocations(path, roots...)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the saved copy of the revocation list is ignored", "error", err)
	}
	return saved
}

// revocationSaver keeps the file Config.SavedRevocations equal to the lists in effect.
type revocationSaver struct {
	path      string
	saved     certs.Revocations
	hasFailed bool
}

// saveIfChanged logs the first of consecutive failures.
func (s *revocationSaver) saveIfChanged(revocations certs.Revocations) {
	if s.path == "" || slices.Equal(revocations, s.saved) {
		return
	}
	err := vfs.WriteFileAtomic(new(vfs.OS), s.path, revocations.Encode())
	if err == nil {
		s.saved = revocations
	} else if !s.hasFailed {
		slog.Error("the revocation list is in effect, but its copy was not saved; retrying", "error", err)
	}
	s.hasFailed = err != nil
}
