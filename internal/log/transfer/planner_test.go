package transfer

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// planTwice gives each report to planner in two consecutive intervals, and returns the last plans.
func planTwice(planner *Planner, now *time.Time, backlogs []backlog, reports []backlogReport, waitTime time.Duration) (plans []plan) {
	for range 2 {
		*now, plans = now.Add(shareInterval), nil
		planner.recordStep(waitTime, time.Second)
		for index, report := range reports {
			backlogs[index].plan = planner.updatePlan(*now, &backlogs[index], report)
			plans = append(plans, backlogs[index].plan)
		}
	}
	return plans
}

func TestOnlyTheLongestLinksPackWhileCoresAreScarce(t *testing.T) {
	// Without packing these need 138 s, 150 s and 35 s of their links, and the node needs 100 s.
	reports := []backlogReport{
		{remainingEvents: 18e6, eventsPerSecond: 180_000, storedBytesPerEvent: 48, highestBytesPerSecond: 6.25e6, idleBytesPerSecond: 6e6},
		{remainingEvents: 780_000, eventsPerSecond: 5000, storedBytesPerEvent: 48, highestBytesPerSecond: 250_000, idleBytesPerSecond: 250_000},
		{remainingEvents: 180_000, eventsPerSecond: 5000, storedBytesPerEvent: 48, highestBytesPerSecond: 250_000, idleBytesPerSecond: 250_000},
	}
	planner, now, backlogs := NewPlanner(8), time.Unix(0, 0), make([]backlog, len(reports))
	idlePlans := []plan{{laneCount: maxLaneCount}, {laneCount: maxLaneCount}, {}}
	require.Equal(t, idlePlans, planTwice(planner, &now, backlogs, reports, 0))
	require.Equal(t, []plan{{laneCount: maxLaneCount, isCritical: true, needsLargeWindow: true, minShare: FullShare}, {laneCount: maxLaneCount, isCritical: true, minShare: FullShare}, {hasSlack: true}}, planTwice(planner, &now, backlogs, reports, 3*time.Second))
	now = now.Add(scarcityHoldTime)
	require.Equal(t, idlePlans, planTwice(planner, &now, backlogs, reports, 0))
}

func TestCriticalBacklogPacksWhatItsLinkNeedsAlthoughItsStepsWait(t *testing.T) {
	// The link needs 138 s without packing, and the node 170 s.
	reports := []backlogReport{{remainingEvents: 18e6, eventsPerSecond: 18e6 / 170, storedBytesPerEvent: 48, highestBytesPerSecond: 6.25e6, idleBytesPerSecond: 6e6}}
	now := time.Unix(0, 0)
	receiver := Receiver{hasAnswered: true, options: FetchOptions{MaxPackedShare: FullShare}}
	receiver.backlog.plan = planTwice(NewPlanner(8), &now, make([]backlog, 1), reports, 3*time.Second)[0]
	require.Zero(t, receiver.computeShare())
	receiver.options.ScheduleCritical = func(func() (int, error)) error { return nil }
	require.Equal(t, Share(6), receiver.computeShare())

	reports[0].idleBytesPerSecond = 0
	receiver.backlog.plan = planTwice(NewPlanner(8), &now, make([]backlog, 1), reports, 3*time.Second)[0]
	require.Zero(t, receiver.computeShare(), "the link may be much faster than the node has let it be")
}

func TestShortBacklogsOfAReconnectingFleetNeitherPackNorBecomeCritical(t *testing.T) {
	for _, waitTime := range []time.Duration{0, time.Minute} {
		// The short backlogs have hardly been read, so their links seem to need 15 minutes.
		reports := slices.Repeat([]backlogReport{{remainingEvents: 180_000, eventsPerSecond: 200, storedBytesPerEvent: 48, highestBytesPerSecond: 10_000}}, 300)
		reports[0] = backlogReport{remainingEvents: 18e6}
		now := time.Unix(0, 0)
		plans := planTwice(NewPlanner(8), &now, make([]backlog, len(reports)), reports, waitTime)
		require.Equal(t, plan{laneCount: maxLaneCount, needsLargeWindow: waitTime > 0}, plans[0])
		require.Equal(t, slices.Repeat([]plan{{hasSlack: true}}, len(reports)-1), plans[1:])
	}
}

