package e2e

import (
	"context"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

func (f *operatedFleet) listOperations() map[string]func() {
	operations := map[string]func(){
		"wipe":               f.wipeMinority,
		"restart":            f.restartAllNodes,
		"replace":            f.replaceMember,
		"fork":               f.resolveNewFork,
		"verify":             f.verifyAllRealms,
		"hq-from-file":       func() { f.restoreRealm(fleet.HQ, f.createBackup(fleet.HQ)) },
		"site-from-file":     func() { site := f.drawSite(); f.restoreRealm(site, f.createBackup(site)) },
		"site-from-mirror":   func() { f.restoreRealm(f.drawSite(), f.formatMirrorFlag()) },
		"site-from-old-file": func() { f.restoreFromOldFile(f.drawSite()) },
	}
	if f.url != "" || f.exportedPrefix == "hq/" {
		operations["hq-from-old-file"] = func() { f.restoreFromOldFile(fleet.HQ) }
	}
	if f.url != "" {
		operations["hq-from-archive"] = func() { f.restoreFromArchive(fleet.HQ) }
		operations["site-from-archive"] = func() { f.restoreFromArchive(f.drawSite()) }
	}
	maps.Copy(operations, f.listCombinedOperations())
	return operations
}

func (f *operatedFleet) drawSite() string { return traffic.ChooseItem(f.random, f.Sites()...).Name }

func (f *operatedFleet) wipeMinority() {
	nodes := f.Realm(fleet.HQ).Nodes
	order := f.random.Perm(len(nodes))
	first, second := nodes[order[0]], nodes[order[1]]
	names := []string{first.Name}
	if first.IsStorage || second.IsStorage || !nodes[len(nodes)-1].IsStorage {
		names = append(names, second.Name)
	}
	f.Wipe(names...)
	f.extendModel()
	f.Restart(names...)
}

func (f *operatedFleet) restartAllNodes() {
	for _, realm := range f.Realms() {
		f.Kill(f.ListNodeNames(realm.Name)...)
		f.Restart(f.ListNodeNames(realm.Name)...)
	}
}

func (f *operatedFleet) replaceMember() {
	replaced, operator := traffic.ChooseItem(f.random, f.Realm(fleet.HQ).Nodes...), f.NewClient(fleet.HQ)
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		if err := operator.RemoveMember(ctx, replaced.Name); api.CodeOf(err) != api.CodeNotFound {
			return err
		}
		return nil
	})
	f.Wipe(replaced.Name)
	f.extendModel()
	f.Restart(replaced.Name)
	harness.WaitUntil(f.t, func(ctx context.Context) error { return operator.AddMember(ctx, replaced.Member()) })
	f.WaitForStatus(replaced.Name, func(status api.Status) bool {
		return replaced.IsStorage || harness.ContainsMember(status.Members, replaced.Member())
	})
}

func (f *operatedFleet) verifyAllRealms() {
	for _, realm := range f.Realms() {
		f.requireSuccess(realm.Name, "verify")
	}
	if f.url != "" {
		f.requireSuccess(fleet.HQ, "verify", "--archive", f.url)
	}
}

func (f *operatedFleet) restoreRealm(realm string, arguments ...string) {
	f.t.Logf("restore %s", realm)
	f.replaceAllDisks(realm)
	// This waits for the reads in progress, whose next page the restored realm could rightly refuse.
	f.setRestoredRealms(append(slices.Clone(f.restoredRealms), realm)...)
	incarnation := f.runRestore(realm, append(arguments, "--yes")...)
	f.WaitForReady(f.ListNodeNames(realm)...)
	// Headquarters can have written checkpoints and group records after its last restore point.
	for _, offered := range incarnation.Copies {
		if offered.State == api.CopyFiltered {
			f.resolveFork(offered.Realm, realm, f.allocateArchiveName())
		}
	}
	if realm != fleet.HQ || f.url == "" {
		return
	}
	for _, site := range f.Sites() {
		hasAnswered := func(offered api.LogCopy) bool { return offered.Realm == site.Name && offered.State != api.CopyNoAnswer }
		if !slices.ContainsFunc(incarnation.Copies, hasAnswered) {
			f.absentSites = append(f.absentSites, site.Name)
		}
	}
}

// resolveForksOfAbsentSites requires that headquarters has appended events since its restore.
func (f *operatedFleet) resolveForksOfAbsentSites() {
	for _, site := range f.absentSites {
		end := f.FetchStatus(f.WaitForLeader(fleet.HQ).Name).Position
		status := f.WaitForStatus(f.WaitForLeader(site).Name, func(status api.Status) bool {
			mirror := fleet.FindMirrorStatus(status, fleet.HQ)
			return mirror.Fork != "" || mirror.Position >= end && fleet.FindLinkStatus(status, fleet.HQ).Connected
		})
		if fleet.FindMirrorStatus(status, fleet.HQ).Fork != "" {
			f.resolveFork(site, fleet.HQ, f.allocateArchiveName())
		}
	}
	f.absentSites = nil
}

// restoreFromOldFile relies on the archive or on other realms for the later events.
func (f *operatedFleet) restoreFromOldFile(realm string) {
	path := f.createBackup(realm)
	for range 2 {
		f.extendModel()
		f.waitUntilModelIsArchived()
	}
	f.restoreRealm(realm, path)
}

func (f *operatedFleet) restoreFromArchive(realm string) {
	f.waitUntilModelIsArchived()
	f.restoreRealm(realm, f.listArchiveArguments()...)
}

// listArchiveArguments names a history only if the archive may have several of which none continues the others.
func (f *operatedFleet) listArchiveArguments() []string {
	if events := (*f.model.Load())[fleet.HQ]; f.hasAbandonedHistory {
		return []string{"--from-archive", f.url, "--history", events[len(events)-1].History.String()}
	}
	return []string{"--from-archive", f.url}
}

func (f *operatedFleet) waitUntilModelIsArchived() {
	for origin, events := range *f.model.Load() {
		f.WaitForStatus("hq-1", func(status api.Status) bool {
			return f.url == "" || findStoredLog(status, origin).ArchivedPosition >= events[len(events)-1].Position
		})
	}
}

// resolveNewFork makes a site lose events that are outside the model.
func (f *operatedFleet) resolveNewFork() {
	path, archiveName := f.createBackup(placedSite), f.allocateArchiveName()
	f.appendLostEvents(placedSite, fleet.HQ, "site-02")
	f.restoreRealm(placedSite, path, "--ignore-copies", "*")
	f.resolveFork(fleet.HQ, placedSite, archiveName)
	f.resolveFork("site-02", placedSite, archiveName)
	f.forkArchives[archiveName] = f.listEventIDs(archiveName)
}

func (f *operatedFleet) listEventIDs(origin string) (ids []string) {
	reader := f.NewClient(fleet.HQ)
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		ids = nil
		for stored, err := range api.ReplayEvents(ctx, reader, api.ReadEventsRequest{Realm: origin}) {
			if err != nil {
				return err
			}
			ids = append(ids, stored.ID)
		}
		return nil
	})
	return ids
}
