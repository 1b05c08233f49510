package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

const (
	ownSegmentPattern    = `/segments/.*-hq-1-.*\.events$`
	mirrorSegmentPattern = `/segments/.*-site\.0-1-.*\.events$`
	mirrorPiecePattern   = `/temporary/.*-site\.0-.*\.events$`
)

// archivedRealm is a realm of three nodes with an archive, and a mirror of site.
type archivedRealm struct {
	*testRealm
	objects *objectstoretest.Memory
	site    *machinetest.Node
}

func useArchive(objects *objectstoretest.Memory) func(*Config) {
	return func(config *Config) {
		config.Archive = ArchiveConfig{URL: "memory://", Store: objects, Interval: 50 * time.Millisecond}
		config.Resources.SegmentBytes = 1
	}
}

func startArchivedRealm(t *testing.T) *archivedRealm {
	t.Parallel()
	r := &archivedRealm{objects: new(objectstoretest.Memory), site: machinetest.NewRealm(t, "site", 1500)}
	r.testRealm = startNodes(t, 3, useArchive(r.objects))
	mirrorOrigin(r.site, r.nodes...)
	r.nodes[0].appendBatches("event", 15)
	r.waitUntilEqual()
	r.waitUntilArchived(r.nodes[0])
	return r
}

func (r *archivedRealm) waitUntilArchived(node *testNode) {
	waitUntil(r.t, "the archive has every event", func() bool {
		view := node.machine.View()
		origin, _ := view.Origin("site")
		history, _ := view.ReadOwnHistory()
		own := view.ArchivedLog("hq")
		return own.Mark.Position == view.Position() && own.Lineage.HistoryID() == history && view.ArchivedLog("site.0").Mark == origin.Watermark
	})
}

func (r *testRealm) shutDownAll() {
	for _, node := range r.nodes {
		require.NoError(r.t, node.shutDown())
	}
}

func (r *archivedRealm) findKeys(pattern string) (keys []string) {
	for object, err := range r.objects.List(r.t.Context(), "", "") {
		require.NoError(r.t, err)
		if regexp.MustCompile(pattern).MatchString(object.Key) {
			keys = append(keys, object.Key)
		}
	}
	require.NotEmpty(r.t, keys, pattern)
	return keys
}

func (r *archivedRealm) deleteObjects(pattern string) {
	require.NoError(r.t, r.objects.Delete(r.t.Context(), r.findKeys(pattern)...))
}

func (r *archivedRealm) damageObjects(pattern string) {
	for _, key := range r.findKeys(pattern) {
		content, err := r.objects.Read(r.t.Context(), key)
		require.NoError(r.t, err)
		content = bytes.Clone(content)
		content[200] ^= 1
		require.NoError(r.t, r.objects.Replace(r.t.Context(), key, content))
	}
}

// recoverRealm restarts the nodes whenever they leave their Raft group, and repeats the request until it completes or is refused.
func (r *testRealm) recoverRealm(request api.RecoverRequest, search CopySearchFunc) (api.Recovery, error) {
	for {
		for _, node := range r.nodes {
			node.SetCopySearch(search)
		}
		recovery, err := retryCall(r.t, func(ctx context.Context) (api.Recovery, error) { return r.nodes[0].Recover(ctx, request) })
		if err != nil || recovery.IsComplete {
			return recovery, err
		}
		losePower(r.t, r.nodes, search)
	}
}

// keepOnlySurvivor starts the stopped nodes, all but the first with an empty disk.
func (r *testRealm) keepOnlySurvivor() {
	for index, node := range r.nodes {
		if index > 0 {
			node.disk = vfs.NewMemory()
		}
		node.start()
	}
}

func listIDs(events []api.Event) (ids []string) {
	for _, event := range events {
		ids = append(ids, event.ID)
	}
	return ids
}

// requirePrefix checks that the merged order starts with expected.
func (n *testNode) requirePrefix(expected []api.Event) {
	actual := n.replay(api.ReadEventsRequest{})
	require.Equal(n.realm.t, listIDs(expected), listIDs(actual[:min(len(actual), len(expected))]))
}

