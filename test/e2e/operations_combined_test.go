package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// listCombinedOperations returns those in which a second fault or change precedes the recovery from the first.
func (f *operatedFleet) listCombinedOperations() map[string]func() {
	operations := map[string]func(){
		"hq-fork":          f.resolveForkOfHeadquarters,
		"damage-last-copy": f.damageNodeBesideAbsentOnes,
		"export-while-cut": f.interruptExportWhileCutOff,
		"site-rollback":    f.rollBackSite,
		"site-twice": func() {
			site := f.drawSite()
			f.restoreRealm(site, f.formatMirrorFlag())
			f.restoreRealm(site, f.formatMirrorFlag())
		},
		"hq-from-own-file":  f.restoreHeadquartersFromOwnLog,
		"retire":            f.restoreBesideRetiredSite,
		"site-and-hq-files": f.restoreSiteAndHeadquartersFromFiles,
	}
	if f.url != "" {
		operations["hq-twice"] = func() { f.restoreFromArchive(fleet.HQ); f.restoreRealm(fleet.HQ, f.listArchiveArguments()...) }
		operations["site-and-hq-from-archive"] = f.restoreSiteAndHeadquartersFromArchive
		operations["new-archive"] = f.restoreWithEmptyArchive
	}
	return operations
}

// appendLostEvents appends events that are outside the model, and waits until the mirroring realms have them.
func (f *operatedFleet) appendLostEvents(origin string, mirroring ...string) {
	writer := newRecordingWriter(f.t, f.Fleet, origin)
	writer.newEvent = newIncompressibleEvent
	writer.appendEvents(1 + f.random.IntN(300))
	for _, realm := range mirroring {
		f.WaitForMirror(realm, origin)
	}
}

func (f *operatedFleet) resolveFork(realm, origin, archiveName string) {
	operator := f.NewClient(realm)
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		_, err := operator.ResolveFork(ctx, api.ResolveForkRequest{Realm: origin, DryRun: true})
		return err
	})
	f.requireSuccess(realm, "fork", "resolve", origin, "--archive", archiveName, "--yes")
}

func (f *operatedFleet) resolveForkOfHeadquarters() {
	path, archiveName := f.createBackup(fleet.HQ), f.allocateArchiveName()
	f.appendLostEvents(fleet.HQ, placedSite, "site-02")
	f.restoreRealm(fleet.HQ, path, "--ignore-copies", "*")
	f.hasAbandonedHistory = true
	for _, site := range f.Sites() {
		f.resolveFork(site.Name, fleet.HQ, archiveName)
	}
}

func (f *operatedFleet) rollBackSite() {
	names, archiveName := f.ListNodeNames(placedSite), f.allocateArchiveName()
	f.Stop(names...)
	var copies []string
	for _, name := range names {
		copies = append(copies, f.CopyData(name))
	}
	f.Restart(names...)
	f.appendLostEvents(placedSite, fleet.HQ, "site-02")
	f.Kill(names...)
	for index, name := range names {
		f.ReplaceData(name, copies[index])
	}
	f.RestartAndAdopt(names...)
	f.appendLostEvents(placedSite)
	f.appendEvents(placedSite, 400)
	// The lineages tell no shared prefix, so both mirrors start again.
	f.setRestoredRealms(fleet.HQ, "site-02")
	f.resolveFork(fleet.HQ, placedSite, archiveName)
	f.resolveFork("site-02", placedSite, archiveName)
}

// damageNodeBesideAbsentOnes returns the absent nodes only after the damaged one has started.
func (f *operatedFleet) damageNodeBesideAbsentOnes() {
	nodes := slices.Clone(f.Realm(fleet.HQ).Nodes)
	f.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	absent := []string{nodes[1].Name}
	if len(nodes) == 5 || nodes[1].IsStorage || nodes[2].IsStorage {
		absent = append(absent, nodes[2].Name)
	}
	f.Kill(absent...)
	f.extendModel()
	f.Kill(nodes[0].Name)
	paths, err := harness.ListFiles(nodes[0].DataDirectory)
	require.NoError(f.t, err)
	damageFile := traffic.ChooseItem[harness.FileDamage](f.random, harness.FlipBits, harness.TruncateFile, harness.DeleteFile)
	for _, path := range paths {
		if strings.HasPrefix(path, "store/") && f.random.IntN(4) == 0 {
			require.NoError(f.t, damageFile(f.random, filepath.Join(nodes[0].DataDirectory, path)))
		}
	}
	f.Restart(nodes[0].Name)
	f.FetchStatus(nodes[0].Name)
	f.Restart(absent...)
	harness.WaitUntil(f.t, func(ctx context.Context) error { return harness.WaitUntilIntact(ctx, nodes[0]) })
}

