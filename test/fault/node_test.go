package fault

import (
	"context"
	"errors"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// faultTarget is the node that a fault is injected into.
type faultTarget struct {
	realmInjector
	node   *fleet.Node
	random *rand.Rand
}

type injectFunc func(ctx context.Context, target faultTarget) (undo func() error, err error)

// nodeFault makes one node count as failed until undo returns.
type nodeFault struct {
	class, name string
	inject      injectFunc
}

func listNodeFaults(diskFaults []diskFault) []nodeFault {
	faults := []nodeFault{
		{classKill, "kill", injectKill},
		{classKill, "kill and restart at once", injectRestart},
		{classKill, "stop", injectStop},
		{classPause, "pause", injectPause},
		{classPause, "slow disk", newSyncDelayFault(200)},
		{classPause, "stalled disk", newSyncDelayFault(10_000)},
		{classPartition, "cut peer links", newPeerLinkFault(linkproxy.Settings{State: linkproxy.StateCut})},
		{classPartition, "blackhole peer links", newPeerLinkFault(linkproxy.Settings{State: linkproxy.StateBlackhole})},
		{classPartition, "slow peer links", newPeerLinkFault(linkproxy.Settings{RTTMilliseconds: 200, JitterMilliseconds: 800})},
		{classPartition, "peer links drop large messages", newPeerLinkFault(linkproxy.Settings{MTUBytes: 600})},
		{classMember, "remove, and add with an empty disk", injectReplacement},
		{classFull, "full disk", injectFullDisk},
	}
	for _, fault := range diskFaults {
		faults = append(faults, nodeFault{classDisk, fault.name, fault.injectAndRestart})
	}
	return faults
}

// killNodes fails if a node has already exited by itself, which its restart would hide.
func killNodes(nodes ...*fleet.Node) error {
	var kills errgroup.Group
	for _, node := range nodes {
		kills.Go(func() error {
			defer node.Kill()
			return node.CheckCrash()
		})
	}
	return kills.Wait()
}

func injectKill(_ context.Context, target faultTarget) (func() error, error) {
	return target.node.Start, killNodes(target.node)
}

func injectRestart(_ context.Context, target faultTarget) (func() error, error) {
	return target.node.CheckCrash, errors.Join(killNodes(target.node), target.node.Start())
}

func injectStop(_ context.Context, target faultTarget) (func() error, error) {
	defer target.node.Stop()
	return target.node.Start, target.node.CheckCrash()
}

func injectPause(_ context.Context, target faultTarget) (func() error, error) {
	return target.node.Resume, target.node.Pause()
}

func newSyncDelayFault(milliseconds float64) injectFunc {
	return func(ctx context.Context, target faultTarget) (func() error, error) {
		undo := func() error { return target.node.SetDisk(ctx, fleet.DiskSettings{}) }
		return undo, target.node.SetDisk(ctx, fleet.DiskSettings{SyncDelayMilliseconds: milliseconds})
	}
}

func newPeerLinkFault(settings linkproxy.Settings) injectFunc {
	return func(_ context.Context, target faultTarget) (func() error, error) {
		undo := func() error { return target.realm.SetPeerLinks(target.node.Name, linkproxy.Settings{}) }
		return undo, target.realm.SetPeerLinks(target.node.Name, settings)
	}
}

func runConcurrently(steps []func() error) error {
	var group errgroup.Group
	for _, step := range steps {
		group.Go(step)
	}
	return group.Wait()
}
