package simulation

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	maxBackupCount = 4
	// MaxFaultDelay is the time within which an injected fault takes its last step.
	MaxFaultDelay = 2 * time.Second
	// SmallMessageBytes is more than any message without commands or a manifest needs.
	SmallMessageBytes = 1500
)

// Faults injects random failures into a realm, within the bound under which it promises to lose nothing:
//
//   - At most MaxLossCount nodes have lost data and not yet caught up.
//   - While a loss may be undetectable, those nodes and the ones absent for longer
//     than the grace period are together at most MaxLossCount.
type Faults struct {
	Realm        *Realm
	MaxLossCount int
	// IsRebuilding, if set, reports whether a node still lacks lost data from outside its Raft log.
	IsRebuilding func(*Node) bool
	// FillsDisksDuringRollbacks adds full disks to InjectRollback. It is an option so that other runs keep their random sequence.
	FillsDisksDuringRollbacks bool

	backups map[*Node][]*vfs.Memory
	// nextBriefFill is the time before which fillDisksBriefly does nothing.
	nextBriefFill time.Duration
}

// InjectAny injects or repairs one fault of any kind. The data that it destroys is always known to be lost.
func (f *Faults) InjectAny() {
	r, s := f.Realm, f.Realm.Scheduler
	node, other := f.drawNode(r.Nodes), DrawItem(s, r.Nodes...)
	shuffled := f.shuffleNodes()
	half := len(shuffled) / 2
	DrawItem(s,
		node.Kill, node.CutPower, node.Pause, f.cutAllPower, f.loseLatestCopies,
		func() { node.ArmPowerLoss(s.Random.IntN(20)) },
		func() { node.SyncLatency = s.DrawDuration(DrawItem(s, 100*time.Millisecond, 8*time.Second)) },
		node.RefuseGrowth,
		func() { r.Network.Block(node.Name, other.Name) },
		func() { r.Network.Block(other.Name, node.Name) },
		func() { r.Partition(shuffled[:half], shuffled[half:]) },
		func() { r.Partition(shuffled[:half], shuffled[half+1:]) },
		func() { f.dropLargeMessages(node) },
		func() { f.takeBackup(node) },
		func() { f.LoseData(node, f.listDetectableDamages(f.drawBackup(node))...) },
		func() { f.LoseData(other, f.listDetectableDamages(f.drawBackup(other))...) },
		func() { f.restartWithPowerLoss(other) },
		other.Repair, other.Repair, other.Repair, other.Repair, r.Network.Heal, r.Network.Heal, f.RepairAll, f.RepairAll,
	)()
}

// InjectRollback injects or repairs one fault on victims, which are at most
// MaxLossCount nodes, or briefly cuts all power. A victim's disk may go back
// without any local trace. All other nodes must have been serving.
func (f *Faults) InjectRollback(victims []*Node) {
	r, victim := f.Realm, f.drawNode(victims)
	if f.FillsDisksDuringRollbacks && r.Scheduler.DrawBool(0.5) {
		// The delay lets the disk fill at any step of the boot that follows a rollback.
		fill := DrawItem(r.Scheduler, func() { f.fillDisk(victim) }, f.fillDisksBriefly)
		r.Scheduler.After(r.Scheduler.DrawDuration(DrawItem(r.Scheduler, 30*time.Millisecond, MaxFaultDelay/2)), fill)
	}
	DrawItem(r.Scheduler,
		victim.Kill, victim.Pause, victim.Repair, victim.Repair, r.Network.Heal,
		func() { r.Partition([]*Node{victim}, r.Nodes) },
		func() { f.takeBackup(victim) },
		func() { f.LoseData(victim, f.restoreImage) },
		func() {
			f.LoseData(victim, f.restoreImage, f.FlipBit(walDirectory), f.RemoveFile(walDirectory), f.wipeDisk)
		},
		func() { f.rollBackLatestCopies(victims) },
	)()
}

// fillDisk fails either every write until the next boot, or each one that extends a file until the node is repaired.
func (f *Faults) fillDisk(node *Node) {
	node.Config.Logger.Info("fault: the disk is full")
	DrawItem(f.Realm.Scheduler, node.RefuseWrites, node.RefuseGrowth)()
}

// fillDisksBriefly fills any disks, so briefly and rarely that no node becomes absent.
func (f *Faults) fillDisksBriefly() {
	s := f.Realm.Scheduler
	if s.Now() < f.nextBriefFill {
		return
	}
	f.nextBriefFill = s.Now() + 2*MaxFaultDelay
	for _, node := range f.shuffleNodes()[s.Random.IntN(len(f.Realm.Nodes)):] {
		f.fillDisk(node)
		s.After(s.DrawDuration(MaxFaultDelay/2), node.Repair)
	}
}

