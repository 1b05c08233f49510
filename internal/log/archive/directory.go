package archive

import (
	"sort"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// Estimates of the memory of a decoded record, without its name, and of one of its extents.
const recordBytes, extentBytes = 96, 64

func (r *Reader) loadTableBlocks(t table) ([]tableBlock, error) {
	return loadCached(r, cacheKey{object: t.key}, func() ([]tableBlock, int64, error) {
		data, err := r.store.readRange(r.lifetime, t.key, t.bytes-t.tailBytes, t.tailBytes)
		if err != nil {
			return nil, 0, err
		}
		blocks, err := decodeTableTail(data)
		return blocks, t.tailBytes + int64(len(blocks))*recordBytes, err
	})
}

func (r *Reader) loadRecords(t table, block tableBlock) ([]streamRecord, error) {
	return loadCached(r, cacheKey{object: t.key, offset: block.offset, byteCount: block.byteCount}, func() (records []streamRecord, byteCount int64, _ error) {
		data, err := r.store.readRange(r.lifetime, t.key, block.offset, block.byteCount)
		if err == nil {
			records, err = decodeTableBlock(data)
		}
		for _, record := range records {
			byteCount += int64(recordBytes + len(record.stream) + len(record.extents)*extentBytes)
		}
		return records, byteCount, err
	})
}

// scanTable passes the records from the stream first on to visit, until that returns false.
func (r *Reader) scanTable(t table, first string, visit func(streamRecord) bool) error {
	blocks, err := r.loadTableBlocks(t)
	if err != nil {
		return err
	}
	for _, block := range blocks[sort.Search(len(blocks), func(index int) bool { return blocks[index].lastStream >= first }):] {
		records, err := r.loadRecords(t, block)
		if err != nil {
			return err
		}
		for _, record := range records[sort.Search(len(records), func(index int) bool { return records[index].stream >= first }):] {
			if !visit(record) {
				return nil
			}
		}
	}
	return nil
}

// listTables returns the tables with positions up to limit, and whether they have all of those.
func (l Locator) listTables(limit api.Position) (_ []table, isCovered bool) {
	tables := l.log.Catalog.tables
	return tables[:sort.Search(len(tables), func(index int) bool { return tables[index].after >= limit })], limit <= l.log.Catalog.findTablesEnd()
}

// FindStream implements index.Directory.
func (l Locator) FindStream(stream string, maxVersion api.Version, limit api.Position) (first, last api.Position, err error) {
	tables, isCovered := l.listTables(limit)
	for index := len(tables) - 1; isCovered && index >= 0 && last == 0 && err == nil; index-- {
		err = l.reader.scanTable(tables[index], stream, func(record streamRecord) bool {
			for _, extent := range record.extents {
				if record.stream == stream && extent.after < limit && extent.firstVersion <= maxVersion {
					first, last = extent.after+1, min(extent.last, limit)
				}
			}
			return false
		})
	}
	if !isCovered || isTableLost(err) {
		return limit, limit, nil
	}
	return first, last, err
}

// ListStreams implements index.Directory.
func (l Locator) ListStreams(prefix, after string, count int, limit api.Position) (names []string, isCovered bool, err error) {
	tables, isCovered := l.listTables(limit)
	for index := 0; isCovered && index < len(tables) && err == nil; index++ {
		maxCount := len(names) + count
		err = l.reader.scanTable(tables[index], max(prefix, after), func(record streamRecord) bool {
			hasPrefix := strings.HasPrefix(record.stream, prefix)
			if hasPrefix && record.stream > after && record.firstPosition <= limit {
				names = append(names, strings.Clone(record.stream))
			}
			return hasPrefix && len(names) < maxCount
		})
	}
	if isTableLost(err) {
		return nil, false, nil
	}
	return names, isCovered, err
}

// maxPrefixRecords bounds the records of one table that FindPrefixStart reads. With more, it is cheaper to ask a segment.
const maxPrefixRecords = 4096

// FindPrefixStart implements index.Directory.
func (l Locator) FindPrefixStart(prefix string, first, last api.Position) (api.Position, error) {
	for _, searched := range l.log.Catalog.tables {
		if first <= searched.after || first > min(searched.last, last) {
			continue
		}
		start, recordCount := min(searched.last, last)+1, 0
		err := l.reader.scanTable(searched, prefix, func(record streamRecord) bool {
			if !strings.HasPrefix(record.stream, prefix) {
				return false
			}
			if index := sort.Search(len(record.extents), func(index int) bool { return record.extents[index].last >= first }); index < len(record.extents) {
				start = min(start, max(first, record.extents[index].after+1))
			}
			recordCount++
			return start > first && recordCount <= maxPrefixRecords
		})
		if isTableLost(err) || recordCount > maxPrefixRecords {
			break
		} else if err != nil {
			return first, err
		}
		first = start
	}
	return first, nil
}
