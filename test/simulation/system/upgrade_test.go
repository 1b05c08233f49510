package system

import (
	"slices"
	"testing"
	"time"

	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

// maxUpgradeDelay ends before the shortest phase of faults does.
const maxUpgradeDelay = 12 * time.Second

// previousFormats are those of the previous release.
var previousFormats = format.Range{Min: format.Oldest, Max: format.Newest - 1}

func TestRandomFaultsDuringAnUpgrade(t *testing.T) {
	simulation.RunSeeds(t, 6, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		f.drawTopology()
		f.keepsPreviousFormat = true
		mixedRealm := simulation.DrawItem(f.Scheduler, f.realms...)
		skippedNode := simulation.DrawItem(f.Scheduler, mixedRealm.Nodes...)
		for _, r := range f.realms {
			for _, node := range r.Nodes {
				node.Config.Formats = previousFormats
			}
			for _, node := range simulation.ExcludeNodes(r.Nodes, skippedNode) {
				f.After(f.DrawDuration(maxUpgradeDelay), func() { upgradeNode(node) })
			}
		}
		f.runFaultPhases()
		for _, r := range f.realms {
			expected := format.Newest
			if r == mixedRealm {
				expected = previousFormats.Max
			}
			r.waitUntil("upgrade: the realm has the version that all of its nodes support", func() bool {
				return !slices.ContainsFunc(r.Nodes, func(node *simulation.Node) bool { return r.servers[node].View().FormatVersion() != expected })
			})
		}
	})
}

func upgradeNode(node *simulation.Node) {
	node.Config.Formats = format.Supported()
	if node.IsRunning() {
		node.Kill()
		node.Start()
	}
}

// checkEntryFormat fails if the node runs the previous release, which could not apply entry.
func (s *server) checkEntryFormat(entry consensus.Entry) {
	if s.node.Config.Formats != previousFormats {
		return
	}
	if entry.Format > previousFormats.Max {
		s.Failf("upgrade: node %s of the previous release got entry %d of format version %d", s.node.Name, entry.Index, entry.Format)
	}
	for _, command := range entry.Commands {
		if required := machine.FindCommandFormat(command); required > previousFormats.Max {
			s.Failf("upgrade: node %s of the previous release got command kind %d of format version %d", s.node.Name, command[0], required)
		}
	}
}

// checkSnapshotFormat fails if the node runs the previous release, which could not decode the manifest.
func (s *server) checkSnapshotFormat(encoded []byte) {
	manifest, err := machine.DecodeManifest(encoded)
	if err == nil && s.node.Config.Formats == previousFormats && manifest.FormatVersion() > previousFormats.Max {
		s.Failf("upgrade: node %s of the previous release got a snapshot of format version %d", s.node.Name, manifest.FormatVersion())
	}
}
