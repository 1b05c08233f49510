package memory

// MinHeapBytes is the lowest heap limit that a Budget shrinks for.
const MinHeapBytes = 48 << 20

// Use is a consumer of a node's memory.
type Use int

// The uses. Those before Filters are on the Go heap.
const (
	// Clients is the capacity that package budget divides further.
	Clients Use = iota
	// Proposals is the appends that a node has admitted and not resolved.
	Proposals
	// ForwardedBatches is the appends of followers that wait on the leader.
	ForwardedBatches
	// UncommittedEntries is the Raft entries that a majority has not acknowledged.
	UncommittedEntries
	// RaftBacklog is the entries that wait for the WAL or the state machine.
	RaftBacklog
	// RaftCheckpoint is the applied entries after which a checkpoint is due.
	RaftCheckpoint
	// ActiveMemtables take events, and FrozenMemtables wait for a flush.
	ActiveMemtables
	FrozenMemtables
	BlockCache
	IndexPageCache
	// CheckpointPageCache has the pages that describe deleted events.
	CheckpointPageCache
	// DeletionSort is the records that a deletion collects before it spills them to a file.
	DeletionSort
	ArchiveCache
	ArchiveUploads
	// Filters is the resident filters of event IDs.
	Filters
	StreamHeadCache
	// SocketBuffers is what the kernel holds for the connections of clients.
	SocketBuffers
	useCount
)

// ArchiveUploadBytes is the memory of one upload to the archive.
const ArchiveUploadBytes = 100 << 20

// RaftCheckpointsPerLog lets the log grow while a checkpoint is written, and keep entries for followers.
const RaftCheckpointsPerLog = 3

// referenceHeapBytes is the heap limit of a node with 2 GiB, for which a share is given.
const referenceHeapBytes = 1 << 30

// unlimitedMiB does not overflow as a sum of bytes.
const unlimitedMiB = 1 << 30

// share gives the limit of a Use, which is proportional to the heap limit between minMiB and maxMiB.
type share struct {
	withoutArchiveMiB, withArchiveMiB int64
	// Beyond maxMiB, more memory would gain little or only lengthen queues.
	minMiB, maxMiB int64
	// peakFactor is the most memory of the use, as a multiple of its limit.
	peakFactor float64
}

// shares divides the memory of a node. The rest is for the executable, links, build state and the page cache.
var shares = [useCount]share{
	Clients: {512, 384, 128, unlimitedMiB, 1},
	// Higher priorities exceed the limit by half.
	Proposals:          {48, 36, 12, 48, 1.5},
	ForwardedBatches:   {24, 16, 4, 64, 1},
	UncommittedEntries: {16, 12, 4, 16, 1},
	// A write to the WAL copies its entries twice.
	RaftBacklog:         {32, 24, 8, 64, 3},
	RaftCheckpoint:      {32, 24, 4, 64, RaftCheckpointsPerLog},
	ActiveMemtables:     {72, 64, 8, 128, 1},
	FrozenMemtables:     {72, 64, 8, 256, 1},
	BlockCache:          {24, 24, 2, 32, 1},
	IndexPageCache:      {12, 12, 1, 16, 1},
	CheckpointPageCache: {16, 16, 4, 256, 1},
	DeletionSort:        {12, 12, 2, 32, 1},
	// Requests that read ahead add a quarter.
	ArchiveCache:   {0, 96, 16, 256, 1.25},
	ArchiveUploads: {0, ArchiveUploadBytes >> 20, ArchiveUploadBytes >> 20, 3 * ArchiveUploadBytes >> 20, 1},
	Filters:        {512, 512, 0, unlimitedMiB, 1},
	// The cache keeps its previous table while it grows.
	StreamHeadCache: {96, 96, 6, 96, 1.25},
	SocketBuffers:   {256, 256, 64, unlimitedMiB, 1},
}

// Budget has the limit in bytes of each Use.
type Budget [useCount]int64

// ComputeBudget returns the Budget of this process.
func ComputeBudget(hasArchive bool) Budget { return DivideMemory(readBaseHeapLimit(), hasArchive) }

// ComputeLinkBytes returns the limit of the packing models of this process, which is a sixteenth of its memory beside the Budget.
func ComputeLinkBytes() int64 { return readBaseHeapLimit() / 8 }

// DivideMemory returns the Budget of a node whose memory is twice heapBytes.
func DivideMemory(heapBytes int64, hasArchive bool) (budget Budget) {
	scale := float64(max(heapBytes, MinHeapBytes)) / referenceHeapBytes
	for use, share := range shares {
		referenceMiB := share.withoutArchiveMiB
		if hasArchive {
			referenceMiB = share.withArchiveMiB
		}
		if referenceMiB > 0 {
			budget[use] = min(max(int64(scale*float64(referenceMiB)), share.minMiB), share.maxMiB) << 20
		}
	}
	return budget
}

// GetMaxBytes returns the limit of use with unlimited memory. It is the default of components outside a node.
func GetMaxBytes(use Use) int64 { return shares[use].maxMiB << 20 }
