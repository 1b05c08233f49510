package core

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	// A realm's log starts with a checkpoint and the founding entry, both committed in foundingTerm.
	foundingTerm            = 1
	foundingCheckpointIndex = 1
	foundingEntryIndex      = 2
	// foundingTimeout is how long the coordinator waits for all members.
	foundingTimeout = 8 * time.Second
)

// foundingAttempt is the coordinator's state in the two-phase commit that founds a realm.
//
// The configured member with the lowest name coordinates, one attempt at a time.
// Every member, the coordinator included, must be empty and first stores the
// wire.Founding as prepared. The coordinator then stores its decision and takes
// the realm ID, and a prepared member commits when it sees that ID in any message.
// A crash before the decision leaves all members empty, and the next attempt
// replaces what they prepared. A member that loses its disk afterwards is not
// prepared, so it joins as damaged and never as a founder.
type foundingAttempt struct {
	requester string
	request   wire.Request
	deadline  time.Duration
	// founding is nil until every member has answered.
	founding *wire.Founding
	// refusal ends the attempt, and answers repeats of its request.
	refusal *api.Error
}

func (a *foundingAttempt) isActive() bool { return a != nil && a.refusal == nil }

// isEmpty is false for a node whose WAL was corrupt: it has lost its realm, but not all its data.
func (c *Core) isEmpty() bool { return !c.hasRealm() && c.state.Damage == 0 }

func (c *Core) hasDecidedFounding() bool {
	return c.state.Prepared != nil && c.state.FoundingRequest == c.state.Prepared.RequestID
}

func (c *Core) selectCoordinator() string { return c.buildConfiguredMembership().Members[0].Name }

func newFoundedError(name string) *api.Error {
	return api.Errorf(api.CodeFailedPrecondition, "the realm is already founded: the data directory of node %q is not empty", name)
}

// Found founds the realm with the configured members. The parameter manifest is
// nil, or a snapshot that every member installs as its initial state.
func (c *Core) Found(manifest []byte) *Future {
	switch {
	case c.stopped:
		return newFuture().resolve(c.newUnavailableError())
	case !c.isEmpty():
		return newFuture().resolve(newFoundedError(c.config.Node))
	}
	return c.startRequest(wire.Request{Operation: wire.OperationFound, Manifest: manifest})
}

func (c *Core) serveFounding(requester string, message wire.Request) {
	switch {
	case c.founding.isActive():
	case c.hasRealm() && c.state.FoundingRequest == message.ID:
		c.sendResponse(requester, message, nil)
	case !c.isEmpty():
		c.sendResponse(requester, message, newFoundedError(c.config.Node))
	case c.founding != nil && c.founding.request.ID == message.ID:
		c.sendResponse(requester, message, c.founding.refusal)
	case c.selectCoordinator() != c.config.Node || c.findConfigured(requester).Name == "":
		c.sendResponse(requester, message, api.Errorf(api.CodeFailedPrecondition, "nodes %q and %q are configured with different members", requester, c.config.Node))
	default:
		c.founding = &foundingAttempt{requester: requester, request: message, deadline: c.now + foundingTimeout}
		c.forgetAnswers()
		c.probeMembers()
		c.advanceFounding(false)
	}
}

// advanceFounding takes the next step of the active attempt. With repeat, it also resends unanswered messages.
func (c *Core) advanceFounding(repeat bool) {
	attempt := c.founding
	if c.hasDecidedFounding() && c.writer.isStateDurable() {
		c.commitFounding()
	}
	if !attempt.isActive() || c.hasDecidedFounding() {
		return
	}
	if c.hasRealm() {
		c.founding = nil
		c.serveFounding(attempt.requester, attempt.request)
		return
	}
	pending, refusal := c.checkFounders(attempt)
	switch durable := c.writer.durableState.Prepared; {
	case refusal != nil:
		attempt.refusal = refusal
		c.sendResponse(attempt.requester, attempt.request, refusal)
	case attempt.founding == nil && len(pending) == 0:
		attempt.founding = c.newFounding(attempt.request)
		c.state.Prepared = attempt.founding
		c.persistState()
		c.advanceFounding(true)
	case attempt.founding == nil:
	case len(pending) == 0 && durable != nil && durable.RealmID == attempt.founding.RealmID:
		c.state.FoundingRequest = attempt.request.ID
		c.persistState()
	case repeat:
		for _, member := range pending {
			c.sendControl(member, wire.Control{Prepare: &wire.Prepare{Nonce: member.answer.Nonce, Replaces: member.answer.Prepared, Founding: *attempt.founding}})
			c.sendProbe(member)
		}
	}
}

