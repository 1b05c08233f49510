package harness

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// Kill sends SIGKILL to all named nodes and workers at once and waits for their exits.
func (f *Fleet) Kill(names ...string) {
	var exits sync.WaitGroup
	for _, name := range names {
		exits.Go(f.Process(name).Kill)
	}
	exits.Wait()
}

// Stop shuts down the named nodes and workers gracefully, one after another.
func (f *Fleet) Stop(names ...string) {
	for _, name := range names {
		f.Process(name).Stop()
	}
}

// Restart kills those of the named processes that run, and then starts all of them. It does not wait for readiness.
func (f *Fleet) Restart(names ...string) {
	f.Kill(names...)
	f.applyToProcesses(names, (*fleet.Process).Start)
}

// Pause freezes the named nodes and workers.
func (f *Fleet) Pause(names ...string) { f.applyToProcesses(names, (*fleet.Process).Pause) }

// Resume continues the named nodes and workers.
func (f *Fleet) Resume(names ...string) { f.applyToProcesses(names, (*fleet.Process).Resume) }

func (f *Fleet) applyToProcesses(names []string, action func(*fleet.Process) error) {
	for _, name := range names {
		require.NoError(f.t, action(f.Process(name)))
	}
}

// Wipe kills the named nodes and deletes their data directories.
func (f *Fleet) Wipe(nodeNames ...string) {
	f.Kill(nodeNames...)
	for _, name := range nodeNames {
		require.NoError(f.t, os.RemoveAll(f.Node(name).DataDirectory))
	}
}

// CopyData copies the data directory of a node that is down or paused, and returns the path of the copy.
func (f *Fleet) CopyData(nodeName string) string {
	node := f.Node(nodeName)
	require.False(f.t, node.IsActive(), "node %s must be down or paused while its data is copied", nodeName)
	copyDirectory := filepath.Join(f.t.TempDir(), nodeName)
	require.NoError(f.t, os.CopyFS(copyDirectory, os.DirFS(node.DataDirectory)))
	return copyDirectory
}

// ReplaceData kills a node and replaces its data directory with a copy of sourceDirectory.
func (f *Fleet) ReplaceData(nodeName, sourceDirectory string) {
	f.Wipe(nodeName)
	require.NoError(f.t, os.CopyFS(f.Node(nodeName).DataDirectory, os.DirFS(sourceDirectory)))
}

// RestartAndAdopt starts the named nodes, whose data directories are copies, and declares those to be the latest.
func (f *Fleet) RestartAndAdopt(nodeNames ...string) {
	f.t.Helper()
	f.Restart(nodeNames...)
	for _, name := range nodeNames {
		WaitUntil(f.t, f.Node(name).AdoptUntilReady)
	}
}

// Cut resets and refuses the connections of the named links. See Link for names.
func (f *Fleet) Cut(linkNames ...string) { f.setLinkStates(linkNames, linkproxy.StateCut) }

// Blackhole makes the named links deliver nothing, silently.
func (f *Fleet) Blackhole(linkNames ...string) { f.setLinkStates(linkNames, linkproxy.StateBlackhole) }

// Heal ends a Cut or Blackhole of the named links and keeps their rates and delays.
func (f *Fleet) Heal(linkNames ...string) { f.setLinkStates(linkNames, linkproxy.StateUp) }

func (f *Fleet) setLinkStates(linkNames []string, state linkproxy.State) {
	for _, name := range linkNames {
		require.NoError(f.t, f.Link(name).SetState(state))
	}
}

// SetLink replaces all settings of a link.
func (f *Fleet) SetLink(linkName string, settings linkproxy.Settings) {
	require.NoError(f.t, f.Link(linkName).SetSettings(settings))
}

// BlockPeers replaces the directed pairs of nodes between which realm delivers
// nothing. No pairs heals the realm. It requires Options.ProxyPeers.
func (f *Fleet) BlockPeers(realm string, pairs ...fleet.NodePair) {
	require.NoError(f.t, f.Realm(realm).SetBlockedPeers(pairs))
}

// PartitionPeers separates the named nodes from the rest of realm in both directions, through BlockPeers.
func (f *Fleet) PartitionPeers(realm string, nodeNames ...string) {
	var pairs []fleet.NodePair
	for _, other := range f.Realm(realm).ListNodes() {
		for _, name := range nodeNames {
			if !slices.Contains(nodeNames, other.Name) {
				pairs = append(pairs, fleet.NodePair{name, other.Name}, fleet.NodePair{other.Name, name})
			}
		}
	}
	f.BlockPeers(realm, pairs...)
}

// SetSyncDelay adds delay to every fsync of a node; 0 removes it.
func (f *Fleet) SetSyncDelay(nodeName string, delay time.Duration) {
	runWithTimeout(f.t, func(ctx context.Context) error {
		return f.Node(nodeName).SetDisk(ctx, fleet.DiskSettings{SyncDelayMilliseconds: delay.Seconds() * 1000})
	})
}

// SetClockOffset shifts the wall clock of a node; 0 restores it.
func (f *Fleet) SetClockOffset(nodeName string, offset time.Duration) {
	runWithTimeout(f.t, func(ctx context.Context) error {
		return f.Node(nodeName).SetClock(ctx, fleet.ClockSettings{OffsetMilliseconds: offset.Milliseconds()})
	})
}
