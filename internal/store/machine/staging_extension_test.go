package machine_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/backup/backuptest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// continuePoint restores the only restore point of r with a backup of survivor, and returns the merged events of the site.
func (r *archivedRealm) continuePoint(survivor *machinetest.Node) (ids []string) {
	file, err := backuptest.TakeBackup(survivor.View(), api.BackupRequest{})
	require.NoError(r.t, err)
	return r.continuePointWithFile(file)
}

func (r *archivedRealm) continuePointWithFile(file []byte) (ids []string) {
	t := r.t
	reader, err := backup.NewReader(bytes.NewReader(file))
	require.NoError(t, err)
	points, err := machine.ListRestorePoints(archive.NewReader(t.Context(), archive.ReaderConfig{Store: r.objects, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{})}), "hq")
	require.NoError(t, err)
	r.openNode(vfs.NewMemory())
	staging, err := r.StartStaging(points[0].Manifest)
	require.NoError(t, err)
	require.NoError(t, staging.AddRestorePoint(points[0], runSequentially))
	var longerMirrors []int
	if reader.Manifest.Marks()[2].Position > points[0].Marks()[2].Position {
		longerMirrors = []int{0}
	}
	_, err = staging.AddExtension(reader.Manifest, longerMirrors, reader.ReadBlocks)
	require.NoError(t, err)
	manifest, _, err := staging.Finish("restored", "")
	require.NoError(t, err)
	require.NoError(t, r.Install(t.Context(), manifest.Encode()))
	return listSiteEventIDs(r.Node)
}

func listSiteEventIDs(node *machinetest.Node) (ids []string) {
	for _, event := range node.Replay(api.ReadEventsRequest{Filter: api.Filter{Origins: []string{"site"}}}) {
		ids = append(ids, event.ID)
	}
	return ids
}

func TestSalvageExtendsOnlyTheMirrorsThatItContinues(t *testing.T) {
	for name, testCase := range map[string]struct {
		sharedCount, survivorEnd, expectedCount int
	}{
		"longer":                     {3999, 3000, 3000},
		"shorter":                    {3999, 1100, 1200},
		"conflict in the last block": {1100, 3000, 1200},
		"conflict in a deleted part": {500, 3000, 1200},
	} {
		t.Run(name, func(t *testing.T) {
			r := newArchivedRealm(t)
			r.mirrorAndDelete(1200)
			source := machinetest.NewRealm(t, "site", testCase.sharedCount)
			source.AppendEvents("other", 4000-testCase.sharedCount)
			require.Equal(t, r.site.ReadMark(api.Position(testCase.sharedCount)), source.ReadMark(api.Position(testCase.sharedCount)))
			survivor := machinetest.NewRealm(t, "hq", 0)
			survivor.Mirror(source, api.Position(testCase.survivorEnd))
			require.Equal(t, listSiteEventIDs(r.site)[:testCase.expectedCount], r.continuePoint(survivor))
		})
	}
}

func TestSalvageWithoutRaftStateHasAMirrorWhosePrefixIsOnlyInTheArchive(t *testing.T) {
	r := newArchivedRealm(t)
	r.mirrorAndDelete(1200)
	r.Mirror(r.site, 3000)
	require.NoError(t, (&machine.SalvageStateWriter{Machine: r.Machine}).SaveChanges())
	mirror, err := r.MirrorLog("site")
	require.NoError(t, err)
	_, err = mirror.Sync()
	require.NoError(t, errors.Join(err, r.Close()))
	r.openNode(r.fs)

	r.objects.Intercept = func(_, key string, _ func() error) error { return errors.New("unreachable: " + key) }
	rebuilt, err := r.View().PlanRebuiltBackup()
	require.NoError(t, err)
	require.Equal(t, []string{"site after position 0"}, rebuilt.Omissions)

	r.objects.Intercept = nil
	rebuilt, err = r.View().PlanRebuiltBackup()
	require.NoError(t, err)
	require.Empty(t, rebuilt.Omissions)
	var file bytes.Buffer
	require.NoError(t, backup.Write(&file, backup.Header{Manifest: rebuilt.Manifest}, func(logIndex int, buffer []byte, positions eventlog.Range) ([]byte, api.Position, error) {
		return rebuilt.Logs[logIndex].Export(buffer, positions, eventlog.MaxFetchBytes)
	}))
	require.Equal(t, listSiteEventIDs(r.site)[:3000], r.continuePointWithFile(file.Bytes()))
}
