package simulation_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/test/simulation"
)

func TestEntryThatChangesAfterItsProposalIsNeverApplied(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	// The leader's copy changes once the followers have received theirs.
	a.ExpectedError = bincodec.ErrCorrupt
	r.realm.Intercept = func(from, _ *simulation.Node, message wire.Message, _ func()) bool {
		for _, entry := range message.Raft.GetEntries() {
			if data := entry.GetData(); from == a && bytes.HasSuffix(data, make([]byte, 100)) {
				r.After(0, func() { data[len(data)-1] = 1 })
			}
		}
		return false
	}
	r.propose(a, 100)
	r.waitUntil(time.Second, "the leader stops", func() bool { return !a.IsRunning() })
	r.realm.Intercept, a.DataLost = nil, true
	r.requireWholeHistory(a, b, c, d, e)
}
