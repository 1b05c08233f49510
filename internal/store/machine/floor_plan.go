package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

const (
	// Each log may use 1/minShareDivisor of a budget, whatever the other logs need.
	minShareDivisor = 4
	// DeletionStepDivisor spaces the deletions, each of which rewrites the checkpoint. One frees this fraction of the budget more than is needed,
	// and at least minGainFactor times the size of the checkpoint.
	DeletionStepDivisor = 8
	minGainFactor       = 2
)

// ErrNoPermit means that a deletion is due, but that no archive has confirmed that it has those events.
var ErrNoPermit = errors.New("no deletion permit")

// FloorPlanner decides how much of the own log, and of the mirrors that are not archived, to delete. A zero limit is no limit.
type FloorPlanner struct {
	MaxBytes int64
	// MaxAge is how long events stay after their upload.
	MaxAge time.Duration
	// MeasureLog returns the size of a log with its indexes, and MeasureExcess by how much all logs together exceed the budget.
	MeasureLog    func(Log) int64
	MeasureExcess func() int64
	// ObtainPermit is PermitIssuer.ObtainPermit.
	ObtainPermit func(PermitRequest) (Permit, error)
}

// FloorPlan is a deletion that permits cover.
type FloorPlan struct {
	// Limits has the last position to delete, by Log.PeerName. It is nil if nothing is to be deleted.
	Limits map[string]api.Position
	// Time is the earliest Permit.Time.
	Time time.Time
}

// deletionCandidate is the part of a log that only the lack of a permit may prevent from being deleted.
type deletionCandidate struct {
	log        Log
	floor, end api.Position
	// files are the sealed files after floor.
	files []eventlog.FileSize
}

// permitFunc returns how far the positions of a request for log may be deleted.
type permitFunc func(log Log, request PermitRequest) api.Position

// PlanFloors returns the deletion that is due and permitted. It may return one with an error.
func (p *FloorPlanner) PlanFloors(view *View) (FloorPlan, error) {
	candidates, pendingBytes, failures := listDeletionCandidates(view)
	// The lists come first, so that a file that is deleted meanwhile does not count as an excess.
	excessBytes, minGainBytes := p.MeasureExcess()-pendingBytes, minGainFactor*int64(view.CheckpointBytes())
	sortCandidates(candidates, excessBytes)
	assumePermit := func(_ Log, request PermitRequest) api.Position { return request.Limit }
	if _, freedBytes := p.selectLimits(candidates, excessBytes, assumePermit); freedBytes <= minGainBytes {
		return FloorPlan{}, failures
	}
	var plan FloorPlan
	limits, freedBytes := p.selectLimits(candidates, excessBytes, func(log Log, request PermitRequest) api.Position {
		end, err := p.collectPermits(view, log, request, &plan)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%w for log %s after position %d: %w", ErrNoPermit, log.PeerName, end, err))
		}
		return end
	})
	if freedBytes > minGainBytes {
		plan.Limits = limits
	}
	return plan, failures
}

// listDeletionCandidates also returns the size of the files that are below the floors and not yet deleted.
func listDeletionCandidates(view *View) (candidates []deletionCandidate, pendingBytes int64, _ error) {
	logs, failures := view.OpenLogs()
	for _, log := range logs {
		if log.Indexed == nil {
			continue
		}
		candidate := deletionCandidate{log: log, floor: view.Floor().Position, end: view.Position()}
		if log.History != nil {
			var err error
			candidate.floor = log.History.Deleted.Floor.Position
			candidate.end, err = view.findDeletableEnd(log.History)
			failures = errors.Join(failures, err)
		}
		if candidate.end > 0 {
			files := log.Events.ListSealedFiles()
			pendingBytes += countFileBytes(files, candidate.floor)
			candidate.files = slices.DeleteFunc(files, func(file eventlog.FileSize) bool { return file.Last <= candidate.floor })
			candidates = append(candidates, candidate)
		}
	}
	return candidates, pendingBytes, failures
}

// sortCandidates orders the requests for permits. An excess is deleted from the own log last. Otherwise
// the log with the most to delete is first, so that none starves if the uplink ends after the first requests of each plan.
func sortCandidates(candidates []deletionCandidate, excessBytes int64) {
	slices.Reverse(candidates)
	if excessBytes <= 0 {
		slices.SortStableFunc(candidates, func(first, second deletionCandidate) int {
			return cmp.Compare(countFileBytes(second.files, second.end), countFileBytes(first.files, first.end))
		})
	}
}

func (p *FloorPlanner) selectLimits(candidates []deletionCandidate, excessBytes int64, permit permitFunc) (limits map[string]api.Position, freedBytes int64) {
	limits = map[string]api.Position{}
	for _, candidate := range candidates {
		log, end := candidate.log, candidate.floor
		extendEnd := func(limit api.Position, minAge time.Duration) {
			if limit = min(limit, candidate.end); limit > end {
				end = permit(log, PermitRequest{After: end, Limit: limit, MinAge: minAge})
			}
		}
		extendEnd(p.findExcessEnd(candidate, excessBytes-freedBytes), 0)
		if p.MaxAge > 0 && len(candidate.files) > 0 {
			extendEnd(candidate.files[len(candidate.files)-1].Last, p.MaxAge)
		}
		if end > candidate.floor {
			limits[log.PeerName] = end
			freedBytes += countFileBytes(candidate.files, end)
		}
	}
	return limits, freedBytes
}

// collectPermits joins partial permits until one is empty or fails, and returns their end.
func (p *FloorPlanner) collectPermits(view *View, log Log, request PermitRequest, plan *FloorPlan) (api.Position, error) {
	request.Origin = view.machine.realm
	if log.History != nil {
		request.Origin = log.History.Realm
	}
	for request.After < request.Limit {
		permit, err := p.ObtainPermit(request)
		if err != nil || permit.End.Position <= request.After {
			return request.After, err
		}
		end, err := view.checkPermit(log, permit)
		if err != nil || end <= request.After {
			return request.After, cmp.Or(err, errors.New("the archive has another history"))
		}
		if plan.Time.IsZero() || permit.Time.Before(plan.Time) {
			plan.Time = permit.Time
		}
		request.After = min(end, request.Limit)
	}
	return request.After, nil
}

// findExcessEnd returns the end of the last file that must be deleted to meet the budget.
func (p *FloorPlanner) findExcessEnd(candidate deletionCandidate, excessBytes int64) (end api.Position) {
	files := candidate.files
	if excessBytes > 0 && len(files) > 0 {
		excessBytes = min(excessBytes, p.MeasureLog(candidate.log)-p.MaxBytes/minShareDivisor)
	}
	missingBytes := excessBytes + p.MaxBytes/DeletionStepDivisor
	for index := 0; excessBytes > 0 && index < len(files) && missingBytes > 0; index++ {
		end = files[index].Last
		missingBytes -= files[index].Bytes
	}
	return end
}

// countFileBytes returns the size of the files that end by position last.
func countFileBytes(files []eventlog.FileSize, last api.Position) (byteCount int64) {
	for index := 0; index < len(files) && files[index].Last <= last; index++ {
		byteCount += files[index].Bytes
	}
	return byteCount
}

// CheckpointBytes estimates the disk space of the checkpoints of all deleted prefixes.
func (v *View) CheckpointBytes() uint64 {
	byteCount := v.state.deleted.StoredBytes
	for index := range v.state.histories {
		byteCount += v.state.histories[index].Deleted.StoredBytes
	}
	return byteCount
}
