package simulation

import (
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// absenceDuration exceeds the grace period after which recovery stops waiting for a node.
const absenceDuration = 9 * time.Second

// RunOutageWithDamage runs the worst case within the fault bound. A bare majority commits, and all nodes stop. One node
// of that majority returns with any one thing wrong, perhaps one of extraDamages, together with the nodes that lag. The
// others are absent until the function returns. All members must be serving, under load, and no other fault may be injected.
func (f *Faults) RunOutageWithDamage(members []*Node, extraDamages ...Damage) {
	r, s := f.Realm, f.Realm.Scheduler
	if f.MaxLossCount == 0 {
		return
	}
	lagging := DrawItems(s, f.MaxLossCount, members)
	victim := DrawItem(s, ExcludeNodes(members, lagging...)...)
	CutPower(lagging...)
	s.RunFor(s.DrawDuration(3 * time.Second))
	old := victim.FS.Clone()
	s.RunFor(s.DrawDuration(DrawItem(s, 100*time.Millisecond, 2*time.Second)))

	damages := slices.Concat(extraDamages, f.listDetectableDamages(old))
	stopNode := (*Node).CutPower
	if s.DrawBool(0.5) {
		// Only a progress time that has not been lost reveals this copy.
		damages, stopNode = append(damages, f.CopyOver(old, CopyOptions{SkipsUnchanged: true})), (*Node).Kill
		victim.CheckError(victim.FS.SyncTimes(filepath.Join(walDirectory, "progress")))
	}
	for _, node := range r.Nodes {
		stopNode(node)
	}
	f.LoseData(victim, damages...)
	StartNodes(lagging...)
	s.RunFor(absenceDuration)
}

// TearNextWrites cuts the power of each of nodes during the sync of its next WAL record.
func TearNextWrites(nodes ...*Node) {
	for _, node := range nodes {
		hasFailed := false
		node.FS.SetHook(func(operation vfs.Operation, path string) error {
			hasFailed = hasFailed || operation == vfs.OperationSync && filepath.Dir(path) == walDirectory
			if hasFailed {
				return node.StartPowerLoss()
			}
			return nil
		})
	}
}

// TouchFiles is a Damage that only updates the change time of every file, as chown does.
func TouchFiles(node *Node) error {
	for _, path := range ListFiles(node.FS, "/") {
		times, err := node.FS.Times(path)
		if err := errors.Join(err, node.FS.SetModified(path, times.ModifiedSeconds), node.FS.SyncTimes(path)); err != nil {
			return err
		}
	}
	return nil
}

// RunHarmlessOutage cuts all power during writes, and perhaps applies TouchFiles to all nodes. It starts
// and returns a bare majority, which must resume. The preconditions are those of RunOutageWithDamage.
func (f *Faults) RunHarmlessOutage(members []*Node) []*Node {
	s := f.Realm.Scheduler
	TearNextWrites(members...)
	s.RunFor(300 * time.Millisecond)
	CutPower(f.Realm.Nodes...)
	if s.DrawBool(0.5) {
		for _, node := range members {
			node.DataLost = true
			node.CheckError(TouchFiles(node))
		}
	}
	majority := DrawItems(s, len(members)/2+1, members)
	StartNodes(majority...)
	return majority
}
