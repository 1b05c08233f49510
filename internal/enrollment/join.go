package enrollment

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math"
	"net"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// joinCall is a JoinRequest whose keys are parsed.
type joinCall struct {
	*enrollmentpb.JoinRequest
	applicant
	// jobKey is nil for a node.
	key, jobKey crypto.PublicKey
}

func parsePublicKey(der []byte) (crypto.PublicKey, error) {
	key, err := x509.ParsePKIXPublicKey(der)
	if _, isECDSA := key.(*ecdsa.PublicKey); err != nil || !isECDSA {
		return nil, api.Errorf(api.CodeInvalidArgument, "the public key must be an ECDSA key")
	}
	return key, nil
}

func parseJoin(request *enrollmentpb.JoinRequest) (call joinCall, err error) {
	call = joinCall{JoinRequest: request, applicant: applicant{Role: api.MachineWorker, KeyHash: computeHash(request.PublicKey)}}
	if call.key, err = parsePublicKey(request.PublicKey); err != nil {
		return call, err
	}
	if len(request.Hosts) == 0 {
		call.jobKey, err = parsePublicKey(request.JobPublicKey)
		return call, err
	}
	if len(request.Hosts) > maxListItems || request.GrpcPort == 0 || request.GrpcPort > math.MaxUint16 {
		return call, api.Errorf(api.CodeInvalidArgument, "a node needs a gRPC port and at most %d hosts", maxListItems)
	}
	call.Role, call.Address = api.MachineNode, net.JoinHostPort(request.Hosts[0], strconv.Itoa(int(request.GrpcPort)))
	return call, nil
}

// join commits nothing unless it has signed the certificates, and returns them only after the commit.
func (s *Service) join(ctx context.Context, request *enrollmentpb.JoinRequest) (response *enrollmentpb.Response, _ error) {
	call, err := parseJoin(request)
	if err != nil {
		return nil, err
	}
	issuer, err := s.loadIssuer()
	if err != nil {
		return nil, err
	}
	err = s.updateSite(ctx, request.Realm, func(record *site) ([]api.StreamAppend, error) {
		used, err := record.findInvitation(computeHash(request.Secret), s.config.Now())
		if err != nil {
			return nil, err
		}
		if err := s.checkHosts(request.Hosts, used.DNSNames); err != nil {
			return nil, err
		}
		nameSuffix, err := s.formatNameSuffix(record)
		if err != nil {
			return nil, err
		}
		admitted, err := record.admit(used, call.applicant, nameSuffix, s.countOtherInvitedNodes(record, used))
		if err != nil {
			return nil, err
		}
		// A node that moves may have the former address of another.
		response = &enrollmentpb.Response{Site: &enrollmentpb.Site{NodeAddresses: map[string]string{}}}
		for _, other := range record.Machines {
			if other.Role == api.MachineNode && !other.IsGone {
				response.Site.NodeAddresses[other.Name] = other.Address
			}
		}
		if response.Admission, err = s.describeAdmission(record, used, admitted); err != nil {
			return nil, err
		}
		path, err := s.signFirstCertificates(issuer, call, used, response)
		if err != nil {
			return nil, err
		}
		return []api.StreamAppend{s.newMachineAppend(typeMachineReported, describeMachine(record.Realm, admitted, path))}, nil
	})
	if err != nil {
		return nil, err
	}
	slog.Info("a machine has enrolled", "site", request.Realm, "machine", response.Admission.Name, "address", call.Address)
	return response, nil
}

// formatNameSuffix separates the names of a later history from those that an earlier one has given after the point where they diverge.
// The first history of another `init` is a later one too, which only the report of an unknown machine reveals.
func (s *Service) formatNameSuffix(record *site) (string, error) {
	histories, err := s.config.ListHistories()
	if err != nil || len(histories) == 0 || len(histories) == 1 && !record.HasLostRecords {
		return "", err
	}
	return "-" + fmt.Sprintf("%016x", uint64(histories[len(histories)-1]))[:6], nil
}

