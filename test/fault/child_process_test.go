package fault

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// childTestVariable has the name of the test that runInChildProcess has started this process for.
const childTestVariable = "REALMLOG_TEST_CHILD"

// runInChildProcess calls run in a process that runs only the test t. The clients and link proxies of other fleets would
// otherwise share its Go scheduler, garbage collector and race detector, whose stalls are link faults that no history records.
// The child has the same binary, environment and fleet slots, and runs while the other parallel tests do.
func runInChildProcess(t *testing.T, run func(), commandPrefix ...string) {
	if os.Getenv(childTestVariable) == t.Name() {
		run()
		return
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	arguments := append(commandPrefix, executable, "-test.v", "-test.run="+pattern, fmt.Sprint("-all-lasting-faults=", *runsAllLastingFaults))
	child := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	child.Env = append(os.Environ(), childTestVariable+"="+t.Name())
	// The kernel sends Pdeathsig when the starting thread ends.
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := child.CombinedOutput()
	t.Logf("output of the child process:\n%s", output)
	if err != nil {
		t.Fatalf("the child process failed: %v", err)
	}
	require.Contains(t, string(output), "--- PASS: "+t.Name()+" (")
}
