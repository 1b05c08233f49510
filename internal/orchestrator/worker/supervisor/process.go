package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	processName      = "realmlog-job-supervisor"
	socketDescriptor = 3
	ownExecutable    = "/proc/self/exe"
)

// init turns any executable that imports this package into the supervisor
// process. Initialization runs on the main thread, which makes that thread the
// parent of every job, as Pdeathsig and listChildren require.
func init() {
	if len(os.Args) != 2 || os.Args[0] != processName {
		return
	}
	if err := errors.Join(superviseJobs(), RemoveTree(os.Args[1])); err != nil {
		fmt.Fprintln(os.Stderr, processName+":", err)
		unix.Exit(1)
	}
	unix.Exit(0)
}

// jobTable is the state of the supervisor process.
type jobTable struct {
	connection *connection
	byTag      map[uint64]*supervisedJob
	byFirstPID map[int]*supervisedJob
}

type supervisedJob struct {
	response
	deadline        time.Duration
	guard           *groupGuard
	launchErrorFile *os.File
	// isEnding is true once the job's remaining processes are to be killed.
	isEnding bool
}

func superviseJobs() error {
	socket, err := newConnection(socketDescriptor)
	err = errors.Join(err, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	if err != nil {
		return err
	}
	// Jobs do not get the descriptors that the caller inherited. Kernels before 5.11 lack this flag.
	_ = unix.CloseRange(socketDescriptor, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)
	// These signals are handled and not ignored, because jobs would inherit ignoring them.
	signal.Notify(make(chan os.Signal, 1), unix.SIGTERM, unix.SIGINT, unix.SIGHUP)
	childExited, requests := make(chan os.Signal, 1), make(chan request)
	signal.Notify(childExited, unix.SIGCHLD)
	timer, err := newDeadlineTimer()
	if err != nil {
		return err
	}
	go receiveRequests(socket, requests)

	table := jobTable{socket, make(map[uint64]*supervisedJob), make(map[int]*supervisedJob)}
	for requests != nil || len(table.byTag) > 0 {
		select {
		case received, isOpen := <-requests:
			table.handleRequest(received)
			if !isOpen {
				requests = nil
			}
		case <-childExited:
		case <-timer.expired:
		}
		table.reapChildren()
		table.endJobs(requests == nil)
		if err := timer.setDeadline(table.findNextDeadline()); err != nil {
			return err
		}
	}
	return nil
}

func receiveRequests(socket *connection, requests chan<- request) {
	defer close(requests)
	for {
		var received request
		descriptors, err := socket.receiveMessage(&received)
		if err != nil {
			return
		}
		received.descriptors = descriptors
		requests <- received
	}
}

// findNextDeadline returns the earliest deadline of a job, or 0 if there is no job.
func (t *jobTable) findNextDeadline() (next time.Duration) {
	for _, job := range t.byTag {
		deadline := job.deadline
		if job.isEnding {
			// The kill is repeated until no process is left.
			deadline = Now() + deadlineRepeatInterval
		}
		if next == 0 || deadline < next {
			next = deadline
		}
	}
	return next
}

func (t *jobTable) handleRequest(received request) {
	for _, descriptor := range received.descriptors {
		defer unix.Close(descriptor)
	}
	if received.Command == nil {
		if job := t.byTag[received.Tag]; job != nil {
			job.deadline = received.Deadline
		}
		return
	}
	job := &supervisedJob{response: response{Tag: received.Tag}, deadline: received.Deadline}
	t.byTag[job.Tag] = job
	if Now() >= job.deadline {
		return
	}
	pid, errorFile, err := startLauncher(received)
	if err == nil {
		t.byFirstPID[pid], job.launchErrorFile = job, errorFile
		job.guard, err = openGroupGuard(pid)
	}
	if err != nil {
		job.isEnding, job.LaunchError = true, formatLaunchError(received.Command.Path, err)
	}
}

func (t *jobTable) reapChildren() {
	for {
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WALL, nil)
		if pid <= 0 {
			return
		}
		if job := t.byFirstPID[pid]; job != nil {
			job.isEnding, job.Status = true, status
			job.LaunchError = cmp.Or(job.LaunchError, readLaunchError(job.launchErrorFile))
			job.guard.close()
			delete(t.byFirstPID, pid)
		}
	}
}

// endJobs kills what is left of the jobs that have exited or passed their deadline, and reports those with no process left.
func (t *jobTable) endJobs(endsAll bool) {
	var ending []*supervisedJob
	now := Now()
	for _, job := range t.byTag {
		if !job.isEnding && (endsAll || now >= job.deadline) {
			job.isEnding, job.Killed = true, true
		}
		if job.isEnding {
			ending = append(ending, job)
		}
	}
	if len(ending) == 0 {
		return
	}
	signaled, err := t.killChildren()
	for _, job := range ending {
		if err == nil && !signaled[job] && !signaled[nil] {
			delete(t.byTag, job.Tag)
			// A stopped caller must not block this process.
			go func() { _ = t.connection.sendMessage(job.response) }()
		}
	}
}

// killChildren signals each child that belongs to no running job, and returns
// their jobs, with nil for an unknown tag. A child's ID cannot be reused before
// this process reaps it. Its exit makes its own children appear in the next call.
func (t *jobTable) killChildren() (signaled map[*supervisedJob]bool, err error) {
	signaled = make(map[*supervisedJob]bool)
	children, err := listChildren()
	for _, pid := range children {
		job := t.byFirstPID[pid]
		if job == nil {
			job = t.byTag[readTag(pid)]
		}
		if job == nil || job.isEnding {
			_ = unix.Kill(-pid, unix.SIGKILL)
			signaled[job] = unix.Kill(pid, unix.SIGKILL) == nil || signaled[job]
		}
	}
	return signaled, err
}
