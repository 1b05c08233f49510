package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/internal/log/eventlog"
)

const (
	// maxTableBytes bounds the memory of a merge.
	maxTableBytes = 64 << 20
	// A table is rewritten once the segments after it are tableRewriteRatio times its size. So a fixed set of streams has one table.
	tableRewriteRatio = 8
)

func shouldMerge(earlier, later table) bool {
	return earlier.bytes+later.bytes <= maxTableBytes && earlier.bytes <= max(2*later.bytes, later.segmentBytes/tableRewriteRatio)
}

// extendTables adds segment, whose events are in copied.
func (u *logUpload) extendTables(ctx context.Context, copied *eventlog.Log, segment Entry) error {
	runStep := func(step func() error) error { return u.config.RunStep(ctx, step) }
	added, data, err := buildTable(copied, segment, runStep)
	tables := u.log.Catalog.tables
	for ; err == nil && len(tables) > 0 && shouldMerge(tables[len(tables)-1], added); tables = tables[:len(tables)-1] {
		data, err = u.prependTable(ctx, tables[len(tables)-1], &added, data)
		if isTableLost(err) {
			u.log.Catalog.tables = tables[:len(tables)-1]
			return nil
		}
	}
	if err == nil {
		err = u.uploadTable(ctx, &added, data)
	}
	u.log.Catalog.tables = append(slices.Clip(tables), added)
	return err
}

// prependTable merges earlier into later, whose content is laterData, and returns the new content.
func (u *logUpload) prependTable(ctx context.Context, earlier table, later *table, laterData []byte) ([]byte, error) {
	earlierData, err := u.store.read(ctx, earlier.key, earlier.bytes)
	earlierScanner, laterScanner := newTableScanner(earlier, earlierData), newTableScanner(*later, laterData)
	encoder := tableEncoder{data: make([]byte, 0, earlier.bytes+later.bytes)}
	for isDone := false; !isDone && err == nil; {
		err = u.config.RunStep(ctx, func() error {
			isDone = encoder.mergeBlock(earlierScanner, laterScanner)
			return cmp.Or(earlierScanner.err, laterScanner.err)
		})
	}
	later.after = earlier.after
	later.segmentBytes += earlier.segmentBytes
	return encoder.finishTable(later), err
}

func (u *logUpload) uploadTable(ctx context.Context, uploaded *table, data []byte) error {
	uploaded.key = fmt.Sprintf("%s-%s-%d-%d.streams", u.formatTemporaryPrefix(), u.source.Name, uploaded.after+1, uploaded.last)
	return u.createObject(ctx, uploaded.key, data)
}

// repairTables rebuilds a bounded part of the tables that are lost.
func (u *logUpload) repairTables(ctx context.Context) error {
	if u.checksTables {
		if err := u.adoptTables(ctx); err != nil {
			return err
		}
	}
	catalog := &u.log.Catalog
	for count := 0; count < maxBatchSegments && u.source.IsIndexed && catalog.findTablesEnd() < catalog.End.Position; count++ {
		if slices.ContainsFunc(u.gaps[u.source.Name], func(gap Gap) bool { return gap.Contains(catalog.findTablesEnd() + 1) }) {
			break
		}
		found, err := u.config.Reader.findUsedSegment(*catalog, catalog.findTablesEnd()+1)
		segment := found.Entry
		segment.After, segment.End = found.used.After, found.used.End
		if err == nil && segment.After.Position != catalog.findTablesEnd() {
			// A repair has moved the boundaries of the segments.
			catalog.tables = catalog.tables[:len(catalog.tables)-1]
			continue
		}
		isReadable := err == nil
		if isReadable {
			err = u.useMemory(ctx, u.config.SegmentBytes, func() error {
				copied, err := u.copyVerified(ctx, segment.After, segment.End.Position)
				if isReadable = err == nil; !isReadable {
					return err
				}
				return u.extendTables(ctx, copied, segment)
			})
		}
		if !isReadable {
			// A damaged old segment must not keep new events out of the archive. Verify reports it.
			return ctx.Err()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// adoptTables copies the tables of an earlier history, which may still replace them, and drops those from the first lost one on.
func (u *logUpload) adoptTables(ctx context.Context) error {
	reader, tables := u.config.Reader.WithEmptyCache(ctx), slices.Clone(u.log.Catalog.tables)
	for index := 0; index < len(tables); index++ {
		_, err := reader.loadTableBlocks(tables[index])
		if err == nil && !strings.HasPrefix(tables[index].key, u.directory) {
			err = u.useMemory(ctx, tables[index].bytes, func() error {
				data, err := u.store.read(ctx, tables[index].key, tables[index].bytes)
				if err != nil {
					return err
				}
				return u.uploadTable(ctx, &tables[index], data)
			})
		}
		if isTableLost(err) {
			tables = tables[:index]
		} else if err != nil {
			return err
		}
	}
	u.log.Catalog.tables = tables
	return nil
}
