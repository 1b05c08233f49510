package vfs

import (
	"errors"
	"os"
	"structs"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of io_uring(7).
const (
	opcodeWrite = 23
	flagAsync   = 1 << 4
	// featureNativeWorkers came with Linux 5.12. The kernel's workers are then
	// threads of the process, so no write outlasts the lock of the data directory.
	featureNativeWorkers = 1 << 9
	submissionsOffset    = 0x10000000
)

// ringParameters is struct io_uring_params.
type ringParameters struct {
	_                                structs.HostLayout
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submissionOffsets                struct{ _, tail, _, _, _, _, array, _, _, _ uint32 }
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
	_                      [4]uint64
}

// completion is struct io_uring_cqe.
type completion struct {
	_      structs.HostLayout
	_      uint64
	result int32
	_      uint32
}

// ring is an io_uring instance with room for one submission.
type ring struct {
	file                *os.File
	raw                 syscall.RawConn
	descriptor          uintptr
	parameters          ringParameters
	queues, submissions []byte
}

func openRing() (*ring, error) {
	r := &ring{}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	// The runtime polls only non-blocking descriptors.
	err := unix.SetNonblock(int(descriptor), true)
	r.descriptor, r.file = descriptor, os.NewFile(descriptor, "io_uring")
	if err == nil {
		// NewFile reports no failure to register with the poller, after which no completion would be received.
		err = r.file.SetReadDeadline(time.Time{})
	}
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
	if p.features&featureNativeWorkers == 0 {
		return errors.New("io_uring is older than that of Linux 5.12")
	}
	mapRegion := func(offset int64, size uint32) ([]byte, error) {
		return unix.Mmap(int(r.descriptor), offset, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	queueBytes := max(p.submissionOffsets.array+4*p.submissionCount, p.completionOffsets.array+uint32(unsafe.Sizeof(completion{}))*p.completionCount)
	if r.queues, err = mapRegion(0, queueBytes); err != nil {
		return err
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

// submit reports whether the kernel has accepted entry. The system call is raw, so entry must have flagAsync.
func (r *ring) submit(entry submission) (isAccepted bool) {
	*(*submission)(unsafe.Pointer(&r.submissions[0])) = entry
	// The tail is not derived from the head, which the kernel may update after it has posted the completion.
	tail := r.locateWord(r.parameters.submissionOffsets.tail)
	previousTail := tail.Add(1) - 1
	if count, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 1, 0, 0, 0, 0); errno != 0 || count != 1 {
		tail.Store(previousTail)
		return false
	}
	return true
}

// receiveResults passes the result of each completion to handle until r.file is closed.
func (r *ring) receiveResults(handle func(result int)) {
	offsets := &r.parameters.completionOffsets
	head, tail := r.locateWord(offsets.head), r.locateWord(offsets.tail)
	completions := unsafe.Slice((*completion)(unsafe.Pointer(&r.queues[offsets.array])), r.parameters.completionCount)
	hasCompletion := func(uintptr) bool { return head.Load() != tail.Load() }
	for r.raw.Read(hasCompletion) == nil {
		next := completions[head.Load()%r.parameters.completionCount]
		head.Add(1)
		handle(int(next.result))
	}
}
