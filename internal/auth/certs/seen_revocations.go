package certs

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// SeenRevocations is the union of a client's revocation list and all that its user has loaded before.
//
// The saved copies are named by their content, and one is removed only after another that covers it
// has been written. So concurrent processes need no lock. It is safe for concurrent use.
type SeenRevocations struct {
	caPath string

	mutex          sync.Mutex
	roots          Roots
	applied        Revocations
	hasSaveFailure bool
}

// NewSeenRevocations returns those of the roots at caPath, and of the list beside them.
func NewSeenRevocations(caPath string) *SeenRevocations { return &SeenRevocations{caPath: caPath} }

// Load reads the roots and the lists again.
func (s *SeenRevocations) Load() (Roots, Revocations, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	roots, err := ReadRoots(s.caPath)
	if err != nil {
		return nil, nil, err
	}
	configured, err := ReadRevocations(LocateRevocations(s.caPath), roots...)
	if err != nil {
		return nil, nil, fmt.Errorf("the CA's %s must be in the directory of its certificate: %w", RevocationsFileName, err)
	}
	if !roots.Equal(s.roots) {
		s.roots, s.applied = roots, s.applied.selectSignedBy(roots)
	}
	s.applied = configured.Merge(s.applied)
	// A client without a writable state directory must still connect.
	if err := s.mergeSavedCopies(); err != nil && !s.hasSaveFailure && !(Revocations{}).Covers(s.applied) {
		s.hasSaveFailure = true
		slog.Warn("the revocation list is in effect, but was not saved; set XDG_STATE_HOME to a writable directory", "error", err)
	}
	return s.roots, s.applied, nil
}

// mergeSavedCopies adds the saved copies to applied, and replaces them by one if they do not cover it.
func (s *SeenRevocations) mergeSavedCopies() error {
	directory, err := LocateStateDirectory()
	if err != nil {
		return err
	}
	directory = filepath.Join(directory, "revocations", fmt.Sprintf("%.16x", sha256.Sum256(s.roots[0].Raw)))
	saved, paths, readErr := readSavedCopies(directory, s.roots)
	s.applied = s.applied.Merge(saved)
	if saved.Covers(s.applied) {
		return readErr
	}
	err = os.MkdirAll(directory, 0o700)
	if err == nil {
		err = WriteStateFile(filepath.Join(directory, s.applied.ComputeDigest()+".crl"), s.applied.Encode())
	}
	for index := 0; err == nil && index < len(paths); index++ {
		_ = os.Remove(paths[index]) // Another process may have removed it.
	}
	return errors.Join(readErr, err)
}

// readSavedCopies returns the valid copies and their paths, also with an error.
func readSavedCopies(directory string, roots Roots) (saved Revocations, paths []string, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if filepath.Ext(path) != ".crl" {
			continue
		}
		lists, readErr := ReadRevocations(path, roots...)
		if _, statErr := os.Lstat(path); readErr != nil && errors.Is(statErr, fs.ErrNotExist) {
			return readSavedCopies(directory, roots) // Another process has replaced it.
		}
		if err = errors.Join(err, readErr); readErr == nil {
			saved = saved.Merge(lists)
			paths = append(paths, path)
		}
	}
	return saved, paths, err
}

// LocateStateDirectory follows systemd, and then the XDG Base Directory Specification.
func LocateStateDirectory() (string, error) {
	if directory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":"); directory != "" {
		return directory, nil
	}
	if directory := os.Getenv("XDG_STATE_HOME"); directory != "" {
		return filepath.Join(directory, "realmlog"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "realmlog"), err
}

// WriteStateFile replaces a file in the state directory atomically, also while another process replaces it.
func WriteStateFile(path string, content []byte) error {
	temporaryPath := path + "." + rand.Text()
	if err := writeFileAtomic(temporaryPath, content); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
