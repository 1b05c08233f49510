package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"path/filepath"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/format"
)

// stagedMarker is the file that says that the logs hold an unfinished restore, and so may be overwritten.
const stagedMarker = "RESTORING"

// ErrAbandoned ends a store whose realm no member has any data of. Another Open starts it without a realm.
var ErrAbandoned = errors.New("no member has any data of the realm that this node has joined")

// Init bootstraps the realm with an empty log.
func (s *Store) Init(ctx context.Context) error {
	return s.runBootstrap(ctx, func(format.Version) error { return s.consensus.Bootstrap(ctx, nil) })
}

// runBootstrap calls bootstrap if no member holds events, and no other bootstrap is in progress. One that its
// caller has abandoned may still commit, and its manifest names the events that a further restore would overwrite.
// It passes the highest format version that all members support.
func (s *Store) runBootstrap(ctx context.Context, bootstrap func(format.Version) error) error {
	if !s.bootstrapMutex.TryLock() {
		return newBootstrappingError(s.config.Node)
	}
	defer s.bootstrapMutex.Unlock()
	version, err := s.probeInitialMembers(ctx)
	if err != nil {
		return err
	}
	return bootstrap(version)
}

func newBootstrappingError(node string) error {
	return api.Errorf(api.CodeUnavailable, "node %s is already running an init or a restore", node)
}

// probeInitialMembers returns the highest format version that all members support, or an error
// if one holds events. That protects the events of nodes that have lost only their Raft
// state. Consensus sees such nodes as empty, and a new realm would overwrite their logs.
func (s *Store) probeInitialMembers(ctx context.Context) (format.Version, error) {
	// This node is examined first: until its own request has ended, the coordinator may start an attempt at any time.
	if status := s.consensus.Status(); status.Bootstrapped {
		return 0, api.Errorf(api.CodeFailedPrecondition, "realm %q is already founded; to start anew, stop every node that has data and move its data directory away", s.config.Realm)
	} else if status.IsBootstrapping {
		return 0, newBootstrappingError(s.config.Node)
	}
	request := probeRequest{logName: s.config.Realm, position: math.MaxUint64}
	version := format.Newest
	for _, member := range s.config.Members {
		var response probeResponse
		var err error
		if member.Name == s.config.Node {
			response, err = s.answerProbe(request)
		} else {
			response, err = s.probePeer(ctx, member, request, probeTimeout)
		}
		if err != nil {
			return 0, api.Errorf(api.CodeUnavailable, "every member must be running, but node %s does not answer: %v", member.Name, err)
		}
		if response.mark.Position > 0 && !response.isStaged {
			return 0, api.Errorf(api.CodeFailedPrecondition, "realm %q is already founded: node %s holds %d of its events; to start anew, stop the node and move its data directory away",
				s.config.Realm, member.Name, response.mark.Position)
		}
		if response.isBootstrapped {
			return 0, api.Errorf(api.CodeFailedPrecondition, "realm %q is already founded: the data directory of node %s is not empty", s.config.Realm, member.Name)
		}
		if response.isBootstrapping {
			return 0, newBootstrappingError(member.Name)
		}
		version = min(version, response.format)
	}
	return version, nil
}

// endStaging precedes each write of consensus to the logs. The first call removes stagedMarker,
// and the staged events of mirrors that are not in manifest, which is nil before an entry.
func (s *Store) endStaging(manifest []byte) error {
	if s.recovery.hasEndedStaging {
		return nil
	}
	// A restore that is still running must not write the marker afterwards.
	s.machine.EndStaging()
	if s.isStaged() {
		s.wasStaged.Store(true)
		if err := s.machine.DiscardStagedMirrors(manifest); err != nil {
			return err
		}
		if err := s.removeMarker(stagedMarker); err != nil {
			return err
		}
	}
	s.recovery.hasEndedStaging = true
	return nil
}

// detectAbandonedRealm keeps the realm ID of empty nodes from refusing an init or a restore forever.
func (s *Store) detectAbandonedRealm(ctx context.Context) error {
	if s.waitForConsensus(ctx, func(status consensus.Status) bool { return status.IsAbandoned }) {
		return ErrAbandoned
	}
	return nil
}

// deleteRaftState renames the directory first, because a part of it would count as a damaged WAL.
func (s *Store) deleteRaftState() error {
	disk, path := s.config.FS, filepath.Join(s.config.Directory, raftDirectory)
	deletedPath := path + ".deleted"
	return cmp.Or(disk.Remove(deletedPath), disk.Rename(path, deletedPath), disk.SyncDir(s.config.Directory), disk.Remove(deletedPath))
}

// waitForConsensus returns true once condition holds, or false if ctx ends first.
func (s *Store) waitForConsensus(ctx context.Context, condition func(consensus.Status) bool) bool {
	for changed := s.consensus.Changed(); !condition(s.consensus.Status()); changed = s.consensus.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// isStaged is false if stagedMarker is unreadable, so that the logs are not overwritten.
func (s *Store) isStaged() bool {
	_, err := s.config.FS.Stamp(s.buildPath(stagedMarker))
	return err == nil
}
