package consumergroup

import (
	"context"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

func (m *Member) shouldRetry(err error) bool {
	return m.options.Wait && (api.IsTransient(err) || api.CodeOf(err) == api.CodeOutcomeUnknown || api.CodeOf(err) == api.CodeDiskFull)
}

func (m *Member) reportContinuously() {
	for {
		interval := m.group.state.pollInterval()
		if m.group.state.mayGainShards(m.id) {
			interval = max(retryInterval, interval/4)
		}
		select {
		case <-m.reportNeeded:
		case <-notify.AfterTick(interval):
		case <-m.lifetime.Done():
			return
		}
		for err := m.sendReport(m.lifetime); err != nil; err = m.sendReport(m.lifetime) {
			if !m.shouldRetry(err) {
				m.cancelLifetime(err)
			}
			if notify.Sleep(m.lifetime, retryInterval) != nil {
				return
			}
		}
	}
}

func (m *Member) sendReport(ctx context.Context) error {
	if err := m.group.loadState(ctx); err != nil {
		return err
	}
	sent, markSaved := m.buildReport()
	if err := m.group.submitReport(ctx, sent); err != nil {
		return err
	}
	if sent.isDrained && !m.group.state.hasMember(m.id) {
		if err := m.group.updateState(ctx, m.rejoinGroup); err != nil {
			return err
		}
	}
	m.updateSession(func() {
		markSaved()
		m.adoptState(sent.isDrained)
	})
	m.changed.Broadcast()
	return m.group.detectFailures(ctx, m.id)
}

// rejoinGroup repeats the checks of a join, because a reset may have passed a loss since the first one.
func (m *Member) rejoinGroup(next *state) error {
	if err := m.group.requireProgress(&m.options); err != nil {
		return err
	}
	return m.group.admitMember(next, m.id, m.options.GroupSettings)
}

// buildReport also returns the function that records, under the mutex, that the group has the report.
func (m *Member) buildReport() (_ report, markSaved func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.session
	acknowledged, skipCount, hasLoadedTokens := current.acknowledged, current.skipCount, current.loadedTokens != nil
	built := report{
		id: m.id, progress: progress{version: current.state.version, loadedTokens: current.loadedTokens},
		isDrained: current.ctx.Err() != nil && current.isAcknowledged(), needsLease: current.isAwaitingLease || !current.isAcknowledged(),
	}
	if acknowledged.Cursor != current.saved {
		built.progress.token = current.tracker.EncodeThrough(acknowledged.Cursor, acknowledged.History, acknowledged.Position)
	}
	if current.isAcknowledged() && (acknowledged.Cursor != current.saved || skipCount-current.savedSkipCount >= maxUnsavedSkips) {
		built.progress.token = current.lastToken
	} else {
		skipCount = current.savedSkipCount
	}
	if current.isAcknowledged() {
		built.progress.scanned = current.lastToken
	}
	return built, func() {
		current.saved, current.savedSkipCount = acknowledged.Cursor, skipCount
		if hasLoadedTokens {
			current.loadedTokens = nil
		}
	}
}

// adoptState derives the lease and the session from the group's state. The caller holds the mutex.
func (m *Member) adoptState(isDrained bool) {
	loaded := &m.group.state
	m.leaseExpiry = time.Time{}
	if own, isMember := loaded.members[m.id]; isMember {
		// One renewal interval allows for the difference between two members' readings of the realm clock.
		m.leaseExpiry = time.Now().Add(loaded.leaseTimeout() - loaded.renewalInterval() - m.group.statusDelay - m.group.readClock().Sub(own.RenewedAt).Abs())
	}
	// A member that does not wait ends only in a session that began with all its shards.
	hasSettled := !m.options.Wait && m.session.state.mayGainShards(m.id) && !loaded.mayGainShards(m.id)
	if isDrained {
		m.startSession()
	} else if hasSettled || !loaded.continuesShards(&m.session.state, m.id) {
		m.session.stop()
	}
}

func (m *Member) startSession() {
	m.session = &session{state: m.group.state.clone()}
	m.session.ctx, m.session.stop = context.WithCancel(m.lifetime)
}
