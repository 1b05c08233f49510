package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/notify"
)

// Faults during a catch-up. Killed nodes stay down.
const (
	FaultHQLeader = "hq-leader"
	// FaultHQFollower kills the node that follows the leader in the list of members.
	FaultHQFollower = "hq-follower"
	// FaultFlap repeatedly cuts the uplink of every third site.
	FaultFlap = "flap"
	// FaultSiteLeaders kills the leader of every fourth site.
	FaultSiteLeaders = "site-leaders"
)

const (
	flapDownTime = 2 * time.Second
	flapUpTime   = 10 * time.Second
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

// selectHQFaultTargets returns the indexes of the nodes that faults kills.
func selectHQFaultTargets(faults []string, leaderIndex, nodeCount int) (indexes []int) {
	if slices.Contains(faults, FaultHQLeader) {
		indexes = append(indexes, leaderIndex)
	}
	if slices.Contains(faults, FaultHQFollower) {
		indexes = append(indexes, (leaderIndex+1)%nodeCount)
	}
	return indexes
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

func killNode(node *fleet.Node, recordFault func(description string)) {
	node.Kill()
	recordFault("killed " + node.Name)
}

// injectHQFaults leaves a headquarters on other machines to ServeHQNode.
func (c *catchup) injectHQFaults(ctx context.Context, recordFault func(description string)) error {
	if c.scenario.countHQFaults() == 0 || c.hq.local == nil {
		return nil
	}
	leader, err := c.hq.local.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	nodes := c.hq.local.Nodes
	for _, index := range selectHQFaultTargets(c.scenario.Faults, slices.Index(nodes, leader), len(nodes)) {
		killNode(nodes[index], recordFault)
	}
	return nil
}

func (s *catchupSite) injectSiteFaults(ctx context.Context, recordFault func(description string)) error {
	if slices.Contains(s.scenario.Faults, FaultSiteLeaders) && s.number%4 == 1 {
		leader, err := s.site.local.WaitForLeader(ctx)
		if err != nil {
			return err
		}
		killNode(leader, recordFault)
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
