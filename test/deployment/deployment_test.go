// Package deployment_test installs realmlog outside the checkout and runs the commands of docs/operations.md.
package deployment_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

const checkoutDirectory = "../.."

// scriptTimeout covers a build with an empty cache.
var scriptTimeout = 5 * harness.Timeout

var (
	shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")
	machinesPattern   = regexp.MustCompile(`^# On (10\.0\.\d+\.)(\d+)(?: to 10\.0\.\d+\.(\d+))?`)
)

// selectMachines runs a block whose first line names machines on each of them.
func selectMachines(block string) string {
	match := machinesPattern.FindStringSubmatch(block)
	if match == nil {
		return block
	}
	return fmt.Sprintf("run_block() {\n%s}\nfor host in %s{%s..%s}; do run_on_machine \"$host\"; done\n", block, match[1], match[2], cmp.Or(match[3], match[2]))
}

func readFile(t *testing.T, pathElements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return string(content)
}

// runScript ends the shell with SIGTERM, on which its exit trap kills the processes that it started.
func runScript(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", append([]string{"-ec", script, "script"}, arguments...)...)
	command.Dir, command.Env = directory, append(fleet.ListInheritedEnvironment(), "GOMAXPROCS=4")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// buildDeploymentScript returns the manual's commands and the main job, moved to loopback addresses and reserved ports.
func buildDeploymentScript(t *testing.T, manual string) string {
	script := "export PATH=$PWD:$PATH no_proxy='*'\n" + readFile(t, "testdata", "local_machines.sh")
	for _, block := range shellBlockPattern.FindAllStringSubmatch(manual, -1) {
		script += selectMachines(block[1])
	}
	ports := []string{":7401", ":7402", ":7403", ":7480"}
	replacements, firstPort := []string{"10.0.", "127.0."}, harness.ReservePorts(t, len(ports))
	for index, port := range ports {
		replacements = append(replacements, port, fmt.Sprintf(":%d", firstPort+index))
	}
	rewriteExamples := fmt.Sprintf("first_port=%d\n", firstPort) + "sed -i 's/^enrollment:/&\\n  check_interval: 2s/' deploy/examples/hq.yaml\n"
	for index := 0; index < len(replacements); index += 2 {
		rewriteExamples += fmt.Sprintf("sed -i 's/%s/%s/g' deploy/examples/*\n", regexp.QuoteMeta(replacements[index]), replacements[index+1])
	}
	return rewriteExamples + strings.NewReplacer(replacements...).Replace(script+readFile(t, "testdata", "main_job.sh"))
}

// deployAndRunMainJob needs the binary, deploy/ and docs/ in directory.
func deployAndRunMainJob(t *testing.T, directory string) {
	harness.AcquireFleetSlot(t)
	output := runScript(t, directory, buildDeploymentScript(t, readFile(t, directory, "docs", "operations.md")))
	harness.CheckLogs(t, directory)

	events := readFile(t, directory, "site.events")
	require.Contains(t, events, "site-01/sensor/")
	require.Contains(t, events, "RunSucceeded")
	require.True(t, events == readFile(t, directory, "hq.events"), "hq.events differs from site.events")
	require.JSONEq(t, readFile(t, directory, "site.output"), readFile(t, directory, "hq.output"))
	require.NotRegexp(t, "rlt_|rlj_|PRIVATE KEY", output+events+runScript(t, directory, "cat logs/*"))
}

func TestOperationsManualWithReleaseArchive(t *testing.T) {
	t.Parallel()
	// The test cache then depends on the sources.
	harness.BuildBinary(t)
	readFile(t, checkoutDirectory, "docs", "operations.md")
	directory := harness.CreateFleetDirectory(t)
	runScript(t, checkoutDirectory, `make dist RELEASE=v9.8.7 DIST_DIR="$1" DIST_ARCHITECTURES="$2"`, directory, runtime.GOARCH)
	version := runScript(t, directory, "sha256sum --check SHA256SUMS; tar -xzf realmlog-v9.8.7-*.tar.gz --strip-components 1; ./realmlog version")
	require.Contains(t, version, "realmlog v9.8.7 ")
	checkManualLinks(t, directory)
	deployAndRunMainJob(t, directory)
}

// The repository is a new one with the working tree, so the test covers uncommitted changes and needs no history.
func TestOperationsManualWithInstallFromGitURL(t *testing.T) {
	t.Parallel()
	directory, scratchDirectory := harness.CreateFleetDirectory(t), t.TempDir()
	runScript(t, checkoutDirectory, `
		git init --quiet --bare "$1/origin.git"
		export GIT_DIR="$1/origin.git" GIT_WORK_TREE=.
		git add --all
		git -c user.name=test -c user.email=test@example.com -c commit.gpgsign=false -c maintenance.auto=false commit --quiet --message snapshot`, scratchDirectory)
	runScript(t, scratchDirectory, `
		git clone --quiet "file://$PWD/origin.git" clone
		GOBIN="$1" CGO_ENABLED=0 go -C clone install -trimpath ./cmd/realmlog
		cp -R clone/deploy clone/docs "$1"
		rm -rf clone`, directory)
	deployAndRunMainJob(t, directory)
}
