package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/api"
)

const (
	// stopTimeout is how long a process has between SIGTERM and SIGKILL.
	stopTimeout       = 15 * time.Second
	logExcerptBytes   = 16 << 10
	crashExcerptLines = 40
)

// Process is a node or a worker across its restarts. Methods are safe for concurrent use.
type Process struct {
	Name  string
	Realm string
	// LogPath receives the standard output and standard error of every run.
	LogPath string

	arguments, environment []string
	// onRunning, if set, is called on a new goroutine after each Start and
	// Resume, with a context that ends when the process exits.
	onRunning func(ctx context.Context)

	mutex      sync.Mutex
	executable string
	current    *processRun
	crash      error
	isRetired  bool
}

// NewProcess defines a process of another program, outside any fleet. The
// NAME=VALUE entries of environment are added to the inherited ones.
func NewProcess(name, logPath, executable string, arguments, environment []string) *Process {
	return &Process{Name: name, LogPath: logPath, executable: executable, arguments: arguments, environment: append(ListInheritedEnvironment(), environment...)}
}

// processRun is one operating system process. Process.mutex guards its flags.
type processRun struct {
	process *os.Process
	// lifetime ends when the process has been reaped.
	lifetime       context.Context
	isPaused       bool
	isExitExpected bool
}

// runChild starts command, calls onStart, and waits for the exit.
//
// The kernel kills the child when its parent dies, even by SIGKILL. The parent
// here is the forking thread, not the process, and the Go runtime may end any
// thread that another goroutine locks later. So this goroutine keeps the thread,
// which the wait would occupy anyway.
func runChild(command *exec.Cmd, onStart func()) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// With its own process group the child does not receive the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := command.Start(); err != nil {
		return err
	}
	onStart()
	return command.Wait()
}

// Start spawns the process unless it is running.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRetired {
		return api.Errorf(api.CodeUnavailable, "cannot start %s: the fleet is shutting down", p.Name)
	}
	if p.current != nil {
		return nil
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.executable, p.arguments...)
	command.Env, command.Stdout, command.Stderr = p.environment, logFile, logFile
	// The first outcome is that of the start, and the second that of the exit.
	outcomes := make(chan error, 2)
	go func() { outcomes <- runChild(command, func() { outcomes <- nil }) }()
	if err := <-outcomes; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	p.current, p.crash = &processRun{process: command.Process, lifetime: lifetime}, nil
	go func() {
		p.recordExit(cmp.Or(<-outcomes, errors.New("exit status 0")))
		endLifetime()
	}()
	p.notifyRunning(p.current)
	return nil
}

func (p *Process) notifyRunning(run *processRun) {
	if p.onRunning != nil {
		go p.onRunning(run.lifetime)
	}
}

func (p *Process) recordExit(status error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.current.isExitExpected {
		p.crash = fmt.Errorf("%s exited by itself (%w); its log ends with:\n%s", p.Name, status, p.ReadLogExcerpt(crashExcerptLines))
		slog.Warn("process exited", "name", p.Name, "status", status, "log", p.LogPath)
	}
	p.current = nil
}

// Kill sends SIGKILL, if the process is running, and waits for its exit.
func (p *Process) Kill() { p.terminate(0) }

// Stop sends SIGTERM, if the process is running, and waits for its exit. SIGKILL follows after 15 s.
func (p *Process) Stop() { p.terminate(stopTimeout) }

func (p *Process) terminate(gracePeriod time.Duration) {
	run := p.updateRun(func(run *processRun) { run.isExitExpected = true })
	if run == nil {
		return
	}
	if gracePeriod > 0 {
		_ = run.process.Signal(syscall.SIGTERM)
		_ = run.process.Signal(syscall.SIGCONT)
		select {
		case <-run.lifetime.Done():
		case <-time.After(gracePeriod):
		}
	}
	_ = run.process.Kill()
	<-run.lifetime.Done()
}

// retire ends the process and refuses later starts.
func (p *Process) retire(gracePeriod time.Duration) {
	p.mutex.Lock()
	p.isRetired = true
	p.mutex.Unlock()
	p.terminate(gracePeriod)
}

// updateRun applies update to the current run and returns it, or returns nil if there is none.
func (p *Process) updateRun(update func(*processRun)) *processRun {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil {
		update(p.current)
	}
	return p.current
}

// Pause sends SIGSTOP and waits until all threads of the process have stopped.
func (p *Process) Pause() error {
	run, err := p.sendJobControlSignal(syscall.SIGSTOP)
	if err != nil {
		return err
	}
	for p.IsPaused() {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, run.process.Pid, &info, unix.WSTOPPED|unix.WNOWAIT|unix.WNOHANG, nil)
		if info.Signo != 0 || err != nil && !errors.Is(err, unix.EINTR) {
			break
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

// Resume sends SIGCONT.
func (p *Process) Resume() error {
	run, err := p.sendJobControlSignal(syscall.SIGCONT)
	if err == nil {
		p.notifyRunning(run)
	}
	return err
}

func (p *Process) sendJobControlSignal(signal syscall.Signal) (*processRun, error) {
	var err error
	run := p.updateRun(func(run *processRun) {
		run.isPaused, err = signal == syscall.SIGSTOP, run.process.Signal(signal)
	})
	if run == nil || errors.Is(err, os.ErrProcessDone) {
		return nil, api.Errorf(api.CodeFailedPrecondition, "process %s is not running; start it first", p.Name)
	}
	return run, err
}

// PID returns the process ID, or 0 if the process is not running.
func (p *Process) PID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return 0
	}
	return p.current.process.Pid
}

// IsPaused reports whether the process is running and has been paused.
func (p *Process) IsPaused() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current != nil && p.current.isPaused
}

// IsActive reports whether the process is running and not paused.
func (p *Process) IsActive() bool { return p.PID() != 0 && !p.IsPaused() }

// CheckCrash returns an error if the latest run ended without Kill or Stop.
func (p *Process) CheckCrash() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.crash
}

// SetExecutable selects the binary for later starts, as in a rolling upgrade.
func (p *Process) SetExecutable(path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.executable = path
}

func (p *Process) readExecutable() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.executable
}

// ReadLogExcerpt returns up to lineCount lines from the end of the log.
func (p *Process) ReadLogExcerpt(lineCount int) string {
	file, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	// The seek fails for a shorter file, which is then read from its start.
	_, _ = file.Seek(-logExcerptBytes, io.SeekEnd)
	data, _ := io.ReadAll(io.LimitReader(file, logExcerptBytes))
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(lines[max(len(lines)-lineCount, 0):], "\n")
}
