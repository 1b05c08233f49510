package fault

import (
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/fleet"
)

// findLastingInterruption runs one case of TestServiceResumesDuringLastingFaults. It reports whether an interruption matches pattern.
func findLastingInterruption(t *testing.T, faultName string, nodeIndexes []int, faultyRealm, linkedRealm, pattern string) bool {
	fault := lastingFaults[slices.IndexFunc(lastingFaults, func(fault lastingFault) bool { return fault.name == faultName })]
	err := runLastingFault(t, fault, nodeIndexes, faultyRealm, linkedRealm)
	t.Log(err)
	return err != nil && regexp.MustCompile(pattern).MatchString(err.Error())
}

func TestKnownIssueBuildsResumeLateAfterTheLeaderIsCutOffFromItsPeers(t *testing.T) {
	t.Parallel()
	// Most runs miss the bug.
	if findLastingInterruption(t, "outbound_partition", []int{0}, fleet.FormatSiteName(1), fleet.HQ, `builds through site-01-\d: no success from 0\.\d s`) {
		knownissue.ExpectFailure(t, false, "builds stop for over 10 s, although the realm has a new leader")
	}
}

func TestKnownIssueLinkNodeWithoutInodesStopsTheMirrors(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).CombinedOutput(); err != nil {
		t.Logf("the bug is not shown, because this host cannot mount a tmpfs in a namespace: %v: %s", err, output)
		return
	}
	runInChildProcess(t, func() {
		isInterrupted := findLastingInterruption(t, "no_inodes_at_segment_end", []int{1}, fleet.FormatSiteName(1), fleet.HQ, `shipping to site-01-\d: no success from \d\.\d s to 30\.0 s`)
		knownissue.ExpectFailure(t, !isInterrupted, "no node of a site receives events while the node with the link cannot create a segment")
	}, "unshare", "-rm")
}
