package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sort"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/discarded"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// divergedMarker makes the next start quarantine the logs. Within their quarantine directory,
	// whose name ends with that of a discarded.Set, it means that this set has not been written yet.
	divergedMarker   = "DIVERGED"
	quarantinePrefix = "diverged-"
)

// markDiverged syncs the own log, whose tail is in memory, and writes divergedMarker.
func (s *Store) markDiverged() error {
	if _, err := s.OwnLog().Sync(); err != nil {
		return err
	}
	return vfs.WriteFileAtomic(s.config.FS, s.buildPath(divergedMarker), nil)
}

// quarantineDivergedLogs moves the logs and the WAL of a diverged node into a directory of their own. The node is then known damaged.
func (s *Store) quarantineDivergedLogs() error {
	disk := s.config.FS
	if _, err := disk.Stamp(s.buildPath(divergedMarker)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	directory := s.buildPath(quarantinePrefix + string(discarded.NewSet(discarded.KindCommitted)))
	slog.Warn("quarantining logs that differ from those of the realm", "directory", directory)
	if err := errors.Join(disk.MkdirAll(directory), vfs.WriteFileAtomic(disk, filepath.Join(directory, divergedMarker), nil)); err != nil {
		return err
	}
	for _, path := range []string{s.buildPath(machine.OwnDirectory), s.buildPath(machine.MergeDirectory), filepath.Join(s.config.Directory, raftDirectory, "wal")} {
		if err := disk.Rename(path, filepath.Join(directory, filepath.Base(path))); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err := errors.Join(err, disk.SyncDir(directory), disk.SyncDir(filepath.Dir(path))); err != nil {
			return err
		}
	}
	return s.removeMarker(divergedMarker)
}

func (s *Store) removeMarker(name string) error {
	if err := s.config.FS.Remove(s.buildPath(name)); err != nil {
		return err
	}
	return s.config.FS.SyncDir(filepath.Dir(s.buildPath(name)))
}

// extractQuarantinedAppends creates the set of each new quarantine directory, once the node is rebuilt.
func (s *Store) extractQuarantinedAppends() error {
	names, err := s.config.FS.List(s.buildPath())
	for _, name := range names {
		set, isQuarantine := strings.CutPrefix(name, quarantinePrefix)
		if !isQuarantine {
			continue
		}
		if _, stampErr := s.config.FS.Stamp(s.buildPath(name, divergedMarker)); stampErr == nil && s.isLogCommitted() {
			err = errors.Join(err, s.extractAppends(name, discarded.Set(set)))
		}
	}
	return err
}

func (s *Store) extractAppends(directory string, set discarded.Set) error {
	log, err := eventlog.Open(s.config.FS, s.buildPath(directory, machine.OwnDirectory), eventlog.Options{})
	if err != nil {
		return err
	}
	defer log.Close()
	// The search steps by the most events of one append, and reading starts a step early, so that no missing append is cut.
	const step = api.MaxAppendEvents
	sharedStepCount := sort.Search(int(log.End()/step), func(index int) bool {
		mark, err := log.MarkAt(api.Position(index+1) * step)
		return err != nil || !s.OwnLog().Contains(mark)
	})
	appends := discarded.ReadLog(log, api.Position(max(sharedStepCount-1, 0))*step)
	if err := s.discarded.WriteSet(set, discarded.FilterMissing(appends, s.OwnLog())); err != nil {
		return err
	}
	return s.removeMarker(filepath.Join(directory, divergedMarker))
}
