package benchmarks_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/test/harness"
)

func TestAppendWithTLSThroughBothInterfaces(t *testing.T) {
	t.Parallel()
	for _, name := range []string{bench.InterfaceGRPC, bench.InterfaceHTTP} {
		command := startBenchmark(t, "append --tls --nodes=3 --rate=100 --duration=500ms --warmup=100ms --interface="+name)
		require.Positive(t, waitForResult[bench.Summary](t, command).VerifiedEvents)
		require.Contains(t, command.ReadOutput().Stderr, "https://")
	}
}

func TestCatchupRolesShareCertificateDirectory(t *testing.T) {
	t.Parallel()
	workingDirectory, err := os.Getwd()
	require.NoError(t, err)
	directory, err := filepath.Rel(workingDirectory, t.TempDir())
	require.NoError(t, err)
	require.Zero(t, harness.RunCommand(t, "bench", "prepare-tls", directory).ExitCode)
	runCatchupRoles(t, "--tls", "--cert-dir", directory)
}
