package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/log/eventlog"
)

const (
	// damageSuffix turns the key of a segment into that of its damage marker. A repair uses
	// a marked segment only after reading it, because an operator may have replaced the object.
	damageSuffix = ".damaged"
	// damageScanConcurrency hides the round trips for the segments.
	damageScanConcurrency = 8
)

// MarkDamagedSegments reads every stored segment of realm without a marker, and creates one for each that is damaged. It needs no catalog,
// whose pages may be lost. It reports whether it has created any. It may run beside a Writer, and calls pace with the size of each segment.
func (r *Reader) MarkDamagedSegments(ctx context.Context, realm string, pace func(context.Context, int) error) (bool, error) {
	inventories, err := r.listInventories(ctx, realm)
	if err != nil {
		return false, err
	}
	var hasDamage atomic.Bool
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(damageScanConcurrency)
	for _, stored := range inventories {
		for index := 0; index < len(stored) && groupContext.Err() == nil; index++ {
			if stored[index].isMarked {
				continue
			}
			key := stored[index].key
			group.Go(func() error {
				search := segmentSearch{reader: r.WithEmptyCache(groupContext)}
				entry, err := search.loadEntry(key)
				if err == nil {
					err = cmp.Or(pace(groupContext, int(entry.Bytes)), search.reader.verifySegment(entry))
				}
				if !isLost(err) {
					return describeObjectError(key, err)
				}
				hasDamage.Store(true)
				return r.store.replace(groupContext, key+damageSuffix, []byte(key))
			})
		}
	}
	err = cmp.Or(group.Wait(), ctx.Err())
	return hasDamage.Load(), err
}

// excludeDamagedSegments removes the marked segments that are still damaged from the inventory, and returns them.
func (s *segmentSearch) excludeDamagedSegments() (damaged []storedSegment, _ error) {
	var intact inventory
	for _, candidate := range s.inventory {
		var err error
		if candidate.isMarked {
			var entry Entry
			if entry, err = s.loadEntry(candidate.key); err == nil {
				err = s.reader.verifySegment(entry)
			}
		}
		switch {
		case err == nil:
			intact = append(intact, candidate)
		case isLost(err):
			damaged = append(damaged, candidate)
		default:
			return nil, err
		}
	}
	s.inventory = intact
	return damaged, nil
}

// replaceDamagedSegments gives search, in place of each damaged segment of the recorded catalog, new segments with its intact blocks.
func (u *logUpload) replaceDamagedSegments(ctx context.Context, search *segmentSearch, repair *LogRepair) error {
	damaged, err := search.excludeDamagedSegments()
	for index := 0; err == nil && index < len(damaged); index++ {
		var runs []*eventlog.Log
		runs, err = search.readIntactRuns(u.source.Inherited, damaged[index])
		for ; err == nil && len(runs) > 0; runs = runs[1:] {
			err = u.storeIntactRun(ctx, search, runs[0], repair)
		}
	}
	search.inventory.sort()
	return err
}

// readIntactRuns returns a log in memory for each run of intact blocks that catalog uses of damaged.
// The result is empty if the block table is damaged too.
func (s *segmentSearch) readIntactRuns(catalog Catalog, damaged storedSegment) (runs []*eventlog.Log, err error) {
	segment, err := s.findUsedPart(catalog, damaged)
	if segment.Key == "" {
		return nil, err
	}
	file, err := s.reader.openSegment(segment.Entry)
	if isLost(err) {
		return nil, nil
	}
	for positions := segment.used.Range(); err == nil && positions.First <= positions.Last; {
		var raw []byte
		if raw, err = file.ReadBlocks(nil, positions, 1); err == nil {
			runs, err = appendToRuns(runs, raw)
		}
		if err == nil {
			positions.First = runs[len(runs)-1].End() + 1
		} else if isLost(err) {
			for end := file.FindOffset(positions.First); positions.First <= positions.Last && file.FindOffset(positions.First) == end; {
				positions.First++
			}
			err = nil
		}
	}
	return runs, err
}

// findUsedPart returns the zero value unless catalog refers to candidate, or lacks the page that would tell and candidate is of this history.
func (s *segmentSearch) findUsedPart(catalog Catalog, candidate storedSegment) (used usedSegment, _ error) {
	err := s.reader.visitSegments(Log{Catalog: catalog}, candidate.Range, func(segment usedSegment) error {
		if segment.Key == candidate.key {
			used = segment
		}
		return nil
	})
	if _, isLoss := errors.AsType[*Loss](err); !isLoss || used.Key != "" {
		return used, ignoreLoss(err)
	}
	isOwn, err := s.isOwnSegment(candidate)
	if isOwn {
		used.Entry, err = s.loadEntry(candidate.key)
		used.used = used.Segment
	}
	return used, ignoreLoss(err)
}

func ignoreLoss(err error) error {
	if _, isLoss := errors.AsType[*Loss](err); isLoss || isLost(err) {
		return nil
	}
	return err
}

// appendToRuns adds the first block of raw to the last of runs, or to a new one if it does not follow that.
func appendToRuns(runs []*eventlog.Log, raw []byte) ([]*eventlog.Log, error) {
	header, err := eventlog.ParseHeader(raw)
	if err != nil {
		return runs, err
	}
	if len(runs) > 0 && runs[len(runs)-1].End() == header.Previous.Position {
		return runs, runs[len(runs)-1].AppendBlock(raw[:header.Length], true)
	}
	run, err := openMemoryLog(header.Previous)
	if err == nil {
		err = run.AppendBlock(raw[:header.Length], true)
	}
	if err != nil {
		return runs, err
	}
	return append(runs, run), nil
}

// storeIntactRun uploads run as a segment and adds it to search, unless an earlier repair has uploaded it.
func (u *logUpload) storeIntactRun(ctx context.Context, search *segmentSearch, run *eventlog.Log, repair *LogRepair) error {
	positions := eventlog.Range{First: 1, Last: run.End()}
	if last, isAbsent := run.FindExtentEnd(1); isAbsent {
		positions.First = last + 1
	}
	start, startErr := run.MarkAt(positions.First - 1)
	end, endErr := run.MarkAt(positions.Last)
	if err := errors.Join(startErr, endErr); err != nil {
		return err
	}
	repair.RefilledCount += uint64(end.Position - start.Position)
	if slices.ContainsFunc(search.inventory, func(stored storedSegment) bool {
		return stored.Range == positions && strings.HasPrefix(stored.key, u.directory) && strings.HasSuffix(stored.key, formatEventsSuffix(end))
	}) {
		return nil
	}
	segment, err := u.appendSegment(ctx, &Catalog{End: start}, run)
	search.inventory = append(search.inventory, storedSegment{key: segment.Key, Range: positions})
	return err
}
