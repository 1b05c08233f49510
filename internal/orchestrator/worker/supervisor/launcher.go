package supervisor

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// ForkExec suspends its caller until chdir and execve have returned, and both block on a mount that does not
// answer. So the supervisor starts only its own executable, as a launcher, which then replaces itself with the job.
// Its arguments are launcherName, the job's directory, its program and its arguments.
const (
	launcherName = "realmlog-job-launcher"
	// launchErrorDescriptor is the file to which a launcher writes why it could not start the job.
	launchErrorDescriptor = 3
	// jobVariablePrefix hides the job's environment, such as GODEBUG or LD_PRELOAD, from the launcher itself.
	jobVariablePrefix = "JOB_"
)

// init runs on the main thread, whose Pdeathsig survives execve.
func init() {
	if len(os.Args) < 3 || os.Args[0] != launcherName {
		return
	}
	err := executeJob(Command{Directory: os.Args[1], Path: os.Args[2], Arguments: os.Args[3:]})
	_, _ = unix.Write(launchErrorDescriptor, []byte(formatLaunchError(os.Args[2], err)))
	unix.Exit(1)
}

// executeJob returns only after an error.
func executeJob(command Command) error {
	for _, variable := range os.Environ() {
		if jobVariable, found := strings.CutPrefix(variable, jobVariablePrefix); found {
			command.Environment = append(command.Environment, jobVariable)
		}
	}
	unix.CloseOnExec(launchErrorDescriptor)
	if err := os.Chdir(command.Directory); err != nil {
		return err
	}
	return syscall.Exec(command.Path, command.Arguments, command.Environment)
}

func formatLaunchError(path string, err error) string { return fmt.Sprintf("start %s: %v", path, err) }

// startLauncher returns the ID of the job's first process, and the file for readLaunchError.
func startLauncher(received request) (pid int, errorFile *os.File, err error) {
	if len(received.descriptors) != 1 {
		return 0, nil, errors.New("the output pipe was not received")
	}
	if err := setOwnTag(received.Tag); err != nil {
		return 0, nil, err
	}
	descriptor, err := unix.MemfdCreate(launcherName, unix.MFD_CLOEXEC)
	if err != nil {
		return 0, nil, fmt.Errorf("memfd_create: %w", err)
	}
	errorFile = os.NewFile(uintptr(descriptor), launcherName)
	command, output := received.Command, uintptr(received.descriptors[0])
	environment := []string{"GOMAXPROCS=1"}
	for _, variable := range command.Environment {
		environment = append(environment, jobVariablePrefix+variable)
	}
	pid, err = syscall.ForkExec(ownExecutable, append([]string{launcherName, command.Directory, command.Path}, command.Arguments...), &syscall.ProcAttr{
		Env: environment, Files: []uintptr{uintptr(unix.Stdin), output, output, uintptr(descriptor)},
		Sys: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: unix.SIGKILL},
	})
	if err != nil {
		return 0, nil, errors.Join(err, errorFile.Close())
	}
	return pid, errorFile, nil
}

// readLaunchError closes the file of a launcher that has exited. The result is empty if it has started the job.
func readLaunchError(errorFile *os.File) string {
	defer errorFile.Close()
	message, _ := io.ReadAll(io.NewSectionReader(errorFile, 0, math.MaxInt32))
	return string(message)
}
