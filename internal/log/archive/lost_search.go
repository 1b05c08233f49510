package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// unknownSegmentKey follows the directory in the entry for a lost prefix of the own log whose catalog the realm has never recorded.
const unknownSegmentKey = segmentsDirectory + "unknown"

// segmentNamePattern matches the log name and the first and last position in the file name of a segment.
var segmentNamePattern = regexp.MustCompile(`^\d+-(.+)-(\d+)-(\d+)-[0-9a-f]+\.events$`)

// searchLostPage returns the page of a segment with the end of lost, whose key ends with unknownSegmentKey.
// It lists the other histories of the realm, because an operator may have copied back only their segments.
func (r *Reader) searchLostPage(lost Entry) ([]Entry, error) {
	ownDirectory := strings.TrimSuffix(lost.Key, unknownSegmentKey)
	realm, _, _ := strings.Cut(ownDirectory, "/")
	for after := ""; ; {
		keys, err := r.store.listKeys(r.lifetime, realm+"/", after, searchedKeyCount)
		if err != nil || len(keys) == 0 {
			return nil, cmp.Or(err, fs.ErrNotExist)
		}
		for _, after = range keys {
			if strings.HasPrefix(after, ownDirectory) {
				after = ownDirectory + "~"
				break
			}
			if !isSegmentWithPosition(after, realm, lost.End.Position) {
				continue
			}
			if page, err := r.loadPageWithMark(after, lost.End); !isLost(err) {
				return page, err
			}
		}
	}
}

// searchedKeyCount is the size of one listing of searchLostPage.
const searchedKeyCount = 10000

func isSegmentWithPosition(key, logName string, position api.Position) bool {
	match := segmentNamePattern.FindStringSubmatch(path.Base(key))
	if match == nil || match[1] != logName {
		return false
	}
	first, firstErr := strconv.ParseUint(match[2], 10, 64)
	last, lastErr := strconv.ParseUint(match[3], 10, 64)
	return errors.Join(firstErr, lastErr) == nil && api.Position(first) <= position && position <= api.Position(last)
}

// loadPageWithMark returns the page of a segment, or fs.ErrNotExist unless a block of that segment ends with mark.
func (r *Reader) loadPageWithMark(segmentKey string, mark event.Mark) ([]Entry, error) {
	page, err := r.loadPage(segmentKey)
	if err != nil || len(page) == 0 {
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	return page, r.checkSegmentHasMark(page[len(page)-1], mark)
}

// checkSegmentHasMark returns fs.ErrNotExist unless a block of segment ends with mark, whose chain hash identifies all earlier events.
func (r *Reader) checkSegmentHasMark(segment Entry, mark event.Mark) error {
	raw, err := segmentReader{Locator: Locator{reader: r}, entry: segment}.ReadBlocks(nil, eventlog.Range{First: mark.Position, Last: mark.Position}, 1)
	if err != nil {
		return err
	}
	header, err := eventlog.ParseHeader(raw)
	if err == nil && header.End != mark {
		return fmt.Errorf("object %s lacks %v: %w", segment.Key, mark, fs.ErrNotExist)
	}
	return err
}

// findDeletedPrefix returns the key of a segment of another history that has the end of the deleted prefix of the source, or else "".
// A new archive has one if it is a copy from before a restore.
func (u *logUpload) findDeletedPrefix(ctx context.Context) (segmentKey string, _ error) {
	reader := u.config.Reader.WithEmptyCache(ctx)
	points, err := reader.ListPoints(u.config.Realm)
	if _, isDamaged := errors.AsType[*DamagedManifestError](err); err != nil && !isDamaged {
		return "", err
	}
	for _, point := range points {
		catalog := FindLog(point.Logs, u.source.Name).Catalog
		if catalog.End.Position < u.source.Deleted.Position {
			continue
		}
		segment, err := reader.FindSegment(catalog, u.source.Deleted.Position)
		if err == nil {
			err = reader.checkSegmentHasMark(segment, u.source.Deleted)
		}
		if !isLost(err) {
			return segment.Key, err
		}
	}
	return "", nil
}