func (f *operatedFleet) restartWithExports(prefixes ...string) {
	for _, name := range f.ListNodeNames(fleet.HQ) {
		f.EditConfig(func(config *node.Config) {
			config.Exports = api.PrefixRules{{Realms: []string{"site-*"}, Prefixes: prefixes}}
		}, name)
		f.Restart(name)
		f.WaitForReady(name)
	}
}

// interruptExportWhileCutOff makes the sites receive events late.
func (f *operatedFleet) interruptExportWhileCutOff() {
	if f.exportedPrefix == "hq/" {
		return
	}
	f.Cut(placedSite, "site-02")
	f.restartWithExports("hq/other/")
	model := f.appendToAllRealms()
	f.restartWithExports(f.exportedPrefix)
	f.hasLateEvents.Store(true)
	f.exportPositions.Store(&map[string]api.Position{placedSite: f.waitForExport(placedSite), "site-02": f.waitForExport("site-02")})
	f.Heal(placedSite, "site-02")
	f.publishModel(model)
	f.exportPositions.Store(nil)
}

// waitForExport returns the position at which headquarters has last exported exportedPrefix to site.
func (f *operatedFleet) waitForExport(site string) (position api.Position) {
	reader := f.NewClient(fleet.HQ)
	request := api.ReadEventsRequest{Realm: fleet.HQ, Filter: api.Filter{StreamPrefix: "hq/$exports/" + site + "/"}, Backward: true, Limit: 1}
	harness.WaitUntil(f.t, func(context.Context) error {
		selection := requireAnswer(f.t, reader.ReadEvents, request).Events[0]
		if !strings.Contains(string(selection.Data), f.exportedPrefix) {
			return fmt.Errorf("realm %s has the selection %s", site, selection.Data)
		}
		position = selection.Position
		return nil
	})
	return position
}

// mayLackExport reports whether the mirror at member ends before the position at which an interrupted export resumes.
func (f *operatedFleet) mayLackExport(ctx context.Context, member *fleet.Node) bool {
	positions := f.exportPositions.Load()
	if positions == nil {
		return false
	}
	status, err := member.FetchStatus(ctx)
	return err == nil && fleet.FindReadablePosition(status, fleet.HQ) < (*positions)[status.Realm]
}

// restoreHeadquartersFromOwnLog loses the archives of forks.
func (f *operatedFleet) restoreHeadquartersFromOwnLog() {
	if f.url != "" {
		return
	}
	path := filepath.Join(f.t.TempDir(), "own.backup")
	f.requireSuccess(fleet.HQ, "backup", "--realm", fleet.HQ, path)
	f.restoreRealm(fleet.HQ, path)
	clear(f.forkArchives)
}

func (f *operatedFleet) restoreBesideRetiredSite() {
	f.Cut(placedSite)
	f.requireSuccess(fleet.HQ, "retire", placedSite)
	model := *f.model.Load()
	if f.url == "" {
		f.restoreRealm(fleet.HQ, f.createBackup(fleet.HQ))
	} else {
		f.restoreFromArchive(fleet.HQ)
	}
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		return model.checkReplay(ctx, f.random, f.NewClient(fleet.HQ), placedSite, false)
	})
	f.Heal(placedSite)
	if f.random.IntN(2) == 0 {
		f.requireSuccess(fleet.HQ, "retire", placedSite, "--undo")
	}
}

func (f *operatedFleet) restoreSiteAndHeadquartersFromFiles() {
	site := f.drawSite()
	paths := map[string]string{site: f.createBackup(site)}
	f.WaitForMirror(fleet.HQ, site)
	paths[fleet.HQ] = f.createBackup(fleet.HQ)
	f.restoreInRandomOrder(site, func(realm string) []string { return []string{paths[realm]} })
}

func (f *operatedFleet) restoreSiteAndHeadquartersFromArchive() {
	f.waitUntilModelIsArchived()
	f.restoreInRandomOrder(f.drawSite(), func(string) []string { return f.listArchiveArguments() })
}

func (f *operatedFleet) restoreInRandomOrder(site string, listArguments func(realm string) []string) {
	realms := traffic.ChooseItem(f.random, []string{site, fleet.HQ}, []string{fleet.HQ, site})
	f.setRestoredRealms(realms...)
	f.Wipe(slices.Concat(f.ListNodeNames(site), f.ListNodeNames(fleet.HQ))...)
	for _, realm := range realms {
		f.restoreRealm(realm, listArguments(realm)...)
	}
}

// restoreWithEmptyArchive loses the archive together with headquarters, whose full backup has the deleted events.
func (f *operatedFleet) restoreWithEmptyArchive() {
	path := f.createBackup(fleet.HQ)
	f.Kill(f.ListNodeNames(fleet.HQ)...)
	f.unmountArchive()
	f.declareNewArchive()
	f.restoreRealm(fleet.HQ, path)
}
