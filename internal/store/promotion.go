package store

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/discarded"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

const (
	// handoverTimeout bounds the catch-up with a primary that stays linked, and then its handover.
	handoverTimeout      = 30 * time.Second
	handoverPollInterval = 50 * time.Millisecond
	// maxCatchUpRounds bounds the fetches of outputs before the handover, for a primary that keeps building new ones.
	maxCatchUpRounds     = 4
	demotionPollInterval = 250 * time.Millisecond
	// commitBroadcastDelay covers one heartbeat. A follower that misses it learns of the commit after the next election.
	commitBroadcastDelay = 200 * time.Millisecond
)

// ErrRoleChanged ends a store whose nodes serve another realm. The next Open needs the result of ReadServedRealm.
var ErrRoleChanged = machine.ErrRoleChanged

// Roles names the two realms that the nodes can serve. It is zero without a standby.
type Roles struct {
	Primary, Standby string
	// Initial is the one that the nodes were founded as.
	Initial string
}

// ReadServedRealm returns the Config.Realm for dataDirectory: that of its latest promotion or demotion, or else initialRealm.
func ReadServedRealm(disk vfs.FS, dataDirectory, initialRealm string) (string, error) {
	return machine.ReadServedRealm(disk, filepath.Join(dataDirectory, storeDirectory), initialRealm)
}

// CanContinue reports, after Run has returned ErrRoleChanged, whether the next Open in this process may set consensus.Config.IsContinued.
func (s *Store) CanContinue() bool { return s.canContinue.Load() }

// prepareRestart follows the Raft entry that changes the role. It lets the leader announce that commit, and the proposer send its answer.
func (s *Store) prepareRestart() {
	_ = notify.Sleep(s.lifetime, commitBroadcastDelay)
	s.canContinue.Store(s.consensus.Status().Confirmed && s.checkFiles() == nil)
}

// Primary is the realm that a standby mirrors.
type Primary interface {
	IsPrimaryLinked() bool
	// AwaitCatchUp returns nil once the standby has the events that the primary has now.
	AwaitCatchUp(ctx context.Context) error
	// FetchOutputs succeeds once the standby has the large outputs that are current in its mirror of the primary.
	FetchOutputs(ctx context.Context) (fetchedCount int, _ error)
	// RequestHandover ends the history of the primary, and returns its final position once the standby has all its events.
	RequestHandover(ctx context.Context) (api.Position, error)
	// FetchHandover returns DescribeHandover of the primary, or nil if either realm has a format version before 4.
	FetchHandover(ctx context.Context) (*machine.Handover, error)
	// FetchPriorityBatches returns ReadPriorityBatches of the primary.
	FetchPriorityBatches(ctx context.Context, key string) ([][]byte, error)
	// DecideHandover calls CommitHandoverDecision of the primary. It needs format version 4.
	DecideHandover(ctx context.Context, finalPosition api.Position) error
}

// Promote is api.Maintenance.Promote. After a successful commit the store ends with ErrRoleChanged.
func (s *Store) Promote(ctx context.Context, request api.PromoteRequest, primary Primary) (api.Promotion, error) {
	roles := s.config.Roles
	switch {
	case request.Cancel:
		return s.cancelHandover(ctx, request.DryRun)
	case request.Force && request.Planned:
		return api.Promotion{}, api.Errorf(api.CodeInvalidArgument, "force and planned exclude each other")
	case s.config.Realm == roles.Primary:
		return s.describeCompletedPromotion(ctx)
	case s.config.Realm != roles.Standby:
		return api.Promotion{}, api.Errorf(api.CodeFailedPrecondition, "realm %q is not a standby: the configuration of node %s has no failover", s.config.Realm, s.config.Node)
	}
	change := machine.RoleChange{Realm: roles.Primary}
	isPlanned := !request.Force && primary.IsPrimaryLinked()
	if isPlanned && request.DryRun {
		var err error
		if change.Handover, err = fetchHandoverForPlan(ctx, primary); err != nil {
			return api.Promotion{}, newHandoverError(newCatchUpError(change.Realm, err))
		}
	}
	if change.Handover != nil {
		if err := s.checkPrimaryClock(change.Handover); err != nil {
			return api.Promotion{}, err
		}
	}
	// A refusal must precede the handover, which stops the primary.
	planned, err := s.planPromotion(ctx, &change, request.Force)
	planned.IsLossless = isPlanned
	if err == nil && request.Planned && !isPlanned {
		err = api.Errorf(api.CodeFailedPrecondition, "a planned switch needs a working link to realm %q; --force accepts the loss of its latest events and outputs", roles.Primary)
	}
	if err != nil || request.DryRun {
		return planned, err
	}
	if isPlanned {
		if err := s.awaitHandover(ctx, primary, &change); err != nil {
			return api.Promotion{}, newHandoverError(err)
		}
		if planned, err = s.planPromotion(ctx, &change, request.Force); err != nil {
			return api.Promotion{}, err
		}
		if planned.ParentPosition != change.FinalPosition {
			return api.Promotion{}, newHandoverError(fmt.Errorf("realm %q is fenced at position %d, but its mirror ends at %d", roles.Primary, change.FinalPosition, planned.ParentPosition))
		}
		if err := decideHandover(ctx, primary, change); err != nil {
			return api.Promotion{}, newHandoverError(err)
		}
	}
	planned.ID, planned.IsLossless = change.IncarnationID, isPlanned
	slog.Warn("promoting the standby", "incarnation", planned.ID, "parent_position", planned.ParentPosition, "is_lossless", planned.IsLossless)
	return planned, s.commit(ctx, s.machine.View().EncodeRoleChange(change))
}

