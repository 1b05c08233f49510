package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// CopySearch asks other realms for mirrors of the own log that continue a backup.
type CopySearch struct {
	// Mark is the end of the own log in the backup.
	Mark event.Mark
	// Origins are the realms that the sources have mirrors of. Unless IsFullBackup, there may be others.
	Origins      []string
	IsFullBackup bool
	// Ignored has the patterns of api.RestoreRequest.IgnoreCopies.
	Ignored []string
	// Sink ends at Mark, and receives the later events of the longest copy. It is nil in a dry run.
	Sink transfer.Sink
	// ReadOwnStream reads the own log up to Mark. It is nil unless a restore or recovery has staged that.
	ReadOwnStream func(context.Context, api.ReadStreamRequest) (api.StreamPage, error)
	// UseMirrors receives, after Sink is extended, all logs of third realms that the linked realms have.
	UseMirrors func([]restoreplan.LinkedMirror) error
	// ObserveClock receives how far the clock of a linked realm is ahead. With NeedsClock, the search awaits one, also of an ignored realm.
	ObserveClock func(realm string, offset time.Duration)
	NeedsClock   bool
}

// CopySearchFunc runs a CopySearch and returns the copies, longest first.
type CopySearchFunc func(ctx context.Context, search CopySearch) ([]api.LogCopy, error)

// searchCopies extends staging, which is nil in a dry run, from the linked realms, and compares their clocks with now.
func (p *plannedRestore) searchCopies(ctx context.Context, staging *machine.Staging, now time.Time, run CopySearchFunc) (copies []api.LogCopy, err error) {
	clocks, search := &linkedClocks{offsets: map[string]time.Duration{}}, p.newCopySearch()
	search.UseMirrors = func(mirrors []restoreplan.LinkedMirror) (err error) {
		if staging == nil {
			return p.AddLinkedMirrors(p.request, mirrors, nil)
		}
		if p.isInPlace() {
			if mirrors, err = p.selectInPlaceMirrors(mirrors, staging); err != nil {
				return err
			}
		}
		return p.AddLinkedMirrors(p.request, mirrors, staging)
	}
	search.ObserveClock = clocks.observeClock
	// A recent last event confirms the clocks.
	search.NeedsClock = !p.options.AcceptClock && realmclock.IsContradiction(now.Sub(p.findLongestManifest().CommitTime()))
	if staging == nil {
		copies, err = run(ctx, search)
	} else {
		err = staging.ExtendOwnLog(func(sink transfer.Sink) (err error) {
			search.Sink, search.ReadOwnStream = sink, func(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
				return staging.ReadOwnStream(request)
			}
			copies, err = run(ctx, search)
			return cmp.Or(err, checkCopiesAvailable(p.Logs[0].Name, copies))
		})
	}
	if err == nil && !p.options.AcceptClock {
		err = clocks.checkClocks()
	}
	return copies, err
}

func (p *plannedRestore) newCopySearch() CopySearch {
	search := CopySearch{Mark: p.findLongestManifest().OwnMark, IsFullBackup: p.Base != nil, Ignored: p.options.IgnoreCopies}
	if p.Base != nil {
		search.Origins = p.contents[p.Base].manifest.ListOrigins()
	}
	for _, extension := range p.Extensions {
		for _, index := range extension.Mirrors {
			search.Origins = append(search.Origins, extension.Source.Mirrors[index].Realm)
		}
	}
	return search
}

// describeDryRun returns where the own log would end with copies.
func (p *plannedRestore) describeDryRun(copies []api.LogCopy) api.Incarnation {
	header := backup.Header{Manifest: p.findLongestManifest()}
	if len(p.uncommitted) > 0 && p.uncommitted[len(p.uncommitted)-1].Position > header.Manifest.OwnMark.Position {
		header.Uncommitted = p.uncommitted
	}
	planned := api.Incarnation{Realm: header.Manifest.Realm, Copies: copies}
	planned.ParentPosition, planned.ParentTime = header.End()
	if index := slices.IndexFunc(copies, func(found api.LogCopy) bool { return found.State == api.CopyUsed }); index >= 0 && copies[index].Position > planned.ParentPosition {
		planned.ParentPosition, planned.ParentTime = copies[index].Position, time.Time{}
	}
	return planned
}

// describeLogs adds the plan to incarnation.
func (p *plannedRestore) describeLogs(incarnation *api.Incarnation) {
	incarnation.UsesArchive = p.usesArchive()
	incarnation.Logs = slices.Clone(p.Logs)
	incarnation.Omitted = p.Omitted
	for _, found := range incarnation.Copies {
		if own := &incarnation.Logs[0]; found.State == api.CopyUsed && found.Position > own.Position {
			own.Position, own.Source = found.Position, "realm "+found.Realm
		}
	}
}

// checkCopiesAvailable refuses to lose events that are known to exist.
func checkCopiesAvailable(realm string, copies []api.LogCopy) error {
	for _, found := range copies {
		if found.State == api.CopyUnavailable {
			return api.Errorf(api.CodeFailedPrecondition, "realm %[1]q has events up to position %[2]d but did not send them (%[3]s). Repeat the restore, "+
				"or restore the result of `realmlog backup --realm %[4]s` at %[1]s, or pass --ignore-copies %[1]s to restore without them",
				found.Realm, found.Position, found.Detail, realm)
		}
	}
	return nil
}
