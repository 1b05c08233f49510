package join

import (
	"cmp"
	"maps"
	"net"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/enrollment"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// setSettings takes settings from an answer at address, which is in one of the lists dialed.
// It keeps that list unless settings has the address, so that a wrong one at headquarters can be corrected.
func (s *State) setSettings(settings *enrollmentpb.Settings, address string, dialed ...[]string) {
	s.Settings, s.FallbackAddresses = settings, nil
	current := enrollment.ListAddresses(settings)
	if index := slices.IndexFunc(dialed, func(list []string) bool { return slices.Contains(list, address) }); index >= 0 && !slices.Contains(current, address) {
		s.FallbackAddresses = slices.DeleteFunc(slices.Clone(dialed[index]), func(other string) bool { return slices.Contains(current, other) })
	}
}

func (s *State) copySettingsWithFallback() *enrollmentpb.Settings {
	settings := proto.CloneOf(s.Settings)
	settings.Addresses = append(settings.Addresses, s.FallbackAddresses...)
	return settings
}

func extractHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func moveMember(member api.Member, host string) api.Member {
	for _, address := range []*string{&member.GRPCAddress, &member.PeerAddress, &member.HTTPAddress} {
		_, port, _ := net.SplitHostPort(*address)
		*address = net.JoinHostPort(host, port)
	}
	return member
}

// applyMoves returns a copy of members with MovedHosts applied. The realm keeps the addresses with which a member was added.
func (s *State) applyMoves(members []api.Member) []api.Member {
	members = slices.Clone(members)
	for index, member := range members {
		if host, hasMoved := s.MovedHosts[member.Name]; hasMoved {
			members[index] = moveMember(member, host)
		}
	}
	return members
}

func (s *State) recordMove(name, host string) {
	moved := map[string]string{}
	maps.Copy(moved, s.MovedHosts)
	moved[name], s.MovedHosts = host, moved
}

// resolveAddressConflicts takes the hosts of the other members from site if two members have one address,
// as after nodes have exchanged theirs. It returns an error while one of the two has yet to enroll at its new host.
func (s *State) resolveAddressConflicts(site *enrollmentpb.Site) error {
	if checkDistinctAddresses(s.applyMoves(s.Members)) == nil {
		return nil
	}
	for _, member := range s.applyMoves(s.Members) {
		if host := extractHost(site.GetNodeAddresses()[member.Name]); host != "" && member.Name != s.Name && host != extractHost(member.GRPCAddress) {
			s.recordMove(member.Name, host)
		}
	}
	return checkDistinctAddresses(s.applyMoves(s.Members))
}

func checkDistinctAddresses(members []api.Member) error {
	for index, member := range members {
		for _, earlier := range members[:index] {
			if sharesAddress(earlier, member) {
				return api.Errorf(api.CodeUnavailable, "members %s and %s both have host %s; move one of them with `realmlog site invite --replace`", earlier.Name, member.Name, extractHost(member.GRPCAddress))
			}
		}
	}
	return nil
}

// listUnknownPeers returns the addresses in site that ListEndpoints lacks. Headquarters does not know the nodes that were deployed by hand.
func (s *State) listUnknownPeers(site *enrollmentpb.Site) []string {
	endpoints := s.ListEndpoints()
	return slices.DeleteFunc(slices.Clone(site.GetAdmission().GetPeers()), func(peer string) bool { return slices.Contains(endpoints, peer) })
}

// applySite takes what headquarters knows of the site. It reports whether a running node or worker must restart to reach the realm.
// The parameter hasRealmMoved is the result of Machine.hasRealmMoved.
func (s *State) applySite(site *enrollmentpb.Site, isWaiting, hasRealmMoved bool, unreachable []api.Member) (needsRestart bool) {
	admission, current := proto.CloneOf(s.Admission), site.GetAdmission()
	if current != nil && current.InitialNodeCount != nil && *current.InitialNodeCount < admission.GetInitialNodeCount() {
		admission.InitialNodeCount = current.InitialNodeCount
	}
	s.Admission = admission
	endpoints, added := s.ListEndpoints(), s.listUnknownPeers(site)
	switch {
	case isWaiting && (current.GetInitializes() || current.GetGeneration() > 0):
		admission.Peers, admission.Initializes, admission.Generation = current.Peers, current.Initializes, current.Generation
	case isWaiting:
		admission.Peers = append(admission.Peers, added...)
	case hasRealmMoved && len(added) > 0:
		admission.Peers, s.Members, needsRestart = slices.Concat(added, endpoints), nil, true
	}
	for _, member := range unreachable {
		if host := extractHost(site.NodeAddresses[member.Name]); host != "" && host != cmp.Or(s.MovedHosts[member.Name], extractHost(member.GRPCAddress)) {
			s.recordMove(member.Name, host)
			needsRestart = true
		}
	}
	return needsRestart
}
