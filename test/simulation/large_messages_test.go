package simulation_test

import (
	"testing"
	"time"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueLeaderStaysIfAllPeerLinksDropLargeMessages(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	for _, node := range r.realm.Nodes {
		r.dropLargeMessages(node, r.realm.Nodes...)
	}
	r.proposeLargeCommands(b, c, d, e)
	r.RunFor(time.Minute)
	term := a.Status().Term
	r.RunFor(time.Minute)
	knownissue.ExpectFailure(t, a.Status().Term == term, "leadership keeps moving although no node receives large messages")
}
