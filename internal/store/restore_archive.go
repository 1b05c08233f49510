package store

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// downloadConcurrency hides the latency of the store. Each download holds up to one segment in memory.
const downloadConcurrency = 8

func runDownloads(count int, download func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(downloadConcurrency)
	for index := range count {
		group.Go(func() error { return download(index) })
	}
	return group.Wait()
}

func newPointSource(point machine.RestorePoint) restoreSource {
	return restoreSource{
		Header: backup.Header{Manifest: point.Manifest, IsFull: true}, manifest: point.Manifest, isArchive: true,
		addEvents: func(staging *machine.Staging) error { return staging.AddRestorePoint(point, runDownloads) },
	}
}

// newExtendedSource returns point with the later events of file, which has no merged order. The function readBlocks supplies those.
func newExtendedSource(point machine.RestorePoint, file *backup.Reader, readBlocks func(backup.VisitFunc) error) restoreSource {
	source := newPointSource(point)
	addPoint := source.addEvents
	if source.Uncommitted = file.Uncommitted; file.Manifest.OwnMark.Position > point.OwnMark.Position {
		source.Manifest = point.WithOwnEnd(file.Manifest)
	}
	source.addEvents = func(staging *machine.Staging) error {
		if err := addPoint(staging); err != nil {
			return err
		}
		return staging.ContinueRestorePoint(point, file.Manifest, func(add func(int, []byte, eventlog.Header) error) error { return readBlocks(add) })
	}
	return source
}

func (s *Store) openRestorePoint(history api.HistoryID) (restoreSource, error) {
	if s.archive == nil {
		return restoreSource{}, api.Errorf(api.CodeFailedPrecondition, "the configuration of node %s has no archive.url", s.config.Node)
	}
	points, err := machine.ListRestoreCandidates(s.archive, s.config.Realm, history)
	if err != nil {
		return restoreSource{}, api.AsError(err, api.CodeUnavailable)
	}
	point, err := machine.ChooseRestorePoint(points, history)
	return newPointSource(point), err
}

// preferArchive returns the restore point that continues file, the one that a file without mirrors
// continues, or else file. Sites may have deleted what only the archive has.
func (s *Store) preferArchive(file *backup.Reader) (restoreSource, error) {
	points, err := machine.ListPointsForBackup(s.archive, file.Manifest)
	isMissing := false
	if err == nil && len(points) == 0 && (file.Manifest.WasArchived() || !file.IsFull) { // A partial backup does not record its archive.
		var isNewArchive bool
		isNewArchive, err = s.archive.IsNewArchive(s.lifetime)
		isMissing = !isNewArchive
	}
	addsToFile := func(point machine.RestorePoint) bool {
		return point.MirrorCount() > 0 || file.Manifest.Floor().Position > 0
	}
	var later []machine.RestorePoint
	for index := 0; err == nil && index < len(points); index++ {
		var continues bool
		continues, err = points[index].HasMark(s.config.Realm, file.Manifest.OwnMark)
		if continues {
			continues, err = points[index].HasMark(machine.MergeLogName, file.Manifest.MergeMark)
		}
		if continues {
			later = append(later, points[index])
		}
	}
	switch {
	case err != nil:
		return restoreSource{}, api.Errorf(api.CodeUnavailable, "cannot read the archive, which may have later events; repeat the restore, or pass --ignore-copies '*': %v", err)
	case isMissing:
		return restoreSource{}, api.Errorf(api.CodeFailedPrecondition, "the archive may have later events than the backup, but %v", archive.ErrMissing)
	case len(later) > 0:
		point, err := machine.ChooseRestorePoint(later, api.CurrentHistory)
		source := newPointSource(point)
		source.Uncommitted = file.Uncommitted
		if err == nil && !file.IsFull && file.Manifest.MirrorCount() > 0 {
			source, err = newExtendedSource(point, file, file.ReadBlocks), point.CheckForkArchives(file.Manifest)
		}
		return source, cmp.Or(err, checkNoLaterPoint(points, point.Manifest))
	case !file.IsFull && slices.ContainsFunc(points, addsToFile):
		return extendEarlierPoint(points, file)
	}
	return newFileSource(file), checkNoLaterPoint(points, file.Manifest)
}

// extendEarlierPoint returns one of points with the later events of file, whose chain hashes decide which. A rehearsal leaves a second history.
func extendEarlierPoint(points []machine.RestorePoint, file *backup.Reader) (restoreSource, error) {
	checkPoint := func(point machine.RestorePoint) error {
		if point.OwnMark.Position >= file.Manifest.OwnMark.Position {
			return machine.NewUnrelatedPointError()
		}
		return cmp.Or(point.CheckForkArchives(file.Manifest), checkNoLaterPoint(points, point.WithOwnEnd(file.Manifest)))
	}
	candidates := slices.DeleteFunc(slices.Clone(points), func(point machine.RestorePoint) bool { return checkPoint(point) != nil })
	if len(candidates) == 0 {
		return restoreSource{}, checkPoint(machine.ChooseLatestHistory(points))
	}
	source := newExtendedSource(machine.ChooseLatestHistory(candidates), file, file.ReadBlocks)
	if len(candidates) > 1 && file.After == 0 {
		source.resolve = func(restore func(restoreSource) error) error { return restoreContinuedPoint(candidates, file, restore) }
	}
	return source, nil
}

func checkNoLaterPoint(points []machine.RestorePoint, source machine.Manifest) error {
	for _, point := range points {
		if point.IsLaterThan(source) {
			return api.Errorf(api.CodeFailedPrecondition, "history %[1]s in the archive has later events, but does not continue this source; "+
				"use --from-archive with --history %[1]s, or pass --ignore-copies '*' to restore without them", point.HistoryID())
		}
	}
	return nil
}

// maxVerifiedSegments of each log keep the cost of Verify independent of the size of the archive.
const maxVerifiedSegments = 256

// verifyArchive reads the realm's latest restore point, if this node leads.
func (s *Store) verifyArchive(ctx context.Context) error {
	if s.archive == nil || s.findLeadingTerm() == 0 {
		return nil
	}
	view := s.machine.View()
	history, err := view.ReadOwnHistory()
	if err != nil {
		return err
	}
	point, err := s.archive.LoadPoint(ctx, s.config.Realm, history)
	if err != nil {
		return err
	}
	if err := view.CheckLatestPoint(history, point); err != nil {
		return err
	}
	return s.archive.Verify(ctx, point.Logs, maxVerifiedSegments, s.paceUpload)
}
