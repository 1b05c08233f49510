package fault

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// lastingFault is a fault that stays active for lastingFaultDuration.
type lastingFault struct {
	name string
	// inject is called for each faulty node. It is nil for a partition.
	inject injectFunc
	// listBlockedPairs returns the directions between faulty and other that a partition blocks.
	// The parameter healthyIndex is the index of other among the healthy nodes, or -1 if it is faulty too.
	listBlockedPairs func(faulty, other string, healthyIndex int) []fleet.NodePair
	// leaderRecoveryTimeout replaces defaultRecoveryTimeout if the leader has the fault. Its source is docs/internals/failures.md.
	leaderRecoveryTimeout time.Duration
	// needsSmallDisks selects mountSmallDisks.
	needsSmallDisks bool
	// bytesBefore and bytesDuring are appended to each realm before and after the injection, so that the nodes need new files.
	bytesBefore, bytesDuring int
	// expectedLogPattern, if set, must match the log of a faulty node. It shows that the fault had an effect.
	expectedLogPattern string
}

const noSpacePattern = `\.seg: no space left on device|the WAL disk is full`

var lastingFaults = []lastingFault{
	// "Elections proceed without it, after up to 25 s if it has the longest log."
	{name: "restart_loop", inject: injectRestartLoop, leaderRecoveryTimeout: 25 * time.Second},
	{name: "stalled_disk", inject: newSyncDelayFault(20_000)},
	{name: "no_space", inject: exhaustBlocks, needsSmallDisks: true},
	// A segment of a log has 16 MiB.
	{name: "no_inodes", inject: exhaustInodes, needsSmallDisks: true, bytesDuring: 17 << 20, expectedLogPattern: noSpacePattern},
	{name: "no_inodes_at_segment_end", inject: exhaustInodes, needsSmallDisks: true, bytesBefore: 15 << 20, bytesDuring: 2 << 20, expectedLogPattern: noSpacePattern},
	{name: "outbound_partition", listBlockedPairs: func(faulty, other string, _ int) []fleet.NodePair { return []fleet.NodePair{{faulty, other}} }},
	{name: "inbound_partition", listBlockedPairs: func(faulty, other string, _ int) []fleet.NodePair { return []fleet.NodePair{{other, faulty}} }},
	// "Leadership moves there after about 16 s", which is itself an interruption.
	{name: "partial_partition", listBlockedPairs: listPartialPartition, leaderRecoveryTimeout: 16*time.Second + maxInterruption},
	{name: "lost_large_messages", inject: newPeerLinkFault(linkproxy.Settings{MTUBytes: 600})},
}

// listPartialPartition separates faulty from two healthy nodes, so that it still reaches a majority of five.
func listPartialPartition(faulty, other string, healthyIndex int) []fleet.NodePair {
	if healthyIndex != 0 && healthyIndex != 1 {
		return nil
	}
	return []fleet.NodePair{{faulty, other}, {other, faulty}}
}

// injectIntoNodes leaves the healthy nodes of realm connected to each other.
func (f lastingFault) injectIntoNodes(ctx context.Context, realm *fleet.Realm, faulty, healthy []*fleet.Node) (undoSteps []func() error, err error) {
	if f.inject == nil {
		var blocked []fleet.NodePair
		for _, node := range faulty {
			for _, other := range realm.Nodes {
				if other != node {
					blocked = append(blocked, f.listBlockedPairs(node.Name, other.Name, slices.Index(healthy, other))...)
				}
			}
		}
		return []func() error{func() error { return realm.SetBlockedPeers(nil) }}, realm.SetBlockedPeers(blocked)
	}
	for _, node := range faulty {
		undo, err := f.inject(ctx, faultTarget{realmInjector: realmInjector{realm: realm}, node: node})
		if err != nil {
			return nil, err
		}
		undoSteps = append(undoSteps, undo)
	}
	return undoSteps, nil
}

// restartUptimes end a process during its boot, during its catch-up and after it has become ready.
var restartUptimes = []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 1200 * time.Millisecond, 2500 * time.Millisecond}

func injectRestartLoop(ctx context.Context, target faultTarget) (func() error, error) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		var err error
		for index := 0; err == nil && ctx.Err() == nil; index++ {
			err = errors.Join(killNodes(target.node), target.node.Start())
			_ = notify.Sleep(ctx, restartUptimes[index%len(restartUptimes)])
		}
		result <- err
	}()
	return func() error {
		cancel()
		return <-result
	}, nil
}
