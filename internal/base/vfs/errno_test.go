package vfs

import (
	"path/filepath"
	"runtime"
	"structs"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// seccompResponse is struct seccomp_notif_resp.
type seccompResponse struct {
	_            structs.HostLayout
	id           uint64
	_            int64
	negatedErrno int32
	flags        uint32
}

// interceptSystemCall makes each system call with the given number on this thread wait
// for a response on the descriptor listener: see seccomp_unotify(2). The thread ends with its goroutine.
func interceptSystemCall(number uint32) (listener uintptr, err error) {
	runtime.LockOSThread()
	// A signal would restart the call and discard its response.
	var signals unix.Sigset_t
	signals.Val[0] = ^signals.Val[0]
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &signals, nil); err != nil {
		return 0, err
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return listener, nil
}

// runWithInjectedErrno returns the result of operation, whose system calls with the given number
// fail with injected. With EINTR, only the first one fails.
func runWithInjectedErrno(t *testing.T, number uint32, injected syscall.Errno, operation func() error) error {
	var listener uintptr
	setupResult, result := make(chan error), make(chan error, 1)
	go func() {
		var err error
		listener, err = interceptSystemCall(number)
		if setupResult <- err; err == nil {
			result <- operation()
		}
	}()
	if err := <-setupResult; err != nil {
		t.Skipf("seccomp notifications are unavailable: %v", err)
	}
	defer unix.Close(int(listener))
	// The signal mask does not prevent every interruption of the thread. The kernel
	// then restarts the call with a new notification. It discards a response to the old one, or returns ENOENT.
	callIoctl := func(request uintptr, argument unsafe.Pointer) (hasNotification bool) {
		errno := unix.EINTR
		for errno == unix.EINTR {
			_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener, request, uintptr(argument))
		}
		require.Contains(t, []syscall.Errno{0, unix.ENOENT}, errno)
		return errno == 0
	}
	wasInjected := false
	for len(result) == 0 {
		polled := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, _ = unix.Poll(polled, 1); polled[0].Revents&unix.POLLIN == 0 {
			continue
		}
		// The first field of struct seccomp_notif is its ID.
		var notification [10]uint64
		if !callIoctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&notification)) {
			continue
		}
		response := seccompResponse{id: notification[0], negatedErrno: -int32(injected)}
		if wasInjected && injected == unix.EINTR {
			response.negatedErrno, response.flags = 0, unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
		}
		wasInjected = callIoctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response)) || wasInjected
	}
	require.True(t, wasInjected, "the operation did not make system call %d", number)
	return <-result
}

func discardValue[T any](_ T, err error) error { return err }

type systemCallCase struct {
	number    uint32
	operation func() error
}

func TestExceededQuotaIsAFullDisk(t *testing.T) {
	system := new(OS)
	file, path := createOSFile(t, system)
	for name, call := range map[string]systemCallCase{
		"Create":   {unix.SYS_OPENAT, func() error { return discardValue(system.Create(path)) }},
		"Lock":     {unix.SYS_OPENAT, func() error { return discardValue(system.Lock(path)) }},
		"MkdirAll": {unix.SYS_MKDIRAT, func() error { return system.MkdirAll(path + ".directory") }},
		"Rename":   {unix.SYS_RENAMEAT, func() error { return system.Rename(path, path+".renamed") }},
		"SyncDir":  {unix.SYS_FSYNC, func() error { return system.SyncDir(filepath.Dir(path)) }},
		"WriteAt":  {unix.SYS_PWRITE64, func() error { return discardValue(file.WriteAt([]byte{1}, 0)) }},
		"Truncate": {unix.SYS_FTRUNCATE, func() error { return file.Truncate(1) }},
		"Sync":     {unix.SYS_FDATASYNC, file.Sync},
	} {
		t.Run(name, func(t *testing.T) {
			err := runWithInjectedErrno(t, call.number, unix.EDQUOT, call.operation)
			require.ErrorIs(t, err, unix.ENOSPC)
			require.ErrorContains(t, err, "quota exceeded")
			require.NotErrorIs(t, MarkPermanent(err), unix.ENOSPC)
		})
	}
}

func TestInterruptedSystemCallIsRepeated(t *testing.T) {
	system := new(OS)
	file, path := createOSFile(t, system)
	for name, call := range map[string]systemCallCase{
		"fdatasync": {unix.SYS_FDATASYNC, file.Sync},
		"statx":     {unix.SYS_STATX, func() error { return discardValue(system.Stamp(path)) }},
		"statfs":    {unix.SYS_STATFS, func() error { return discardValue(system.FreeBytes(filepath.Dir(path))) }},
		"sync_file_range": {unix.SYS_SYNC_FILE_RANGE, func() error {
			return writeSyncedFile(SerializeWriteback(system), path, make([]byte, writebackBytes))
		}},
		"flock": {unix.SYS_FLOCK, func() error {
			lock, err := system.Lock(path)
			if err != nil {
				return err
			}
			return lock.Close()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, runWithInjectedErrno(t, call.number, unix.EINTR, call.operation))
		})
	}
}
