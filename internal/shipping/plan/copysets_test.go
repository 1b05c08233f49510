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
	// isOverloaded makes every follower late, and every node ineligible.
	isOverloaded bool
	// load is that of every node.
	load LoadReport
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
		report := &Report{Node: member.Name, HasQuorum: true, Eligible: !r.isOverloaded, Load: r.load}
		for _, origin := range r.Origins {
			mirror := MirrorReport{Origin: origin.Realm, Epoch: origin.Placement.Epoch, Durable: origin.Watermark}
			isPrimary := slices.Index(origin.Placement.Target().Nodes, member.Name) == 0
			if r.slowNode != "" && member.Name != r.slowNode || r.isOverloaded && isPrimary {
				mirror.Durable.Position++
			}
			report.Mirrors = append(report.Mirrors, &mirror)
		}
		if member.Name != r.downNode {
			reports = append(reports, report)
		}
	}
	for index, origin := range r.Origins {
		reports[0].Links = append(reports[0].Links, &LinkReport{Open: true, Offers: []Offer{{Origin: origin.Realm, End: r.offeredEnds[index], Distance: 1}}})
	}
	for _, report := range reports {
		report.InheritMirrors(&Report{}, report.Mirrors)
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

var saturatedLoad = LoadReport{BytesPerCoreSecond: 10e6, UsedMillicores: 1000, AllowedMillicores: 1000}

func TestIdleNodesTakeOverTheBacklogsOfALatePrimary(t *testing.T) {
	r := newPlannedRealm(5, 0, 32, 5e6)
	r.runFor(10 * time.Second)
	r.finishBacklogs(func(origin Origin) bool { return origin.Placement.Target().Nodes[0] != "n03" })
	r.load = saturatedLoad
	r.runFor(6 * stripeInterval)
	// The role of a follower is work too, so the counts of primaries need not be equal.
	for _, member := range r.Members[1:] {
		require.InDelta(t, 2, r.countRoles(1)[member.Name], 1, member.Name)
	}
	// Only the finished mirrors may still move, once they have settled.
	roleCounts := r.countRoles(3)
	r.runFor(settleTime)
	require.Equal(t, roleCounts, r.countRoles(3))
}

func TestSlowNodeGetsNoBacklogUntilMaxSlowNodeTime(t *testing.T) {
	r := newPlannedRealm(5, 0, 40, 5e6)
	r.runFor(time.Second)
	r.slowNode = "n04"
	r.runFor(5 * time.Second)
	require.Zero(t, r.countRoles(3)["n04"])
	r.slowNode = "none"
	require.Zero(t, r.runFor(2*slowNodeTime))
	r.load = saturatedLoad
	r.runFor(2 * slowNodeTime)
	require.Zero(t, r.countRoles(3)["n04"])
	r.now = r.now.Add(maxSlowNodeTime)
	r.runFor(5 * stripeInterval)
	require.GreaterOrEqual(t, r.countRoles(1)["n04"], 10)
	require.Less(t, r.countRoles(1)["n04"], 15)
	require.Zero(t, r.runFor(settleTime))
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

func TestLargeFleetPlacesShortMirrorsAndAvoidsOneSlowNodeButNotAll(t *testing.T) {
	const originCount = 100
	r := newPlannedRealm(7, 0, originCount, 1)
	require.Equal(t, originCount, r.runFor(time.Second))

	r.isOverloaded = true
	require.Zero(t, r.runFor(20*time.Second))

	r.isOverloaded = false
	r.slowNode = "n03"
	heldCount := r.countRoles(3)[r.slowNode]
	require.Positive(t, heldCount)
	require.Equal(t, heldCount, r.runFor(15*time.Second))
	require.Zero(t, r.countRoles(3)[r.slowNode])

	r.slowNode = ""
	r.downNode = "n05"
	heldCount = r.countRoles(3)[r.downNode]
	require.Equal(t, heldCount, r.runFor(time.Second/4))
}

func TestFormerOutlierGetsHalfItsShareBack(t *testing.T) {
	r := newPlannedRealm(3, 5, 90, 1)
	r.runFor(time.Second)
	r.slowNode = "n05"
	share := r.countRoles(3)[r.slowNode]
	r.runFor(15 * time.Second)
	require.Zero(t, r.countRoles(3)["n05"])

	r.slowNode = ""
	r.runFor(25 * time.Second)
	require.InDelta(t, share/2, r.countRoles(3)["n05"], 5)
	require.Zero(t, r.countRoles(1)["n05"])
	require.Zero(t, r.runFor(10*time.Second))
}

func TestLargeFleetSpreadsBacklogsOnlyFromSaturatedNodes(t *testing.T) {
	r := newPlannedRealm(5, 5, 100, minMovedEvents/2)
	r.runFor(time.Second)
	for index, origin := range r.Origins {
		if origin.Placement.Target().Nodes[0] == "n05" {
			r.offeredEnds[index] = 10 * minMovedEvents
		}
	}
	require.Zero(t, r.runFor(2*settleTime))
	primaryCount := r.countRoles(1)["n05"]
	r.load = saturatedLoad
	r.runFor(settleTime)
	require.Less(t, r.countRoles(1)["n05"], primaryCount/2)
}
