package vfs

import (
	"errors"
	"os"
	"structs"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of io_uring(7).
const (
	opcodeSync  = 3
	opcodeWrite = 23

	flagLink        = 1 << 2
	flagAsync       = 1 << 4
	flagSkipSuccess = 1 << 6
	syncDataOnly    = 1

	// featureSkipSuccess came with Linux 5.17, after all other features that are used.
	featureSkipSuccess = 1 << 11
	submissionsOffset  = 0x10000000
)

// ringCapacity is the count of submissions that one call of submit passes.
const ringCapacity = 2

// ringParameters is struct io_uring_params.
type ringParameters struct {
	_                                structs.HostLayout
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submissionOffsets                struct{ head, tail, _, _, _, _, array, _, _, _ uint32 }
	completionOffsets                struct{ head, tail, _, _, _, array, _, _, _, _ uint32 }
}

// submission is struct io_uring_sqe.
type submission struct {
	_                      structs.HostLayout
	opcode, flags          uint8
	_                      uint16
	descriptor             int32
	offset, address        uint64
	length, operationFlags uint32
	userData               uint64
	_                      [3]uint64
}

// completion is struct io_uring_cqe.
type completion struct {
	_        structs.HostLayout
	userData uint64
	result   int32
	_        uint32
}

// ring is an io_uring instance for one submitter and one waiter at a time.
type ring struct {
	file                *os.File
	raw                 syscall.RawConn
	descriptor          uintptr
	parameters          ringParameters
	queues, submissions []byte
}

func openRing() (*ring, error) {
	r := &ring{}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringCapacity, uintptr(unsafe.Pointer(&r.parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	// The runtime polls only non-blocking descriptors.
	err := unix.SetNonblock(int(descriptor), true)
	r.descriptor, r.file = descriptor, os.NewFile(descriptor, "io_uring")
	if err == nil {
		err = r.mapQueues()
	}
	if err == nil {
		r.raw, err = r.file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, r.file.Close(), r.unmapQueues())
	}
	return r, nil
}

func (r *ring) mapQueues() (err error) {
	p := &r.parameters
	if p.features&featureSkipSuccess == 0 {
		return errors.New("io_uring is older than that of Linux 5.17")
	}
	mapRegion := func(offset int64, size uint32) ([]byte, error) {
		return unix.Mmap(int(r.descriptor), offset, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	queueBytes := max(p.submissionOffsets.array+4*p.submissionCount, p.completionOffsets.array+uint32(unsafe.Sizeof(completion{}))*p.completionCount)
	if r.queues, err = mapRegion(0, queueBytes); err != nil {
		return err
	}
	for index := range p.submissionCount {
		r.locateWord(p.submissionOffsets.array + 4*index).Store(index)
	}
	r.submissions, err = mapRegion(submissionsOffset, uint32(unsafe.Sizeof(submission{}))*p.submissionCount)
	return err
}

func (r *ring) unmapQueues() (err error) {
	for _, region := range [][]byte{r.queues, r.submissions} {
		if region != nil {
			err = errors.Join(err, unix.Munmap(region))
		}
	}
	return err
}

func (r *ring) locateWord(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

// submit returns how many of entries the kernel has accepted. Unless that is all,
// it must not be called again. The system call is raw, so entries must have flagAsync.
func (r *ring) submit(entries [ringCapacity]submission) (acceptedCount int) {
	*(*[ringCapacity]submission)(unsafe.Pointer(&r.submissions[0])) = entries
	r.locateWord(r.parameters.submissionOffsets.tail).Add(ringCapacity)
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, ringCapacity, 0, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// receiveCompletions passes each completion to handle until r.file is closed.
func (r *ring) receiveCompletions(handle func(completion)) {
	offsets := &r.parameters.completionOffsets
	head, tail := r.locateWord(offsets.head), r.locateWord(offsets.tail)
	completions := unsafe.Slice((*completion)(unsafe.Pointer(&r.queues[offsets.array])), r.parameters.completionCount)
	hasCompletion := func(uintptr) bool { return head.Load() != tail.Load() }
	for r.raw.Read(hasCompletion) == nil {
		next := completions[head.Load()%r.parameters.completionCount]
		head.Add(1)
		handle(next)
	}
}
