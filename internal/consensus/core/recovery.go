package core

import (
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// registrationGracePeriods is the count of grace periods with a reachable majority after which an unregistered node is impaired.
const registrationGracePeriods = 3

type recoveryPhase int

const (
	phaseReading recoveryPhase = iota
	phasePersisting
	phaseRegistering
	phaseRegistered
)

// recovery makes Raft safe on a disk that may have gone back in time.
//
// Raft assumes that a node remembers its term, vote and acknowledged entries. No
// node can verify that alone, so every boot starts unconfirmed and takes these steps:
//
//  1. Read the boot epochs from a sufficient set (see isSufficient).
//  2. Persist a higher epoch, then register it durably at a sufficient set.
//  3. Fence: adopt the highest term of that set, with the vote cast for this
//     node. Only then create the RawNode.
//  4. Confirm: propose a barrier and apply it. The log then has every entry that
//     was committed with the help of an earlier boot.
//
// Every message carries all known epochs. A message from or to a superseded
// epoch is dropped, as is a vote that a candidate has not counted yet, and the
// leader forgets what that epoch acknowledged. So a promise of an earlier boot
// either took effect at a node that step 3 hears from, or never takes effect.
//
// A node with wire.Damage does not vote or campaign before step 4, unless it has a vote floor.
type recovery struct {
	*environment
	// peers is only read. Of state, recovery alone modifies Damage, VoteFloor and UnlistedIDs; the caller persists them.
	peers *peerTable
	state *wire.State
	// isMember means that the newest known membership includes this node.
	isMember bool
	// machineLost means that the state machine is behind this node's own checkpoint.
	machineLost bool
	// wasConfirmed means that some registration of this process was confirmed.
	wasConfirmed bool
	// isAdopted means that an operator has declared the copied directories to be the latest; see adoption.go.
	isAdopted bool
	// adoptedNonces names the boots that the adoption covers. ownNonces has those of this process since it was last confirmed.
	adoptedNonces, ownNonces []uint64
	// announcedMembershipIndex is the highest one that recordAnnouncedMembership has noted.
	announcedMembershipIndex uint64
	registration
}

// registration is the state of one attempt to register and confirm a boot epoch.
type registration struct {
	phase recoveryPhase
	nonce uint64
	// epoch is 0 in phaseReading.
	epoch     uint64
	confirmed bool
	// lastMinority is the last time at which canObtainVote held for no majority of the voters.
	lastMinority time.Duration
	impaired     bool
	// voteFloor is nil or the end of the oldest log for which the node may vote; see vote_floor.go.
	voteFloor *wire.EntryID
	// lastUncommonDamage is the last time at which no majority had this node's damage.
	lastUncommonDamage time.Duration
}

func (r *recovery) isConfirmed() bool { return r.confirmed && r.isMember }

func (r *recovery) restart() {
	r.registration = registration{nonce: r.config.Random.Uint64(), voteFloor: r.state.VoteFloor, lastMinority: r.now, lastUncommonDamage: r.now}
	r.ownNonces = append(r.ownNonces, r.nonce)
}

func (r *recovery) restartGracePeriod() { r.lastMinority = r.now }

func (r *recovery) updateMembership() {
	_, r.isMember = r.state.Membership.Find(r.config.Node)
	r.state.UnlistedIDs = slices.DeleteFunc(slices.Clone(r.state.UnlistedIDs), r.state.Membership.HasID)
}

func (r *recovery) addDamage(damage wire.Damage) { r.state.Damage |= damage }

// advancePhase enters the next phase if the current one is complete. The parameter durableEpoch is this node's epoch in its WAL.
func (r *recovery) advancePhase(localFlags wire.Flags, durableEpoch uint64) (hasAdvanced bool) {
	switch {
	case !r.isMember:
		return false
	case r.phase == phaseReading && r.hasSufficientAnswers(0, localFlags) && !r.awaitsLaterMembership():
		r.phase, r.epoch = phasePersisting, r.state.Epochs.Get(r.id)+1
	case r.phase == phasePersisting && durableEpoch == r.epoch:
		r.phase = phaseRegistering
	case r.phase == phaseRegistering && r.hasSufficientAnswers(r.epoch, localFlags):
		r.phase = phaseRegistered
	default:
		return false
	}
	return true
}

// confirm records that the node has applied its own barrier, which repairs all damage.
func (r *recovery) confirm() {
	r.confirmed, r.wasConfirmed, r.state.Damage = true, true, 0
	r.voteFloor, r.state.VoteFloor, r.state.UnlistedIDs = nil, nil, nil
	r.isAdopted, r.adoptedNonces, r.ownNonces = false, nil, nil
}

// isSufficient reports whether a set of voters certainly includes an intact
// member of every earlier majority. The function findFlags returns the flags of
// a voter and whether it is in the set. The set must be one of:
//
//   - a majority of confirmed or continued voters;
//   - all voters;
//   - after the grace period, all present voters, with a majority not known damaged.
func (r *recovery) isSufficient(membership wire.Membership, findFlags func(name string) (wire.Flags, bool)) bool {
	isIncluded := func(name string) bool {
		_, included := findFlags(name)
		return included
	}
	isUndamaged := func(name string) bool {
		flags, included := findFlags(name)
		return included && !flags.Has(wire.FlagDamaged)
	}
	isIntact := func(name string) bool {
		flags, included := findFlags(name)
		return included && (flags.Has(wire.FlagConfirmed) || flags.Has(wire.FlagContinued))
	}
	isIncludedOrAbsent := func(name string) bool { return isIncluded(name) || r.isAbsent(name) }
	return membership.HasMajority(isIntact) || membership.HasAll(isIncluded) ||
		r.now-r.lastMinority >= r.config.GracePeriod && membership.HasMajority(isUndamaged) && membership.HasAll(isIncludedOrAbsent)
}

// isContinued is true until the first registration after Config.IsContinued is confirmed, unless the directory shows damage.
func (r *recovery) isContinued() bool {
	return r.config.IsContinued && r.isMember && !r.wasConfirmed && r.state.Damage == 0 && !r.isDamaged()
}

// isAbsent reports whether the peer called name has been silent or impaired for the grace period, or is in a restart loop.
func (r *recovery) isAbsent(name string) bool {
	voter := r.peers.find(name)
	return voter != nil && (r.now-voter.lastPresent >= r.computeAbsenceTimeout() || r.isInRestartLoop(voter))
}

func (r *recovery) computeAbsenceTimeout() time.Duration {
	return max(r.config.GracePeriod, 2*probeInterval)
}

// isInRestartLoop counts the time of voter across its boots, none of which runs long enough to report itself impaired.
// The time with a registration counts too, because the next boot can void a vote before that of a slower peer is durable.
func (r *recovery) isInRestartLoop(voter *peer) bool {
	cannotVote := voter.answer != nil && (voter.answer.IsUnregistered || voter.restartCount > 1)
	return cannotVote && r.now-max(voter.unregisteredSince, r.lastMinority) >= registrationGracePeriods*r.config.GracePeriod+r.computeAbsenceTimeout()
}

// hasSufficientAnswers reports whether a sufficient set has answered and stores at least epoch for this node.
func (r *recovery) hasSufficientAnswers(epoch uint64, localFlags wire.Flags) bool {
	return r.isSufficient(r.state.Membership, func(name string) (wire.Flags, bool) {
		voter := r.peers.find(name)
		switch {
		case voter == nil:
			return localFlags, name == r.config.Node
		case voter.answer == nil:
			return 0, false
		case voter.answerHeader.RealmID == uuid.Nil:
			return wire.FlagDamaged, true
		}
		// A voter that booted again after its answer may have lost the registration.
		return voter.answerHeader.Flags, voter.answer.RegisteredEpoch >= epoch && r.isCurrentEpoch(voter.id, voter.answerHeader)
	})
}

// updateImpairment decides whether peers should stop waiting for this node's
// vote, although it answers them. Without that, one node on a full disk or
// behind a partial partition would block every election that needs all present voters.
func (r *recovery) updateImpairment(localFlags wire.Flags, isAbstaining bool) {
	inMinority := !r.state.Membership.HasMajority(func(name string) bool { return r.canObtainVote(name, localFlags) })
	if inMinority {
		r.restartGracePeriod()
	}
	r.impaired = inMinority || isAbstaining || r.phase != phaseRegistered && r.now-r.lastMinority > registrationGracePeriods*r.config.GracePeriod
}

// canObtainVote reports whether the node called name is reachable and able to vote. A peer that reaches
// no majority may be unregistered. Its wire.FlagImpaired is ignored: two nodes would keep each other impaired.
// This node's disk counts as it does for its peers, so the grace period restarts here if it impairs them.
func (r *recovery) canObtainVote(name string, localFlags wire.Flags) bool {
	voter := r.peers.find(name)
	if voter == nil {
		return name == r.config.Node && !r.isDamaged() && canPersistVote(localFlags)
	}
	return r.peers.isReachable(name) && !voter.flags.Has(wire.FlagDamaged) && canPersistVote(voter.flags) &&
		r.state.Membership.HasMajority(func(other string) bool { return !slices.Contains(voter.answer.Unreachable, other) })
}

// findRealmToJoin returns, for a node without a realm, the one that a majority of its
// voters has, or the only one that any of them has once all have answered. Some node must have its log.
func (r *recovery) findRealmToJoin() (_ uuid.UUID, _ wire.Membership, found bool) {
	for _, source := range r.peers.all {
		if source.answer == nil || source.answer.Membership == nil || source.answer.LastIndex == 0 {
			continue
		}
		realmID, membership := source.answerHeader.RealmID, *source.answer.Membership
		if _, isMember := membership.Find(source.name); !isMember && r.findConfigured(source.name).Name == "" {
			continue
		}
		hasAnswered := func(name string, expected uuid.UUID) bool {
			voter := r.peers.find(name)
			return voter != nil && voter.answer != nil && voter.answerHeader.RealmID == expected
		}
		isInRealm := func(name string) bool { return hasAnswered(name, realmID) }
		isCompatible := func(name string) bool { return name == r.config.Node || isInRealm(name) || hasAnswered(name, uuid.Nil) }
		if _, isMember := membership.Find(r.config.Node); isMember && (membership.HasMajority(isInRealm) || membership.HasAll(isCompatible)) {
			return realmID, membership, true
		}
	}
	return uuid.Nil, wire.Membership{}, false
}

func (r *recovery) isCurrentEpoch(id uint64, header wire.Header) bool {
	return header.Epochs.Get(id) == r.state.Epochs.Get(id)
}

func (r *recovery) hasCurrentEpochs(sender *peer, header wire.Header) bool {
	return r.isCurrentEpoch(sender.id, header) && r.isCurrentEpoch(r.id, header)
}
