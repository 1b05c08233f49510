package plan

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/placement"
)

const (
	modelStep          = 500 * time.Millisecond
	modelBytesPerEvent = 50
	modelCores         = 6
	// modelSpeed is 200,000 events per core second of a primary.
	modelSpeed = 10e6
)

// modelNode divides its cores evenly among its long transfers and then among the others. Each can use one.
type modelNode struct {
	speed  float64
	totals LoadTotals
	meter  LoadMeter
	report LoadReport
	// ends is parallel to the origins.
	ends []float64
}

// catchUpModel is a fluid model of a catch-up under a CopysetPlanner. Its leader, n00, carries every link.
type catchUpModel struct {
	*plannedRealm
	nodes map[string]*modelNode
	// linkEventsPerSecond limits each origin, and resumeTimes has the end of the interruption by its last move.
	linkEventsPerSecond float64
	resumeTimes         map[int]time.Time
	moveCount           int
}

// newCatchUpModel places the origins before their backlogs are offered.
func newCatchUpModel(voterCount, storageCount int, backlogs []api.Position) *catchUpModel {
	m := &catchUpModel{
		plannedRealm: newPlannedRealm(voterCount, storageCount, len(backlogs), DefaultMinPlacedEvents),
		nodes:        map[string]*modelNode{}, linkEventsPerSecond: math.Inf(1), resumeTimes: map[int]time.Time{},
	}
	m.runFor(time.Second)
	m.now, m.offeredEnds = m.now.Add(time.Minute), backlogs
	clear(m.planner.lagProbes)
	for _, member := range m.Members {
		m.nodes[member.Name] = &modelNode{speed: modelSpeed, totals: LoadTotals{AllowedCores: modelCores, FreeBytes: 1 << 50}, ends: make([]float64, len(backlogs))}
	}
	return m
}

// advanceNode lets a follower copy up to the longest copy, and a primary continue from there.
func (m *catchUpModel) advanceNode(name string, node *modelNode) {
	type modelTransfer struct {
		index                  int
		weight, maxCoreSeconds float64
	}
	var transfers []modelTransfer
	for index, origin := range m.Origins {
		nodes := origin.Placement.Target().Nodes
		if !nodes.Includes(name) || m.now.Before(m.resumeTimes[index]) {
			continue
		}
		weight, end := FollowerWeight, max(m.nodes[nodes[0]].ends[index], m.nodes[nodes[1]].ends[index], m.nodes[nodes[2]].ends[index])
		if nodes[0] == name && node.ends[index] >= end {
			weight, end = 1, min(float64(m.offeredEnds[index]), end+m.linkEventsPerSecond*modelStep.Seconds())
		}
		transfers = append(transfers, modelTransfer{index, weight, min(modelStep.Seconds(), (end-node.ends[index])*modelBytesPerEvent*weight/node.speed)})
	}
	slices.SortStableFunc(transfers, func(a, b modelTransfer) int {
		return compareBools(a.maxCoreSeconds > b.maxCoreSeconds, a.maxCoreSeconds < b.maxCoreSeconds)
	})
	spareCoreSeconds := node.totals.AllowedCores * modelStep.Seconds()
	isLong := func(transfer modelTransfer) bool { return m.offeredEnds[transfer.index] >= 5e6 }
	longTransfers := slices.DeleteFunc(slices.Clone(transfers), func(transfer modelTransfer) bool { return !isLong(transfer) })
	transfers = slices.Concat(longTransfers, slices.DeleteFunc(transfers, isLong))
	for order, transfer := range transfers {
		sharingCount := len(transfers) - order
		if isLong(transfer) {
			sharingCount = len(longTransfers) - order
		}
		coreSeconds := min(transfer.maxCoreSeconds, spareCoreSeconds/float64(sharingCount))
		byteCount := coreSeconds * node.speed / transfer.weight
		spareCoreSeconds -= coreSeconds
		node.ends[transfer.index] = math.Round(node.ends[transfer.index] + byteCount/modelBytesPerEvent)
		node.totals.WorkBytes += byteCount * transfer.weight
		node.totals.Cost += time.Duration(coreSeconds * float64(time.Second))
		node.totals.FreeBytes -= min(uint64(byteCount), node.totals.FreeBytes-1)
	}
	node.report = node.meter.Update(m.now, node.totals)
}

