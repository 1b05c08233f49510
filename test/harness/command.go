package harness

import (
	"bytes"
	"context"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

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
	command.Env = append(fleet.ListInheritedEnvironment(), raceEnvironment)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// RunCommand runs realmlog with arguments until it exits. A data race or panic fails the test.
func RunCommand(t testing.TB, arguments ...string) CommandResult {
	t.Helper()
	BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := NewCommand(ctx, t, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(t, err)
	}
	require.NoError(t, ctx.Err(), "realmlog %q did not exit", arguments)
	require.NotRegexp(t, crashPattern, stderr.String())
	return CommandResult{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// RunCommand runs a client command against the nodes of realm.
func (f *Fleet) RunCommand(realm string, arguments ...string) CommandResult {
	f.t.Helper()
	return RunCommand(f.t, slices.Concat([]string{"--endpoint=" + strings.Join(f.Realm(realm).Endpoints(), ",")}, arguments)...)
}
