package machine_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/backup/backuptest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

var siteNames = []string{"east", "west"}

// resumeRun is headquarters and two sites, whose logs are replaced at random while readers follow headquarters.
type resumeRun struct {
	test  *testing.T
	nodes map[string]*machinetest.Node
	// branches ends with the current log of each realm.
	branches map[string][]machinetest.Branch
	backups  map[string][][]byte
	readers  []*machinetest.Reader
	// heldEvents have versions that an application has read at headquarters, with the history of their page.
	heldEvents []api.Event
	lastID     int
	// hasRollbacks replaces all restores, because only a fork between the two can tell a rolled-back history from its predecessor.
	hasRollbacks bool
}

func TestReadersNeverJoinTwoHistories(t *testing.T) {
	rapid.Check(t, func(draws *rapid.T) {
		r := &resumeRun{
			test: t, nodes: map[string]*machinetest.Node{}, branches: map[string][]machinetest.Branch{}, backups: map[string][][]byte{},
			hasRollbacks: rapid.Bool().Draw(draws, "rollbacks"),
		}
		for _, realm := range append(slices.Clone(siteNames), ownRealm) {
			r.initRealm(draws, realm)
		}
		r.readers = machinetest.NewReaders("east", 7, func(origin string) []machinetest.Branch { return r.branches[origin] })
		draws.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) { r.appendEvents(r.drawRealm(t), rapid.IntRange(1, 15).Draw(t, "events")) },
			"mirror": func(t *rapid.T) {
				r.mirrorSite(t, drawItem(t, "site", "east", "east", "west"), drawItem[api.Position](t, "events", 1000, 1000, 3, 0))
			},
			"backup": r.takeBackup, "replace": r.replaceLog, "read": r.readPages, "version": r.checkVersions,
		})
		r.requireConvergence(draws)
	})
}

func (r *resumeRun) generateID() string {
	r.lastID++
	return fmt.Sprint("id", r.lastID)
}

func (r *resumeRun) drawRealm(t *rapid.T) string {
	return drawItem(t, "realm", "east", ownRealm, "east", "west")
}

func (r *resumeRun) initRealm(t *rapid.T, realm string) {
	node := machinetest.Open(t, machine.Config{Realm: realm})
	node.RealmID = r.generateID()
	r.adoptNode(node)
}

func (r *resumeRun) adoptNode(node *machinetest.Node) {
	node.DeclareOrigin("east")
	r.nodes[node.Realm], r.branches[node.Realm] = node, append(r.branches[node.Realm], nil)
	r.appendEvents(node.Realm, 2)
}

func (r *resumeRun) appendEvents(realm string, count int) {
	r.nodes[realm].AppendEvents(r.generateID(), count)
	r.branches[realm][len(r.branches[realm])-1] = r.nodes[realm].Replay(api.ReadEventsRequest{Realm: realm})
}

func (r *resumeRun) takeBackup(t *rapid.T) {
	realm := r.drawRealm(t)
	file, err := backuptest.TakeBackup(r.nodes[realm].View(), api.BackupRequest{Realm: drawItem(t, "log", "", "", realm)})
	require.NoError(t, err)
	r.backups[realm] = append(r.backups[realm], file)
}

func (r *resumeRun) replaceLog(t *rapid.T) {
	realm := r.drawRealm(t)
	previous, node := r.nodes[realm], machinetest.Open(t, machine.Config{Realm: realm})
	switch {
	case realm == ownRealm && (r.hasRollbacks || len(r.backups[realm]) == 0):
	case r.hasRollbacks && drawItem(t, "roll back", true, true, false):
		node.Entries = slices.Clone(previous.Entries[:rapid.IntRange(1, len(previous.Entries)).Draw(t, "entries")])
		require.NoError(t, node.Apply(node.Entries))
		r.adoptNode(node)
	case !r.hasRollbacks && len(r.backups[realm]) > 0:
		manifest, err := backuptest.StageBackup(node.Machine, r.backups[realm][rapid.IntRange(0, len(r.backups[realm])-1).Draw(t, "backup")], r.generateID(), "")
		require.NoError(t, err)
		require.NoError(t, node.Install(r.test.Context(), manifest))
		r.adoptNode(node)
	default:
		r.initRealm(t, realm)
	}
	for _, reader := range r.readers {
		if r.nodes[ownRealm] == node {
			reader.NoteRestore()
		}
	}
}

// mirrorSite resolves a fork if there is one, and then mirrors up to eventCount more events.
func (r *resumeRun) mirrorSite(t *rapid.T, name string, eventCount api.Position) {
	hq, site := r.nodes[ownRealm], r.nodes[name]
	log, origin, err := hq.ReconcileMirror(name)
	require.NoError(t, err)
	end := min(site.View().Position(), origin.Watermark.Position+eventCount)
	err = machinetest.CopyLog(site.OwnLog().EventLog(), log, end)
	if _, isFork := errors.AsType[*transfer.ForkError](err); isFork {
		hq.Commit(machine.EncodeFork(name, origin.Generation, "conflict", readLineage(r.test, site)))
		command, _, err := hq.View().PlanForkResolution(name, "")
		require.NoError(t, err)
		require.NoError(t, hq.Commit(command)[0].Err)
		r.mirrorSite(t, name, eventCount)
		return
	}
	require.NoError(t, err)
	if end > origin.Watermark.Position {
		hq.CommitWatermark(site, end)
	}
}

func (r *resumeRun) readPages(t *rapid.T) {
	pageCount := drawItem(t, "pages", 1000, 1, 2)
	for _, reader := range r.readers {
		r.advanceReader(t, reader, pageCount)
	}
}

