package supervisor

import (
	"fmt"
	"os"
	"os/signal"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// deadlineRepeatInterval covers a stop that arrives between the timer's signal and the kill.
const deadlineRepeatInterval = 100 * time.Millisecond

// deadlineTimer is a POSIX timer that sends SIGCONT. Unlike a timer of the Go runtime, it counts the time for
// which the machine was suspended, and it resumes this process if that was stopped together with the caller.
type deadlineTimer struct {
	id      int32
	expired chan os.Signal
}

// signalEvent is struct sigevent with sigev_notify = SIGEV_SIGNAL, which is 0. The kernel reads 64 bytes.
type signalEvent struct {
	_      uintptr
	signal int32
	_      [56]byte
}

func newDeadlineTimer() (*deadlineTimer, error) {
	timer := &deadlineTimer{expired: make(chan os.Signal, 1)}
	signal.Notify(timer.expired, unix.SIGCONT)
	event := signalEvent{signal: int32(unix.SIGCONT)}
	_, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timer.id)))
	if errno != 0 {
		return nil, fmt.Errorf("timer_create: %w", errno)
	}
	return timer, nil
}

// setDeadline makes the timer expire at deadline, a value of Now, and repeatedly afterwards. The deadline 0 stops it.
func (t *deadlineTimer) setDeadline(deadline time.Duration) error {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline)), Interval: unix.NsecToTimespec(int64(deadlineRepeatInterval))}
	_, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(t.id), unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		return fmt.Errorf("timer_settime with deadline %s: %w", deadline, errno)
	}
	return nil
}
