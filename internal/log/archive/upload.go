package archive

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

const (
	// maxBatchSegments per log bounds the work that a failure loses.
	maxBatchSegments = 4
	// maxSegmentEvents bounds the memory that indexing a segment takes.
	maxSegmentEvents = 1 << 20
	// A piece is rewritten once pieceRewriteRatio times its events follow it.
	pieceRewriteRatio = 2
)

// logUpload adds to one log the objects that the next manifest commits.
type logUpload struct {
	*Writer
	source Source
	age    time.Duration
	log    Log
	scan   *segmentScan
	// checksTables is set once in each epoch.
	checksTables bool
	createdKeys  []string
}

// segmentScan has the whole blocks that are known to follow the last segment.
type segmentScan struct {
	last      api.Position
	byteCount int64
}

// uploadSegments reports whether the rest of the source is less than a segment.
func (u *logUpload) uploadSegments(ctx context.Context) (isDone bool, _ error) {
	if err := u.repairTables(ctx); err != nil {
		return false, err
	}
	for range maxBatchSegments {
		isFull, err := u.scanSegment(ctx)
		if err != nil || !isFull {
			return true, err
		}
		if err := u.useMemory(ctx, u.config.SegmentBytes, func() error { return u.uploadSegment(ctx) }); err != nil {
			return false, err
		}
	}
	return false, nil
}

// scanSegment advances scan until it is a full segment. A segment never has the last event, so that stays on the nodes.
func (u *logUpload) scanSegment(ctx context.Context) (isFull bool, err error) {
	err = u.visitBlocks(ctx, u.scan.last, u.source.End.Position, func(header eventlog.Header, _ []byte) (bool, error) {
		if header.End.Position == u.source.End.Position {
			return false, nil
		}
		if !header.IsSealed {
			return false, fmt.Errorf("%w: positions %v are not a whole block", eventlog.ErrOutOfRange, header.Range())
		}
		u.scan.last = header.End.Position
		u.scan.byteCount += int64(header.Length)
		isFull = u.scan.byteCount >= eventlog.LimitSegmentBytes(u.config.SegmentBytes, u.config.SegmentLimit) || u.scan.last-u.log.Catalog.End.Position >= maxSegmentEvents
		// The realm records no catalog that ends before the inherited one, and a quiet log might not complete another segment for years.
		isFull = isFull || u.scan.last == u.source.Inherited.End.Position
		return !isFull, nil
	})
	return isFull, err
}

// visitBlocks passes the blocks of the source that follow the boundary after to visit, until that returns false.
func (u *logUpload) visitBlocks(ctx context.Context, after, last api.Position, visit func(eventlog.Header, []byte) (bool, error)) (err error) {
	for buffer := []byte(nil); after < last; {
		buffer, after, err = u.source.Events.Export(buffer[:0], eventlog.Range{First: after + 1, Last: last}, int(min(eventlog.MaxFetchBytes, u.config.SegmentBytes)))
		if err == nil {
			err = u.config.Pace(ctx, len(buffer))
		}
		if err != nil {
			return err
		}
		for data := buffer; len(data) > 0; {
			header, err := eventlog.ParseHeader(data)
			if err != nil {
				return err
			}
			if continues, err := visit(header, data[:header.Length]); err != nil || !continues {
				return err
			}
			data = data[header.Length:]
		}
	}
	return nil
}

// openMemoryLog returns an empty log that continues after the block boundary after.
func openMemoryLog(after event.Mark) (*eventlog.Log, error) {
	log, err := eventlog.Open(vfs.NewMemory(), "/log", eventlog.Options{})
	if err == nil && after.Position > 0 {
		err = log.SkipTo(after)
	}
	return log, err
}

// copyVerified returns a log in memory with the events from the boundary after to last, whose chain hashes it has recomputed.
func (u *logUpload) copyVerified(ctx context.Context, after event.Mark, last api.Position) (*eventlog.Log, error) {
	copied, err := openMemoryLog(after)
	if err != nil {
		return nil, err
	}
	return copied, u.visitBlocks(ctx, after.Position, last, func(_ eventlog.Header, raw []byte) (bool, error) {
		return true, u.config.RunStep(ctx, func() error { return copied.AppendBlock(raw, true) })
	})
}

// encodeEvents returns an object with the events of copied that follow position after, whose key starts with prefix.
func (u *logUpload) encodeEvents(ctx context.Context, prefix string, copied *eventlog.Log, after api.Position, options indexedlog.SegmentOptions) (Entry, []byte, error) {
	var content bytes.Buffer
	options.RunStep = func(step func() error) error { return u.config.RunStep(ctx, step) }
	info, err := indexedlog.WriteSegment(&content, copied, eventlog.Range{First: after + 1, Last: copied.End()}, options)
	entry := Entry{SegmentInfo: info, Age: u.age}
	entry.Key = fmt.Sprintf("%s-%s-%d%s", prefix, u.source.Name, after+1, formatEventsSuffix(entry.End))
	return entry, content.Bytes(), err
}

// formatEventsSuffix ends the key of a segment or a piece whose last event has the mark end.
func formatEventsSuffix(end event.Mark) string {
	return fmt.Sprintf("-%d-%x.events", end.Position, end.Hash[:8])
}

