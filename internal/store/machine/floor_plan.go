package machine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	// Each log may use 1/minShareDivisor of a budget, whatever the other logs need.
	minShareDivisor = 4
	// Each deletion rewrites the checkpoint, so it frees 1/deletionStepDivisor of the budget more than is needed,
	// and at least minGainFactor times the size of the checkpoint.
	deletionStepDivisor = 8
	minGainFactor       = 2
)

// FloorPlanner decides how much of the own log, and of the mirrors that are not archived, to delete. A zero limit is no limit.
type FloorPlanner struct {
	MaxBytes int64
	MaxAge   time.Duration
	// MeasureLog returns the size of a log with its indexes, and MeasureExcess by how much all logs together exceed the budget.
	MeasureLog    func(Log) int64
	MeasureExcess func() int64
	// FindArchivedPrefix returns the part of the log of origin that another realm has reported as archived.
	FindArchivedPrefix func(origin string) history.Prefix
	// KeepsOwnLog is set while the archive of the uplink has lost events up to View.UpstreamArchivedMark.
	KeepsOwnLog bool
	// endTimes caches the commit time at the end of each file, by Log.PeerName.
	endTimes map[string]map[api.Position]time.Time
}

// PlanFloors returns the limits for FloorWriter.RaiseFloors, or nil if no deletion is due. It may return some with an error.
func (p *FloorPlanner) PlanFloors(view *View) (map[string]api.Position, error) {
	logs, failures := view.OpenLogs()
	limits, fileLists := map[string]api.Position{}, make([][]eventlog.FileSize, len(logs))
	for index, log := range logs {
		var err error
		limits[log.PeerName], err = p.findSafeEnd(view, log)
		if err == nil && limits[log.PeerName] > 0 {
			fileLists[index] = log.Events.ListSealedFiles()
		}
		failures = errors.Join(failures, err)
	}
	// The lists come first, so that a file that is deleted meanwhile does not count as an excess.
	excessBytes, freedBytes := p.MeasureExcess(), int64(0)
	floors := Manifest{state: view.state}.Floors()
	for index, files := range fileLists {
		excessBytes -= countFileBytes(files, floors[index].Position)
		fileLists[index] = slices.DeleteFunc(files, func(file eventlog.FileSize) bool { return file.Last <= floors[index].Position })
	}
	for index, log := range slices.Backward(logs) {
		dueEnd, err := p.findDueEnd(view, log, fileLists[index], excessBytes-freedBytes)
		limits[log.PeerName], failures = min(limits[log.PeerName], dueEnd), errors.Join(failures, err)
		freedBytes += countFileBytes(fileLists[index], limits[log.PeerName])
	}
	if freedBytes <= minGainFactor*int64(view.CheckpointBytes()) {
		return nil, failures
	}
	return limits, failures
}

// findSafeEnd returns how much of log another location has.
func (p *FloorPlanner) findSafeEnd(view *View, log Log) (api.Position, error) {
	switch {
	case log.History != nil:
		return view.findDeletableEnd(log.History, p.FindArchivedPrefix(log.History.Realm))
	case log.Indexed == nil || p.KeepsOwnLog:
		return 0, nil
	}
	return max(view.UpstreamArchivedMark().Position, view.machine.openArchived(view.machine.realm).End()), nil
}

// findDueEnd returns the end of the last of files that exceeds a limit.
func (p *FloorPlanner) findDueEnd(view *View, log Log, files []eventlog.FileSize, excessBytes int64) (end api.Position, err error) {
	if excessBytes > 0 && len(files) > 0 {
		excessBytes = min(excessBytes, p.MeasureLog(log)-p.MaxBytes/minShareDivisor)
	}
	missingBytes := excessBytes + p.MaxBytes/deletionStepDivisor
	for index := 0; excessBytes > 0 && index < len(files) && missingBytes > 0; index++ {
		end, missingBytes = files[index].Last, missingBytes-files[index].Bytes
	}
	if p.MaxAge > 0 {
		var expiredEnd api.Position
		expiredEnd, err = p.findExpiredEnd(view, log, files)
		if countFileBytes(files, expiredEnd) >= countFileBytes(files, log.Committed)/deletionStepDivisor {
			end = max(end, expiredEnd)
		}
	}
	return end, err
}

// countFileBytes returns the size of the files that end by position last.
func countFileBytes(files []eventlog.FileSize, last api.Position) (byteCount int64) {
	for index := 0; index < len(files) && files[index].Last <= last; index++ {
		byteCount += files[index].Bytes
	}
	return byteCount
}

// findExpiredEnd returns the end of the last file that is older than MaxAge. An age is the sum of the
// durations of the later files without the longest one, so a clock that has jumped ahead expires nothing.
func (p *FloorPlanner) findExpiredEnd(view *View, log Log, files []eventlog.FileSize) (api.Position, error) {
	if p.endTimes == nil {
		p.endTimes = map[string]map[api.Position]time.Time{}
	}
	cached, endTimes := p.endTimes[log.PeerName], make(map[api.Position]time.Time, len(files))
	p.endTimes[log.PeerName] = endTimes
	var longest time.Duration
	later := view.CommitTime()
	for _, file := range slices.Backward(files) {
		endTime, isCached := cached[file.Last]
		if !isCached {
			last, err := readEvent(log.Events, file.Last)
			if err != nil {
				return 0, err
			}
			endTime = last.Time
		}
		endTimes[file.Last], longest, later = endTime, max(longest, later.Sub(endTime)), endTime
		if view.CommitTime().Sub(endTime)-longest >= p.MaxAge {
			return file.Last, nil
		}
	}
	return 0, nil
}

// CheckpointBytes estimates the disk space of the checkpoints of all deleted prefixes.
func (v *View) CheckpointBytes() uint64 {
	byteCount := v.state.deleted.StoredBytes
	for index := range v.state.histories {
		byteCount += v.state.histories[index].Deleted.StoredBytes
	}
	return byteCount
}

// VerifyArchivedPrefix reads back what the realm's own archive has of the own log from the floor to limit, unless another realm has archived that.
func (v *View) VerifyArchivedPrefix(ctx context.Context, limit api.Position) error {
	reader, catalog := v.machine.config.Archive, v.ArchivedLog(v.machine.realm).Catalog
	for end := max(v.Floor().Position, v.UpstreamArchivedMark().Position); end < limit; {
		if reader == nil {
			return api.Errorf(api.CodeFailedPrecondition, "the configuration of this node has no archive.url")
		}
		segment, err := reader.VerifyPosition(ctx, catalog, end+1, v.machine.own.EventLog(), true)
		if err != nil {
			return err
		}
		end = segment.End.Position
	}
	return nil
}
