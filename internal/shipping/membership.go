package shipping

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

const (
	// promotionInterval is also how far a learner's mirrors may trail the watermarks.
	promotionInterval = 500 * time.Millisecond
	removalTimeout    = 10 * time.Second
)

// membershipState has the Removing and Excluded fields of the node's report.
type membershipState struct {
	mutex sync.Mutex
	// Both slices are replaced, never modified.
	removing, excluded []string
}

func (m *membershipState) listNames() (removing, excluded []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.removing, m.excluded
}

func (m *membershipState) setExcluded(names []string) (changed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	changed, m.excluded = !slices.Equal(m.excluded, names), names
	return changed
}

func (m *membershipState) announceRemoval(name string) (withdraw func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removing = append(slices.Clip(m.removing), name)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		index := slices.Index(m.removing, name)
		m.removing = slices.Delete(slices.Clone(m.removing), index, index+1)
	}
}

// RemoveMember removes the member name from the realm. For a voter it fails with
// api.CodeFailedPrecondition unless a majority of the others holds every mirror.
//
// Watermarks keep advancing meanwhile. So it first has every node stop counting
// on name, and then checks the watermarks that were committed before that.
func (s *Shipper) RemoveMember(ctx context.Context, name string) error {
	node := s.store.Consensus()
	if err := node.ReadBarrier(ctx); err != nil {
		return err
	}
	if voters := s.readQuorum(nil).Voters; len(voters) == 1 || !slices.Contains(voters, name) {
		return node.RemoveMember(ctx, name)
	}
	defer s.membership.announceRemoval(name)()
	s.requestStep()
	waitCtx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	if s.viewChanged.WaitUntil(waitCtx, func() bool { return s.view.Load().IsExcluded(name) }) != nil {
		return api.Errorf(api.CodeUnavailable, "member %q was not removed: a node is still committing watermarks that depend on it; retry", name)
	}
	if err := node.ReadBarrier(ctx); err != nil {
		return err
	}
	origins := replica.ListOrigins(s.store)
	if s.viewChanged.WaitUntil(waitCtx, func() bool {
		view := s.view.Load()
		return view.MajorityHolds(plan.RetainCurrent(origins, replica.ListOrigins(s.store)), s.readQuorum(view.ListRemovals()))
	}) != nil {
		return api.Errorf(api.CodeFailedPrecondition, "member %q was not removed: a majority of the remaining voters must be running and hold every mirror; check `realmlog status`", name)
	}
	return node.RemoveMember(ctx, name)
}

// promoteLearners, on the leader, makes each learner a voter once it holds every mirror.
func (s *Shipper) promoteLearners(ctx context.Context) {
	node := s.store.Consensus()
	var learners []api.Member
	hasLearners := func() bool {
		status := node.Status()
		learners = slices.DeleteFunc(slices.Clone(status.Members), func(member api.Member) bool { return !member.Learner })
		return status.State == api.StateLeader && status.Confirmed && len(learners) > 0
	}
	for s.viewChanged.WaitUntil(ctx, hasLearners) == nil {
		origins := replica.ListOrigins(s.store)
		if notify.Sleep(ctx, promotionInterval) != nil {
			return
		}
		for _, learner := range learners {
			report := s.view.Load().FindReport(learner.Name)
			if report == nil || !report.HasQuorum || report.BootEpoch < node.Status().Epochs[learner.Name] || !report.Holds(origins) {
				continue
			}
			if err := node.PromoteLearner(ctx, learner.Name); err != nil {
				slog.Info("learner was not promoted; retrying", "learner", learner.Name, "error", err)
			}
		}
	}
}
