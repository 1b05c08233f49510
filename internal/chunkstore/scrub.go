package chunkstore

import (
	"context"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	scrubInterval = 24 * time.Hour
	// maxScrubBytes bounds the reads of one round of the maintenance, which gives about 2 MiB/s.
	maxScrubBytes = 64 << 20
	// minChunkScrubBytes is what a smaller chunk counts toward maxScrubBytes.
	minChunkScrubBytes = 64 << 10
)

// scrubProgress is the state of the periodic verification of this node's chunks of one instance.
type scrubProgress struct {
	completedAt time.Time
	// lastHash is the last chunk that the current pass has verified. Chunks are listed in the order of their hashes.
	lastHash string
}

// scrubInstance continues a due pass until it has read maxBytes. It replaces each damaged chunk by the copy of another node.
func (s *Store) scrubInstance(ctx context.Context, instance api.Instance, progress *scrubProgress, now time.Time, maxBytes int) (readBytes int) {
	if maxBytes <= 0 || now.Sub(progress.completedAt) < scrubInterval {
		return 0
	}
	for _, hash := range s.disk.listChunks(instance) {
		if hash <= progress.lastHash {
			continue
		}
		if readBytes >= maxBytes || ctx.Err() != nil {
			return readBytes
		}
		data, isIntact, _ := readVerified(s.disk.resolveInstance(instance, hash), hash)
		if !isIntact {
			s.replaceChunk(ctx, instance, hash)
		}
		readBytes += max(len(data), minChunkScrubBytes)
		progress.lastHash = hash
	}
	*progress = scrubProgress{completedAt: now}
	return readBytes
}

func (s *Store) replaceChunk(ctx context.Context, instance api.Instance, hash string) {
	data, err := s.loadFromRealm(ctx, instance, hash)
	if err == nil {
		err = s.disk.storeChunk(instance, data)
	}
	if err != nil {
		slog.Warn("could not replace a damaged chunk of an output", "partition", instance.Partition, "run", instance.RunID, "error", err)
	}
}
