package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// fixedReporter has only mirrors of whose copysets its node is no part, except for that of "site-0".
type fixedReporter struct{}

func (fixedReporter) AddOrigin(string) {}

func (fixedReporter) BuildMirrorReport(origin string) (plan.MirrorReport, bool) {
	return plan.MirrorReport{Origin: origin, IsOutside: origin != "site-0"}, true
}

func (fixedReporter) BuildLinkReports(string, bool) []plan.LinkReport { return nil }

func TestStepVisitsOnlyChangedOriginsUntilTheSweepOrANodeChanges(t *testing.T) {
	const originCount = 1000
	builder, now, peer := ViewBuilder{Reporter: fixedReporter{}, Policy: &plan.Policy{}}, time.Unix(1, 0), &plan.Report{Node: "b"}
	listDirty := func(marked ...string) (realms []string) {
		_, dirty := builder.Build(now, StepInput{
			Local: &plan.Report{Node: "a"}, Peers: []*plan.Report{peer}, Node: plan.NodeState{Confirmed: true, HasLeader: true},
			State: &machine.View{}, MarkedOrigins: marked,
		})
		for _, origin := range dirty {
			realms = append(realms, origin.Realm)
		}
		return realms
	}
	changePeer := func(mirrors ...*plan.MirrorReport) {
		changed := *peer
		changed.InheritMirrors(peer, mirrors)
		peer = &changed
	}
	var mirrors []*plan.MirrorReport
	for index := range originCount {
		mirrors = append(mirrors, &plan.MirrorReport{Origin: fmt.Sprint("site-", index)})
	}
	changePeer(mirrors...)
	require.Len(t, listDirty(), originCount)
	require.Empty(t, listDirty())
	require.Equal(t, []string{"site-5"}, listDirty("site-5"))

	changePeer(&plan.MirrorReport{Origin: "site-0", End: 1}, &plan.MirrorReport{Origin: "site-1", End: 1}, &plan.MirrorReport{Origin: "site-2", Damaged: true})
	require.Equal(t, []string{"site-0", "site-2"}, listDirty())

	swept := map[string]bool{}
	for range 10 {
		now = now.Add(largeSweepTimePerOrigin * originCount / 10)
		dirty := listDirty()
		require.Len(t, dirty, originCount/10)
		for _, realm := range dirty {
			swept[realm] = true
		}
	}
	require.Len(t, swept, originCount)

	changePeer()
	peer.Eligible = true
	require.Len(t, listDirty(), originCount)
}
