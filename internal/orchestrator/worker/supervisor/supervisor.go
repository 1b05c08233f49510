// Package supervisor runs job processes on Linux so that none outlives its job,
// its deadline or the calling process. It needs no cgroup and no privilege.
//
// The caller's executable is started once more as the supervisor process, which
// is the parent of every job. It is a child subreaper, so a descendant whose
// parent exits becomes its child, also after setsid. To end a job it kills its
// children that belong to the job until none is left. It does so for every job
// when its socket closes, which the kernel does however the caller dies. It
// enforces deadlines by itself, so they hold while the caller is stopped.
//
// A process shows which job it belongs to by a tag in its RLIMIT_LOCKS: a limit
// that the kernel no longer enforces, and that survives fork, exec, setsid and
// a cleared environment. An orphan with an unknown tag is killed when any job ends.
package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tagSequenceBits is the width of the job number in a tag. The bits above identify the Supervisor.
const tagSequenceBits = 32

// ErrExited reports that the supervisor process has ended.
var ErrExited = errors.New("the job supervisor process has exited")

// Supervisor is the caller's end. It is safe for concurrent use.
type Supervisor struct {
	connection *connection
	done       chan struct{}

	mutex   sync.Mutex
	lastTag uint64
	// exits is nil once the supervisor process has ended.
	exits map[uint64]chan Exit
}

// Job is a started job.
type Job struct {
	// Output has the standard output and error of all its processes. The caller closes it.
	Output *os.File
	// Exited delivers one value.
	Exited     <-chan Exit
	tag        uint64
	connection *connection
}

// Start starts a supervisor process, which deletes scratch when it ends.
func Start(scratch *Scratch) (*Supervisor, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	remoteEnd := os.NewFile(uintptr(sockets[1]), "supervisor socket")
	defer remoteEnd.Close()
	localEnd, err := newConnection(sockets[0])
	if err != nil {
		return nil, err
	}
	process := &exec.Cmd{
		Path: ownExecutable, Args: []string{processName, scratch.Path}, Env: []string{"GOMAXPROCS=1"},
		ExtraFiles: []*os.File{remoteEnd}, Stderr: os.Stderr,
		// Its own session keeps a signal for the caller's process group from reaching it.
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := process.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the job supervisor: %w", err), localEnd.Close())
	}
	s := &Supervisor{connection: localEnd, done: make(chan struct{}), lastTag: scratch.tagPrefix << tagSequenceBits, exits: make(map[uint64]chan Exit)}
	go s.deliverExits(process, scratch.tagPrefix)
	return s, nil
}

func (s *Supervisor) deliverExits(process *exec.Cmd, tagPrefix uint64) {
	for {
		var ended response
		if _, err := s.connection.receiveMessage(&ended); err != nil {
			break
		}
		s.deliverExit(ended)
	}
	_ = s.connection.Close()
	if process.Wait() != nil {
		killTaggedProcesses(tagPrefix)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.done)
	for _, exited := range s.exits {
		exited <- Exit{LaunchError: ErrExited.Error()}
	}
	s.exits = nil
}

func (s *Supervisor) deliverExit(ended response) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if exited := s.exits[ended.Tag]; exited != nil {
		exited <- ended.Exit
		delete(s.exits, ended.Tag)
	}
}

// Done is closed once the supervisor process and all jobs have ended.
func (s *Supervisor) Done() <-chan struct{} { return s.done }

// Close kills all jobs and waits for Done.
func (s *Supervisor) Close() {
	_ = s.connection.Close()
	<-s.done
}

// Launch starts command unless deadline, a value of Now, has passed.
func (s *Supervisor) Launch(command Command, deadline time.Duration) (*Job, error) {
	exited := make(chan Exit, 1)
	tag, err := s.registerJob(exited)
	if err != nil {
		return nil, err
	}
	output, writeEnd, err := os.Pipe()
	if err == nil {
		defer writeEnd.Close()
		// Fd also makes the job's end of the pipe blocking.
		err = s.connection.sendMessage(request{Tag: tag, Deadline: deadline, Command: &command}, int(writeEnd.Fd()))
	}
	if err != nil {
		_ = output.Close()
		s.deliverExit(response{Tag: tag})
		return nil, err
	}
	return &Job{Output: output, Exited: exited, tag: tag, connection: s.connection}, nil
}

func (s *Supervisor) registerJob(exited chan Exit) (tag uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.exits == nil {
		return 0, ErrExited
	}
	s.lastTag++
	s.exits[s.lastTag] = exited
	return s.lastTag, nil
}

// SetDeadline replaces the time at which the job is killed.
func (j *Job) SetDeadline(deadline time.Duration) {
	// A send fails only if the supervisor process has ended, and with it the job.
	_ = j.connection.sendMessage(request{Tag: j.tag, Deadline: deadline})
}

// Kill sends SIGKILL to every process of the job.
func (j *Job) Kill() { j.SetDeadline(0) }
