package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/recoverypb"
)

const recoveryIDPrefix = machine.RecoveryIDPrefix

// Recover implements api.Maintenance.
func (s *Store) Recover(ctx context.Context, request api.RecoverRequest) (api.Recovery, error) {
	if err := api.ValidateRealmPatterns(request.IgnoreCopies); err != nil {
		return api.Recovery{}, api.Errorf(api.CodeInvalidArgument, "ignore_copies: %v", err)
	}
	recovery, err := s.recoverRealm(ctx, request, false)
	if err != nil {
		return api.Recovery{}, api.AsError(err, api.CodeUnavailable)
	}
	return recovery, nil
}

// recoverRealm takes the next step. Only the node with the latest state plans, so any other forwards the request, once.
func (s *Store) recoverRealm(ctx context.Context, request api.RecoverRequest, isForwarded bool) (api.Recovery, error) {
	if s.reachesLeader(ctx) {
		return s.describeCompletedRecovery()
	}
	found, err := s.surveyMembers(ctx)
	if err != nil {
		return api.Recovery{}, err
	}
	if found.isStarting() {
		return api.Recovery{}, api.Errorf(api.CodeUnavailable, "the nodes are starting in the recovered history; repeat the request")
	}
	if err := found.checkRecoverable(); err != nil {
		return api.Recovery{}, err
	}
	switch base := found.selectBase(); {
	case base.Name == s.config.Node:
		return s.recoverAtBase(ctx, request, found)
	case isForwarded:
		return api.Recovery{}, api.Errorf(api.CodeUnavailable, "the members disagree on which of them are running; repeat the request")
	default:
		return s.forwardRecovery(ctx, request, base.Member)
	}
}

// describeCompletedRecovery makes a repeated request succeed.
func (s *Store) describeCompletedRecovery() (api.Recovery, error) {
	latest, err := s.machine.View().DescribeLatestHistory()
	if err == nil && !strings.HasPrefix(latest.ID, recoveryIDPrefix) {
		err = api.Errorf(api.CodeFailedPrecondition, "realm %q has a leader, so it needs no recovery; start each lost node with an empty directory", s.config.Realm)
	}
	incarnation := api.Incarnation{Realm: latest.Realm, ID: latest.ID, ParentPosition: latest.ParentPosition, ParentTime: latest.ParentTime}
	return api.Recovery{Incarnation: incarnation, IsComplete: true}, err
}

func (s *Store) forwardRecovery(ctx context.Context, request api.RecoverRequest, base api.Member) (api.Recovery, error) {
	encoded, err := proto.Marshal(protoconv.ToMessage(request, &pb.RecoverRequest{}))
	if err != nil {
		return api.Recovery{}, err
	}
	response, err := s.callMember(ctx, base, &recoverypb.Request{Step: &recoverypb.Request_Restore{Restore: encoded}})
	if err != nil {
		return api.Recovery{}, err
	}
	var recovery pb.Recovery
	err = proto.Unmarshal(response.GetRecovery(), &recovery)
	return protoconv.FromMessage[api.Recovery](&recovery), err
}

