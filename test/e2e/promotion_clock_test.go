package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// A step of under an hour is accepted after a restart of all nodes, which a role change must not look like.
func TestPromotionKeepsRejectingAStepOfTheSystemClocks(t *testing.T) {
	const step = 50 * time.Minute
	local := startExportFleet(t, harness.Options{Shape: standbyShape})
	local.WaitForMirror(fleet.Standby, "hq")
	local.SetClockOffset("standby-1", step)
	hasPendingStep := func(status api.Status) bool { return time.Duration(status.Clock.SystemOffset) > step/2 }
	local.WaitForStatus("standby-1", hasPendingStep)

	local.promote(fleet.Standby, "--planned")
	local.appendIDs(fleet.Standby, ordersStream, "promoted")
	status := local.FetchStatus("standby-1")
	require.True(t, hasPendingStep(status), "%+v", status.Clock)
	require.Less(t, time.Until(status.Clock.Time), step/2)
}