func (u *logUpload) createObject(ctx context.Context, key string, data []byte) error {
	u.createdKeys = append(u.createdKeys, key)
	return u.store.createVerified(ctx, key, data)
}

func (u *logUpload) findEpoch() epoch { return u.committed.epochs[len(u.committed.epochs)-1] }

func (u *logUpload) formatTemporaryPrefix() string {
	return fmt.Sprintf("%s%s%s-%s", u.directory, temporaryDirectory, formatSequence(u.committed.sequence+1), u.findEpoch().writerID)
}

func (u *logUpload) formatSegmentPrefix() string {
	return u.directory + u.findEpoch().formatSegmentPrefix(u.committed.sequence+1)
}

// uploadSegment adds the blocks of scan to the catalog.
func (u *logUpload) uploadSegment(ctx context.Context) error {
	catalog := &u.log.Catalog
	copied, err := u.copyVerified(ctx, catalog.End, u.scan.last)
	if err != nil {
		return err
	}
	segment, err := u.appendSegment(ctx, catalog, copied)
	if err != nil {
		return err
	}
	u.log.pieces, u.scan.byteCount = nil, 0
	if !u.source.IsIndexed || catalog.findTablesEnd() != segment.After.Position {
		return nil
	}
	return u.extendTables(ctx, copied, segment)
}

// appendSegment uploads the events of copied that follow catalog, with their page, and adds them to catalog.
func (u *logUpload) appendSegment(ctx context.Context, catalog *Catalog, copied *eventlog.Log) (Entry, error) {
	page, err := u.config.Reader.loadPage(catalog.lastKey)
	if err != nil {
		return Entry{}, err
	}
	options := indexedlog.SegmentOptions{HasIndex: u.source.IsIndexed, IsPacked: u.config.PacksSegments}
	segment, content, err := u.encodeEvents(ctx, u.formatSegmentPrefix(), copied, catalog.End.Position, options)
	if err != nil {
		return Entry{}, err
	}
	encodedPage := encodePage(extendPage(page, segment))
	if err := u.createObject(ctx, segment.Key, appendPageCopy(content, encodedPage)); err != nil {
		return Entry{}, err
	}
	if err := u.createObject(ctx, segment.Key+pageSuffix, encodedPage); err != nil {
		return Entry{}, err
	}
	catalog.End, catalog.lastKey = segment.End, segment.Key
	return segment, nil
}

// selectKeptPieces returns the pieces that the next one continues, and the boundary at which that starts.
// A log thus has O(log n) pieces, and an event is in as many until a segment has it.
func (u *logUpload) selectKeptPieces() (kept []Entry, after event.Mark, _ error) {
	pieces := u.log.pieces
	if len(pieces) == 0 {
		return nil, u.log.Catalog.End, nil
	}
	boundary, err := u.source.Events.FindBlockBoundary(u.log.End().Position)
	if err != nil {
		return nil, event.Mark{}, err
	}
	for index, piece := range pieces {
		end := boundary.Position
		if index+1 < len(pieces) {
			end = pieces[index+1].After.Position
		}
		if pieceRewriteRatio*(end-piece.After.Position) <= u.source.End.Position-end {
			return pieces[:index], piece.After, nil
		}
	}
	return pieces, boundary, nil
}

// uploadPiece adds the rest of the source, to bundles unless that is nil.
func (u *logUpload) uploadPiece(ctx context.Context, bundles *bundler) error {
	if u.log.End() == u.source.End {
		return nil
	}
	pieces, after, err := u.selectKeptPieces()
	if err != nil {
		return err
	}
	var piece Entry
	var fullBundle bundle
	err = u.useMemory(ctx, u.estimatePieceBytes(after.Position), func() (err error) {
		var content []byte
		if piece, content, err = u.encodePiece(ctx, after); err != nil {
			return err
		}
		if bundles == nil {
			return u.createObject(ctx, piece.Key, content)
		}
		fullBundle = bundles.addPiece(&piece, content)
		return nil
	})
	if err != nil {
		return err
	}
	u.log.pieces = append(slices.Clip(pieces), piece)
	return u.createBundle(ctx, fullBundle)
}

// encodePiece returns the events of the source that follow the block boundary after.
func (u *logUpload) encodePiece(ctx context.Context, after event.Mark) (Entry, []byte, error) {
	copied, err := u.copyVerified(ctx, after, u.source.End.Position)
	if err != nil {
		return Entry{}, nil, err
	}
	if !copied.Contains(u.source.End) || !copied.Contains(u.log.End()) {
		return Entry{}, nil, fmt.Errorf("%w: the events do not lead from %v to the committed %v", eventlog.ErrChainMismatch, u.log.End(), u.source.End)
	}
	return u.encodeEvents(ctx, u.formatTemporaryPrefix(), copied, after.Position, indexedlog.SegmentOptions{})
}

func (u *logUpload) createBundle(ctx context.Context, created bundle) error {
	if len(created.data) == 0 {
		return nil
	}
	return u.useMemory(ctx, u.config.SegmentBytes, func() error { return u.createObject(ctx, created.key, created.data) })
}
