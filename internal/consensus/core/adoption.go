package core

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// Invariant: a realm continues its history only if some voter certainly has each committed entry.
//
// A copied directory may be of any age. If the copies and the voters without a log form a majority, that majority may
// have committed entries which no directory has, and no message can exclude it. The realm then waits for an adoption:
// an operator's statement that the copies are the latest. It names the running boots, is kept in memory, spreads to those
// boots with the answers to probes, and ends at each node when that is confirmed. So it never covers a later copy.

const adoptionDetail = "a majority of the data directories are copies or empty, and may lack acknowledged events; " +
	"run `realmlog adopt` if the realm has not run since they were copied, or else `realmlog recover`"

const lostMajorityDetail = "a majority of the voters have no usable log, which an adoption cannot replace; " +
	"give them their latest data directories, or else run `realmlog recover`"

// needsAdoption reports whether all voters have answered, and a majority of them may have lost committed entries.
func (r *recovery) needsAdoption() bool {
	isCopy := func(name string) bool {
		damage := r.findSuffixDamage()
		if voter := r.peers.find(name); voter != nil {
			damage = voter.answer.SuffixDamage
		}
		return damage&wire.DamageCopy != 0
	}
	voters := r.state.Membership
	return !r.confirmed && voters.HasAll(r.peers.isReachable) && slices.ContainsFunc(voters.Voters(), isCopy) &&
		voters.HasMajority(func(name string) bool { return isCopy(name) || r.hasNoLog(name) })
}

// hasNoLog requires that the voter called name has answered.
func (r *recovery) hasNoLog(name string) bool {
	voter := r.peers.find(name)
	if voter == nil {
		return r.isDamaged() && r.findSuffixDamage() == 0
	}
	return voter.answer.SuffixDamage == 0 && (voter.answer.LastIndex == 0 || voter.answerHeader.Flags.Has(wire.FlagDamaged))
}

// isUnableToVote is hasNoLog without the voters that have lost their log but kept a vote floor.
func (r *recovery) isUnableToVote(name string) bool {
	voter := r.peers.find(name)
	return r.hasNoLog(name) && (voter == nil || !voter.answer.HasOnlyVoteFloor)
}

// needsRestore reports whether the realm needs an adoption, but too few voters could vote after it.
func (r *recovery) needsRestore() bool {
	return r.needsAdoption() && !r.state.Membership.HasMajority(func(name string) bool { return !r.isUnableToVote(name) })
}

func (r *recovery) awaitsAdoption() bool { return !r.isAdopted && r.needsAdoption() }

// learnAdoption takes over the adoption of a peer, if that covers this boot. One without nonces is of an earlier release.
func (r *recovery) learnAdoption(answer *wire.Answer) {
	isCovered := len(answer.AdoptedNonces) == 0 || slices.ContainsFunc(r.ownNonces, func(nonce uint64) bool { return slices.Contains(answer.AdoptedNonces, nonce) })
	if answer.IsAdopted && isCovered && !r.confirmed {
		r.addAdoption(answer.AdoptedNonces)
	}
}

func (r *recovery) addAdoption(nonces []uint64) {
	r.isAdopted, r.adoptedNonces = true, slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.adoptedNonces, nonces))))
}

// listRunningNonces returns the nonces of this node and of the peers that have answered it.
func (r *recovery) listRunningNonces() []uint64 {
	nonces := []uint64{r.nonce}
	for _, known := range r.peers.all {
		if known.answer != nil {
			nonces = append(nonces, known.answer.Nonce)
		}
	}
	return nonces
}

// Adopt records that the copied directories of the realm are its latest. It is refused unless the realm waits for that.
func (c *Core) Adopt() *Future {
	switch r := &c.recovery; {
	case r.isAdopted && !r.needsAdoption():
	case r.confirmed:
		return newFuture().resolve(api.Errorf(api.CodeFailedPrecondition, "node %s needs no adoption: it has caught up with its realm", c.config.Node))
	case r.announcedMembershipIndex > c.state.Membership.Index:
		return newFuture().resolve(api.Errorf(api.CodeFailedPrecondition, "the data directory of node %s is not the latest: a peer has a later membership", c.config.Node))
	case c.hasRealm() && r.needsRestore():
		return newFuture().resolve(api.Errorf(api.CodeFailedPrecondition, "node %s cannot adopt its realm: %s", c.config.Node, lostMajorityDetail))
	case !c.hasRealm() || !r.needsAdoption():
		return newFuture().resolve(api.Errorf(api.CodeFailedPrecondition,
			"node %s does not wait for an adoption, for which every voter must be running, if need be with an empty directory: %s",
			c.config.Node, c.describeUnavailability()))
	default:
		c.config.Logger.Warn("an operator has declared the copied data directories to be the latest")
		r.addAdoption(r.listRunningNonces())
	}
	return newFuture().resolve(nil)
}