// loseLatestCopies lets a bare majority commit, then isolates the leader and destroys the data of its followers.
func (f *Faults) loseLatestCopies() {
	r, leader := f.Realm, f.Realm.FindLeader()
	if leader == nil {
		return
	}
	followers := ExcludeNodes(f.shuffleNodes(), leader)
	holders, lagging := followers[:len(r.Nodes)/2], followers[len(r.Nodes)/2:]
	r.Partition(lagging, r.Nodes)
	r.Scheduler.After(r.Scheduler.DrawDuration(MaxFaultDelay/2), func() {
		r.Network.Heal()
		r.Partition([]*Node{leader}, r.Nodes)
		for _, holder := range holders {
			f.LoseData(holder, f.listDetectableDamages(f.drawBackup(holder))...)
		}
	})
}

// rollBackLatestCopies lets the victims and a few others commit, then cuts all power and returns the victims to the time before.
func (f *Faults) rollBackLatestCopies(victims []*Node) {
	r := f.Realm
	others := ExcludeNodes(ExcludeNodes(f.shuffleNodes(), victims...), r.FindLeader())
	r.Partition(others[:len(victims)], r.Nodes)
	images := map[*Node]*vfs.Memory{}
	for _, victim := range victims {
		images[victim] = victim.FS.Crash(nil)
	}
	r.Scheduler.After(r.Scheduler.DrawDuration(MaxFaultDelay/2), func() {
		r.Network.Heal()
		f.cutAllPower()
		for _, victim := range victims {
			victim.FS, victim.DataLost = images[victim], true
			victim.DataLossCount++
		}
	})
}

func (f *Faults) shuffleNodes() []*Node {
	nodes := slices.Clone(f.Realm.Nodes)
	f.Realm.Scheduler.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// RepairAll repairs every link and machine.
func (f *Faults) RepairAll() {
	f.Realm.Network.Heal()
	for _, node := range f.Realm.Nodes {
		node.Repair()
	}
}

// drawNode prefers the leader.
func (f *Faults) drawNode(nodes []*Node) *Node {
	if leader := f.Realm.FindLeader(); slices.Contains(nodes, leader) && f.Realm.Scheduler.DrawBool(0.4) {
		return leader
	}
	return DrawItem(f.Realm.Scheduler, nodes...)
}

func (f *Faults) cutAllPower() {
	for _, node := range f.Realm.Nodes {
		node.CutPower()
		f.Realm.Scheduler.After(f.Realm.Scheduler.DrawDuration(MaxFaultDelay/2), node.Start)
	}
}

func (f *Faults) restartWithPowerLoss(node *Node) {
	node.Kill()
	node.ArmPowerLoss(f.Realm.Scheduler.Random.IntN(20))
	node.Start()
}

func (f *Faults) dropLargeMessages(from *Node) {
	for _, to := range f.Realm.Nodes {
		if f.Realm.Scheduler.DrawBool(0.7) {
			f.Realm.Network.LimitSize(from.Name, to.Name, SmallMessageBytes)
		}
	}
}

// HasLostData reports whether node counts toward MaxLossCount.
func (f *Faults) HasLostData(node *Node) bool {
	return node.DataLost || f.IsRebuilding != nil && f.IsRebuilding(node)
}

// RepairMajority repairs a bare majority of members that has lost no data, and the links within it.
func (f *Faults) RepairMajority(members []*Node) []*Node {
	majority := DrawItems(f.Realm.Scheduler, len(members)/2+1, slices.DeleteFunc(slices.Clone(members), f.HasLostData))
	for _, node := range majority {
		node.Repair()
		for _, other := range majority {
			f.Realm.Network.Unblock(node.Name, other.Name)
		}
	}
	return majority
}

// CanLoseData reports whether the bound allows node to lose data now.
func (f *Faults) CanLoseData(node *Node) bool {
	lossCount := 0
	for _, other := range f.Realm.Nodes {
		if f.HasLostData(other) || other == node {
			lossCount++
		}
	}
	return lossCount <= f.MaxLossCount
}

// LoseData restarts node with its disk changed by one of damages.
func (f *Faults) LoseData(node *Node, damages ...Damage) {
	if !f.CanLoseData(node) {
		return
	}
	node.CutPower()
	node.DataLost = true
	node.DataLossCount++
	node.Config.Logger.Info("fault: losing data")
	node.CheckError(DrawItem(f.Realm.Scheduler, damages...)(node))
	if f.Realm.Scheduler.DrawBool(0.2) {
		node.ArmPowerLoss(f.Realm.Scheduler.Random.IntN(20))
	}
	node.Start()
}

func (f *Faults) takeBackup(node *Node) {
	if f.backups == nil {
		f.backups = map[*Node][]*vfs.Memory{}
	}
	backups := append(f.backups[node], node.FS.Crash(nil))
	f.backups[node] = backups[max(0, len(backups)-maxBackupCount):]
}

func (f *Faults) wipeDisk(node *Node) error {
	node.FS = vfs.NewMemory()
	return nil
}

// drawBackup returns the durable state of the disk if node has no backup.
func (f *Faults) drawBackup(node *Node) *vfs.Memory {
	if backups := f.backups[node]; len(backups) > 0 {
		return DrawItem(f.Realm.Scheduler, backups...)
	}
	return node.FS.Crash(nil)
}

func (f *Faults) restoreImage(node *Node) error {
	node.FS = f.drawBackup(node).Clone()
	return nil
}
