package builds

import (
	"testing"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func (f *fleet) runKnownIssue() {
	f.isKnownIssue = true
	f.runRandomPipeline()
}

func TestKnownIssueEarlyTickIsRebuiltAfterSeveralClockErrorsAndAFailover(t *testing.T) {
	knownissue.ExpectFailure(t, runFleet(t, 9505330, (*fleet).runKnownIssue).Err() == nil, "the recorded range of early ticks starts after the first of them")
}

func TestKnownIssuePartitionShowsAPendingTaintOfItsLineageInAnotherRealm(t *testing.T) {
	// The background reads of placed mirrors can end in another order.
	isCorrect := true
	for attempt := 0; isCorrect && attempt < 10; attempt++ {
		isCorrect = runFleet(t, 9505217, (*fleet).runKnownIssue).Err() == nil
	}
	knownissue.ExpectFailure(t, isCorrect, "the partition shows as stale until the owner has applied the taint")
}
