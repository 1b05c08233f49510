package enrollment

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// site is the record of one realm. Its methods do no I/O.
type site struct {
	Realm       string       `json:"realm"`
	Invitations []invitation `json:"invitations,omitempty"`
	Machines    []machine    `json:"machines,omitempty"`
	// LastNumbers has the number in the latest name of each role.
	LastNumbers map[api.MachineRole]int `json:"last_numbers,omitempty"`
	// HasLostRecords is set once a machine without an entry has reported. Others may then have names that LastNumbers does not cover.
	HasLostRecords bool `json:"has_lost_records,omitempty"`
	// Initializer is the node that may bootstrap the realm. Generation counts those that were replaced before they had.
	Initializer string `json:"initializer,omitempty"`
	Generation  uint32 `json:"generation,omitempty"`
	// InitialNodeCount is as in enrollmentpb.Admission. It is replaced, never modified.
	InitialNodeCount *uint32 `json:"initial_node_count,omitempty"`
	// OwnNodeCount and OtherNodes are the parts of its first value: from the invitation of the first node, and from the others.
	OwnNodeCount int        `json:"own_node_count,omitempty"`
	OtherNodes   otherNodes `json:"other_nodes,omitzero"`
	// NodeCountLimit is the result of a cancellation while InitialNodeCount is nil, as after a restore has lost it.
	// It only lowers the count that a node already has, because the realm may have been running for long.
	NodeCountLimit *uint32 `json:"node_count_limit,omitempty"`
}

type invitation struct {
	SecretHash string `json:"secret_hash"`
	// IssueTime is that of its certificates, so a revocation of the realm also covers those that it has yet to give.
	IssueTime time.Time `json:"issue_time"`
	Expires   time.Time `json:"expires"`
	// Remaining counts the machines that may still join, besides those that take the place of one in Replace.
	Remaining map[api.MachineRole]int `json:"remaining"`
	Replace   []string                `json:"replace,omitempty"`
	// Restore is true until the first node joins.
	Restore   bool     `json:"restore,omitempty"`
	Peers     []string `json:"peers,omitempty"`
	DNSNames  []string `json:"dns_names,omitempty"`
	JobGrants []string `json:"job_grants,omitempty"`
}

// applicant is what a machine states when it joins.
type applicant struct {
	Role    api.MachineRole `json:"role"`
	KeyHash string          `json:"key_hash"`
	// Address is the gRPC address of a node.
	Address string `json:"address,omitempty"`
}

type machine struct {
	applicant
	Name string `json:"name"`
	// SecretHash is that of the invitation with which it has last joined.
	SecretHash string `json:"secret_hash"`
	// Replaces names the machines that are revoked when this one reports that it has joined.
	Replaces []string `json:"replaces,omitempty"`
	// AwaitsRestore is set for the first node of an invitation with Restore.
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
	// HasJoined is set by the first report that says so.
	HasJoined bool `json:"has_joined,omitempty"`
	// IsGone is set once another node has its address, or a restore has begun.
	IsGone bool `json:"is_gone,omitempty"`
	// Generation is the latest site.Generation that the node had saved while it had never started.
	Generation uint32 `json:"generation,omitempty"`
}

func (s *site) findMachine(matches func(machine) bool) *machine {
	if index := slices.IndexFunc(s.Machines, matches); index >= 0 {
		return &s.Machines[index]
	}
	return nil
}

func (s *site) findByName(name string) *machine {
	return s.findMachine(func(candidate machine) bool { return candidate.Name == name })
}

// findByKey tells a worker from its jobs, which have its name.
func (s *site) findByKey(name, keyHash string) (*machine, error) {
	if found := s.findByName(name); found != nil && found.KeyHash == keyHash {
		return found, nil
	}
	return nil, api.Errorf(api.CodeNotFound, "realm %q has no enrolled machine %q with that key", s.Realm, name)
}

