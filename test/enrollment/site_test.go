package enrollment_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/test/harness"
)

// applyJob defines at headquarters a job of the site that reads with its own certificate, and may not append.
func (f fixture) applyJob() {
	definition := fmt.Sprintf(`
jobs:
  - name: probe
    realms: [%[1]s]
    partition: "probe/{key}"
    max_attempts: 20
    command: [sh, -c, '%[2]s streams %[1]s/ >&2 && ! echo {} | %[2]s append %[1]s/forged --type T && echo checked > "$REALMLOG_OUTPUT"']
`, site, harness.BuildBinary(f.t))
	path := filepath.Join(f.t.TempDir(), "jobs.yaml")
	require.NoError(f.t, os.WriteFile(path, []byte(definition), 0o600))
	f.runUntilSuccess("hq", "job", "apply", path)
}

func (f fixture) buildPartition(key string) {
	f.t.Helper()
	partition := site + "/probe/" + key
	f.runUntilSuccess("hq", "want", "create", partition, "--wait")
	require.Equal(f.t, "checked", f.runUntilSuccess("hq", "partition", "cat", partition))
}

func (f fixture) requireRefusal(refused *machine, message string) {
	f.t.Helper()
	result := refused.WaitForExit()
	require.NotZero(f.t, result.ExitCode)
	require.Contains(f.t, result.Stderr, message)
	require.NoFileExists(f.t, filepath.Join(refused.directory, "machine.crt"))
}

func (f fixture) waitForRoots(expected certs.Roots, machines ...*machine) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		for _, current := range machines {
			if roots, err := certs.ReadRoots(filepath.Join(current.directory, "ca.crt")); !roots.Equal(expected) {
				return fmt.Errorf("%s has the roots %v: %w", current.directory, roots.ListFingerprints(), err)
			}
		}
		return nil
	})
}

func (f fixture) readRoots() certs.Roots {
	roots, err := certs.ReadRoots(f.Certificates().AdminLogin().CA)
	require.NoError(f.t, err)
	return roots
}

func TestFiveNodesAndTheirWorkersEnrollAndTheCARotatesUnderLoad(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 3})
	f.applyJob()
	token := f.invite("--nodes", "5", "--workers", "2")
	// All machines start at once, so the workers must wait for a node.
	workers := []*machine{f.startWorker(token), f.startWorker(token)}
	var nodes []*machine
	for range 5 {
		nodes = append(nodes, f.startNewNode(token))
	}
	f.waitForMachines(7)
	f.waitForVoters(nodes...)
	f.requireRefusal(f.startNewNode(token), "admits no further node")
	running := f.startLoad(f.connect(nodes[:4]...))
	f.waitForReplay(running)
	f.buildPartition("before")

	// One node misses the start of the rotation, so it returns with only the previous root.
	nodes[4].kill()
	f.runCert("rotate", "start")
	finish := []string{"cert", "rotate", "finish", "--yes", "--dir", string(f.Certificates())}
	require.Contains(t, f.RunCommand("hq", finish...).Stderr, "node hq/hq-1 has no certificate of the new root")
	for _, name := range f.ListNodeNames("hq") {
		f.runCert("node", name, "--realm", "hq", "--host", "127.0.0.1")
	}
	f.delegate("hq")
	harness.WaitUntil(t, func(context.Context) error {
		result := f.RunCommand("hq", finish...)
		require.NotZero(t, result.ExitCode)
		if !strings.Contains(result.Stderr, "1 enrolled machines") {
			return fmt.Errorf("finish: %s", result.Stderr)
		}
		return nil
	})
	f.waitForReplay(running)
	f.startMachine(nodes[4])
	f.runUntilSuccess("hq", finish...)

	roots := f.readRoots()
	require.Len(t, roots, 1)
	f.waitForRoots(roots, append(workers, nodes...)...)
	f.waitForMachines(7, func(listed api.Machine) bool {
		return listed.Root == certs.ComputeFingerprint(roots[0]) && len(listed.TrustedRoots) == 1
	})
	f.waitForVoters(nodes...)
	f.waitForReplay(running)
	f.buildPartition("after")
}

func TestJoinReplacesNodesAndRestartsWithoutHeadquarters(t *testing.T) {
	f := startHeadquarters(t, harness.Shape{HQNodes: 1})
	token := f.invite("--nodes", "3")
	var nodes []*machine
	for index := range 3 {
		nodes = append(nodes, f.startNewNode(token))
		f.waitForMachines(index + 1)
	}
	running := f.startLoad(f.connect(nodes[2]))
	f.waitForReplay(running)

	// The first machine loses its disk and keeps its address. The second is replaced while it runs.
	nodes[0].kill()
	nodes[0] = f.startNode(f.invite("--nodes", "1"), nodes[0].firstPort)
	f.waitForMachines(3, func(listed api.Machine) bool { return listed.Name != site+"-node-1" })
	replaced := nodes[1]
	nodes[1] = f.startNewNode(f.invite("--replace", site+"-node-2"))
	f.waitForMachines(3, func(listed api.Machine) bool { return listed.Name != site+"-node-2" })
	f.waitForVoters(nodes...)
	f.waitForReplay(running)
	stolen := f.connect(replaced, nodes[0], nodes[2])
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := stolen.ReadStream(ctx, api.ReadStreamRequest{Stream: running.stream})
		if log := replaced.ReadOutput().Stderr; err == nil || !strings.Contains(log, "cannot be renewed") {
			return fmt.Errorf("the replaced node can still read or renew: %w", err)
		}
		return nil
	})

	f.Kill("hq-1")
	for _, node := range nodes {
		node.kill()
	}
	for _, node := range nodes {
		f.startMachine(node)
	}
	f.waitForVoters(nodes...)
	f.Restart("hq-1")
	f.waitForReplay(running)
}
