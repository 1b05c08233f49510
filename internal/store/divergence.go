package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/vfs"
)

// divergedMarker is the file that makes the next start set the logs aside.
const divergedMarker = "DIVERGED"

// comparison is the result of comparing the chain hash of a log with the confirmed peers.
type comparison struct {
	agreeing []string
	// conflicting has the mark of each peer with another history.
	conflicting map[string]event.Mark
}

// compareWithPeers compares log at position, or at the end of a peer's log if that is lower.
// It skips the peers in timedOutPeers and adds those that time out, so that each delays a series of calls only once.
func (s *Store) compareWithPeers(ctx context.Context, log machine.Log, position api.Position, timedOutPeers map[string]bool) comparison {
	result := comparison{conflicting: map[string]event.Mark{}}
	for _, peer := range s.listPeers() {
		if timedOutPeers[peer.Name] {
			continue
		}
		response, err := s.probePeer(ctx, peer, probeRequest{logName: log.PeerName, position: position}, probeTimeout)
		timedOutPeers[peer.Name] = errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)
		if err != nil || !response.isConfirmed {
			continue
		}
		if local, err := log.Events.MarkAt(response.mark.Position); err == nil && local == response.mark {
			result.agreeing = append(result.agreeing, peer.Name)
		} else if err == nil {
			result.conflicting[peer.Name] = response.mark
		}
	}
	slices.Sort(result.agreeing)
	return result
}

// checkDivergence returns an error if a majority agrees on another content of
// log, which only faulty memory or a bug can cause. The node must then stop
// answering; its next start rebuilds it from the peers. A mirror needs no such
// check, because each watermark has its hash.
func (s *Store) checkDivergence(ctx context.Context, log machine.Log) error {
	if log.History != nil || log.Committed == 0 || !s.consensus.Status().Confirmed {
		return nil
	}
	position, timedOutPeers := log.Committed, map[string]bool{}
	result := s.compareWithPeers(ctx, log, position, timedOutPeers)
	if len(result.conflicting) == 0 {
		return nil
	}
	slog.Error("replicas have different chain hashes", "log", log.Name, "agreeing", result.agreeing, "conflicting", result.conflicting)
	for _, mark := range result.conflicting {
		position = min(position, mark.Position)
	}
	conflicting := s.compareWithPeers(ctx, log, position, timedOutPeers).conflicting
	for _, mark := range conflicting {
		if s.consensus.Status().HasMajority(func(name string) bool { return conflicting[name] == mark }) {
			err := fmt.Errorf("log %s differs from the majority, which has %v; start this node again to rebuild it from its peers", log.Name, mark)
			return errors.Join(err, vfs.WriteFileAtomic(s.config.FS, s.buildPath(divergedMarker), nil))
		}
	}
	return nil
}

// setAsideDivergedLogs moves logs that checkDivergence has rejected into a
// directory of their own. The node then fails to restore its checkpoint and is known damaged.
func (s *Store) setAsideDivergedLogs() error {
	if _, err := s.config.FS.Stamp(s.buildPath(divergedMarker)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	disk, directory := s.config.FS, "diverged-"+time.Now().UTC().Format("20060102T150405.000")
	slog.Warn("setting aside logs that differ from the majority", "directory", s.buildPath(directory))
	if err := disk.MkdirAll(s.buildPath(directory)); err != nil {
		return err
	}
	for _, name := range []string{machine.OwnDirectory, machine.MergeDirectory} {
		if err := disk.Rename(s.buildPath(name), s.buildPath(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(disk.SyncDir(s.buildPath(directory)), disk.SyncDir(s.buildPath())); err != nil {
		return err
	}
	return s.removeMarker(divergedMarker)
}

func (s *Store) removeMarker(name string) error {
	if err := s.config.FS.Remove(s.buildPath(name)); err != nil {
		return err
	}
	return s.config.FS.SyncDir(s.buildPath())
}
