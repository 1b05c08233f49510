package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// plannedRealm applies the choices of a CopysetPlanner at once. Its leader, n00, carries every link.
type plannedRealm struct {
	RealmState
	planner CopysetPlanner
	now     time.Time
	// offeredEnds is parallel to Origins.
	offeredEnds        []api.Position
	downNode, slowNode string
}

func newPlannedRealm(voterCount, storageCount, originCount int, offeredEnd api.Position) *plannedRealm {
	r := &plannedRealm{now: time.Unix(1e9, 0), offeredEnds: slices.Repeat([]api.Position{offeredEnd}, originCount)}
	for index := range voterCount + storageCount {
		r.Members = append(r.Members, api.Member{Name: fmt.Sprintf("n%02d", index), Storage: index >= voterCount})
	}
	for index := range originCount {
		r.Origins = append(r.Origins, Origin{Realm: fmt.Sprintf("site-%02d", index)})
	}
	return r
}

func (r *plannedRealm) buildView() *View {
	var reports []*Report
	for _, member := range r.Members {
		report := &Report{Node: member.Name, HasQuorum: true, Eligible: true}
		for _, origin := range r.Origins {
			mirror := MirrorReport{Origin: origin.Realm, Epoch: origin.Placement.Epoch, Durable: origin.Watermark}
			if r.slowNode != "" && member.Name != r.slowNode {
				mirror.Durable.Position++
			}
			report.Mirrors = append(report.Mirrors, mirror)
		}
		if member.Name != r.downNode {
			reports = append(reports, report)
		}
	}
	for index, origin := range r.Origins {
		reports[0].Links = append(reports[0].Links, LinkReport{Open: true, Offers: []Offer{{Origin: origin.Realm, End: r.offeredEnds[index], Distance: 1}}})
	}
	return NewView(reports[0], reports[1:])
}

func (r *plannedRealm) runFor(duration time.Duration) (changeCount int) {
	for end := r.now.Add(duration); r.now.Before(end); r.now = r.now.Add(250 * time.Millisecond) {
		for _, choice := range r.planner.Step(r.now, r.buildView(), r.RealmState) {
			origin := &r.Origins[slices.IndexFunc(r.Origins, func(origin Origin) bool { return origin.Realm == choice.Origin.Realm })]
			origin.Placement = origin.Placement.Announce(placement.Start{Nodes: choice.Nodes}).OpenNext()
			changeCount++
		}
	}
	return changeCount
}

// countRoles returns, by node, the copysets that have it among their first roleCount nodes and a backlog.
func (r *plannedRealm) countRoles(roleCount int) map[string]int {
	counts := map[string]int{}
	for index, origin := range r.Origins {
		if nodes := origin.Placement.Target().Nodes; len(nodes) > 0 && origin.Watermark.Position < r.offeredEnds[index] {
			for _, node := range nodes[:roleCount] {
				counts[node]++
			}
		}
	}
	return counts
}

func (r *plannedRealm) finishBacklogs(isFinished func(Origin) bool) {
	for index, origin := range r.Origins {
		if isFinished(origin) {
			r.Origins[index].Watermark = event.Mark{Position: r.offeredEnds[index]}
		}
	}
}

func TestShortMirrorsAndSmallRealmsAreNotPlaced(t *testing.T) {
	require.Zero(t, newPlannedRealm(5, 0, 4, DefaultMinPlacedEvents-1).runFor(time.Minute))
	require.Zero(t, newPlannedRealm(3, 0, 4, 5e6).runFor(time.Minute))
	require.Equal(t, 4, newPlannedRealm(3, 1, 4, 1).runFor(time.Minute))
}

func TestFirstCopysetsAreEvenAndSpareTheLeaderOrAllVoters(t *testing.T) {
	five := newPlannedRealm(5, 0, 40, 5e6)
	require.Equal(t, 40, five.runFor(time.Minute))
	require.Equal(t, map[string]int{"n01": 30, "n02": 30, "n03": 30, "n04": 30}, five.countRoles(3))

	fifteen := newPlannedRealm(5, 10, 40, 5e6)
	require.Equal(t, 40, fifteen.runFor(time.Minute))
	for _, member := range fifteen.Members[5:] {
		require.Equal(t, 4, fifteen.countRoles(1)[member.Name])
		require.Equal(t, 12, fifteen.countRoles(3)[member.Name])
	}
}

