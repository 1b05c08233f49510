package mirroring

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

const (
	// promotionInterval is also how far a learner's mirrors may trail the watermarks when its promotion starts.
	promotionInterval  = 500 * time.Millisecond
	voterChangeTimeout = 10 * time.Second
)

// membershipState has the AnnouncedChanges and AdoptedChanges of the node's report.
type membershipState struct {
	mutex sync.Mutex
	// Both slices are replaced, never modified.
	announced, adopted []string
}

func (m *membershipState) adoptChanges(names []string) (isNew bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isNew = !slices.Equal(m.adopted, names)
	m.adopted = names
	return isNew
}

func (m *membershipState) announceChange(name string) (withdraw func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.announced = append(slices.Clip(m.announced), name)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		index := slices.Index(m.announced, name)
		m.announced = slices.Delete(slices.Clone(m.announced), index, index+1)
	}
}

// ListChanges returns the AnnouncedChanges and AdoptedChanges of the node's report.
func (s *Set) ListChanges() (announced, adopted []string) {
	s.membership.mutex.Lock()
	defer s.membership.mutex.Unlock()
	return s.membership.announced, s.membership.adopted
}

// RemoveMember drains the member name and removes it from the realm. For a voter it fails with
// api.CodeFailedPrecondition unless a majority of the others holds every mirror.
func (s *Set) RemoveMember(ctx context.Context, name string) error {
	node := s.store.Consensus()
	if err := node.ReadBarrier(ctx); err != nil {
		return err
	}
	voters := s.readQuorum(nil).Voters
	if !slices.Equal(voters, []string{name}) {
		if err := s.drainMember(ctx, name); err != nil {
			return err
		}
		defer s.endDraining(ctx, name)
	}
	if len(voters) == 1 || !slices.Contains(voters, name) {
		return node.RemoveMember(ctx, name)
	}
	return s.changeVoters(ctx, name, node.RemoveMember)
}

// changeVoters calls commitChange, which removes or promotes the member name, once
// a majority of the resulting voters holds every mirror.
//
// Watermarks keep advancing meanwhile. So it first has every node require a majority
// both before and after the change, and then checks the watermarks that were chosen earlier.
func (s *Set) changeVoters(ctx context.Context, name string, commitChange func(context.Context, string) error) error {
	defer s.membership.announceChange(name)()
	s.config.RequestStep()
	waitCtx, cancel := context.WithTimeout(ctx, voterChangeTimeout)
	defer cancel()
	if s.config.ViewChanged.WaitUntil(waitCtx, func() bool { return s.config.LoadView().IsChangeAdopted(name) }) != nil {
		return api.Errorf(api.CodeUnavailable, "member %q was not changed: a node is still committing watermarks for the present voters; retry", name)
	}
	if err := s.store.Consensus().ReadBarrier(ctx); err != nil {
		return err
	}
	origins := s.listPendingWatermarks()
	if s.config.ViewChanged.WaitUntil(waitCtx, func() bool {
		view := s.config.LoadView()
		return view.MajorityHolds(plan.AdoptGenerations(origins, replica.ListOrigins(s.store)), s.readQuorum(view.ListAnnouncedChanges()))
	}) != nil {
		return api.Errorf(api.CodeFailedPrecondition, "member %q was not changed: a majority of the resulting voters must be running and hold every mirror; check `realmlog status`", name)
	}
	return commitChange(ctx, name)
}

// listPendingWatermarks returns the origins with the highest watermarks that may have been
// chosen so far. A node that was paused or unreachable can propose its choice at any later time.
func (s *Set) listPendingWatermarks() []plan.Origin {
	origins := replica.ListOrigins(s.store)
	for index, origin := range origins {
		if replica.ReadOrigin(s.store, origin.Realm).Fork == "" {
			origins[index].Watermark = s.config.LoadView().FindHighestDurable(origin)
		}
	}
	return origins
}

// promoteLearners, on the leader, makes each learner a voter once it holds every mirror.
func (s *Set) promoteLearners(ctx context.Context) {
	node := s.store.Consensus()
	var learners []api.Member
	hasLearners := func() bool {
		status := node.Status()
		learners = slices.DeleteFunc(slices.Clone(status.Members), func(member api.Member) bool { return !member.Learner || member.Storage })
		return status.State == api.StateLeader && status.Confirmed && len(learners) > 0
	}
	for s.config.ViewChanged.WaitUntil(ctx, hasLearners) == nil {
		origins := replica.ListOrigins(s.store)
		if notify.Sleep(ctx, promotionInterval) != nil {
			return
		}
		for _, learner := range learners {
			report := s.config.LoadView().FindReport(learner.Name)
			if report == nil || !report.HasQuorum || report.BootEpoch < node.Status().Epochs[learner.Name] || !report.Holds(origins) {
				continue
			}
			if err := s.changeVoters(ctx, learner.Name, node.PromoteLearner); err != nil {
				slog.Info("learner was not promoted; retrying", "learner", learner.Name, "error", err)
			}
		}
	}
}
