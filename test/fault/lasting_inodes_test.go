package fault

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/fleet"
)

// The test is not parallel, for the same reason as TestServiceResumesDuringLastingFaults.
func TestMirrorsContinueWhileTheLeaderAndTheLinkNodeHaveNoInodes(t *testing.T) {
	if output, err := exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("this host cannot mount a tmpfs in a namespace: %v: %s", err, output)
	}
	runInChildProcess(t, func() {
		fault := lastingFaults[slices.IndexFunc(lastingFaults, func(fault lastingFault) bool { return fault.name == "no_inodes_at_segment_end" })]
		require.NoError(t, runLastingFault(t, fault, []int{0, 1}, fleet.FormatSiteName(1), fleet.HQ))
	}, "unshare", "-rm")
}
