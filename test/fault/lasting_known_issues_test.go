package fault

import (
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