func TestDownOrSlowNodeLeavesOnlyItsOwnCopysets(t *testing.T) {
	for _, isDown := range []bool{true, false} {
		r := newPlannedRealm(5, 10, 40, 1)
		r.runFor(time.Second)
		if isDown {
			r.downNode = "n07"
		} else {
			r.slowNode = "n07"
		}
		require.Equal(t, 12, r.runFor(2*time.Second))
		require.Zero(t, r.countRoles(3)["n07"])
		r.downNode, r.slowNode = "", "none"
		require.Zero(t, r.runFor(settleTime/2))
		r.runFor(2 * settleTime)
		require.InDelta(t, 12, r.countRoles(3)["n07"], 1)
		require.Zero(t, r.runFor(2*settleTime))
	}
}

func TestIdleMirrorKeepsItsCopysetThroughARestartButNotALoss(t *testing.T) {
	r := newPlannedRealm(5, 0, 4, 5e6)
	r.runFor(time.Second)
	r.finishBacklogs(func(Origin) bool { return true })
	r.downNode = "n02"
	require.Zero(t, r.runFor(DefaultLostNodeTimeout-time.Second))
	require.Equal(t, 3, r.runFor(2*time.Second))
}

func TestIdleNodesTakeOverTheBacklogsOfALatePrimary(t *testing.T) {
	r := newPlannedRealm(5, 0, 32, 5e6)
	r.runFor(10 * time.Second)
	r.finishBacklogs(func(origin Origin) bool { return origin.Placement.Target().Nodes[0] != "n03" })
	r.runFor(2 * time.Second)
	require.Equal(t, map[string]int{"n01": 2, "n02": 2, "n03": 2, "n04": 2}, r.countRoles(1))
	require.Zero(t, r.runFor(settleTime/2))
}

func TestSlowNodeGetsNoBacklogUntilMaxSlowNodeTime(t *testing.T) {
	r := newPlannedRealm(5, 0, 40, 5e6)
	r.runFor(time.Second)
	r.slowNode = "n04"
	r.runFor(5 * time.Second)
	require.Zero(t, r.countRoles(3)["n04"])
	r.slowNode = "none"
	require.Zero(t, r.runFor(2*slowNodeTime))
	r.now = r.now.Add(maxSlowNodeTime)
	r.runFor(time.Second)
	require.InDelta(t, 10, r.countRoles(1)["n04"], 1)
}

// runWithRates appends to the first origin and advances its watermark, in events per second.
func (r *plannedRealm) runWithRates(secondCount int, appendRate api.Position, getReceiveRate func(primary string) api.Position) (changeCount int) {
	for range secondCount {
		origin := &r.Origins[0]
		r.offeredEnds[0] += appendRate
		origin.Watermark.Position = min(r.offeredEnds[0], origin.Watermark.Position+getReceiveRate(origin.Placement.Target().Nodes[0]))
		changeCount += r.runFor(time.Second)
	}
	return changeCount
}

func TestSlowPrimaryBecomesAFollower(t *testing.T) {
	r := newPlannedRealm(3, 4, 1, 1)
	r.runFor(time.Second)
	nodes := r.Origins[0].Placement.Target().Nodes
	require.Equal(t, 1, r.runWithRates(20, 100, func(primary string) api.Position {
		if primary == nodes[0] {
			return 30
		}
		return 1000
	}))
	require.Equal(t, r.offeredEnds[0], r.Origins[0].Watermark.Position)
	require.True(t, nodes.HasSameNodes(r.Origins[0].Placement.Target().Nodes))
}

func TestSlowLinkRarelyChangesThePrimary(t *testing.T) {
	for name, test := range map[string]struct {
		receiveRate    api.Position
		maxChangeCount int
	}{"stopped": {0, 0}, "shrinking backlog": {101, 0}, "growing backlog": {30, 6}} {
		r := newPlannedRealm(3, 4, 1, 10_000)
		r.runFor(time.Second)
		require.LessOrEqual(t, r.runWithRates(3600, 100, func(string) api.Position { return test.receiveRate }), test.maxChangeCount, name)
	}
}
