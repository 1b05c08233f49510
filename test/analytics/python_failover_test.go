//go:build analytics

package analytics

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPythonClientChoosesNodesAndFindsInputs(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), findPython(), "-B", "-m", "unittest", "test_failover")
	command.Dir, command.Env = "python", append(os.Environ(), "PYTHONPATH="+installPackage(t))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