func (r *resumeRun) advanceReader(t *rapid.T, reader *machinetest.Reader, pageCount int) {
	for range pageCount {
		isAtHead, err := reader.ReadPage(r.nodes[ownRealm].View())
		require.NoError(t, err)
		if isAtHead {
			return
		}
	}
}

// checkVersions holds one more version, and uses each held one in a read at headquarters and in an append at the site.
func (r *resumeRun) checkVersions(t *rapid.T) {
	view, branches := r.nodes[ownRealm].View(), r.branches["east"]
	stream := fmt.Sprint("east/sensor-", rapid.IntRange(0, 3).Draw(t, "stream"))
	if page, err := view.ReadStream(api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1}); err == nil {
		page.Events[0].History = page.History
		r.heldEvents = append(r.heldEvents, page.Events[0])
	}
	mirrored := machinetest.Branch(r.nodes[ownRealm].Replay(api.ReadEventsRequest{Realm: "east"}))
	for _, held := range r.heldEvents {
		page, err := view.ReadStream(api.ReadStreamRequest{Stream: held.Stream, From: new(held.Version + 1), History: held.History})
		require.True(t, len(page.Events) == 0 || mirrored.Contains(held), "the read continued after the lost event %s", held.ID)
		if len(r.branches[ownRealm]) == 1 && len(branches) <= 2 && mirrored.Contains(held) {
			require.NoError(t, err)
		}
		err = r.nodes["east"].View().CheckExpectedHistories([]api.StreamAppend{{Stream: held.Stream, ExpectedVersion: held.Version, ExpectedHistory: held.History}})
		if isKept := branches[len(branches)-1].Contains(held); !r.hasRollbacks && (!isKept || readLineage(r.test, r.nodes["east"]).Contains(held.History)) {
			require.Equal(t, isKept, err == nil, "event %s: %v", held.ID, err)
		}
	}
}

// requireConvergence lets each site pass all its earlier logs, so that no check remains provisional.
func (r *resumeRun) requireConvergence(t *rapid.T) {
	for _, name := range siteNames {
		longest := slices.MaxFunc(r.branches[name], func(a, b machinetest.Branch) int { return len(a) - len(b) })
		r.appendEvents(name, len(longest))
		r.mirrorSite(t, name, r.nodes[name].View().Position())
	}
	for _, reader := range r.readers {
		r.advanceReader(t, reader, 1000)
		for origin, node := range r.nodes {
			require.True(t, reader.HasReceived(origin, node.View().Position()), "realm %s, reader %+v, uses_cursor=%t", origin, reader.Selection, reader.UsesCursor)
		}
	}
}

func TestHistoryThatReturnsAfterTwoForksKeepsItsID(t *testing.T) {
	for _, mirrorsFirstRestore := range []bool{false, true} {
		hq, site := machinetest.NewRealm(t, ownRealm, 0), machinetest.NewRealm(t, "site", 3)
		first := restoreSite(t, site, "first", "")
		site.AppendEvents("returning", 8)
		second := restoreSite(t, site, "second", "")
		hq.Mirror(site, 8)
		for generation, successor := range []*machinetest.Node{first, second} {
			hq.Commit(machine.EncodeFork("site", uint64(generation), "conflict", readLineage(t, successor)))
			command, _, err := hq.View().PlanForkResolution("site", "")
			require.NoError(t, err)
			hq.Commit(command)
			hq.Receive(successor, successor.View().Position())
			if mirrorsFirstRestore || successor == second {
				hq.Mirror(successor, successor.View().Position())
			}
		}
		request := api.ReadEventsRequest{Realm: "site"}
		require.Equal(t, machinetest.UsePositionCursors(second.Replay(request)), machinetest.UsePositionCursors(hq.Replay(request)))
	}
}

type unindexedSink struct{ *indexedlog.Log }

func (s unindexedSink) AppendBlock(raw []byte, verifyChain bool) error {
	return s.AppendUnindexed(raw, verifyChain)
}

// mirrorUnindexed returns headquarters with the log of site, as during a catch-up.
func mirrorUnindexed(t machinetest.T, site *machinetest.Node) (*machinetest.Node, *indexedlog.Log) {
	hq := machinetest.NewRealm(t, ownRealm, 0)
	log, _, err := hq.ReconcileMirror(site.Realm)
	require.NoError(t, err)
	require.NoError(t, machinetest.CopyLog(site.OwnLog().EventLog(), unindexedSink{log}, site.View().Position()))
	hq.CommitWatermark(site, site.View().Position())
	return hq, log
}

func TestReplayFindsARestoreInABacklogWithoutIndexingIt(t *testing.T) {
	site := restoreSite(t, machinetest.NewRealm(t, "site", 2000), "restored", "")
	site.AppendEvents("new", 2000)
	hq, log := mirrorUnindexed(t, site)
	for _, after := range []api.Cursor{3990, 1990} {
		request := api.ReadEventsRequest{Realm: "site", After: after, History: api.CurrentHistory}
		require.True(t, slices.EqualFunc(site.Replay(request), hq.Replay(request), func(a, b api.Event) bool { return a.History == b.History }))
	}
	require.Zero(t, log.IndexEnd())
}

func BenchmarkFirstReadAtTheHeadOfAnUnindexedBacklog(b *testing.B) {
	const eventCount = 200_000
	site := machinetest.Open(b, machine.Config{Realm: "site", Resources: indexedlog.NewResources(indexedlog.ResourceOptions{})})
	site.AppendEvents("event", eventCount)
	for b.Loop() {
		b.StopTimer()
		hq, _ := mirrorUnindexed(b, site)
		b.StartTimer()
		require.Len(b, hq.Replay(api.ReadEventsRequest{Realm: "site", After: eventCount}), 1)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/eventCount, "ns/event")
}