func TestRecoveryContinuesTheLogsOfASurvivorThatIsBehindADamagedArchive(t *testing.T) {
	r := startArchivedRealm(t)
	require.NoError(t, r.nodes[0].shutDown())
	r.site.AppendEvents("late", 5)
	r.nodes[1].appendEvent("hq/orders", "late")
	mirrorOrigin(r.site, r.nodes[1:]...)
	r.waitUntilArchived(r.nodes[1])
	expected := r.nodes[1].replay(api.ReadEventsRequest{})
	r.shutDownAll()
	r.damageObjects(ownSegmentPattern)
	r.damageObjects(mirrorSegmentPattern)

	r.keepOnlySurvivor()
	_, err := r.recoverRealm(api.RecoverRequest{}, findNoCopies)
	require.NoError(t, err)
	r.nodes[0].requirePrefix(expected)
}

func TestRestoreTakesFromTheBackupWhatALongerArchiveHasLost(t *testing.T) {
	for name, lose := range map[string]func(*archivedRealm){
		"missing segment": func(r *archivedRealm) { r.deleteObjects(mirrorSegmentPattern) },
		"damaged segment": func(r *archivedRealm) { r.damageObjects(mirrorSegmentPattern) },
		"missing piece":   func(r *archivedRealm) { r.deleteObjects(mirrorPiecePattern) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startArchivedRealm(t)
			data := r.nodes[0].takeBackup(api.BackupRequest{})
			r.nodes[0].appendEvent("hq/orders", "late")
			r.waitUntilArchived(r.nodes[0])
			expected := r.nodes[0].replay(api.ReadEventsRequest{})
			r.shutDownAll()
			lose(r)

			target := startEmptyNodes(t, 1, useArchive(r.objects)).nodes[0]
			_, err := target.restoreBackup(data)
			require.NoError(t, err)
			target.requirePrefix(expected)
		})
	}
}

func TestRestoreRefusesAnIncompleteArchiveUntilTheLossIsAccepted(t *testing.T) {
	r := startArchivedRealm(t)
	own := r.nodes[0].replay(api.ReadEventsRequest{Realm: "hq"})
	r.shutDownAll()
	r.deleteObjects(mirrorPiecePattern)

	target := startEmptyNodes(t, 1, useArchive(r.objects)).nodes[0]
	request := api.RestoreRequest{FromArchive: api.CurrentHistory, DryRun: true}
	_, err := target.restoreWithRetries(t.Context(), request, nil, findNoCopies)
	require.ErrorContains(t, err, "--ignore-copies site")
	request.DryRun, request.IgnoreCopies = false, []string{"site"}
	incarnation, err := target.restoreWithRetries(t.Context(), request, nil, findNoCopies)
	require.NoError(t, err)
	require.Equal(t, "site", incarnation.Omitted[0].Name)
	target.requirePrefix(own)
	require.Len(t, target.replay(api.ReadEventsRequest{Realm: "site"}), int(incarnation.Logs[1].Position))

	// The site resends the rest, and the new history is archived.
	mirrorOrigin(r.site, target)
	require.Len(t, target.replay(api.ReadEventsRequest{}), len(own)+1+1501)
	r.waitUntilArchived(target)
	report, err := target.Verify(t.Context())
	require.NoError(t, err)
	require.Empty(t, report.Problems)
}

func TestVerifyReportsASegmentThatARestoredRealmLacks(t *testing.T) {
	r := startArchivedRealm(t)
	r.shutDownAll()
	r.deleteObjects(mirrorSegmentPattern)
	// The new history gets no restore point.
	r.objects.Intercept = func(operation, key string, run func() error) error {
		if regexp.MustCompile(`/manifests/\d+$`).MatchString(key) && operation == "create" {
			return errors.New("read-only")
		}
		return run()
	}

	target := startEmptyNodes(t, 1, useArchive(r.objects)).nodes[0]
	request := api.RestoreRequest{FromArchive: api.CurrentHistory}
	_, err := target.restoreWithRetries(t.Context(), request, nil, findNoCopies)
	require.ErrorContains(t, err, "--ignore-copies site")
	request.IgnoreCopies = []string{"site"}
	_, err = target.restoreWithRetries(t.Context(), request, nil, findNoCopies)
	require.NoError(t, err)
	target.appendEvent("hq/orders", "new")
	report, err := target.Verify(t.Context())
	require.NoError(t, err)
	require.Regexp(t, `archive: .*site\.0`, fmt.Sprint(report.Problems))
}

