package store

import (
	"context"
	"math"

	"github.com/kolvana/realmlog/api"
)

// stagedMarker is the file that says that the logs hold an unfinished restore, and so may be overwritten.
const stagedMarker = "RESTORING"

// Init founds the realm with an empty log.
func (s *Store) Init(ctx context.Context) error {
	return s.runFounding(ctx, func() error { return s.consensus.Found(ctx, nil) })
}

// runFounding calls found if no member holds events, and no other founding is in progress on this node.
func (s *Store) runFounding(ctx context.Context, found func() error) error {
	if !s.foundingMutex.TryLock() {
		return api.Errorf(api.CodeUnavailable, "node %s is already running an init or a restore", s.config.Node)
	}
	defer s.foundingMutex.Unlock()
	if err := s.checkMembersEmpty(ctx); err != nil {
		return err
	}
	return found()
}

// checkMembersEmpty protects the events of nodes that have lost only their Raft
// state. Consensus sees such nodes as empty, and a new realm would overwrite their logs.
func (s *Store) checkMembersEmpty(ctx context.Context) error {
	if s.consensus.Status().RealmID != "" {
		return api.Errorf(api.CodeFailedPrecondition, "realm %q is already founded", s.config.Realm)
	}
	request := probeRequest{logName: s.config.Realm, position: math.MaxUint64}
	for _, member := range s.config.Members {
		var response probeResponse
		var err error
		if member.Name == s.config.Node {
			response, err = s.answerProbe(request)
		} else {
			response, err = s.probePeer(ctx, member, request, probeTimeout)
		}
		if err != nil {
			return api.Errorf(api.CodeUnavailable, "every member must be running, but node %s does not answer: %v", member.Name, err)
		}
		if response.mark.Position > 0 && !response.isStaged {
			return api.Errorf(api.CodeFailedPrecondition, "realm %q is already founded: node %s holds %d of its events; to start anew, stop the node and move its data directory away",
				s.config.Realm, member.Name, response.mark.Position)
		}
	}
	return nil
}

// unstageOnceFounded removes stagedMarker when the realm is founded, by whichever node.
func (s *Store) unstageOnceFounded(ctx context.Context) error {
	for changed := s.consensus.Changed(); s.consensus.Status().RealmID == ""; changed = s.consensus.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
	if !s.isStaged() {
		return nil
	}
	return s.removeMarker(stagedMarker)
}

// isStaged is false if stagedMarker is unreadable, so that the logs are not overwritten.
func (s *Store) isStaged() bool {
	_, err := s.config.FS.Stamp(s.buildPath(stagedMarker))
	return err == nil
}