func newHandoverError(cause error) error {
	return api.Errorf(api.CodeFailedPrecondition, "nothing is promoted, and --force would accept the loss of the latest events and outputs; %v", cause)
}

// planPromotion sets the IncarnationID of change.
func (s *Store) planPromotion(ctx context.Context, change *machine.RoleChange, isForced bool) (planned api.Promotion, err error) {
	realm := change.Realm
	err = s.readOnce(ctx, false, func(view *machine.View) error {
		if err := view.CheckPromotion(realm, isForced); err != nil {
			return err
		}
		source, omitted := view.DescribePromotion(realm)
		plan, err := restoreplan.PlanRestore(restoreplan.Request{Named: source, AcceptsLoss: func(string) bool { return false }})
		if err != nil {
			return err
		}
		if change.Handover != nil {
			missing, err := view.ListMissingArchives(*change.Handover)
			if err != nil {
				return err
			}
			omitted = append(omitted, missing...)
		}
		if change.IncarnationID, err = view.PlanPromotionID(realm, uuid.NewString()); err != nil {
			return err
		}
		planned = api.Promotion{Realm: realm, ParentPosition: source.Own.End.Position, Logs: plan.Logs, Omitted: omitted}
		planned.ParentTime, err = view.ReadCommitTime(realm, planned.ParentPosition)
		return err
	})
	return planned, err
}

// cancelHandover lets a fenced primary continue its history.
func (s *Store) cancelHandover(ctx context.Context, isDryRun bool) (api.Promotion, error) {
	if err := s.consensus.ReadBarrier(ctx); err != nil {
		return api.Promotion{}, s.convertError(ctx, err)
	}
	view := s.machine.View()
	if !view.IsHandoverPending() {
		return api.Promotion{}, api.Errorf(api.CodeFailedPrecondition, "no incomplete planned switch has fenced this data centre, which serves realm %q; see `realmlog status`", s.config.Realm)
	}
	if err := view.CheckHandoverCancel(); err != nil {
		return api.Promotion{}, err
	}
	resumed := api.Promotion{Realm: s.config.Realm, ParentPosition: view.Position(), ParentTime: view.CommitTime(), IsLossless: true, IsComplete: !isDryRun}
	resumed.Logs = []api.RestoredLog{{Name: s.config.Realm, Position: view.Position(), Source: "realm " + s.config.Realm}}
	if isDryRun {
		return resumed, view.CheckCommandFormat(machine.EncodeHandoverCancel())
	}
	slog.Warn("canceling the planned switch that has fenced this data centre")
	return resumed, s.commit(ctx, machine.EncodeHandoverCancel())
}

// describeCompletedPromotion makes a repeated request succeed.
func (s *Store) describeCompletedPromotion(ctx context.Context) (completed api.Promotion, err error) {
	err = s.readOnce(AllowFencedReads(ctx), false, func(view *machine.View) (err error) {
		if view.IsHandoverPending() {
			return cmp.Or[error](view.CheckHandoverCancel(), api.Errorf(api.CodeFailedPrecondition,
				"a planned switch has fenced this data centre; repeat it at the standby, or if that is lost, pass --cancel to serve realm %q here again", s.config.Realm))
		}
		if !view.HasChangedRole() || view.CheckNotSuperseded() != nil {
			return api.Errorf(api.CodeFailedPrecondition, "node %s belongs to realm %q; send the request to a node of its standby, realm %q", s.config.Node, s.config.Realm, s.config.Roles.Standby)
		}
		completed, err = view.DescribeLatestHistory()
		return err
	})
	completed.IsComplete = err == nil
	return completed, err
}

// runDemotion makes the nodes the standby once they know that the standby has been promoted.
func (s *Store) runDemotion(ctx context.Context) error {
	for s.config.Realm == s.config.Roles.Primary && notify.SleepUntilTick(ctx, demotionPollInterval) == nil {
		view := s.machine.View()
		if supersession, _ := view.Supersession(); len(supersession.Successor) == 0 || s.consensus.Status().State != api.StateLeader {
			continue
		}
		err := s.demote(ctx, view)
		if err == nil || ctx.Err() != nil {
			break
		}
		slog.Warn("cannot become the standby yet; retrying", "error", err)
		_ = notify.Sleep(ctx, failoverTimeout)
	}
	return nil
}

func (s *Store) demote(ctx context.Context, view *machine.View) error {
	if lost, isLost := view.FindSupersededRange(); isLost && view.HasDeletedEvents() {
		// No mirror will have these events.
		appends := discarded.ReadLog(s.OwnLog().EventLog(), lost.First-1)
		if err := s.discarded.WriteSet(discarded.NewSet(discarded.KindCommitted), appends); err != nil {
			return fmt.Errorf("keep positions %d to %d: %w", lost.First, lost.Last, err)
		}
	}
	slog.Warn("becoming the standby of the promoted data centre", "realm", s.config.Roles.Standby)
	return s.commit(ctx, view.EncodeRoleChange(machine.RoleChange{Realm: s.config.Roles.Standby, IncarnationID: uuid.NewString(), IsDemotion: true}))
}