// describeAdmission lets a node bootstrap its realm only if that has neither another node nor events at headquarters.
func (s *Service) describeAdmission(record *site, used *invitation, admitted *machine) (*enrollmentpb.Admission, error) {
	peers := record.listPeers(admitted.Name)
	for _, peer := range used.Peers {
		if peer != admitted.Address && !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	isMirrored := s.config.IsMirrored(record.Realm)
	switch {
	case admitted.Role == api.MachineWorker && (len(peers) == 0 || used.Restore):
		return nil, api.Errorf(api.CodeUnavailable, "no node of realm %q has joined yet", record.Realm)
	case len(peers) > 0 || admitted.AwaitsRestore || admitted.HasJoined:
	case isMirrored:
		return nil, newExistingRealmError(record.Realm)
	case record.Initializer != admitted.Name:
		record.Initializer = admitted.Name
		record.awaitInvitedNodes(used, s.countOtherInvitedNodes(record, used))
	}
	return record.describeAdmission(admitted, peers, isMirrored), nil
}

// signFirstCertificates sets the chains of response, and returns the path of the machine's own certificate.
func (s *Service) signFirstCertificates(issuer *certs.Intermediate, call joinCall, used *invitation, response *enrollmentpb.Response) (path []*x509.Certificate, err error) {
	leaf := certs.Leaf{Subject: certs.Subject{Realm: call.Realm, Kind: certs.KindNode, Name: response.Admission.Name}, Hosts: call.Hosts, IssueTime: used.IssueTime}
	if call.Role == api.MachineWorker {
		// The jobs share the worker's name, so that one revocation covers both.
		leaf.Kind, leaf.Grants = certs.KindClient, used.JobGrants
		if len(leaf.Grants) == 0 {
			leaf.Grants = []string{string(auth.RoleRead)}
		}
		if _, response.JobChain, err = s.signVerified(issuer, leaf, call.jobKey); err != nil {
			return nil, err
		}
		leaf.Grants = []string{string(auth.RoleWorker)}
	}
	path, response.Chain, err = s.signVerified(issuer, leaf, call.key)
	return path, err
}

// checkHosts refuses the names and addresses with which a site could pose as headquarters to a client,
// which checks only those. Sites may share addresses, because each is behind its own NAT.
func (s *Service) checkHosts(hosts, dnsPatterns []string) error {
	addresses := ListAddresses(s.config.MachineSettings)
	for _, member := range s.config.ListMembers() {
		addresses = append(addresses, member.GRPCAddress, member.HTTPAddress)
	}
	for _, host := range hosts {
		ip := net.ParseIP(host)
		hasHost := func(address string) bool {
			other, _, _ := net.SplitHostPort(address)
			return isSameHost(host, other)
		}
		matchesPattern := func(pattern string) bool {
			matches, _ := path.Match(pattern, host)
			return matches
		}
		switch {
		case ip.Equal(net.IPv4(127, 0, 0, 1)):
			// A client that dials this address reaches its own machine.
		case ip.IsUnspecified() || len(host) > maxListItemBytes:
			return api.Errorf(api.CodeInvalidArgument, "host %.255q must be an address that other machines can dial", host)
		case slices.ContainsFunc(addresses, hasHost) || s.config.Authority.HasHostName(host):
			return api.Errorf(api.CodePermissionDenied, "host %q belongs to headquarters", host)
		case ip == nil && (strings.Contains(host, "*") || !slices.ContainsFunc(dnsPatterns, matchesPattern)):
			return api.Errorf(api.CodePermissionDenied, "host %q is neither an IP address nor a name that `realmlog site invite --dns-name` has allowed", host)
		}
	}
	return nil
}

func isSameHost(a, b string) bool {
	ip := net.ParseIP(a)
	return strings.EqualFold(a, b) || ip != nil && ip.Equal(net.ParseIP(b))
}

// describeMachine takes the verified path of the machine's certificate.
func describeMachine(realm string, entry *machine, path []*x509.Certificate) machineRecord {
	issuer, _ := certs.ParseSubject(path[1])
	return machineRecord{Issuer: issuer, IssuerSerial: path[1].SerialNumber.Text(16), Machine: api.Machine{
		Realm: realm, Name: entry.Name, Role: entry.Role, Address: entry.Address, Joined: entry.HasJoined,
		Invited: certs.ParseIssueTime(path[0]).UTC(), Serial: path[0].SerialNumber.Text(16), Expires: path[0].NotAfter,
		Root: certs.ComputeFingerprint(path[len(path)-1]), Delegated: certs.ParseIssueTime(path[1]).UTC(),
	}}
}