// listPeers returns the addresses of the nodes other than the one named self.
func (s *site) listPeers(self string) (addresses []string) {
	for _, other := range s.Machines {
		if other.Role == api.MachineNode && other.Name != self && !other.IsGone {
			addresses = append(addresses, other.Address)
		}
	}
	return addresses
}

func (s *site) removeExpired(now time.Time) {
	s.Invitations = slices.DeleteFunc(s.Invitations, func(candidate invitation) bool { return !now.Before(candidate.Expires) })
}

// addInvitation returns the counts of machines that added admits.
func (s *site) addInvitation(added invitation, now time.Time) (map[api.MachineRole]int, error) {
	if s.removeExpired(now); len(s.Invitations) >= api.MaxSiteInvitations {
		return nil, api.Errorf(api.CodeFailedPrecondition, "realm %q has %d unexpired invitations, which is the limit; `realmlog site cancel` removes them", s.Realm, len(s.Invitations))
	}
	counts := maps.Clone(added.Remaining)
	for _, name := range added.Replace {
		replaced := s.findByName(name)
		if replaced == nil {
			return nil, api.Errorf(api.CodeNotFound, "realm %q has no enrolled machine %.130q; see `realmlog site list %s`", s.Realm, name, s.Realm)
		}
		counts[replaced.Role]++
	}
	s.Invitations = append(s.Invitations, added)
	return counts, nil
}

// findInvitation gives the same answer for an unknown, a canceled and a foreign secret.
func (s *site) findInvitation(secretHash string, now time.Time) (*invitation, error) {
	index := slices.IndexFunc(s.Invitations, func(candidate invitation) bool { return candidate.SecretHash == secretHash })
	if index < 0 {
		return nil, api.Errorf(api.CodePermissionDenied, "the token is not an invitation to realm %q, or it has expired or been canceled, or headquarters has been restored or promoted since", s.Realm)
	}
	found := &s.Invitations[index]
	if !now.Before(found.Expires) {
		return nil, api.Errorf(api.CodePermissionDenied, "the invitation to realm %q expired at %s", s.Realm, found.Expires.UTC().Format(time.RFC3339))
	}
	return found, nil
}

// admit returns the entry of joining, which it adds unless that has already joined with used.
// A known key with another invitation keeps its name, so that a machine whose certificate is no longer valid can return.
// If that invitation replaces it, it may have another address.
func (s *site) admit(used *invitation, joining applicant, nameSuffix string, others otherNodes) (*machine, error) {
	s.reviveNodes(used)
	known := s.findMachine(func(candidate machine) bool { return candidate.KeyHash == joining.KeyHash })
	if known != nil && known.Role == joining.Role && slices.Contains(used.Replace, known.Name) {
		known.Address = joining.Address
	}
	if known != nil && (known.applicant != joining || known.IsGone) {
		return nil, api.Errorf(api.CodePermissionDenied, "the key is that of %s %s at address %q, or that machine has been replaced; "+
			"to move it, invite with --replace %[2]s, and otherwise join with an empty directory", known.Role, known.Name, known.Address)
	}
	if known != nil && known.SecretHash == used.SecretHash {
		return known, nil
	}
	if known != nil {
		known.SecretHash = used.SecretHash
		if index := slices.Index(used.Replace, known.Name); index >= 0 {
			used.Replace = slices.Delete(used.Replace, index, index+1)
			return known, nil
		}
		return known, s.takePlace(used, joining.Role)
	}
	if len(s.Machines) >= api.MaxSiteMachines {
		return nil, api.Errorf(api.CodePermissionDenied, "realm %q has %d enrolled machines, which is the limit", s.Realm, len(s.Machines))
	}
	added := machine{applicant: joining, SecretHash: used.SecretHash}
	if replaced := s.takeReplacement(used, joining); replaced != "" {
		added.Replaces = []string{replaced}
	} else if err := s.takePlace(used, joining.Role); err != nil {
		return nil, err
	}
	if joining.Role == api.MachineNode {
		if added.AwaitsRestore, used.Restore = used.Restore, false; added.AwaitsRestore {
			s.Initializer, s.Generation, s.InitialNodeCount, s.NodeCountLimit = "", 0, nil, nil
			s.awaitInvitedNodes(used, others)
		}
		s.displaceNodes(&added)
	}
	added.Name = s.assignName(joining.Role) + nameSuffix
	s.Machines = append(s.Machines, added)
	return &s.Machines[len(s.Machines)-1], nil
}

