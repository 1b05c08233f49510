package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// maxReportedProblems ends a verification, as when the store is unreachable.
const maxReportedProblems = 10

type verification struct {
	*Reader
	pace     func(context.Context, int) error
	problems []error
}

// Verify reads the objects of logs from the store, and recomputes their chain hashes. Of each log it reads
// at most maxSegments segments, from a random one on. It calls pace with the size of each object.
func (r *Reader) Verify(ctx context.Context, logs []Log, maxSegments int, pace func(context.Context, int) error) error {
	v := verification{Reader: r.WithEmptyCache(ctx), pace: pace}
	// These come first, because later manifests replace them.
	for _, log := range logs {
		for _, piece := range log.pieces {
			v.checkObject(piece.Key, piece.Bytes, func() error { return v.verifyEvents(piece) })
		}
		for _, table := range log.Catalog.tables {
			v.checkObject(table.key, table.bytes, func() error { return v.verifyTable(table) })
		}
	}
	for _, log := range logs {
		if log.Catalog.End.Position > 0 {
			v.checkSegments(log.Catalog, maxSegments)
		}
	}
	return errors.Join(v.problems...)
}

func (v *verification) checkObject(key string, byteCount int64, check func() error) {
	if len(v.problems) >= maxReportedProblems {
		return
	}
	if err := cmp.Or(v.pace(v.lifetime, int(byteCount)), check()); err != nil {
		v.problems = append(v.problems, describeObjectError(key, err))
	}
}

// checkSegments skips the gaps, which are no damage.
func (v *verification) checkSegments(catalog Catalog, maxSegments int) {
	segment, err := v.findSegmentOrGap(catalog, 1+rand.N(catalog.End.Position))
	firstAfter := segment.used.After
	for count := 0; err == nil && count < maxSegments && len(v.problems) < maxReportedProblems; count++ {
		if count > 0 && segment.used.After == firstAfter {
			break
		}
		if segment.Key != "" {
			v.checkObject(segment.Key, segment.Bytes, func() error { return v.verifySegment(segment.Entry) })
		}
		end := segment.used.End
		if end == catalog.End {
			end = event.Mark{}
		}
		segment, err = v.findSegmentOrGap(catalog, end.Position+1)
		if err == nil && segment.used.After != end {
			err = fmt.Errorf("%w: object %s follows %v, expected %v", bincodec.ErrCorrupt, segment.Key, segment.used.After, end)
		}
	}
	if err != nil {
		v.problems = append(v.problems, err)
	}
}

// findSegmentOrGap returns a gap as a segment without a key.
func (r *Reader) findSegmentOrGap(catalog Catalog, position api.Position) (usedSegment, error) {
	segment, err := r.findUsedSegment(catalog, position)
	if lost, isGap := errors.AsType[*GapError](err); isGap {
		return usedSegment{used: indexedlog.Segment(lost.Gap)}, nil
	}
	return segment, err
}

func (r *Reader) verifyEvents(entry Entry) error {
	file, err := r.openSegment(entry)
	if err != nil {
		return err
	}
	return file.Verify()
}

func (r *Reader) verifySegment(segment Entry) error {
	page, err := r.loadPage(segment.Key)
	if err != nil {
		return err
	}
	if err := r.verifyEvents(segment); err != nil {
		return err
	}
	return r.verifyPageCopy(segment, page)
}

func (r *Reader) verifyTable(verified table) error {
	data, err := r.store.read(r.lifetime, verified.key, verified.bytes)
	if err != nil {
		return err
	}
	scanner := newTableScanner(verified, data)
	for scanner.hasRecord() {
		scanner.records = nil
	}
	return scanner.err
}

// rewriteSegment returns nil unless log produces a file that segment describes, packed or not.
func rewriteSegment(segment Entry, log *eventlog.Log, isIndexed bool) ([]byte, error) {
	for _, isPacked := range []bool{false, true} {
		var content bytes.Buffer
		info, err := indexedlog.WriteSegment(&content, log, segment.Range(), indexedlog.SegmentOptions{HasIndex: isIndexed, IsPacked: isPacked})
		if err != nil {
			return nil, err
		}
		if info == segment.SegmentInfo {
			return content.Bytes(), nil
		}
	}
	return nil, nil
}

// VerifyPosition is VerifySegment for the segment of catalog with position, which it finds without the cache.
// So the store also has the pages through which a restarted node finds that segment.
func (r *Reader) VerifyPosition(ctx context.Context, catalog Catalog, position api.Position, log *eventlog.Log, isIndexed bool) (Entry, error) {
	reader := r.WithEmptyCache(ctx)
	segment, err := reader.FindSegment(catalog, position)
	if err != nil {
		return Entry{}, err
	}
	if _, err = reader.loadPage(segment.Key); isLost(err) {
		err = reader.derivePage(catalog, segment, err)
	}
	if err != nil {
		return Entry{}, err
	}
	return segment, r.VerifySegment(ctx, segment, log, isIndexed)
}

// VerifySegment reads a result of FindSegment and its catalog page from the store, and recomputes its chain hashes.
// It replaces a segment that is missing or damaged with the events of log, which must have them without the archive.
func (r *Reader) VerifySegment(ctx context.Context, segment Entry, log *eventlog.Log, isIndexed bool) error {
	reader := r.WithEmptyCache(ctx)
	page, err := reader.loadPage(segment.Key)
	if err != nil {
		return err
	}
	err = describeObjectError(segment.Key, reader.verifySegment(segment))
	if !isLost(err) {
		return err
	}
	content, writeErr := rewriteSegment(segment, log, isIndexed)
	if content == nil {
		return errors.Join(err, writeErr)
	}
	if replaceErr := r.store.replace(ctx, segment.Key, appendPageCopy(content, encodePage(page))); replaceErr != nil {
		return errors.Join(err, replaceErr)
	}
	slog.Warn("replaced a damaged segment in the archive", "error", err)
	return describeObjectError(segment.Key, r.WithEmptyCache(ctx).verifySegment(segment))
}
