package supervisor

import (
	"errors"

	"golang.org/x/sys/unix"
)

// groupGuard makes the kernel kill a process group when this process dies, for
// the case that the caller has died too.
//
// It is a pipe of which this process holds both ends. Each end requests
// signal-driven I/O, with SIGKILL as the signal and the group as the recipient.
// Whichever end is closed first makes the other one ready. The kernel refers to
// the group itself and not to its number, so a reused ID is not signaled.
type groupGuard [2]int

func openGroupGuard(groupID int) (*groupGuard, error) {
	guard := new(groupGuard)
	if err := unix.Pipe2(guard[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	for _, descriptor := range guard {
		_, ownerErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETOWN, -groupID)
		_, signalErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETSIG, int(unix.SIGKILL))
		_, flagsErr := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_ASYNC)
		if err := errors.Join(ownerErr, signalErr, flagsErr); err != nil {
			guard.close()
			return nil, err
		}
	}
	// The capacity of all pipes of a user is limited, and this one holds no data.
	_, _ = unix.FcntlInt(uintptr(guard[0]), unix.F_SETPIPE_SZ, 1)
	return guard, nil
}

// close kills what is left of the group. The receiver may be nil.
func (g *groupGuard) close() {
	if g != nil {
		_, _ = unix.Close(g[0]), unix.Close(g[1])
	}
}
