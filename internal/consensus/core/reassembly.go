package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	// A reply to a wire.FragmentRequest ends after maxFragmentIndexCount indexes or maxFragmentReplyBytes.
	maxFragmentIndexCount = 1024
	maxFragmentReplyBytes = 4 * fullBatchBytes
	// maxFragmentBytes is the largest entry whose JSON encoding fits into a message.
	maxFragmentBytes = MaxMessageBytes * 2 / 3
)

// reassembly rebuilds the log of a node whose WAL was corrupt, if no leader does.
//
// The vote floor identifies the last entry of the lost log, and by Raft's Log Matching property the whole log.
// The node follows that log backward through its own fragments and those of its peers. An entry's predecessor is:
//
//   - the one that precedes it in any log; or
//   - the one with the same term and the previous index, because one leader has created both.
//
// Nothing changes until that chain reaches the end of the current log or a checkpoint. So the
// node gets exactly the log and commit index that it had, and loses no entry that it has received since.
type reassembly struct {
	// fragments has the entries by index. It is nil unless the node has a wire.SalvagedLog.
	fragments   map[uint64][]wire.Fragment
	checkpoints map[wire.EntryID]*wire.Checkpoint
	// latestCheckpoint is the last readable one of the own WAL, or nil.
	latestCheckpoint *wire.Checkpoint
	commitIndex      uint64
	// nextAttempt is postponed while the node has a leader.
	nextAttempt time.Duration
}

func newReassembly(salvaged *wire.SalvagedLog, firstAttempt time.Duration) reassembly {
	if salvaged == nil {
		return reassembly{}
	}
	r := reassembly{
		fragments: map[uint64][]wire.Fragment{}, checkpoints: map[wire.EntryID]*wire.Checkpoint{},
		latestCheckpoint: salvaged.Checkpoint, commitIndex: salvaged.CommitIndex, nextAttempt: firstAttempt,
	}
	r.addFragments(&salvaged.Fragments)
	return r
}

func (r *reassembly) addFragments(added *wire.Fragments) {
	if checkpoint := added.Checkpoint; checkpoint != nil {
		id := wire.EntryID{Term: checkpoint.Term, Index: checkpoint.Index}
		r.checkpoints[id] = cmp.Or(r.checkpoints[id], checkpoint)
	}
	for _, fragment := range added.Entries {
		known := r.findFragment(fragment.ID)
		switch {
		case fragment.HasContent && wire.VerifyEntries(fragment.ToEntry()) != nil:
		case known == nil:
			r.fragments[fragment.ID.Index] = append(r.fragments[fragment.ID.Index], fragment)
		case known.HasContent:
			known.PreviousTerm = cmp.Or(known.PreviousTerm, fragment.PreviousTerm)
		default:
			fragment.PreviousTerm = cmp.Or(known.PreviousTerm, fragment.PreviousTerm)
			*known = fragment
		}
	}
}

func (r *reassembly) findFragment(id wire.EntryID) *wire.Fragment {
	candidates := r.fragments[id.Index]
	if index := slices.IndexFunc(candidates, func(candidate wire.Fragment) bool { return candidate.ID == id }); index >= 0 {
		return &candidates[index]
	}
	return nil
}

// traceLog follows the log that ends with floor back to logEnd or to a later checkpoint. It returns that base
// and the entries after it, or else the highest index that it lacks. That is 0 if the log does not contain logEnd.
func (r *reassembly) traceLog(floor, logEnd wire.EntryID) (base wire.EntryID, entries []*raftpb.Entry, missingIndex uint64, isComplete bool) {
	for base = floor; base.Index > logEnd.Index && r.checkpoints[base] == nil; {
		fragment := r.findFragment(base)
		if fragment == nil || !fragment.HasContent {
			return base, nil, base.Index, false
		}
		entries, base.Index = append(entries, fragment.ToEntry()), base.Index-1
		switch {
		case fragment.PreviousTerm != 0:
			base.Term = fragment.PreviousTerm
		case base != logEnd && r.checkpoints[base] == nil && r.findFragment(base) == nil:
			return base, nil, base.Index, false
		}
	}
	slices.Reverse(entries)
	return base, entries, 0, base == logEnd || base.Index > logEnd.Index
}