func TestRestoreRefusesNodesWithoutTheArchiveOfTheBackup(t *testing.T) {
	r := startArchivedRealm(t)
	data := r.nodes[0].takeBackup(api.BackupRequest{})
	r.shutDownAll()
	other := &archivedRealm{objects: new(objectstoretest.Memory)}
	other.testRealm = startNodes(t, 1, useArchive(other.objects))
	other.waitUntilArchived(other.nodes[0])
	other.shutDownAll()

	for _, configure := range []func(*Config){nil, useArchive(other.objects)} {
		target := startEmptyNodes(t, 1, configure).nodes[0]
		_, err := target.restoreBackup(data)
		require.ErrorContains(t, err, "--ignore-archive")
		_, err = target.restoreWithRetries(t.Context(), api.RestoreRequest{IgnoreArchive: true}, data, findNoCopies)
		require.NoError(t, err)
	}
}

func TestRecoveryUsesTheChosenHistoryOfTheArchive(t *testing.T) {
	r := startArchivedRealm(t)
	rehearsal := startEmptyNodes(t, 1, useArchive(r.objects)).nodes[0]
	_, err := rehearsal.restoreWithRetries(t.Context(), api.RestoreRequest{FromArchive: api.CurrentHistory}, nil, findNoCopies)
	require.NoError(t, err)
	rehearsal.appendEvent("hq/orders", "rehearsed")
	r.waitUntilArchived(rehearsal)
	require.NoError(t, errors.Join(rehearsal.shutDown(), r.nodes[0].shutDown()))
	history := r.nodes[1].appendEvent("hq/orders", "late").History
	r.waitUntilArchived(r.nodes[1])
	expected := r.nodes[1].replay(api.ReadEventsRequest{})
	r.shutDownAll()

	r.keepOnlySurvivor()
	_, err = r.recoverRealm(api.RecoverRequest{}, findNoCopies)
	require.ErrorContains(t, err, "--history")
	_, err = r.recoverRealm(api.RecoverRequest{ArchiveHistory: history}, findNoCopies)
	require.NoError(t, err)
	r.nodes[0].requirePrefix(expected)
}

func TestNewLeaderReportsTheAgeOfEventsThatAreNotArchived(t *testing.T) {
	t.Parallel()
	objects := &objectstoretest.Memory{Intercept: func(string, string, func() error) error { return errors.New("unreachable") }}
	node := startNodes(t, 1, useArchive(objects)).nodes[0]
	node.appendEvent("hq/orders", "first")
	appendedAt := time.Now()
	node.restart(func() {})
	waitUntil(t, "the node archives", func() bool { return node.archiver.Load() != nil })
	// The archiver starts at a tick, so the term's own age is less.
	minSeconds := time.Since(appendedAt).Seconds()
	var status api.StorageStatus
	node.addArchiveStatus(node.machine.View(), &status)
	const clockToleranceSeconds = 0.002
	require.GreaterOrEqual(t, status.RestorePointAgeSeconds, minSeconds-clockToleranceSeconds)
	require.GreaterOrEqual(t, status.MirrorsArchiveAgeSeconds, minSeconds-clockToleranceSeconds)
}

func TestArchiveClockContinuesFromTheAgeThatAnotherLeaderHasCommitted(t *testing.T) {
	const uptime = 1000 * time.Hour
	follower, leader := archiveClock{origin: time.Now().Add(-uptime)}, archiveClock{origin: time.Now().Add(-uptime)}
	require.GreaterOrEqual(t, follower.readAge(0), uptime)
	require.Less(t, follower.readAge(time.Second), uptime/2)
	leader.recordProposal(time.Second)
	require.GreaterOrEqual(t, leader.readAge(time.Second), uptime)
}
