package plan

import (
	"testing"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueHalfConnectedNodeAcceptsTheOnlyLinkOfASite(t *testing.T) {
	// Node b reaches only the leader a, and no node has a link of the site.
	reports := makeReports(0, 0)
	reports[1].Eligible, reports[1].Unreachable = false, voters[2:]
	knownissue.ExpectFailure(t, makeView(reports, 1).AcceptsLinks(), "a node cannot tell that the dialing site reaches no eligible peer")
}