// reassembleLog takes the next step: it requests fragments, installs the checkpoint, or appends the entries.
func (c *Core) reassembleLog() {
	r, floor := &c.reassembly, c.state.VoteFloor
	switch {
	case r.fragments == nil:
		return
	case !c.recovery.hasOnlyVoteFloor() || !floor.After(c.log.lastEntry()):
		*r = reassembly{}
		return
	case c.leader != raft.None:
		r.nextAttempt = c.now + c.config.GracePeriod
	}
	if c.now < r.nextAttempt || c.raft == nil || c.applier.install != nil || c.applier.hasDiverged {
		return
	}
	base, entries, missingIndex, isComplete := r.traceLog(*floor, c.log.lastEntry())
	switch {
	case !isComplete:
		r.nextAttempt = c.now + retryInterval
		c.requestFragments(missingIndex)
	case base == c.log.lastEntry():
		c.config.Logger.Warn("no leader is reachable; this node has reassembled its log from the readable WAL records of the realm", "term", floor.Term, "index", floor.Index)
		c.stopRaft()
		c.appendEntries(entries)
		// Raft may campaign only with the membership that the old commit index implies.
		c.log.hardState.Commit = max(c.log.hardState.Commit, min(r.commitIndex, floor.Index))
		c.scanCommitted()
		c.startRaft()
	case r.checkpoints[base].Manifest == nil:
		c.finishInstall(*r.checkpoints[base])
	default:
		c.applier.install = r.checkpoints[base]
	}
}

func (c *Core) requestFragments(index uint64) {
	for _, known := range c.peers.all {
		if index > 0 && known.member != nil && c.peers.isReachable(known.name) {
			c.sendControl(known, wire.Control{FragmentRequest: &wire.FragmentRequest{Index: index}})
		}
	}
}

// listFragments returns what the log and the salvaged log have at index.
func (c *Core) listFragments(index uint64) []wire.Fragment {
	fragments := slices.Clone(c.reassembly.fragments[index])
	if index > c.log.baseIndex && index <= c.log.lastIndex() {
		fragments = append(fragments, wire.NewFragment(c.log.entryAt(index), c.log.termAt(index-1)))
	}
	return fragments
}

func (c *Core) answerFragmentRequest(requester *peer, request *wire.FragmentRequest) {
	reply := &wire.Fragments{Checkpoint: c.reassembly.latestCheckpoint}
	if c.log.checkpoint.Index > 0 && (reply.Checkpoint == nil || c.log.checkpoint.Index > reply.Checkpoint.Index) {
		reply.Checkpoint = new(c.log.checkpoint)
	}
	for _, next := range c.listFragments(request.Index + 1) {
		reply.Entries = append(reply.Entries, wire.Fragment{ID: next.ID, PreviousTerm: next.PreviousTerm})
	}
	replyBytes := 0
	for offset := range min(request.Index, maxFragmentIndexCount) {
		for _, fragment := range c.listFragments(request.Index - offset) {
			limit := maxFragmentReplyBytes
			if offset == 0 {
				limit = maxFragmentBytes
			}
			if replyBytes+len(fragment.Data) <= limit {
				reply.Entries, replyBytes = append(reply.Entries, fragment), replyBytes+len(fragment.Data)
			}
		}
	}
	c.sendControl(requester, wire.Control{Fragments: reply})
}

// receiveReassemblyControl handles a message of this realm.
func (c *Core) receiveReassemblyControl(sender *peer, control *wire.Control) {
	switch {
	case control.FragmentRequest != nil:
		c.answerFragmentRequest(sender, control.FragmentRequest)
	case control.Fragments != nil && c.reassembly.fragments != nil:
		c.reassembly.addFragments(control.Fragments)
	}
}
