package fault

import (
	"errors"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// deniableSystemCalls are keyed by the name under which the test binary acts as a launcher that denies them.
var deniableSystemCalls = map[string]uint32{"io_uring_setup": unix.SYS_IO_URING_SETUP, "io_uring_enter": unix.SYS_IO_URING_ENTER}

const launcherTargetSuffix = ".target"

func TestMain(m *testing.M) {
	if number, isLauncher := deniableSystemCalls[filepath.Base(os.Args[0])]; isLauncher {
		log.Fatal(executeWithoutSystemCall(os.Args[0]+launcherTargetSuffix, number))
	}
	m.Run()
}

// createLauncher returns a program that runs executable with EPERM for systemCall, as a container runtime does.
func createLauncher(t *testing.T, executable, systemCall string) string {
	require.Contains(t, deniableSystemCalls, systemCall)
	testBinary, err := os.Executable()
	launcher := filepath.Join(t.TempDir(), systemCall)
	require.NoError(t, errors.Join(err, os.Symlink(testBinary, launcher), os.Symlink(executable, launcher+launcherTargetSuffix)))
	return launcher
}

func executeWithoutSystemCall(executable string, number uint32) error {
	// A seccomp filter belongs to a thread.
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	return unix.Exec(executable, append([]string{"realmlog"}, os.Args[1:]...), os.Environ())
}
