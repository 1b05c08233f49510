package fleet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
)

// Nodes listen below Linux's default ephemeral range, which starts at 32768.
const (
	firstPort = 10_000
	portCount = 22_000
)

// portReserver owns loopback ports for the lifetime of a fleet, also while the
// node that listens on one is down.
//
// A reservation is a socket that is bound but never listens. It is bound without
// SO_REUSEADDR, which fails if any other socket has the port, including another
// fleet's reservation. The option is set afterwards, which lets the node, whose
// listeners also set it, bind the same port.
type portReserver struct {
	nextOffset  int
	descriptors []int
}

func newPortReserver() *portReserver { return &portReserver{nextOffset: rand.IntN(portCount)} }

// ReservePorts reserves count consecutive loopback ports for processes outside a fleet, until release is called.
func ReservePorts(count int) (first int, release func(), err error) {
	reserver := newPortReserver()
	for runLength := 0; runLength < count; runLength++ {
		port, err := reserver.reserveFreePort()
		if err != nil {
			reserver.releasePorts()
			return 0, nil, err
		}
		if port != first+runLength {
			first, runLength = port, 0
		}
	}
	return first, reserver.releasePorts, nil
}

// reserveFreePort prefers consecutive ports, so that a new fleet rarely overlaps a stopped one.
func (r *portReserver) reserveFreePort() (int, error) {
	for range portCount {
		port := firstPort + r.nextOffset
		r.nextOffset = (r.nextOffset + 1) % portCount
		if err := r.reservePort(port, false); !errors.Is(err, syscall.EADDRINUSE) {
			return port, err
		}
	}
	return 0, fmt.Errorf("no free port between %d and %d", firstPort, firstPort+portCount)
}

// reservePort reserves port. With isResuming it tolerates sockets of an earlier run in TIME_WAIT.
func (r *portReserver) reservePort(port int, isResuming bool) error {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	allowReuse := func() error { return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) }
	if isResuming {
		err = allowReuse()
	}
	err = errors.Join(err, syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}), allowReuse())
	if err != nil {
		_ = syscall.Close(descriptor)
		return fmt.Errorf("reserve %s: %w", formatLoopbackAddress(port), err)
	}
	r.descriptors = append(r.descriptors, descriptor)
	return nil
}

func (r *portReserver) releasePorts() {
	for _, descriptor := range r.descriptors {
		_ = syscall.Close(descriptor)
	}
	r.descriptors = nil
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
