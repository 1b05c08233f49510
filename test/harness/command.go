package harness

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/fleet"
)

// CommandResult is the outcome of a realmlog command.
type CommandResult struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns an unstarted realmlog command that is killed when ctx ends
// or the test process dies. It inherits no REALMLOG_ environment variable.
func NewCommand(ctx context.Context, t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(ctx, BuildBinary(t), arguments...)
	command.Env = append(fleet.ListInheritedEnvironment(), raceEnvironment, invalidEndpointEnvironment)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// RunCommand runs realmlog with arguments until it exits. A data race or panic fails the test.
func RunCommand(t testing.TB, arguments ...string) CommandResult {
	t.Helper()
	return StartCommand(t, arguments...).WaitForExit()
}

// RunCommand runs a client command against the nodes of realm.
func (f *Fleet) RunCommand(realm string, arguments ...string) CommandResult {
	f.t.Helper()
	admin := f.Certificates().AdminLogin()
	flags := []string{"--endpoint=" + strings.Join(f.Realm(realm).Endpoints(), ","), "--ca=" + admin.CA, "--token-file=" + admin.TokenFile}
	return RunCommand(f.t, slices.Concat(flags, arguments)...)
}

// BackgroundCommand is a realmlog command that runs until it exits or its test ends.
type BackgroundCommand struct {
	t       testing.TB
	command *exec.Cmd
	// outputDirectory has the files stdout and stderr.
	outputDirectory string
	exited          chan struct{}
}

// StartCommand starts realmlog with arguments. It inherits no REALMLOG_
// environment variable. A data race or panic in it fails the test.
func StartCommand(t testing.TB, arguments ...string) *BackgroundCommand {
	t.Helper()
	c := &BackgroundCommand{t: t, command: NewCommand(t.Context(), t, arguments...), outputDirectory: t.TempDir(), exited: make(chan struct{})}
	for name, stream := range map[string]*io.Writer{"stdout": &c.command.Stdout, "stderr": &c.command.Stderr} {
		file, err := os.Create(filepath.Join(c.outputDirectory, name))
		require.NoError(t, err)
		defer file.Close()
		*stream = file
	}
	require.NoError(t, c.command.Start())
	go func() {
		_ = c.command.Wait()
		close(c.exited)
	}()
	t.Cleanup(func() {
		<-c.exited
		assert.NotRegexp(t, crashPattern, c.ReadOutput().Stderr)
	})
	return c
}

// ReadOutput returns what the command has printed so far.
func (c *BackgroundCommand) ReadOutput() CommandResult {
	stdout, stdoutError := os.ReadFile(filepath.Join(c.outputDirectory, "stdout"))
	stderr, stderrError := os.ReadFile(filepath.Join(c.outputDirectory, "stderr"))
	require.NoError(c.t, errors.Join(stdoutError, stderrError))
	return CommandResult{Stdout: string(stdout), Stderr: string(stderr)}
}

// SendSignal sends signal to the command.
func (c *BackgroundCommand) SendSignal(signal os.Signal) {
	c.t.Helper()
	require.NoError(c.t, c.command.Process.Signal(signal), "%+v", c.ReadOutput())
}

// WaitForExit returns the outcome of the command. It fails the test after Timeout.
func (c *BackgroundCommand) WaitForExit() CommandResult {
	c.t.Helper()
	select {
	case <-c.exited:
	case <-time.After(Timeout):
		c.t.Fatalf("%v did not exit: %+v", c.command.Args, c.ReadOutput())
	}
	result := c.ReadOutput()
	result.ExitCode = c.command.ProcessState.ExitCode()
	return result
}
