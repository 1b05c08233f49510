package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/hoststall"
)

// StallMonitor has the evidence with which a test may excuse a timeout or an election.
type StallMonitor struct {
	t       testing.TB
	monitor *hoststall.Monitor
	origin  time.Time
}

// StartStallMonitor samples the host until Stop.
func StartStallMonitor(t testing.TB) *StallMonitor {
	t.Helper()
	origin := time.Now()
	monitor, err := hoststall.StartWithSteal("", origin)
	require.NoError(t, err)
	return &StallMonitor{t: t, monitor: monitor, origin: origin}
}

// HasStalledSince reports whether the host has stalled for long enough to cause a timeout since start.
func (m *StallMonitor) HasStalledSince(start time.Time) bool {
	return m.monitor.ListStalls().CanCauseTimeout(start.Sub(m.origin), time.Since(m.origin))
}

// Stop ends the sampling.
func (m *StallMonitor) Stop() {
	m.t.Helper()
	require.NoError(m.t, m.monitor.Stop())
}
