package machine

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// Invariant: a restore point replaces events of another source only after it has returned them, with their chain hashes.

// RunAllFunc calls run for each index below count, perhaps concurrently, and returns the first error.
type RunAllFunc = func(count int, run func(index int) error) error

// PointOptions say how a RestorePoint relates to the source that it replaces.
type PointOptions struct {
	// Replaced has the positions of that source, by Log.PeerName. IsLocal means that they are in this node's logs, which are then continued.
	Replaced map[string]eventlog.Range
	IsLocal  bool
	// AcceptsLoss is restoreplan.Request.AcceptsLoss. It is called with the own realm for the own log and the merge log.
	AcceptsLoss func(realm string) bool
	RunAll      RunAllFunc
}

// ListStoredRanges returns the positions that the nodes have of each log of m, or with isBackup a backup file, by Log.PeerName.
func (m Manifest) ListStoredRanges(isBackup bool) map[string]eventlog.Range {
	if isBackup {
		m.state = m.state.removePlacements()
	}
	ranges, marks := map[string]eventlog.Range{}, m.Marks()
	for index, log := range m.describeLogs() {
		ranges[log.PeerName] = eventlog.Range{First: m.state.findDeletedEnd(log).Position + 1, Last: marks[index].Position}
	}
	return ranges
}

// describeLogs is View.OpenLogs without the events.
func (m Manifest) describeLogs() []Log {
	logs := []Log{{Name: m.Realm, PeerName: m.Realm}, {Name: MergeLogName, PeerName: MergeLogName}}
	for _, history := range m.state.histories {
		logs = append(logs, Log{Name: history.Name, PeerName: history.LogName(), History: history})
	}
	return logs
}

// DescribeLoss returns the name and the realm of the log of loss. No operator can accept a loss for which isFatal is true.
func (p RestorePoint) DescribeLoss(loss *archive.Loss) (name, realm string, isFatal bool) {
	if index := p.state.findLogName(loss.LogName); index >= 0 {
		return p.state.histories[index].Name, p.state.histories[index].Realm, false
	}
	return loss.LogName, p.Realm, loss.LogName == p.Realm && loss.Last > p.Floor().Position
}

// ListMissing is archive.Reader.ListMissing.
func (p RestorePoint) ListMissing(ctx context.Context) ([]*archive.Loss, error) {
	return p.reader.ListMissing(ctx, p.Realm, p.Logs)
}

// logDownload is the plan for one log of a RestorePoint.
type logDownload struct {
	Log
	archived archive.Log
	// start ends the prefix that stays only in the archive. The local log has the events after it up to kept.
	start, kept, end event.Mark
}

// PreparePoint returns point with the start of each download, for StartStagingPoint. It changes no local log. The error is an *archive.Loss
// unless the archive returns all that options.Replaced has and that the nodes will not have, if need be after a repair from the local logs.
//
// If a loss is accepted, the result has that mirror only up to the lost piece, and no merged order.
func (m *Machine) PreparePoint(ctx context.Context, point RestorePoint, options PointOptions) (RestorePoint, error) {
	logs, marks := point.describeLogs(), point.Marks()
	prepared := point
	prepared.state.histories = copyHistories(point.state.histories)
	prepared.keptStarts = map[string]event.Mark{}
	var mutex sync.Mutex
	err := options.RunAll(len(logs), func(index int) error {
		download := &logDownload{Log: logs[index], archived: archive.FindLog(point.Logs, logs[index].PeerName), end: marks[index]}
		err := m.planDownload(ctx, point, download, options)
		mutex.Lock()
		defer mutex.Unlock()
		if download.kept.Position > download.start.Position {
			prepared.keptStarts[download.PeerName] = download.start
		}
		if loss, isLoss := errors.AsType[*archive.Loss](err); isLoss && options.acceptsLoss(point, loss) {
			return prepared.omitLostEnd(download, loss)
		}
		return err
	})
	if prepared.lacksMergedOrder {
		delete(prepared.keptStarts, MergeLogName)
	}
	return prepared, err
}

func (o PointOptions) acceptsLoss(point RestorePoint, loss *archive.Loss) bool {
	_, realm, isFatal := point.DescribeLoss(loss)
	return !isFatal && o.AcceptsLoss(realm)
}

// findDownloadStart returns the end of the prefix of log that a restore need not download.
func (s *state) findDownloadStart(log Log) event.Mark {
	switch {
	case log.History != nil:
		return s.findReleasableEnd(log.History)
	case log.PeerName == MergeLogName:
		return s.archive.findLog(MergeLogName).Catalog.End
	}
	return s.deleted.Floor
}

// planDownload returns only a loss in the positions to download if that is accepted.
func (m *Machine) planDownload(ctx context.Context, point RestorePoint, download *logDownload, options PointOptions) error {
	download.start = point.state.findDownloadStart(download.Log)
	download.kept = download.start
	acceptsLoss := options.acceptsLoss(point, &archive.Loss{LogName: download.PeerName})
	if options.IsLocal {
		if err := m.findKeptRange(point, download, acceptsLoss); err != nil {
			return err
		}
	}
	if dropped, isReplaced := options.Replaced[download.PeerName]; isReplaced {
		dropped.Last = min(dropped.Last, download.start.Position)
		err := point.reader.VerifyRange(ctx, download.archived, dropped, download.Events, download.PeerName != MergeLogName)
		if _, isLoss := errors.AsType[*archive.Loss](err); err != nil && (!isLoss || !acceptsLoss) {
			return err
		}
	}
	if !options.IsLocal && !acceptsLoss {
		// No local event depends on the download, which reports a loss itself.
		return nil
	}
	return point.readBlocks(download.archived, download.kept, download.end, func([]byte) error { return ctx.Err() })
}