func (s *site) takePlace(used *invitation, role api.MachineRole) error {
	if used.Remaining[role] <= 0 {
		return api.Errorf(api.CodePermissionDenied, "the invitation to realm %q admits no further %s; `realmlog site invite` creates another", s.Realm, role)
	}
	used.Remaining[role]--
	return nil
}

// takeReplacement removes a machine with the role of joining from used.Replace, and returns its name or "".
// It prefers the one that has the address of joining.
func (s *site) takeReplacement(used *invitation, joining applicant) (name string) {
	for _, candidateName := range used.Replace {
		if candidate := s.findByName(candidateName); candidate != nil && candidate.Role == joining.Role && (name == "" || joining.Address != "" && candidate.Address == joining.Address) {
			name = candidateName
		}
	}
	used.Replace = slices.DeleteFunc(used.Replace, func(candidate string) bool { return candidate == name })
	return name
}

func (m machine) isRestorePending() bool { return m.AwaitsRestore && !m.HasJoined && !m.IsGone }

// reviveNodes counts the nodes that a pending restore replaces as peers again, unless used is its invitation: it may have been abandoned.
// They are still revoked if it completes.
func (s *site) reviveNodes(used *invitation) {
	restorer := s.findMachine(machine.isRestorePending)
	if restorer == nil || restorer.SecretHash == used.SecretHash {
		return
	}
	for index, other := range s.Machines {
		hasAddress := func(later machine) bool { return later.Address == other.Address }
		if other.HasJoined && slices.Contains(restorer.Replaces, other.Name) {
			s.Machines[index].IsGone = slices.ContainsFunc(s.Machines[index+1:], hasAddress)
		}
	}
}

// displaceNodes lets added replace the node whose address it has, or all nodes before a restore.
// It also takes over what those had yet to replace, but a restore only with the same invitation.
func (s *site) displaceNodes(added *machine) {
	if restorer := s.findMachine(machine.isRestorePending); restorer != nil && !added.AwaitsRestore && (restorer.Address == added.Address || slices.Contains(added.Replaces, restorer.Name)) {
		if added.AwaitsRestore = restorer.SecretHash == added.SecretHash; added.AwaitsRestore {
			added.Replaces, restorer.IsGone = append([]string{restorer.Name}, restorer.Replaces...), true
			return
		}
		added.Replaces = append(added.Replaces, restorer.Name)
		restorer.Replaces, restorer.IsGone, s.InitialNodeCount = nil, true, nil
	}
	for index := range s.Machines {
		other := &s.Machines[index]
		if other.Role == api.MachineNode && (added.AwaitsRestore || other.Address == added.Address) {
			other.IsGone = true
			added.Replaces = append(added.Replaces, other.Name)
		}
		if slices.Contains(added.Replaces, other.Name) {
			added.Replaces = append(added.Replaces, other.Replaces...)
		}
	}
	added.Replaces = slices.Compact(slices.Sorted(slices.Values(added.Replaces)))
}

func (s *site) assignName(role api.MachineRole) string {
	if s.LastNumbers == nil {
		s.LastNumbers = map[api.MachineRole]int{}
	}
	s.LastNumbers[role]++
	// The role is part of a node's name too, so that it differs from those of a realm that was deployed by hand.
	return fmt.Sprintf("%s-%s-%d", s.Realm, role, s.LastNumbers[role])
}
