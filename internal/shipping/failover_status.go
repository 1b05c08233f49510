package shipping

import (
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

// lagMeter guards the lag of a standby.
type lagMeter struct {
	mutex sync.Mutex
	plan.StandbyLag
}

// sampleLag requires a standby.
func (s *Shipper) sampleLag(now time.Time) {
	var offers []plan.Offer
	if connected, found := s.view.Load().FindConnectedLink(s.policy.Failover.Primary); found && !connected.Degraded {
		offers = connected.Offers
	}
	s.lag.mutex.Lock()
	defer s.lag.mutex.Unlock()
	s.lag.Step(now, offers, s.readUsableEnd)
}

// readUsableEnd returns the watermark of origin, or 0 if the mirror has another history than its source.
func (s *Shipper) readUsableEnd(origin string) api.Position {
	if stored := replica.ReadOrigin(s.store, origin); stored.Fork == "" {
		return stored.Watermark.Position
	}
	return 0
}

// DescribeFailover returns nil unless the realm is a standby, expects one, or is fenced by one.
func (s *Shipper) DescribeFailover() *api.FailoverStatus {
	if !s.policy.IsStandby() && !s.policy.ExpectsStandby() && (!s.policy.HasStandby() || !s.store.IsSuperseded()) {
		return nil
	}
	status := &api.FailoverStatus{IsStandby: s.policy.IsStandby(), IsFenced: s.store.IsSuperseded()}
	if status.OtherRealm = s.policy.Failover.Standby; status.IsStandby {
		status.OtherRealm = s.policy.Failover.Primary
	}
	_, status.IsLinked = s.view.Load().FindConnectedLink(s.findOtherRealm())
	if lost, found := s.store.View().FindSupersededRange(); found {
		status.Lost = append(status.Lost, lost)
	}
	if status.IsStandby {
		status.Lost = slices.DeleteFunc(s.store.ListAbandonedRanges(), func(lost api.LostRange) bool { return lost.Realm != s.policy.Failover.Primary })
		s.lag.mutex.Lock()
		defer s.lag.mutex.Unlock()
		status.LagSeconds, status.LagEvents = time.Since(s.lag.CoveredAt).Round(time.Millisecond).Seconds(), s.lag.EventCount
	}
	return status
}
