package core

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/google/uuid"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

const (
	// A realm's log starts with a checkpoint and the bootstrap entry, both committed in bootstrapTerm.
	bootstrapTerm            = 1
	bootstrapCheckpointIndex = 1
	bootstrapEntryIndex      = 2
)

// bootstrapAttempt is the coordinator's state in the two-phase commit that bootstraps a realm.
//
// The configured member with the lowest name coordinates, one attempt at a time.
// Every member, the coordinator included, must be empty and first stores the
// wire.Bootstrap as prepared. The coordinator then stores its decision and takes
// the realm ID, and a prepared member commits when it sees that ID in any message.
// A crash before the decision leaves all members empty, and the next attempt
// replaces what they prepared. A member that loses its disk afterwards is not
// prepared, so it joins as damaged and never as an initial member.
type bootstrapAttempt struct {
	requester string
	request   wire.Request
	deadline  time.Duration
	// bootstrap is nil until every member has answered.
	bootstrap *wire.Bootstrap
	// refusal ends the attempt, and answers repeats of its request.
	refusal *api.Error
}

func (a *bootstrapAttempt) isActive() bool { return a != nil && a.refusal == nil }

// isEmpty is false for a node whose WAL was corrupt: it has lost its realm, but not all its data.
func (c *Core) isEmpty() bool { return !c.hasRealm() && c.state.Damage == 0 }

func (c *Core) hasDecidedBootstrap() bool {
	return c.state.Prepared != nil && c.state.BootstrapRequest == c.state.Prepared.RequestID
}

func (c *Core) isBootstrapping() bool {
	isBootstrap := func(pending *request) bool { return pending.Operation == wire.OperationBootstrap }
	return !c.hasRealm() && (c.bootstrap.isActive() || c.hasDecidedBootstrap() || slices.ContainsFunc(c.requests, isBootstrap))
}

func (c *Core) awaitsFirstLeader() bool {
	return c.log.lastIndex() == bootstrapEntryIndex && c.leader == raft.None
}

func (c *Core) selectCoordinator() string { return c.buildConfiguredMembership().Members[0].Name }

func newBootstrappedError(name string) *api.Error {
	return api.Errorf(api.CodeFailedPrecondition, "the realm is already founded: the data directory of node %q is not empty", name)
}

// Bootstrap bootstraps the realm with the configured members. The parameter manifest is
// nil, or a snapshot that every member installs as its initial state.
func (c *Core) Bootstrap(manifest []byte) *Future {
	switch {
	case c.stopped:
		return newFuture().resolve(c.newUnavailableError())
	case !c.isEmpty():
		return newFuture().resolve(newBootstrappedError(c.config.Node))
	}
	return c.startRequest(wire.Request{Operation: wire.OperationBootstrap, Manifest: manifest})
}

func (c *Core) serveBootstrap(requester string, message wire.Request) {
	switch {
	case c.bootstrap.isActive():
	case c.hasRealm() && c.state.BootstrapRequest == message.ID:
		c.sendResponse(requester, message, nil)
	case !c.isEmpty():
		c.sendResponse(requester, message, newBootstrappedError(c.config.Node))
	case c.bootstrap != nil && c.bootstrap.request.ID == message.ID:
		c.sendResponse(requester, message, c.bootstrap.refusal)
	case c.selectCoordinator() != c.config.Node || c.findConfigured(requester).Name == "":
		c.sendResponse(requester, message, api.Errorf(api.CodeFailedPrecondition, "nodes %q and %q are configured with different members", requester, c.config.Node))
	default:
		c.bootstrap = &bootstrapAttempt{requester: requester, request: message, deadline: c.now + c.config.BootstrapTimeout}
		c.peers.forgetAnswers(c.clock.monotonic)
		c.probeMembers()
		c.advanceBootstrap(false)
	}
}

// advanceBootstrap takes the next step of the active attempt. With repeat, it also resends unanswered messages.
func (c *Core) advanceBootstrap(repeat bool) {
	attempt := c.bootstrap
	if c.hasDecidedBootstrap() && c.writer.isStateDurable() {
		c.commitBootstrap()
	}
	if !attempt.isActive() || c.hasDecidedBootstrap() {
		return
	}
	if c.hasRealm() {
		c.bootstrap = nil
		c.serveBootstrap(attempt.requester, attempt.request)
		return
	}
	pending, refusal := c.checkInitialMembers(attempt)
	switch durable := c.writer.durableState.Prepared; {
	case refusal != nil:
		attempt.refusal = refusal
		c.sendResponse(attempt.requester, attempt.request, refusal)
	case attempt.bootstrap == nil && len(pending) == 0 && !c.awaitsFirstMessages(len(c.config.Members)):
		attempt.bootstrap = c.newBootstrap(attempt.request)
		c.state.Prepared = attempt.bootstrap
		c.writer.persistState()
		c.advanceBootstrap(true)
	case attempt.bootstrap == nil:
	case len(pending) == 0 && durable != nil && durable.RealmID == attempt.bootstrap.RealmID:
		c.state.BootstrapRequest = attempt.request.ID
		c.writer.persistState()
	case repeat:
		for _, member := range pending {
			c.sendControl(member, wire.Control{Prepare: &wire.Prepare{Nonce: member.answer.Nonce, Replaces: member.answer.Prepared, Bootstrap: *attempt.bootstrap}})
			c.sendProbe(member)
		}
	}
}