func (m *catchUpModel) planMoves() {
	view := m.buildView()
	for _, report := range view.Reports {
		node := m.nodes[report.Node]
		report.Load = node.report
		for _, mirror := range report.Mirrors {
			mirror.BytesPerEvent = modelBytesPerEvent
		}
		for index, origin := range m.Origins {
			report.FindMirror(origin.Realm).End = api.Position(node.ends[index])
		}
	}
	for _, choice := range m.planner.Step(m.now, view, m.RealmState) {
		index := slices.IndexFunc(m.Origins, func(origin Origin) bool { return origin.Realm == choice.Origin.Realm })
		origin := &m.Origins[index]
		for _, name := range choice.Nodes {
			if !origin.Placement.Target().Nodes.Includes(name) {
				m.nodes[name].ends[index] = float64(origin.Watermark.Position)
			}
		}
		origin.Placement = origin.Placement.Announce(placement.Start{Nodes: choice.Nodes}).OpenNext()
		m.resumeTimes[index] = m.now.Add(moveSeconds * time.Second)
		m.moveCount++
	}
}

// runCatchUp returns the seconds until the last watermark. Without isPlanned, no copyset changes.
func (m *catchUpModel) runCatchUp(isPlanned bool) float64 {
	start := m.now
	for isDone := false; !isDone && m.now.Sub(start) < time.Hour; m.now = m.now.Add(modelStep) {
		for _, member := range m.Members {
			m.advanceNode(member.Name, m.nodes[member.Name])
		}
		isDone = true
		for index := range m.Origins {
			origin := &m.Origins[index]
			nodes := origin.Placement.Target().Nodes
			origin.Watermark.Position = api.Position(min(m.nodes[nodes[0]].ends[index], m.nodes[nodes[1]].ends[index], m.nodes[nodes[2]].ends[index]))
			isDone = isDone && origin.Watermark.Position == m.offeredEnds[index]
		}
		if isPlanned && !isDone && m.now.Sub(start)%(2*modelStep) == 0 {
			m.planMoves()
		}
	}
	return m.now.Sub(start).Seconds()
}

// computeLimitSeconds returns the time of a catch-up in which all cores but the leader's work until the end.
func (m *catchUpModel) computeLimitSeconds() float64 {
	var workBytes, capacity float64
	for _, end := range m.offeredEnds {
		workBytes += float64(end) * modelBytesPerEvent * (1 + 2*FollowerWeight)
	}
	for _, member := range m.Members[1:] {
		capacity += m.nodes[member.Name].speed * m.nodes[member.Name].totals.AllowedCores
	}
	return workBytes / capacity
}

// listChainBacklogs is a large fleet with a few long backlogs.
func listChainBacklogs() []api.Position {
	return slices.Concat(slices.Repeat([]api.Position{6e6}, 12), slices.Repeat([]api.Position{3e6}, 138))
}

