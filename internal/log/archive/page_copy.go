package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// The object of a segment ends with a copy of its catalog page and that page's length, after Entry.Bytes.
// A lost page would otherwise hide up to all earlier segments.
const pageLengthBytes = 4

// typicalSegmentBytes sets the timeout for a segment whose size is unknown.
const typicalSegmentBytes = 20 << 20

func appendPageCopy(content, encodedPage []byte) []byte {
	return binary.BigEndian.AppendUint32(append(content, encodedPage...), uint32(len(encodedPage)))
}

// findPageCopy returns other bytes or none if content is damaged.
func findPageCopy(content []byte) []byte {
	end := len(content) - pageLengthBytes
	if end < 0 || int64(binary.BigEndian.Uint32(content[end:])) > int64(end) {
		return nil
	}
	return content[end-int(binary.BigEndian.Uint32(content[end:])) : end]
}

// rebuildPage returns the copy of the page of a segment, and stores it as that page. If the copy is lost too, it returns loss.
func (r *Reader) rebuildPage(segmentKey string, loss error) (encoded []byte, page []Entry, _ error) {
	content, err := r.store.read(r.lifetime, segmentKey, typicalSegmentBytes)
	if err == nil {
		encoded = bytes.Clone(findPageCopy(content))
		page, err = decodePage(encoded)
	}
	if isLost(err) {
		return nil, nil, loss
	} else if err != nil {
		return nil, nil, err
	}
	// A reader without the permission to write still gets the page.
	slog.Warn("rebuilt a lost catalog page from its segment", "error", loss, "write_error", r.store.replace(r.lifetime, segmentKey+pageSuffix, encoded))
	return encoded, page, nil
}

// derivePage stores the page of a segment of catalog that is lost with its copy. It returns loss unless the previous segment has a page.
func (r *Reader) derivePage(catalog Catalog, segment Entry, loss error) error {
	var page []Entry
	if segment.After.Position > 0 {
		previous, repairedEntries, err := r.findSegmentPath(catalog, segment.After.Position)
		if err == nil {
			page, err = r.loadPage(previous.Key)
		}
		if err != nil || len(repairedEntries) > 0 || previous.End != segment.After {
			return loss
		}
	}
	return r.store.replace(r.lifetime, segment.Key+pageSuffix, encodePage(extendPage(page, segment)))
}

// verifyPageCopy compares the end of the object of segment with its page.
func (r *Reader) verifyPageCopy(segment Entry, page []Entry) error {
	expected := appendPageCopy(nil, encodePage(page))
	stored, err := r.store.readRange(r.lifetime, segment.Key, segment.Bytes, int64(len(expected)))
	if err == nil && !bytes.Equal(stored, expected) {
		return fmt.Errorf("%w: the copy of the catalog page differs", bincodec.ErrCorrupt)
	}
	return err
}
