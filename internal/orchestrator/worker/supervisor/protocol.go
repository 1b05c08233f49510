package supervisor

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxMessageBytes bounds a request, which holds the arguments and environment of a job.
const maxMessageBytes = 128 << 10

// Now reads a monotonic clock that all processes share and that advances while the machine is suspended.
func Now() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// Command describes the first process of a job.
type Command struct {
	Path, Directory        string
	Arguments, Environment []string
}

// Exit reports that no process of a job is left.
type Exit struct {
	// Status is that of the first process, unless another field is set.
	Status syscall.WaitStatus
	// Killed is true if the deadline passed before that process exited.
	Killed bool
	// LaunchError says why the process could not be started.
	LaunchError string
}

// request starts a job if it has a Command, and otherwise replaces the job's
// deadline. The messages have no version, because both ends run one executable file.
type request struct {
	Tag      uint64
	Deadline time.Duration
	Command  *Command `json:",omitempty"`
	// descriptors arrive beside the message: one for the job's standard output and error.
	descriptors []int
}

type response struct {
	Tag uint64
	Exit
}

// connection is one end of a socket pair that preserves message boundaries.
type connection struct {
	*net.UnixConn
	buffer []byte
}

func newConnection(descriptor int) (*connection, error) {
	file := os.NewFile(uintptr(descriptor), "supervisor socket")
	defer file.Close()
	socket, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return &connection{socket.(*net.UnixConn), make([]byte, maxMessageBytes)}, nil
}

// sendMessage is safe for concurrent use.
func (c *connection) sendMessage(message any, descriptors ...int) error {
	encoded, err := json.Marshal(message)
	if len(encoded) > maxMessageBytes {
		return errors.New("the arguments and environment exceed 128 KiB")
	}
	if err == nil {
		_, _, err = c.WriteMsgUnix(encoded, unix.UnixRights(descriptors...), nil)
	}
	return err
}

func (c *connection) receiveMessage(message any) (descriptors []int, err error) {
	control := make([]byte, unix.CmsgSpace(4))
	byteCount, controlCount, _, _, err := c.ReadMsgUnix(c.buffer, control)
	if err != nil || byteCount == 0 {
		return nil, errors.Join(io.EOF, err)
	}
	if parsed, _ := unix.ParseSocketControlMessage(control[:controlCount]); len(parsed) > 0 {
		descriptors, _ = unix.ParseUnixRights(&parsed[0])
	}
	return descriptors, json.Unmarshal(c.buffer[:byteCount], message)
}
