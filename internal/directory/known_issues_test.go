package directory

import (
	"testing"
	"time"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueRevocationReturnsAfterItsLostSignerIsRevoked(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		lost, site, stolen := f.addNode("hq", "hq-2"), f.addNode("site-1", "a"), f.addNode("site-2", "a")
		f.connectNodes(site, lost, 0)
		f.revokeName(lost, "site-2", "a")
		f.advanceTime(time.Second)
		lost.stop()
		f.advanceTime(0)
		f.truncateLog(0)

		restored := f.addNode("hq", "hq-1")
		f.revokeName(restored, "hq", "hq-2")
		f.connectNodes(site, restored, 0)
		f.advanceTime(time.Minute)
		knownissue.ExpectFailure(f, f.checkNode(restored, stolen) != nil, "a restored headquarters refuses a lost revocation whose signer it has revoked")
	})
}

func TestKnownIssueIntermediateOfARevokedNodeIssuesNoValidCertificate(t *testing.T) {
	runFleetTest(t, func(f *testFleet) {
		hq, forged := f.addNode("hq", "hq-1"), f.enrollNode("hq-2", "never-invited")
		f.revokeName(hq, "hq", "hq-2")
		knownissue.ExpectFailure(f, hq.authority.CheckSigner("site-1", forged) != nil, "a stolen intermediate issues valid certificates until it is revoked itself")
	})
}
