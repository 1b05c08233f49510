package store

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func TestPassCostIgnoresStallsAndFollowsALastingIncrease(t *testing.T) {
	var costs passCosts
	require.Zero(t, costs.recordPass(time.Hour))
	require.Equal(t, time.Millisecond, costs.recordPass(time.Millisecond))
	for range passCostWindow - 1 {
		require.Equal(t, time.Millisecond, costs.recordPass(time.Second))
	}
	require.Equal(t, time.Second, costs.recordPass(time.Second))
}

const stalledMeasurementNumber = 3

// stalledMeasurementFS counts the calls of Store.measureLogs, and delays one by so much that a proportional pause would exceed testTimeout.
type stalledMeasurementFS struct {
	vfs.FS
	measurementCount *atomic.Int64
}

func (f stalledMeasurementFS) List(directory string) ([]string, error) {
	if directory == filepath.Join("data", storeDirectory, machine.JournalDirectory, indexedlog.IndexDirectory) && f.measurementCount.Add(1) == stalledMeasurementNumber {
		time.Sleep(2 * testTimeout / measurementPauseFactor)
	}
	return f.FS.List(directory)
}

func TestOneStalledMeasurementDoesNotSuspendRetention(t *testing.T) {
	t.Parallel()
	var measurementCount atomic.Int64
	// The realm has no leader, so only runRetention measures.
	startEmptyRealm(t, func(config *Config) {
		if config.Node == testRealmName+"-1" {
			config.FS = stalledMeasurementFS{FS: config.FS, measurementCount: &measurementCount}
			config.Retention.MaxBytes = MinRetentionBytes
		}
	})
	waitUntil(t, "a measurement follows the stalled one", func() bool { return measurementCount.Load() > stalledMeasurementNumber })
}