// findKeptRange lets download continue the local log, if that has what the realm had not deleted at the point.
func (m *Machine) findKeptRange(point RestorePoint, download *logDownload, acceptsLoss bool) error {
	switch {
	case download.History != nil:
		err := m.withOpenMirror(download.History, func(local *mirror) error {
			download.Events = local.log.EventLog()
			return nil
		})
		if err != nil {
			return err
		}
	case download.PeerName == MergeLogName:
		download.Events = m.merge
	default:
		download.Events = m.own.EventLog()
	}
	for _, start := range []event.Mark{point.state.findDeletedEnd(download.Log), download.start} {
		kept := findIntactEnd(download.Events, start, download.end)
		// An accepted loss may be in the segments that would have to follow.
		if kept == start || acceptsLoss && kept.Position < download.start.Position {
			continue
		}
		isContinued, err := point.continuesMark(download.archived, kept, download.end)
		if _, isLoss := errors.AsType[*archive.Loss](err); isContinued || isLoss {
			download.start, download.kept = start, kept
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// findIntactEnd returns how far log has the events after start without an absent or damaged one, at most up to end.
func findIntactEnd(log *eventlog.Log, start, end event.Mark) event.Mark {
	last, isAbsent := log.FindExtentEnd(start.Position + 1)
	last = min(last, end.Position)
	for _, damaged := range log.Damaged() {
		if damaged.Last > start.Position {
			last = min(last, damaged.First-1)
		}
	}
	if isAbsent || last <= start.Position || !log.Contains(start) {
		return start
	}
	mark, err := log.MarkAt(last)
	if err != nil {
		return start
	}
	return mark
}

// continuesMark reports whether archived, which ends at end, has mark. It reads only the block after that.
func (p RestorePoint) continuesMark(archived archive.Log, mark, end event.Mark) (bool, error) {
	if mark.Position == end.Position {
		return mark == end, nil
	}
	source, err := p.reader.OpenEvents(archived)
	if err != nil {
		return false, err
	}
	next := eventlog.Range{First: mark.Position + 1, Last: mark.Position + 1}
	raw, _, err := source.Export(nil, next, 1)
	if err != nil {
		return false, archive.ClassifyReadError(archived.Name, next, err)
	}
	header, err := eventlog.ParseHeader(raw)
	return header.Previous == mark, err
}

// readBlocks passes the events of archived after start up to end to add. An *archive.Loss starts at the first position that it has not passed.
func (p RestorePoint) readBlocks(archived archive.Log, start, end event.Mark, add func(blocks []byte) error) error {
	if start.Position >= end.Position {
		return nil
	}
	source, err := p.reader.OpenEvents(archived)
	if err != nil {
		return err
	}
	var blocks []byte
	for remaining, maxBytes := (eventlog.Range{First: start.Position + 1, Last: end.Position}), eventlog.MaxFetchBytes; remaining.First <= remaining.Last; {
		var last api.Position
		blocks, last, err = source.Export(blocks[:0], remaining, maxBytes)
		if err != nil && maxBytes > 1 {
			// Single blocks reach the damaged one.
			maxBytes = 1
			continue
		}
		if err == nil {
			err = add(blocks)
		}
		if err != nil {
			return archive.ClassifyReadError(archived.Name, remaining, err)
		}
		remaining.First = last + 1
	}
	return nil
}

// omitLostEnd ends the log of download with the last whole append before loss.
func (p *RestorePoint) omitLostEnd(download *logDownload, loss *archive.Loss) error {
	if download.History == nil {
		p.lacksMergedOrder = true
		p.removeMergedOrder()
		return nil
	}
	source, err := p.reader.OpenEvents(download.archived)
	if err != nil {
		return err
	}
	events := source.EventLog()
	if download.kept.Position > download.start.Position && download.kept.Position+1 == loss.First {
		events = download.Events
	}
	end, err := events.BoundaryAt(loss.First - 1)
	if err != nil {
		return errors.Join(loss, err)
	}
	catalog, err := p.reader.TruncateCatalog(download.archived.Catalog, end.Position)
	if err != nil {
		return errors.Join(loss, err)
	}
	history := p.state.histories[p.state.findLogName(download.PeerName)]
	if !history.canEndAt(end) {
		return loss
	}
	if p.keptStarts[download.PeerName].Position > catalog.End.Position {
		delete(p.keptStarts, download.PeerName)
	}
	p.lacksMergedOrder = true
	p.shortenMirror(history, end, catalog)
	return nil
}

// StartStagingPoint is StartStaging for the result of PreparePoint. The manifest survivor is that of this node in a recovery, or nil.
func (m *Machine) StartStagingPoint(point RestorePoint, survivor *Manifest) (*Staging, error) {
	s, err := m.startStaging(point.Manifest, func(log Log) bool {
		_, isKept := point.keptStarts[log.PeerName]
		return isKept
	})
	if err == nil && survivor != nil {
		// The other survivors then have prefixes of the same mirrors, like any lagging node.
		s.isInPlace = !slices.ContainsFunc(survivor.state.histories, (*History).hasCopysets)
	}
	return s, err
}
