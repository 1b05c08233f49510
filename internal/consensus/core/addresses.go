package core

import (
	"cmp"
	"slices"
	"time"
)

// addressState is the part of a peer that selects the address to dial.
//
// The primary address is the configured one, so that an operator can readdress a realm. For an added
// member it is the stored one, because the configuration may describe its predecessor. While such
// a member does not answer, the node tries its reported and its configured address in turn.
type addressState struct {
	address, primaryAddress string
	// reportedAddress is from the last probe in the peer's name, which a clone may have sent.
	reportedAddress string
	// verifiedAddress is the address that was in use at the last answer, or else primaryAddress.
	verifiedAddress string
	// addressSince is when address was selected.
	addressSince time.Duration
}

// resolveAddress returns to the primary address of target if that has changed.
func (t *peerTable) resolveAddress(target *peer) {
	primary := t.findConfigured(target.name).PeerAddress
	switch {
	case target.member == nil:
		primary = cmp.Or(primary, target.reportedAddress)
	case target.member.Added || primary == "":
		primary = target.member.PeerAddress
	}
	if primary != target.primaryAddress {
		target.address, target.primaryAddress, target.verifiedAddress, target.addressSince = primary, primary, primary, t.now
	}
	t.generation++
}

// recordReportedAddress selects the primary address once a process runs there, so that all nodes prefer it to a clone.
// It selects the configured address if a process runs there and the current one does not answer.
func (t *peerTable) recordReportedAddress(sender *peer, address string) {
	if address != sender.reportedAddress {
		sender.reportedAddress = address
		t.resolveAddress(sender)
	}
	hasMoved := address != "" && address == t.findConfigured(sender.name).PeerAddress && !t.isReachable(sender.name)
	if (address == sender.primaryAddress || hasMoved) && address != sender.address {
		sender.address, sender.addressSince = address, t.now
	}
}

// verifyAddress records that sender has answered.
func (t *peerTable) verifyAddress(sender *peer) {
	if sender.verifiedAddress != sender.address {
		sender.verifiedAddress = sender.address
		t.generation++
	}
}

// rotateAddresses selects the next address of each added member that has not answered for contactTimeout.
func (t *peerTable) rotateAddresses() {
	for _, target := range t.all {
		configured := t.findConfigured(target.name).PeerAddress
		if target.member == nil || !target.member.Added || configured == target.primaryAddress || t.now-max(target.lastAnswer, target.addressSince) < contactTimeout {
			continue
		}
		candidates := []string{target.primaryAddress}
		for _, address := range []string{target.reportedAddress, configured} {
			if address != "" && !slices.Contains(candidates, address) {
				candidates = append(candidates, address)
			}
		}
		target.address, target.addressSince = candidates[(slices.Index(candidates, target.address)+1)%len(candidates)], t.now
	}
}
