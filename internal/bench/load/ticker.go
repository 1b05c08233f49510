package load

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// minTickInterval bounds the rate of wake-ups; at higher rates one tick serves several appends.
const minTickInterval = 50 * time.Microsecond

// preciseTicker is a kernel timer. A Go timer in an otherwise idle process fires
// up to a millisecond late, which an open-loop measurement would charge to the server.
type preciseTicker struct {
	file            *os.File
	expirationCount [8]byte
}

func newPreciseTicker(interval time.Duration) (*preciseTicker, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	period := unix.NsecToTimespec(max(interval, minTickInterval).Nanoseconds())
	if err := unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil); err != nil {
		return nil, errors.Join(fmt.Errorf("timerfd_settime: %w", err), file.Close())
	}
	return &preciseTicker{file: file}, nil
}

func (t *preciseTicker) waitForTick() error {
	_, err := t.file.Read(t.expirationCount[:])
	return err
}

func (t *preciseTicker) close() { _ = t.file.Close() }
