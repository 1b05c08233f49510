package machine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// BenchmarkRestartAfterFiveYears opens the state of headquarters with 40 mirrors that are archived after five years at 750 events/s.
// The object store is empty, because a restart must need only the key of each catalog.
func BenchmarkRestartAfterFiveYears(b *testing.B) {
	end := event.Mark{Position: 750 * 86_400 * 365 * 5}
	config := machine.Config{FS: new(vfs.OS), Directory: b.TempDir(), Realm: "hq", Archive: archive.NewReader(b.Context(), archive.ReaderConfig{Store: new(objectstoretest.Memory)})}
	node := machinetest.Open(b, config)
	node.Commit()
	const keyLength, tableCount = 120, 0
	catalog := archive.ReadCatalog(bincodec.NewReader(append(bincodec.AppendBytes(event.AppendMark(nil, end), strings.Repeat("k", keyLength)), tableCount)))
	var logs []machine.ArchivedLog
	for number := range 40 {
		name := fmt.Sprint("site-", number)
		node.Mirror(machinetest.NewRealm(b, name, 0), 1)
		origin, _ := node.View().Origin(name)
		logs = append(logs, machine.ArchivedLog{Name: origin.LogName(), Mark: end, Catalog: catalog})
		node.Commit(machine.EncodeWatermarks([]machine.Watermark{{Origin: name, Epoch: origin.Placement.Epoch, Previous: origin.Watermark, Mark: end}}))
		node.Commit(machine.EncodeArchivedLogs(logs), machine.EncodeRelease(origin.LogName(), end))
	}
	manifest := node.SaveCheckpoint()
	require.NoError(b, node.DropReleased())
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, node.Close())
		node = machinetest.Open(b, config)
		require.NoError(b, node.Restore(manifest))
		require.Len(b, node.View().Origins(), len(logs))
		for _, origin := range node.View().Origins() {
			require.Equal(b, end, origin.Placement.Released())
			require.Equal(b, end, node.View().ArchivedLog(origin.LogName()).Catalog.End)
		}
	}
	b.ReportMetric(float64(len(manifest)), "manifest-B")
}
