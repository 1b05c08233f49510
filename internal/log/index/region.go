package index

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/internal/base/memory"
)

// minMappedBytes is the size from which a region is mapped.
const minMappedBytes = 256 << 10

// region is a zeroed array with an explicit lifetime. A large one lies outside
// the Go heap, where the garbage collector's headroom does not double its cost,
// and uses huge pages, because filters and caches are accessed at random.
type region[T byte | uint64] struct {
	items   []T
	mapping []byte
}

func allocateRegion[T byte | uint64](itemCount int) region[T] {
	if byteCount := itemCount * int(unsafe.Sizeof(T(0))); byteCount >= minMappedBytes {
		mapping, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err == nil {
			memory.AddMappedBytes(byteCount)
			_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Fails on kernels without huge pages.
			return region[T]{items: unsafe.Slice((*T)(unsafe.Pointer(&mapping[0])), itemCount), mapping: mapping}
		}
	}
	return region[T]{items: make([]T, itemCount)}
}

// free releases the memory. No slice of items may be used afterwards.
func (r *region[T]) free() {
	if r.mapping != nil {
		memory.AddMappedBytes(-len(r.mapping))
		if err := unix.Munmap(r.mapping); err != nil {
			panic("index: munmap: " + err.Error())
		}
	}
	*r = region[T]{}
}
