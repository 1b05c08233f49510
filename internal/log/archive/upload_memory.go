package archive

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

// minPieceShare bounds the count of concurrent pieces, as a multiple of WriterConfig.Concurrency.
const minPieceShare = 16

// useMemory calls upload once there is memory for byteCount bytes of blocks. A segment, a stream table and a bundle each count as SegmentBytes.
// Callers are served in order, so a full bundle holds back the pieces that would fill the next. upload must not call useMemory.
func (w *Writer) useMemory(ctx context.Context, byteCount int64, upload func() error) error {
	shareCount := min(1+byteCount*minPieceShare/w.config.SegmentBytes, minPieceShare)
	if err := w.memory.Acquire(ctx, shareCount); err != nil {
		return err
	}
	defer w.memory.Release(shareCount)
	return upload()
}

// estimatePieceBytes returns the size of the blocks of the source after position, from the mean size of the events that scan has seen.
func (u *logUpload) estimatePieceBytes(after api.Position) int64 {
	scannedCount := int64(u.scan.last - u.log.Catalog.End.Position)
	return u.scan.byteCount * int64(u.scan.last-min(after, u.scan.last)) / max(scannedCount, 1)
}