// checkInitialMembers returns the members that have not completed the current phase of attempt.
func (c *Core) checkInitialMembers(attempt *bootstrapAttempt) (pending []*peer, refusal *api.Error) {
	if other := c.peers.findUnconfiguredRealmNode(); other != nil {
		return nil, newBootstrappedError(other.name)
	}
	names := c.listConfiguredRoles()
	for _, configured := range c.buildConfiguredMembership().Members {
		name := configured.Name
		switch member := c.peers.find(name); {
		case member == nil:
		case member.answer == nil:
			pending = append(pending, member)
		case member.answer.ConfiguredNames == nil:
			return nil, newBootstrappedError(name)
		case !slices.Equal(member.answer.ConfiguredNames, names):
			return nil, api.Errorf(api.CodeFailedPrecondition, "node %q is configured with members %q, but node %q with %q", name, member.answer.ConfiguredNames, c.config.Node, names)
		case attempt.bootstrap != nil && member.answer.Prepared != attempt.bootstrap.RealmID:
			pending = append(pending, member)
		}
	}
	if len(pending) > 0 && c.now >= attempt.deadline {
		return nil, api.Errorf(api.CodeUnavailable, "node %q at %s did not answer within %v; start every member, then repeat `realmlog init`", pending[0].name, pending[0].address, c.config.BootstrapTimeout)
	}
	return pending, nil
}

func (c *Core) newBootstrap(message wire.Request) *wire.Bootstrap {
	initialTime := c.chooseInitialTime(message.Manifest)
	bootstrap := &wire.Bootstrap{RequestID: message.ID, Checkpoint: wire.Checkpoint{
		Index: bootstrapCheckpointIndex, Term: bootstrapTerm, Membership: c.buildConfiguredMembership(),
		TimeMicros: initialTime.UnixMicro(), Manifest: message.Manifest,
	}}
	bootstrap.Checkpoint.Membership.Index, bootstrap.Checkpoint.Membership.Term = bootstrapCheckpointIndex, bootstrapTerm
	bootstrap.Checkpoint.Membership.Format = c.findCommonFormat()
	binary.BigEndian.PutUint64(bootstrap.RealmID[:8], c.config.Random.Uint64())
	binary.BigEndian.PutUint64(bootstrap.RealmID[8:], c.config.Random.Uint64())
	return bootstrap
}

func (c *Core) receivePrepare(prepare *wire.Prepare) {
	prepared := uuid.Nil
	if c.state.Prepared != nil {
		prepared = c.state.Prepared.RealmID
	}
	if c.isEmpty() && prepare.Nonce == c.recovery.nonce && prepare.Replaces == prepared && prepare.Bootstrap.RealmID != uuid.Nil {
		c.state.Prepared, c.lastServing = &prepare.Bootstrap, c.now
		c.writer.persistState()
	}
}

func (c *Core) commitBootstrap() {
	bootstrap := c.state.Prepared
	c.config.Logger.Info("founded the realm", "realm_id", bootstrap.RealmID)
	c.state.BootstrapRequest = bootstrap.RequestID
	c.log.reset(bootstrap.Checkpoint)
	c.persistCheckpoint(bootstrap.Checkpoint)
	c.appendEntries([]*raftpb.Entry{{
		Index: new(uint64(bootstrapEntryIndex)), Term: new(uint64(bootstrapTerm)),
		Data: wire.SealPayload(wire.AppendPayloadHeader(nil, bootstrap.Checkpoint.Membership.FormatVersion(), time.UnixMicro(bootstrap.Checkpoint.TimeMicros))),
	}})
	c.setHardState(wire.HardState{Term: bootstrapTerm, Commit: bootstrapEntryIndex})
	c.scanCommitted()
	c.startApplier(bootstrap.Checkpoint.Manifest != nil)
	c.clock.anchor = c.computeClockOffset(bootstrap.Checkpoint.TimeMicros)
	c.enterRealm(bootstrap.RealmID, bootstrap.Checkpoint.Membership)
}