func TestStripingEndsACatchUpNearTheLimitOfAllNodes(t *testing.T) {
	for name, test := range map[string]struct {
		storageCount int
		backlogs     []api.Position
		configure    func(*catchUpModel)
	}{
		"idle voters":              {10, listChainBacklogs(), func(*catchUpModel) {}},
		"a slow storage node":      {10, listChainBacklogs(), func(m *catchUpModel) { m.nodes["n07"].speed /= 4 }},
		"a slow one of five nodes": {0, slices.Repeat([]api.Position{5e6}, 40), func(m *catchUpModel) { m.nodes["n04"].speed /= 4 }},
		"unequal backlogs":         {0, slices.Repeat([]api.Position{9e6, 1e6, 1e6, 1e6}, 20), func(*catchUpModel) {}},
		"unequal machines": {10, listChainBacklogs(), func(m *catchUpModel) {
			for index, member := range m.Members {
				m.nodes[member.Name].speed /= 1 + float64(index%3)/2
			}
		}},
		"paced voters": {10, listChainBacklogs(), func(m *catchUpModel) {
			for _, member := range m.Members[:5] {
				m.nodes[member.Name].totals.AllowedCores /= 8
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fixed, striped := newCatchUpModel(5, test.storageCount, test.backlogs), newCatchUpModel(5, test.storageCount, test.backlogs)
			test.configure(fixed)
			test.configure(striped)
			fixedSeconds, stripedSeconds, limitSeconds := fixed.runCatchUp(false), striped.runCatchUp(true), striped.computeLimitSeconds()
			t.Logf("limit %.0f s, striped %.0f s with %d moves, fixed %.0f s", limitSeconds, stripedSeconds, striped.moveCount, fixedSeconds)
			require.Less(t, stripedSeconds, 1.2*limitSeconds)
			require.LessOrEqual(t, stripedSeconds, fixedSeconds)
			require.Less(t, striped.moveCount, 2*len(test.backlogs))
			require.Zero(t, striped.nodes["n00"].totals.WorkBytes, "the leader stores nothing")
		})
	}
}

func TestStripingMovesNothingWhileTheLinksAreTheLimit(t *testing.T) {
	m := newCatchUpModel(5, 10, slices.Repeat([]api.Position{2e6}, 40))
	m.linkEventsPerSecond = 30_000
	m.nodes["n07"].speed /= 2
	require.InDelta(t, 2e6/30_000, m.runCatchUp(true), 2)
	require.Zero(t, m.moveCount)
}

func TestStripingFillsNoDisk(t *testing.T) {
	m := newCatchUpModel(5, 10, listChainBacklogs())
	for _, name := range []string{"n01", "n07"} {
		m.nodes[name].totals.FreeBytes = 2e9
	}
	m.runCatchUp(true)
	for _, name := range []string{"n01", "n07"} {
		require.Greater(t, m.nodes[name].totals.FreeBytes, uint64(1), name)
	}
}

func TestBacklogsLeaveANewLeader(t *testing.T) {
	for _, originCount := range []int{8, 100} {
		t.Run(fmt.Sprint(originCount, " origins"), func(t *testing.T) {
			r := newPlannedRealm(5, 0, originCount, 5e6)
			for index := range r.Origins {
				r.Origins[index].Placement = placement.Placement{}.Announce(placement.Start{Nodes: placement.Copyset{"n00", "n01", "n02"}}).OpenNext()
			}
			r.runFor(minStripeTime + 6*stripeInterval)
			require.Zero(t, r.countRoles(3)["n00"])
		})
	}
}

func TestLoadMeterKeepsItsSpeedForAWhileWithoutWork(t *testing.T) {
	var meter LoadMeter
	now, totals := time.Unix(1e9, 0), LoadTotals{AllowedCores: 6}
	meter.Update(now, totals)
	totals.WorkBytes, totals.Cost = 600e6, 60*time.Second
	report := meter.Update(now.Add(20*time.Second), totals)
	require.InEpsilon(t, 10e6, report.BytesPerCoreSecond, 0.01)
	require.InEpsilon(t, 3000, report.UsedMillicores, 0.01)
	require.InEpsilon(t, 10e6, meter.Update(now.Add(speedLifetime), totals).BytesPerCoreSecond, 0.01)
	require.Zero(t, meter.Update(now.Add(2*speedLifetime), totals).BytesPerCoreSecond)
}

func TestBacklogsOfALargeFleetLeaveAFailedNodeButNotALateOne(t *testing.T) {
	r := newPlannedRealm(5, 5, 100, 2*minBacklogEvents)
	r.runFor(time.Second)
	heldCount := r.countRoles(3)["n07"]
	for range 2 {
		r.downNode = "n07"
		require.Zero(t, r.runFor(backlogFaultDelay))
		r.downNode = ""
		require.Zero(t, r.runFor(time.Second))
	}
	r.downNode = "n07"
	require.Equal(t, heldCount, r.runFor(backlogFaultDelay+time.Second))
}
