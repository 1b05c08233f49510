package fault

import (
	"context"
	"errors"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// target is the node that a fault is injected into.
type target struct {
	realmInjector
	node   *fleet.Node
	random *rand.Rand
}

type injectFunc func(ctx context.Context, victim target) (undo func() error, err error)

// nodeFault makes one node count as failed until undo returns.
type nodeFault struct {
	class, name string
	inject      injectFunc
}

func listNodeFaults() []nodeFault {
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
	}
	for _, fault := range diskFaults {
		faults = append(faults, nodeFault{classDisk, fault.name, fault.injectAndRestart})
	}
	return faults
}

// killNode fails if the node has already exited by itself, which its restart would hide.
func (v target) killNode() error {
	defer v.node.Kill()
	return v.node.CheckCrash()
}

func injectKill(_ context.Context, victim target) (func() error, error) {
	return victim.node.Start, victim.killNode()
}

func injectRestart(_ context.Context, victim target) (func() error, error) {
	return victim.node.CheckCrash, errors.Join(victim.killNode(), victim.node.Start())
}

func injectStop(_ context.Context, victim target) (func() error, error) {
	defer victim.node.Stop()
	return victim.node.Start, victim.node.CheckCrash()
}

func injectPause(_ context.Context, victim target) (func() error, error) {
	return victim.node.Resume, victim.node.Pause()
}

func newSyncDelayFault(milliseconds float64) injectFunc {
	return func(ctx context.Context, victim target) (func() error, error) {
		undo := func() error { return victim.node.SetDisk(ctx, fleet.DiskSettings{}) }
		return undo, victim.node.SetDisk(ctx, fleet.DiskSettings{SyncDelayMilliseconds: milliseconds})
	}
}

func newPeerLinkFault(settings linkproxy.Settings) injectFunc {
	return func(_ context.Context, victim target) (func() error, error) {
		undo := func() error { return victim.realm.SetPeerLinks(victim.node.Name, linkproxy.Settings{}) }
		return undo, victim.realm.SetPeerLinks(victim.node.Name, settings)
	}
}

func runConcurrently(steps []func() error) error {
	var group errgroup.Group
	for _, step := range steps {
		group.Go(step)
	}
	return group.Wait()
}
