package core

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kolvana/realmlog/api"
)

// reads groups read barriers: one ReadIndex request is outstanding, and all
// barriers that arrive meanwhile share the next.
type reads struct {
	// groups is in order of arrival: those with an index, at most one that was sent, at most one that was not.
	groups       []*readGroup
	lastSequence uint64
}

type readGroup struct {
	future    *Future
	arrivedAt time.Duration
	// context identifies the request; it is empty until the first attempt.
	context  string
	sentAt   time.Duration
	sentTerm uint64
	// index is the commit index to wait for; 0 until the leader has answered.
	index uint64
}

// ReadBarrier returns a Future that succeeds once this node has applied every
// entry that was committed before the call.
func (c *Core) ReadBarrier() *Future {
	if refusal := c.checkAvailable(); refusal != nil {
		return newFuture().resolve(refusal)
	}
	r := &c.reads
	if len(r.groups) == 0 || r.groups[len(r.groups)-1].context != "" {
		r.groups = append(r.groups, &readGroup{future: newFuture(), arrivedAt: c.now})
	}
	return r.groups[len(r.groups)-1].future
}

// findUnanswered returns the oldest group without an index, or nil.
func (r *reads) findUnanswered() (oldest *readGroup) {
	for _, group := range slices.Backward(r.groups) {
		if group.index != 0 {
			break
		}
		oldest = group
	}
	return oldest
}

func (c *Core) sendReads() {
	r := &c.reads
	group := r.findUnanswered()
	if group == nil || !c.canServe() || !c.log.hasCommitInTerm() || group.sentTerm == c.term() && c.now-group.sentAt < retryInterval {
		return
	}
	if group.context == "" {
		r.lastSequence++
		group.context = string(binary.AppendUvarint(binary.LittleEndian.AppendUint64(nil, c.recovery.nonce), r.lastSequence))
	}
	group.sentAt, group.sentTerm = c.now, c.term()
	c.raft.ReadIndex([]byte(group.context))
}

func (c *Core) receiveReadStates(states []raft.ReadState) {
	for _, state := range states {
		if group := c.reads.findUnanswered(); group != nil && group.context == string(state.RequestCtx) {
			group.index = state.Index
			c.reads.complete(c.applier.appliedIndex)
		}
	}
}

// resolve ends the leading groups for which isDone holds.
func (r *reads) resolve(err *api.Error, isDone func(*readGroup) bool) {
	count := 0
	for ; count < len(r.groups) && isDone(r.groups[count]); count++ {
		r.groups[count].future.resolve(err)
	}
	r.groups = slices.Delete(r.groups, 0, count)
}

func (r *reads) complete(appliedIndex uint64) {
	r.resolve(nil, func(group *readGroup) bool { return group.index != 0 && group.index <= appliedIndex })
}

func (r *reads) failAll(err *api.Error) { r.resolve(err, func(*readGroup) bool { return true }) }

var errReadTimeout = api.Errorf(api.CodeUnavailable, "the node did not catch up with its leader within %v", queueTimeout)

func (c *Core) expireReads() {
	if len(c.reads.groups) == 0 {
		return
	}
	if refusal := c.checkAvailable(); refusal != nil {
		c.reads.failAll(refusal)
	}
	c.reads.resolve(new(*errReadTimeout), func(group *readGroup) bool { return c.now-group.arrivedAt >= queueTimeout })
}
