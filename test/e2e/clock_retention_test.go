package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

func TestNewUUIDIsAcceptedAfterACorrectedClockErrorAndADeletion(t *testing.T) {
	t.Parallel()
	options := harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(), ClockStepDelay: time.Second, ConfigureNode: func(config *node.Config) {
		config.Retention.MaxBytes = store.MinRetentionBytes
	}}
	local := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, options)}, url: options.ArchiveURL}
	appendDatedEvent := func(stream string, offset time.Duration) api.StreamAppend {
		appended, milliseconds := newNumberedAppend(stream, 1), time.Now().Add(offset).UnixMilli()
		appended.Events[0].ID = fmt.Sprintf("%08x-%04x-7000-8000-000000000000", milliseconds>>16, milliseconds&0xffff)
		results, err := local.NewClient("hq").Append(t.Context(), appended)
		require.NoError(t, err)
		require.False(t, results[0].Duplicate)
		return appended
	}
	setClock := func(offset time.Duration) {
		local.SetClockOffset("hq-1", offset)
		local.WaitForStatus("hq-1", func(status api.Status) bool { return (time.Until(status.Clock.Time) - offset).Abs() < time.Hour })
	}
	const offset = 30 * 24 * time.Hour
	timely := appendDatedEvent("hq/sensor", 0)
	setClock(offset)
	early := appendDatedEvent("hq/sensor", offset-time.Minute)
	setClock(0)
	local.deleteCurrentEvents("hq")

	appendDatedEvent("hq/sensor", 0)
	local.requireExpiredRetry("hq", timely)
	local.requireExpiredRetry("hq", early)
}
