package fault

import (
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// childTestVariable has the name of the test that runInChildProcess has started this process for.
const childTestVariable = "REALMLOG_TEST_CHILD"

// runInChildProcess calls run in a process that runs only the top-level test t. The clients of
// other plans would otherwise share its Go scheduler and garbage collector, and add to its response times.
// The child has the same binary, environment and fleet slots, and runs while the other parallel tests do.
func runInChildProcess(t *testing.T, run func(), commandPrefix ...string) {
	if os.Getenv(childTestVariable) == t.Name() {
		run()
		return
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	arguments := append(commandPrefix, executable, "-test.v", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
	child := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	child.Env = append(os.Environ(), childTestVariable+"="+t.Name())
	// The kernel sends Pdeathsig when the starting thread ends.
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := child.CombinedOutput()
	t.Logf("output of the child process:\n%s", output)
	require.NoError(t, err)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}
