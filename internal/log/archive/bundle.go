package archive

import (
	"fmt"
	"slices"
	"sync"
)

const (
	// bundledPieceLevel marks the Entry of a piece that is a range of a bundle. Only a manifest of bundleFormatVersion has one.
	bundledPieceLevel = 252
	// maxBundleSegments is the size of a bundle, in segments. The memory of one upload has room for it.
	maxBundleSegments = 2
)

// bundler concatenates the pieces of many logs into few objects, so that the requests of a restore point follow its
// bytes and not the count of logs. A bundle stays until no manifest refers to any of its pieces. It is safe for concurrent use.
type bundler struct {
	keyPrefix string
	maxBytes  int

	mutex  sync.Mutex
	number int
	data   []byte
}

// bundle is an object to create, unless it has no data.
type bundle struct {
	key  string
	data []byte
}

// newBundler returns nil if each piece of uploads is an object of its own.
func (w *Writer) newBundler(snapshot Snapshot, uploads []*logUpload) *bundler {
	changedCount := 0
	for _, upload := range uploads {
		if upload.log.End() != upload.source.End {
			changedCount++
		}
	}
	if !snapshot.AllowsBundles || changedCount <= max(1, w.config.MaxUnbundledLogs) {
		return nil
	}
	return &bundler{keyPrefix: uploads[0].formatTemporaryPrefix(), maxBytes: int(maxBundleSegments * w.config.SegmentBytes)}
}

// addPiece makes piece refer to the current bundle, and returns that if it is now full.
func (b *bundler) addPiece(piece *Entry, content []byte) bundle {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	piece.Key = b.formatKey()
	piece.offset = int64(len(b.data))
	piece.level = bundledPieceLevel
	b.data = append(b.data, content...)
	if len(b.data) < b.maxBytes {
		return bundle{}
	}
	return b.takeBundle()
}

// takeBundle ends the current bundle. No call of addPiece may be running, except its caller.
func (b *bundler) takeBundle() bundle {
	taken := bundle{key: b.formatKey(), data: b.data}
	b.number++
	b.data = nil
	return taken
}

func (b *bundler) formatKey() string {
	return fmt.Sprintf("%s-%d.bundle.events", b.keyPrefix, b.number)
}

func hasBundledPiece(log Log) bool {
	return slices.ContainsFunc(log.pieces, func(piece Entry) bool { return piece.level == bundledPieceLevel })
}
