package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// Faults during a catch-up. Killed nodes stay down.
const (
	FaultHQLeader = "hq-leader"
	// FaultHQFollower kills the node that follows the leader in the list of members.
	FaultHQFollower = "hq-follower"
	// FaultHQSlow lets the last member other than the leader run for only a quarter of the time.
	FaultHQSlow = "hq-slow"
	// FaultHQSlowDisk adds slowDiskDelay to each fsync of that member.
	FaultHQSlowDisk = "hq-slow-disk"
	// FaultFlap repeatedly cuts the uplink of every third site.
	FaultFlap = "flap"
	// FaultSiteLeaders kills the leader of every fourth site.
	FaultSiteLeaders = "site-leaders"
)

const (
	flapDownTime  = 2 * time.Second
	flapUpTime    = 10 * time.Second
	slowRunTime   = 5 * time.Millisecond
	slowPauseTime = 3 * slowRunTime
	slowDiskDelay = 200 * time.Millisecond
)

// faultInjector injects faults until ctx ends and describes each to recordFault.
type faultInjector func(ctx context.Context, recordFault func(description string)) error

func (s CatchupScenario) countHQFaults() (count int) {
	for _, fault := range []string{FaultHQLeader, FaultHQFollower} {
		if slices.Contains(s.Faults, fault) {
			count++
		}
	}
	return count
}

// selectHQFault returns the fault of the node with nodeIndex, or "".
func selectHQFault(faults []string, nodeIndex, leaderIndex, nodeCount int) string {
	slowIndex := nodeCount - 1
	if slowIndex == leaderIndex {
		slowIndex--
	}
	targets := map[string]int{FaultHQLeader: leaderIndex, FaultHQFollower: (leaderIndex + 1) % nodeCount, FaultHQSlow: slowIndex, FaultHQSlowDisk: slowIndex}
	for _, fault := range faults {
		if targetIndex, found := targets[fault]; found && targetIndex == nodeIndex {
			return fault
		}
	}
	return ""
}

// injectNodeFault injects a result of selectHQFault. A slow node recovers when ctx ends.
func injectNodeFault(ctx context.Context, node *fleet.Node, fault string) error {
	switch fault {
	case FaultHQSlow:
		return throttleNode(ctx, node)
	case FaultHQSlowDisk:
		err := node.SetDisk(context.WithoutCancel(ctx), fleet.DiskSettings{SyncDelayMilliseconds: divide(slowDiskDelay, time.Millisecond)})
		if err != nil {
			return err
		}
		<-ctx.Done()
		return node.SetDisk(context.WithoutCancel(ctx), fleet.DiskSettings{})
	}
	node.Kill()
	return nil
}

func throttleNode(ctx context.Context, node *fleet.Node) error {
	for ctx.Err() == nil {
		pauseError := node.Pause()
		time.Sleep(slowPauseTime)
		if err := errors.Join(pauseError, node.Resume()); err != nil {
			return err
		}
		time.Sleep(slowRunTime)
	}
	return nil
}

// startFaults runs inject from FaultDelay after the heal until stop is called.
func (c *catchup) startFaults(live *liveLoad, inject faultInjector) (stop func()) {
	return c.startTask(func(ctx context.Context) error {
		if err := notify.Sleep(ctx, time.Until(live.healAt.Add(time.Duration(c.scenario.FaultDelay)))); err != nil {
			return err
		}
		return inject(ctx, func(description string) {
			live.result.InjectedFaults++
			c.ReportProgress("fault: %s", description)
		})
	})
}

// injectHQFaults leaves a headquarters on other machines to ServeHQNode.
func (c *catchup) injectHQFaults(ctx context.Context, recordFault func(description string)) error {
	if len(c.scenario.Faults) == 0 || c.hq.local == nil {
		return nil
	}
	leader, err := c.hq.local.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	nodes := c.hq.local.Nodes
	var injections errgroup.Group
	for index, node := range nodes {
		if fault := selectHQFault(c.scenario.Faults, index, slices.Index(nodes, leader), len(nodes)); fault != "" {
			recordFault(fault + " on " + node.Name)
			injections.Go(func() error { return injectNodeFault(ctx, node, fault) })
		}
	}
	return injections.Wait()
}

func (s *catchupSite) injectSiteFaults(ctx context.Context, recordFault func(description string)) error {
	if slices.Contains(s.scenario.Faults, FaultSiteLeaders) && s.number%4 == 1 {
		leader, err := s.site.local.WaitForLeader(ctx)
		if err != nil {
			return err
		}
		leader.Kill()
		recordFault("killed " + leader.Name)
	}
	if slices.Contains(s.scenario.Faults, FaultFlap) && s.number%3 == 1 {
		return flapLink(ctx, s.uplink, func() { recordFault("cut the uplink of " + s.site.name) })
	}
	return nil
}

// flapLink cuts and restores link until ctx ends, and leaves it up.
func flapLink(ctx context.Context, link *linkproxy.Link, recordCut func()) error {
	for ctx.Err() == nil {
		cutError := link.SetState(linkproxy.StateCut)
		recordCut()
		_ = notify.Sleep(ctx, flapDownTime)
		if err := errors.Join(cutError, link.SetState(linkproxy.StateUp), notify.Sleep(ctx, flapUpTime)); err != nil {
			return err
		}
	}
	return nil
}
