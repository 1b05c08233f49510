package store

import (
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// downloadConcurrency hides the latency of the store. Each download holds up to one segment in memory.
const downloadConcurrency = 8

// sourceContent supplies the events of a restoreplan.Source: from point, or else through readBlocks.
type sourceContent struct {
	manifest   machine.Manifest
	point      *machine.RestorePoint
	readBlocks func(machine.AddBlockFunc) error
	// isFull is backup.Header.IsFull.
	isFull bool
}

// restoreSources are all sources of one restore, except for the copies at linked realms.
type restoreSources struct {
	request  restoreplan.Request
	contents map[*restoreplan.Source]sourceContent
	// uncommitted is that of a salvage.
	uncommitted []api.Event
}

func runDownloads(count int, download func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(downloadConcurrency)
	for index := range count {
		group.Go(func() error { return download(index) })
	}
	return group.Wait()
}

// listRestoreSources reads the header of the backup in input, and the manifests in the archive.
func (s *Store) listRestoreSources(request api.RestoreRequest, input io.Reader) (*restoreSources, error) {
	sources := &restoreSources{contents: map[*restoreplan.Source]sourceContent{}}
	sources.request.AcceptsLoss = func(realm string) bool { return api.MatchRealm(request.IgnoreCopies, realm) }
	if request.FromArchive != 0 {
		if s.archive == nil {
			return nil, api.Errorf(api.CodeFailedPrecondition, "the configuration of node %s has no archive.url", s.config.Node)
		}
		sources.request.History = request.FromArchive
		if err := s.addArchivedSources(sources); err != nil {
			return nil, api.AsError(err, api.CodeUnavailable)
		}
		return sources, nil
	}
	file, err := backup.NewReader(input)
	if err == nil {
		err = s.machine.CheckBackupRealm(file.Manifest)
	}
	if err != nil {
		return nil, err
	}
	sources.addFile(file)
	switch {
	case request.IgnoreArchive || slices.Contains(request.IgnoreCopies, "*") || s.archive == nil && !file.Manifest.WasArchived():
		return sources, nil
	case s.archive == nil:
		return nil, api.Errorf(api.CodeFailedPrecondition, "realm %q has an archive, which may have later events, but the configuration of node %s has no archive.url; "+
			"set it on every node, or pass --ignore-archive to restore without the archive", s.config.Realm, s.config.Node)
	}
	sources.request.History = request.ArchiveHistory
	if err := s.addArchivedSources(sources); err != nil {
		return nil, newArchiveReadError(err)
	}
	// A backup without the merged order does not record whether its realm had an archive.
	if !sources.request.HasFoundOwnFleet() && (file.Manifest.WasArchived() || !file.IsFull) {
		return sources, s.checkArchiveIsNew()
	}
	return sources, nil
}

// checkArchiveIsNew refuses an archive without this fleet, which may be an unmounted or a wrong one, unless the operator has declared it new.
func (s *Store) checkArchiveIsNew() error {
	isNew, err := s.archive.IsNewArchive(s.lifetime)
	if err != nil {
		return newArchiveReadError(err)
	}
	if !isNew {
		return api.Errorf(api.CodeFailedPrecondition, "the archive may have later events than the backup, but %v; to restore without it, pass --ignore-archive", archive.ErrMissing)
	}
	return nil
}

func newArchiveReadError(err error) error {
	return api.Errorf(api.CodeUnavailable, "cannot read the archive, which may have later events; repeat the restore, or pass --ignore-archive: %v", err)
}

func (r *restoreSources) addFile(file *backup.Reader) {
	// A full backup of format version 1 does not say that it is one.
	hasMergedOrder := file.IsFull || file.Manifest.MergeMark.Position > 0
	r.request.Named = file.Manifest.DescribeSource("the backup", hasMergedOrder, file.Lineage)
	r.uncommitted = file.Uncommitted
	r.contents[r.request.Named] = sourceContent{manifest: file.Manifest, readBlocks: file.ReadBlocks, isFull: file.IsFull}
}

func (r *restoreSources) addFound(source *restoreplan.Source, content sourceContent) {
	r.request.Found = append(r.request.Found, source)
	r.contents[source] = content
}

// isHistoryNeeded is false for a history that the operator has not chosen, or that the named source has replaced.
func (r *restoreSources) isHistoryNeeded(history api.HistoryID) bool {
	if selected := r.request.History; selected != 0 && selected != api.CurrentHistory {
		return history == selected
	}
	named := r.request.Named
	return named == nil || named.History == history || named.Lineage.FindEnd(history) == 0
}

func (s *Store) addArchivedSources(sources *restoreSources) error {
	points, err := machine.ListNeededPoints(s.archive, s.config.Realm, sources.isHistoryNeeded)
	if err != nil {
		return err
	}
	for _, point := range points {
		sources.addFound(point.DescribeSource(), sourceContent{manifest: point.Manifest, point: &point})
	}
	tails, err := machine.ListArchivedTails(s.archive, s.config.Realm)
	for _, tail := range tails {
		sources.addFound(tail.DescribeSource(points), sourceContent{manifest: tail.Manifest, readBlocks: tail.ReadBlocks})
	}
	return err
}
