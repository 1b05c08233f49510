package chunkstore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/internal/chunkstore/chunkstorepb"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// OutputFetcher completes a standby's copy of the current outputs of its primary. It is not safe for concurrent use.
type OutputFetcher struct {
	store *Store
	realm string
	// partitions lets a later call read only the records that have changed.
	partitions map[string]declaredPartition
}

// NewOutputFetcher returns an OutputFetcher for one history of realm.
func (s *Store) NewOutputFetcher(realm string) *OutputFetcher {
	return &OutputFetcher{store: s, realm: realm, partitions: map[string]declaredPartition{}}
}

// FetchOutputs succeeds only once this realm has each output that is current in its mirror, except those that their owner has lost.
func (f *OutputFetcher) FetchOutputs(ctx context.Context) (fetchedCount int, _ error) {
	s := f.store
	// The listing is linearizable, so the stale reads that follow it are at least as current.
	reader := model.Reader(func(request api.ReadStreamRequest) (api.StreamPage, error) {
		return s.config.Log.ReadStream(ctx, request)
	})
	for stream, err := range s.listPartitions(ctx, f.realm+"/", false) {
		if err == nil {
			f.partitions[stream.name], err = refreshDeclared(reader, stream, f.partitions[stream.name])
		}
		if err != nil && (stream.name == "" || !model.IsLost(err)) {
			return fetchedCount, fmt.Errorf("list the outputs of realm %q: %w", f.realm, err)
		}
		input := f.partitions[stream.name].input
		if !s.LacksOutput(input) {
			continue
		}
		if err := s.fetchInstance(ctx, input, new(sync.Map)); err == nil {
			fetchedCount++
		} else if api.CodeOf(err) != api.CodeNotFound {
			return fetchedCount, fmt.Errorf("fetch the output of %s: %w", input.Partition, err)
		}
	}
	return fetchedCount, nil
}

// VerifyOutput returns nil if the realm has every chunk of the output input, and api.CodeNotFound if it has lost one.
// It reads no chunk of data. A chunk that only another instance has counts as lost, because it is deleted with that.
func (s *Store) VerifyOutput(ctx context.Context, input model.Input) error {
	tree, _ := input.Output.FindChunkTree()
	hashes := map[string]bool{}
	loadChunk := func(ctx context.Context, request api.ChunkRequest) (chunk api.Chunk, err error) {
		if err = validatePath(input.Instance, request.Path); err == nil {
			chunk.Data, err = s.loadFromRealm(ctx, input.Instance, request.Path[len(request.Path)-1])
		}
		return chunk, err
	}
	for request, err := range chunktree.ListData(ctx, loadChunk, input.Instance, tree.Root) {
		if err != nil {
			return err
		}
		for _, hash := range request.Path {
			hashes[hash] = true
		}
	}
	for batch := range slices.Chunk(slices.Collect(maps.Keys(hashes)), hashesPerCall) {
		if err := s.verifyChunks(input.Instance, batch); err != nil {
			return err
		}
	}
	return nil
}

// verifyChunks returns nil if each of hashes is on some node.
func (s *Store) verifyChunks(instance api.Instance, hashes []string) error {
	candidates, copyCount := s.listCandidates(hashes[0])
	var failures []error
	for _, member := range candidates {
		if missing, err := s.callMember(member, newRequest(pb.Operation_OPERATION_LIST_MISSING, instance, hashes...)); err != nil {
			failures = append(failures, err)
		} else if hashes = missing.Hashes; len(hashes) == 0 {
			return nil
		}
	}
	return s.describeAbsence(instance, hashes[0], failures, len(candidates), copyCount)
}
