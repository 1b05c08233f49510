package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestLatestPointIsContinuedIfAnAbandonedOneEndsBeyondTheBufferLimit(t *testing.T) {
	t.Parallel()
	current, abandoned := machinetest.NewRealm(t, "hq", 3000), machinetest.NewRealm(t, "hq", 0)
	abandoned.AppendEvents("abandoned", 3000)
	points := []machine.RestorePoint{
		{Manifest: machine.NewManifest("hq", abandoned.ReadMark(2900), machinetest.StartTime)},
		{Manifest: machine.NewManifest("hq", current.ReadMark(10), machinetest.StartTime.Add(time.Hour))},
	}
	for _, maxBufferedBytes := range []int{1, maxBufferedBackupBytes} {
		var readEnd api.Position
		continued, buffered := findContinuedPoint(points, maxBufferedBytes, func() (backupBlock, bool) {
			raw, last, err := current.OwnLog().Export(nil, eventlog.Range{First: readEnd + 1, Last: current.View().Position()}, 1)
			require.NoError(t, err)
			header, err := eventlog.ParseHeader(raw)
			require.NoError(t, err)
			readEnd = last
			return backupBlock{raw: raw, header: header}, true
		})
		require.NotEmpty(t, buffered)
		require.Equal(t, points[1].OwnMark, continued.OwnMark)
		require.Zero(t, buffered[0].header.Previous.Position)
		require.Equal(t, readEnd, buffered[len(buffered)-1].header.End.Position)
	}
}
