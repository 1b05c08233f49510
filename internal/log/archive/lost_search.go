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
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// unknownSegmentKey follows the directory in the entry for a lost prefix of the own log whose catalog the realm has never recorded.
const unknownSegmentKey = segmentsDirectory + "unknown"

// segmentNamePattern matches the log name and the first and last position in the file name of a segment.
var segmentNamePattern = regexp.MustCompile(`^\d+-(.+)-(\d+)-(\d+)-[0-9a-f]+\.events$`)

// searchedKeyCount is the size of one listing of listSegmentsAt.
const searchedKeyCount = 10000

// listSegmentsAt returns, by log name, the keys of the segments of realm that have the position in positions. It omits skippedDirectory, which may be empty.
// It needs no manifest, because an operator may have copied only segments.
func (r *Reader) listSegmentsAt(realm, skippedDirectory string, positions map[string]api.Position) (map[string][]string, error) {
	found := map[string][]string{}
	for after := ""; ; {
		keys, err := r.store.listKeys(r.lifetime, realm+"/", after, searchedKeyCount)
		if err != nil || len(keys) == 0 {
			return found, err
		}
		for _, after = range keys {
			if skippedDirectory != "" && strings.HasPrefix(after, skippedDirectory) {
				after = skippedDirectory + "~"
				break
			}
			if name, covered := parseSegmentKey(after); name != "" && covered.First <= positions[name] && positions[name] <= covered.Last {
				found[name] = append(found[name], after)
			}
		}
	}
}

// parseSegmentKey returns an empty name for the key of any other object.
func parseSegmentKey(key string) (logName string, _ eventlog.Range) {
	match := segmentNamePattern.FindStringSubmatch(path.Base(key))
	if match == nil || !strings.Contains(key, "/"+segmentsDirectory) {
		return "", eventlog.Range{}
	}
	first, firstErr := strconv.ParseUint(match[2], 10, 64)
	last, lastErr := strconv.ParseUint(match[3], 10, 64)
	if errors.Join(firstErr, lastErr) != nil {
		return "", eventlog.Range{}
	}
	return match[1], eventlog.Range{First: api.Position(first), Last: api.Position(last)}
}

// findPageWithMark returns the first of the segments with keys in which a block ends with mark, and its page, or else fs.ErrNotExist.
func (r *Reader) findPageWithMark(keys []string, mark event.Mark) (segmentKey string, _ []Entry, _ error) {
	for _, key := range keys {
		if page, err := r.loadPageWithMark(key, mark); !isLost(err) {
			return key, page, err
		}
	}
	return "", nil, fs.ErrNotExist
}

// searchLostPage returns the page of a segment of another history with the end of lost, whose key ends with unknownSegmentKey.
func (r *Reader) searchLostPage(lost Entry) ([]Entry, error) {
	ownDirectory := strings.TrimSuffix(lost.Key, unknownSegmentKey)
	realm, _, _ := strings.Cut(ownDirectory, "/")
	keys, err := r.listSegmentsAt(realm, ownDirectory, map[string]api.Position{realm: lost.End.Position})
	if err != nil {
		return nil, err
	}
	_, page, err := r.findPageWithMark(keys[realm], lost.End)
	return page, err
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

// newDeletedSegmentLister returns a function that lists, once for all sources, the segments with the end of their deleted prefixes.
func (w *Writer) newDeletedSegmentLister(ctx context.Context, sources []Source) func() (map[string][]string, error) {
	return sync.OnceValues(func() (map[string][]string, error) {
		positions := map[string]api.Position{}
		for _, source := range sources {
			positions[source.Name] = source.Deleted.Position
		}
		return w.config.Reader.WithEmptyCache(ctx).listSegmentsAt(w.config.Realm, "", positions)
	})
}

// findDeletedPrefix returns the key of a stored segment that has the end of the deleted prefix of the source, or else the last key of the lost catalog.
// A new archive can have one if it is an incomplete copy, or one from before a restore.
func (u *logUpload) findDeletedPrefix(ctx context.Context) (segmentKey string, _ error) {
	reader, lostKey := u.config.Reader.WithEmptyCache(ctx), u.source.Inherited.lastKey
	if _, err := reader.loadPage(lostKey); !isLost(err) {
		return lostKey, err
	}
	keys, err := u.listDeletedSegments()
	if err != nil {
		return "", err
	}
	// Clean keeps that segment even if it is uncommitted, because inheritCatalogs has dropped the earlier epochs.
	if key, _, err := reader.findPageWithMark(keys[u.source.Name], u.source.Deleted); !isLost(err) {
		return key, err
	}
	return lostKey, nil
}