// checkFounders returns the members that have not completed the current phase of attempt.
func (c *Core) checkFounders(attempt *foundingAttempt) (pending []*peer, refusal *api.Error) {
	names := c.buildConfiguredMembership().Voters()
	for _, name := range names {
		switch member := c.findPeer(name); {
		case member == nil:
		case member.answer == nil:
			pending = append(pending, member)
		case member.answer.ConfiguredNames == nil:
			return nil, newFoundedError(name)
		case !slices.Equal(member.answer.ConfiguredNames, names):
			return nil, api.Errorf(api.CodeFailedPrecondition, "node %q is configured with members %q, but node %q with %q", name, member.answer.ConfiguredNames, c.config.Node, names)
		case attempt.founding != nil && member.answer.Prepared != attempt.founding.RealmID:
			pending = append(pending, member)
		}
	}
	if len(pending) > 0 && c.now >= attempt.deadline {
		return nil, api.Errorf(api.CodeUnavailable, "node %q at %s did not answer within %v; start every member, then repeat `realmlog init`", pending[0].name, pending[0].address, foundingTimeout)
	}
	return pending, nil
}

func (c *Core) newFounding(message wire.Request) *wire.Founding {
	founding := &wire.Founding{RequestID: message.ID, Checkpoint: wire.Checkpoint{
		Index: foundingCheckpointIndex, Term: foundingTerm, Membership: c.buildConfiguredMembership(),
		TimeMicros: c.Now().UnixMicro(), Manifest: message.Manifest,
	}}
	founding.Checkpoint.Membership.Index, founding.Checkpoint.Membership.Term = foundingCheckpointIndex, foundingTerm
	binary.BigEndian.PutUint64(founding.RealmID[:8], c.config.Random.Uint64())
	binary.BigEndian.PutUint64(founding.RealmID[8:], c.config.Random.Uint64())
	return founding
}

func (c *Core) receivePrepare(prepare *wire.Prepare) {
	prepared := uuid.Nil
	if c.state.Prepared != nil {
		prepared = c.state.Prepared.RealmID
	}
	if c.isEmpty() && prepare.Nonce == c.recovery.nonce && prepare.Replaces == prepared && prepare.Founding.RealmID != uuid.Nil {
		c.state.Prepared, c.lastServing = &prepare.Founding, c.now
		c.persistState()
	}
}

func (c *Core) commitFounding() {
	founding := c.state.Prepared
	c.config.Logger.Info("founded the realm", "realm_id", founding.RealmID)
	c.state.FoundingRequest = founding.RequestID
	c.log.reset(founding.Checkpoint)
	c.persistCheckpoint(founding.Checkpoint)
	c.appendEntries([]*raftpb.Entry{{
		Index: new(uint64(foundingEntryIndex)), Term: new(uint64(foundingTerm)),
		Data: wire.AppendPayloadHeader(nil, time.UnixMicro(founding.Checkpoint.TimeMicros)),
	}})
	c.setHardState(wire.HardState{Term: foundingTerm, Commit: foundingEntryIndex})
	c.scanCommitted()
	c.startApplier(founding.Checkpoint.Manifest != nil)
	c.clock.anchorOffset = c.computeClockOffset(founding.Checkpoint.TimeMicros)
	c.enterRealm(founding.RealmID, founding.Checkpoint.Membership)
}