func TestLongestLinkHasNoSlackWhenItsSiteSlowsDown(t *testing.T) {
	reports := []backlogReport{{remainingEvents: 500_000, eventsPerSecond: 5000, storedBytesPerEvent: 37, highestBytesPerSecond: 1.25e6, idleBytesPerSecond: 1.25e6}}
	now := time.Unix(0, 0)
	require.False(t, planTwice(NewPlanner(4), &now, make([]backlog, 1), reports, 3*time.Second)[0].hasSlack)
}

func TestFewOfThousandsOfBacklogsGetLanes(t *testing.T) {
	const coreCount, linkCount = 8, 3000
	planner, now := NewPlanner(coreCount), time.Unix(0, 0)
	backlogs, reports := make([]backlog, linkCount), make([]backlogReport, linkCount)
	listParallel := func() (indexes []int) {
		for index, decided := range planTwice(planner, &now, backlogs, reports, 0) {
			if decided.laneCount > 1 {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for index := range reports {
		reports[index] = backlogReport{remainingEvents: 13e6, highestBytesPerSecond: 250_000}
	}
	require.Len(t, listParallel(), parallelBacklogsPerCore*coreCount/2)
	reports[linkCount-1].highestBytesPerSecond = 6.25e6
	require.Contains(t, listParallel(), linkCount-1, "slow links leave lanes to a fast one")
	for index := range reports {
		reports[index].highestBytesPerSecond = 6.25e6
	}
	require.Len(t, listParallel(), parallelBacklogsPerCore*coreCount)
	for index := range backlogs {
		planner.removeBacklog(&backlogs[index])
	}
	require.Empty(t, planner.reports)
	require.Zero(t, planner.parallelCount)
}

// slowConnection delivers bytesPerSecond of virtual time, in packets, so that the arrival of a block does not depend on the size of its write.
type slowConnection struct {
	net.Conn
	bytesPerSecond int
	sentBytes      atomic.Int64
}

func (c *slowConnection) Write(data []byte) (writtenBytes int, err error) {
	const packetBytes = 100
	for packet := range slices.Chunk(data, packetBytes) {
		time.Sleep(time.Duration(len(packet)) * time.Second / time.Duration(c.bytesPerSecond))
		c.sentBytes.Add(int64(len(packet)))
		count, err := c.Conn.Write(packet)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// delaySteps returns a schedule in which each step waits for delay.
func delaySteps(delay time.Duration) func(step func() (int, error)) error {
	return func(step func() (int, error)) error {
		time.Sleep(delay)
		_, err := step()
		return err
	}
}

func TestFetchFollowsThePlanner(t *testing.T) {
	events := generateSmallEvents(100 * 512)
	synctest.Test(t, func(t *testing.T) {
		source, planner := eventlogtest.OpenLog(t, vfs.NewMemory(), events...), NewPlanner(2)
		var links [2]slowConnection
		var criticalCounts [2]int
		var group sync.WaitGroup
		// Each link carries a packed block within shareInterval, because the planner ignores a backlog whose last interval had no event.
		for index, bytesPerSecond := range []int{1000, 5000} {
			client, server := net.Pipe()
			links[index].Conn, links[index].bytesPerSecond = server, bytesPerSecond
			// The node is so busy that each step waits, although for a small part of the time that its link needs.
			schedule := delaySteps(50 * time.Millisecond)
			sink := eventlogtest.OpenLog(t, vfs.NewMemory())
			options := FetchOptions{Until: source.End(), MaxPackedShare: FullShare, Codec: eventlog.LinkCodec, ReadTail: sink.Tail, Planner: planner, Schedule: schedule, MaxWindowBytes: 2000}
			options.ScheduleCritical = func(step func() (int, error)) error {
				criticalCounts[index]++
				return schedule(step)
			}
			// If packing or the receiver's messages took no virtual time, the blocks of each write would depend on the order of goroutines.
			serveOptions := ServeOptions{Schedule: delaySteps(time.Millisecond + time.Nanosecond)}
			client = &slowConnection{Conn: client, bytesPerSecond: 70_001}
			group.Go(func() {
				_ = Serve(context.Background(), &links[index], func(string) (Source, error) { return Source{Log: source}, nil }, serveOptions)
			})
			group.Go(func() { assert.NoError(t, Fetch(context.Background(), client, "log", sink, options)) })
		}
		group.Wait()
		require.Greater(t, links[1].sentBytes.Load(), links[0].sentBytes.Load()*3/2, "the faster link has slack, and does not pack")
		require.Greater(t, criticalCounts[0], 2*criticalCounts[1])
		require.Empty(t, planner.reports)
	})
}