func (s *Store) recoverAtBase(ctx context.Context, request api.RecoverRequest, found *survey) (recovery api.Recovery, _ error) {
	if !s.bootstrapMutex.TryLock() {
		return recovery, newBootstrappingError(s.config.Node)
	}
	defer s.bootstrapMutex.Unlock()
	// A refusal of the plan must precede the first change.
	planned, err := s.planRecovery(request, found)
	if err == nil {
		err = planned.checkPointIsComplete(ctx)
	}
	if err == nil && request.DryRun {
		err = s.describeStoredMirrors(ctx, planned)
	}
	if err != nil {
		return recovery, classifyStagingError(err)
	}
	membership := found.buildMembership()
	remaining := slices.DeleteFunc(slices.Clone(found.survivors), func(member *survivor) bool {
		return member.report.GetState() == recoverypb.Report_STATE_LEFT && proto.Equal(member.report.GetMembership(), membership)
	})
	if !request.DryRun && len(remaining) == 0 {
		recovery.Incarnation, err = s.runRestore(ctx, planned, s.recovery.search)
		recovery.IsComplete = err == nil
	} else {
		recovery.Incarnation = planned.describeDryRun(nil)
		for index := 0; err == nil && !request.DryRun && index < len(remaining); index++ {
			_, err = s.callMember(ctx, remaining[index].Member, &recoverypb.Request{Step: &recoverypb.Request_Leave{Leave: membership}})
		}
	}
	planned.describeLogs(&recovery.Incarnation)
	if own := &recovery.Incarnation.Logs[0]; own.Position < recovery.Incarnation.ParentPosition {
		own.Position, own.Source = recovery.Incarnation.ParentPosition, "the survivors"
	}
	for _, member := range found.members {
		if found.isRunning(member.Name) {
			recovery.Members = append(recovery.Members, member.Name)
		} else {
			recovery.AbsentMembers = append(recovery.AbsentMembers, member.Name)
		}
	}
	if errors.Is(err, errMemberAbsent) {
		return recovery, err
	}
	return recovery, classifyStagingError(err)
}

// planRecovery plans the restore of this node's salvage, whose blocks are in place.
func (s *Store) planRecovery(request api.RecoverRequest, found *survey) (*plannedRestore, error) {
	base := found.selectBase()
	for _, other := range found.survivors {
		if other.salvage == nil {
			continue
		}
		if mark := other.salvage.Manifest.OwnMark; s.OwnLog().HasLocalMark(mark.Position) && !s.OwnLog().Contains(mark) {
			return nil, newSurvivorConflictError(base.Name, other.Name)
		}
	}
	options := api.RestoreRequest{IgnoreCopies: request.IgnoreCopies, IgnoreArchive: request.IgnoreArchive, ArchiveHistory: request.ArchiveHistory, AcceptClock: request.AcceptClock}
	// An earlier attempt cannot have archived anything, and an abandoned history is listed as omitted.
	sources, err := s.listRestoreSources(options, bytes.NewReader(base.report.GetSalvage()))
	if err != nil {
		return nil, err
	}
	sources.request.Named.Name = "node " + base.Name
	sources.uncommitted = found.selectLatestLog().salvage.Uncommitted
	planned, err := planSources(options, sources, format.Newest)
	if err != nil {
		return nil, err
	}
	planned.recovery = &plannedRecovery{salvage: base.salvage.Manifest, id: recoveryIDPrefix + uuid.NewString(), survivors: found.survivors}
	return planned, nil
}

func newSurvivorConflictError(first, second string) error {
	return api.Errorf(api.CodeFailedPrecondition, "nodes %s and %s have different events; stop the one with the wrong history, and repeat the request", first, second)
}

// plannedRecovery is what a recovery adds to a plannedRestore.
type plannedRecovery struct {
	salvage   machine.Manifest
	id        string
	survivors []*survivor
}

// extendFromSurvivors adds the committed events that only a member without its Raft state has.
func (s *Store) extendFromSurvivors(ctx context.Context, staging *machine.Staging, survivors []*survivor) error {
	for _, other := range survivors {
		end := api.Position(other.report.GetStoredPosition())
		if other.salvage != nil || end <= s.OwnLog().End() {
			continue
		}
		err := staging.ExtendOwnLog(func(sink transfer.Sink) error {
			return s.FetchFromPeer(ctx, other.Name, s.config.Realm, sink, transfer.FetchOptions{Until: end})
		})
		if _, isFork := errors.AsType[*transfer.ForkError](err); isFork {
			return newSurvivorConflictError(s.config.Node, other.Name)
		} else if err != nil {
			return api.Errorf(api.CodeUnavailable, "node %s has events up to position %d, but has not sent them: %v", other.Name, end, err)
		}
	}
	return nil
}
