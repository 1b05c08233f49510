package simulation

import "github.com/kolvana/realmlog/internal/base/vfs"

// ReplaceDisks stops every node and gives it an empty disk, so that the realm can be restored.
func (r *Realm) ReplaceDisks() {
	CutPower(r.Nodes...)
	for _, node := range r.Nodes {
		node.FS, node.DataLost = vfs.NewMemory(), true
		node.DataLossCount++
	}
	r.leaderByTerm = nil
}
