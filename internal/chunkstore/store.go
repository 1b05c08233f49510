// Package chunkstore keeps the chunks of large outputs on the nodes of a realm, and fetches those of other realms.
//
// A chunk is named by its hash, which every read verifies. So a fault can make it unavailable, but never wrong.
package chunkstore

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/store/peercall"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// maxTransfers and maxFetches bound the chunks that a node has in memory for its realm, and for its links.
	maxTransfers = 16
	maxFetches   = 32
)

// Log is the part of api.Store that says which instances exist.
type Log interface {
	ReadStream(context.Context, api.ReadStreamRequest) (api.StreamPage, error)
	ListStreams(context.Context, api.ListStreamsRequest) (api.StreamList, error)
}

// Links reaches the Store of another realm.
type Links interface {
	// FindLinkNode returns the node that carries a working link to realm.
	FindLinkNode(realm string) (node string, found bool)
	// FetchChunk returns the result of ServeLink in realm, over a link of this node. With an error, it returns the prefix that has arrived.
	FetchChunk(ctx context.Context, realm string, request []byte) ([]byte, error)
	// IsRelayed reports whether realm is mirrored through a third one.
	IsRelayed(realm string) bool
	// FindRelay returns a linked realm through which origin is mirrored.
	FindRelay(origin string) (relay string, found bool)
	// MayReadPartition reports whether the linked realm receives the records of a partition from this one, also as a relay.
	MayReadPartition(realm, partition string) (bool, error)
}

// Config configures a Store.
type Config struct {
	Realm, Node, Directory string
	Log                    Log
	Peers                  transport.Network
	Links                  Links
	ListMembers            func() []api.Member
	IsLeader               func() bool
	// CountSpareBytes returns a recent sample of the free space above the disk's reserve.
	CountSpareBytes func() uint64
	// Upstreams are the realms from which declared inputs are fetched ahead.
	Upstreams []string
	// IsStandby makes every partition of Upstreams count as a declared input, so that a promotion keeps its output.
	IsStandby bool
	// ReadActiveJobs returns the jobs that the realm runs.
	ReadActiveJobs func(context.Context) (model.JobSet, error)
}

// Store implements api.OutputChunks for one node.
type Store struct {
	config   Config
	disk     *disk
	lifetime context.Context
	stop     context.CancelFunc
	peers    *peercall.Client
	// silentAt maps the name of a peer to the time.Time at which it last failed to answer.
	silentAt           sync.Map
	transfers, fetches *semaphore.Weighted
	fetchGroup         singleflight.Group
	partialChunks      partialChunks
	usage              usageTable
	prefetcher         prefetcher
}

// New does no I/O. The caller must call Run.
func New(config Config) *Store {
	s := &Store{
		config: config, disk: &disk{directory: config.Directory, countSpareBytes: config.CountSpareBytes},
		transfers: semaphore.NewWeighted(maxTransfers), fetches: semaphore.NewWeighted(maxFetches),
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.prefetcher.requested = make(chan struct{}, 1)
	s.connectPeers()
	return s
}

// Run deletes, repairs and fetches outputs until ctx is done.
func (s *Store) Run(ctx context.Context) error {
	defer s.stop()
	defer context.AfterFunc(ctx, s.stop)()
	var tasks sync.WaitGroup
	tasks.Go(func() { s.runMaintenance(ctx) })
	tasks.Go(func() { s.runPrefetcher(ctx) })
	tasks.Wait()
	return nil
}

// newReader returns a linearizable reader, because a lagging node would take a new run for an ended one.
func (s *Store) newReader(ctx context.Context) model.Reader {
	return func(request api.ReadStreamRequest) (api.StreamPage, error) {
		request.Stale = false
		return s.config.Log.ReadStream(ctx, request)
	}
}

func (s *Store) isLocal(instance api.Instance) bool {
	return partition.Realm(instance.Partition) == s.config.Realm
}

func validateChunks(instance api.Instance, hashes []string) error {
	if slices.ContainsFunc(hashes, func(hash string) bool { return !chunktree.IsHash(hash) }) {
		return api.Errorf(api.CodeInvalidArgument, "each item of path must have 64 lower-case hexadecimal digits")
	}
	return partition.Validate(instance.Partition)
}

func validatePath(instance api.Instance, path []string) error {
	if len(path) == 0 || len(path) > chunktree.MaxPathLength {
		return api.Errorf(api.CodeInvalidArgument, "path has %d hashes, but must have 1 to %d", len(path), chunktree.MaxPathLength)
	}
	return validateChunks(instance, path)
}

// runLimited calls run while it holds one of slots.
func runLimited[T any](ctx context.Context, slots *semaphore.Weighted, run func() (T, error)) (result T, err error) {
	if err := slots.Acquire(ctx, 1); err != nil {
		return result, api.Errorf(api.CodeUnavailable, "the transfer of a chunk did not start: %v", err)
	}
	defer slots.Release(1)
	return run()
}

// ReadChunk implements api.OutputChunks.
func (s *Store) ReadChunk(ctx context.Context, request api.ChunkRequest) (api.Chunk, error) {
	instance := api.Instance{Partition: request.Partition, RunID: request.RunID}
	if err := validatePath(instance, request.Path); err != nil {
		return api.Chunk{}, err
	}
	data, err := s.loadFromRealm(ctx, instance, request.Path[len(request.Path)-1])
	if err != nil && !s.isLocal(instance) {
		data, err = s.fetchFromOwner(ctx, instance, request.Path)
	}
	return api.Chunk{Data: data}, err
}

// WriteChunk implements api.OutputChunks.
func (s *Store) WriteChunk(ctx context.Context, request api.WriteChunkRequest) (api.WrittenChunk, error) {
	if len(request.Data) > api.MaxChunkBytes {
		return api.WrittenChunk{}, api.Errorf(api.CodeTooLarge, "the chunk has %d bytes; the limit is %d", len(request.Data), api.MaxChunkBytes)
	}
	page, err := s.newReader(ctx).ReadPage(api.ReadStreamRequest{Stream: model.KindRun.Stream(s.config.Realm, request.RunID), Limit: 1})
	if err != nil {
		return api.WrittenChunk{}, err
	}
	if len(page.Events) == 0 || page.Sealed {
		return api.WrittenChunk{}, api.Errorf(api.CodeFailedPrecondition, "%.100q is not a live run of realm %q", request.RunID, s.config.Realm)
	}
	_, run, err := model.DecodeFirst[model.RunScheduled](page.Events[0], model.TypeRunScheduled)
	if err != nil {
		return api.WrittenChunk{}, err
	}
	copyCount, err := s.storeCopies(ctx, api.Instance{Partition: run.Partition, RunID: request.RunID}, request.Data)
	return api.WrittenChunk{CopyCount: copyCount}, err
}
