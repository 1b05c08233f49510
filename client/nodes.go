package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/protoconv"
)

const (
	// surveyTimeout bounds the wait for the first answer of a survey.
	surveyTimeout = 5 * time.Second
	// minProbeTimeout is added to twice the measured round trip to decide that an answer is late.
	minProbeTimeout = 100 * time.Millisecond
	// failoverProbeTimeout replaces it in surveys while the node in use is silent, so that its successor is found sooner.
	failoverProbeTimeout = 20 * time.Millisecond
)

// nodeSet holds the connections to a realm's nodes. Only the router's goroutine uses it.
type nodeSet struct {
	dialer           dialer
	endpoints        []string
	disableDiscovery bool
	nodes            map[string]*node
	// discovered has the gRPC addresses that nodes have reported.
	discovered []string
	// httpEndpoints have answered as HTTP ports. Surveys skip them until one finds no ready node.
	httpEndpoints map[string]bool
	// realm is Config.Realm if hasFixedRealm, and else that of the first answer. Nodes of other realms are never used.
	realm         string
	hasFixedRealm bool
	// conflict is set if the configured endpoints belong to different realms.
	conflict  error
	roundTrip time.Duration
}

// answer is the result of probing a node.
type answer struct {
	node   *node
	status api.Status
	// isHTTP is true if the node's address is an HTTP port, which only serves for discovery.
	isHTTP bool
	err    error
}

func (a answer) isLeader() bool { return a.status.State == api.StateLeader }

func (a answer) isReady() bool { return a.status.Ready && a.status.Leader != "" }

// isUsable reports whether there is no reason to look for a better node.
func (a answer) isUsable() bool {
	return a.err == nil && !a.isHTTP && (a.isLeader() || a.isReady() && a.status.Detail == "")
}

// compareAnswers orders nodes by how well they can serve calls.
func compareAnswers(a, b answer) int {
	rank := func(condition bool) int {
		if condition {
			return 1
		}
		return 0
	}
	return cmp.Or(
		rank(a.isReady() || a.isLeader())-rank(b.isReady() || b.isLeader()),
		cmp.Compare(a.status.Term, b.status.Term),
		rank(a.isLeader())-rank(b.isLeader()),
		rank(a.isUsable())-rank(b.isUsable()),
	)
}

func newNodeSet(config Config) (*nodeSet, error) {
	endpoints, dialer, err := parseEndpoints(config)
	if err != nil {
		return nil, err
	}
	return &nodeSet{
		dialer: dialer, endpoints: endpoints, disableDiscovery: config.DisableDiscovery, nodes: map[string]*node{}, httpEndpoints: map[string]bool{},
		realm: config.Realm, hasFixedRealm: config.Realm != "",
	}, nil
}

func (s *nodeSet) close() {
	for _, node := range s.nodes {
		_ = node.connection.Close()
	}
}

// listNodes returns the connections to the endpoints and the discovered members.
func (s *nodeSet) listNodes() (nodes []*node) {
	for address, node := range s.nodes {
		if slices.Contains(s.endpoints, address) || slices.Contains(s.discovered, address) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// probeNode asks one node for its status, and waits for timeout plus twice the usual round trip.
func (s *nodeSet) probeNode(ctx context.Context, node *node, timeout time.Duration) answer {
	ctx, cancel := context.WithTimeout(ctx, timeout+2*s.roundTrip)
	defer cancel()
	answer := node.probe(ctx)
	if answer.err == nil {
		answer.err = s.learnFrom(answer)
	}
	return answer
}

// findMember returns the node for the member of status with name, or nil if the client may not use it.
// An address at which that member has answered precedes the one that it advertises.
func (s *nodeSet) findMember(status api.Status, name string) *node {
	for _, known := range s.listNodes() {
		if known.loadName() == name {
			return known
		}
	}
	for _, member := range status.Members {
		if member.Name == name && slices.Contains(slices.Concat(s.endpoints, s.discovered), member.GRPCAddress) {
			found, _ := s.getNode(member.GRPCAddress)
			return found
		}
	}
	return nil
}

// identifyEndpoints probes the endpoints that have never answered, and returns that of the member name, or nil.
// A survey ends with a majority, and an endpoint behind a proxy has no address that a status lists.
func (s *nodeSet) identifyEndpoints(ctx context.Context, name string) *node {
	for _, known := range s.listNodes() {
		if name != "" && known.loadName() == "" && s.probeNode(ctx, known, redirectProbeTimeout).status.Node == name {
			return known
		}
	}
	return nil
}

// survey probes every node concurrently and returns the best one. It ends when a
// majority has answered and the best is the leader, or about probeTimeout after the first answer.
func (s *nodeSet) survey(ctx context.Context, probeTimeout time.Duration) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	s.conflict = nil
	var (
		startedAt        = time.Now()
		probed           = maps.Clone(s.httpEndpoints)
		answers          = make(chan answer)
		usable, failures []answer
	)
	for pendingCount := s.startProbes(ctx, probed, answers); pendingCount > 0; pendingCount-- {
		next := <-answers
		if next.err == nil {
			next.err = s.learnFrom(next)
			pendingCount += s.startProbes(ctx, probed, answers)
		}
		if next.err != nil {
			failures = append(failures, next)
			continue
		}
		if next.isHTTP {
			s.closeHTTPEndpoint(next.node)
			continue
		}
		usable = append(usable, next)
		if len(usable) == 1 {
			s.roundTrip = time.Since(startedAt)
			defer time.AfterFunc(probeTimeout+2*s.roundTrip, cancel).Stop()
		}
		if best := slices.MaxFunc(usable, compareAnswers); best.isLeader() && len(usable) > len(best.status.Members)/2 {
			cancel()
		}
	}
	if !slices.ContainsFunc(usable, answer.isReady) {
		clear(s.httpEndpoints)
	}
	if s.conflict != nil {
		return answer{}, s.conflict
	}
	if len(usable) == 0 {
		return answer{}, explainFailures(failures)
	}
	return slices.MaxFunc(usable, compareAnswers), nil
}

// closeHTTPEndpoint stops gRPC from redialing a port that will never answer it.
func (s *nodeSet) closeHTTPEndpoint(endpoint *node) {
	_ = endpoint.connection.Close()
	delete(s.nodes, endpoint.address)
	s.httpEndpoints[endpoint.address] = true
}

// startProbes probes the known addresses that are not in probed, and returns their count.
func (s *nodeSet) startProbes(ctx context.Context, probed map[string]bool, answers chan<- answer) int {
	count := 0
	for _, address := range slices.Concat(s.endpoints, s.discovered) {
		if probed[address] {
			continue
		}
		probed[address] = true
		count++
		target, err := s.getNode(address)
		go func() {
			if err != nil {
				answers <- answer{node: &node{address: address}, err: err}
			} else {
				answers <- target.probe(ctx)
			}
		}()
	}
	return count
}

func (s *nodeSet) getNode(address string) (*node, error) {
	if s.nodes[address] == nil {
		node, err := newNode(address, s.dialer, slices.Contains(s.endpoints, address))
		if err != nil {
			return nil, err
		}
		s.nodes[address] = node
	}
	return s.nodes[address], nil
}

// MixedRealmsMessage starts the api.CodeInvalidArgument of a client whose endpoints serve several realms, as for a moment in a promotion.
const MixedRealmsMessage = "endpoints must belong to one realm"

// learnFrom records the realm and the member addresses in a successful answer.
func (s *nodeSet) learnFrom(answer answer) error {
	s.realm = cmp.Or(s.realm, answer.status.Realm)
	s.dialer.realm.setOnce(s.realm)
	if answer.status.Realm != s.realm && s.hasFixedRealm {
		return fmt.Errorf("it serves realm %q, expected %q", answer.status.Realm, s.realm)
	}
	if answer.status.Realm != s.realm {
		err := api.Errorf(api.CodeInvalidArgument, MixedRealmsMessage+", but %s is in %q and another is in %q; "+
			"to follow a promotion, name the realm with Config.Realm or --via", answer.node.address, answer.status.Realm, s.realm)
		if slices.Contains(s.endpoints, answer.node.address) {
			s.conflict = err
		}
		return err
	}
	answer.node.name.Store(answer.status.Node)
	if answer.isLeader() && !s.disableDiscovery {
		s.discovered = nil
	}
	for _, member := range answer.status.Members {
		isAllowed := !s.disableDiscovery || answer.isHTTP && member.Name == answer.status.Node
		if isAllowed && member.GRPCAddress != "" && !slices.Contains(s.discovered, member.GRPCAddress) {
			s.discovered = append(s.discovered, member.GRPCAddress)
		}
	}
	return nil
}

// explainFailures returns a node's own error, such as unauthenticated, or else each address with its failure.
func explainFailures(failures []answer) error {
	var reasons []string
	for _, failure := range failures {
		if refusal := protoconv.FromStatusError(failure.err); refusal != nil {
			return refusal
		}
		reasons = append(reasons, failure.node.address+": "+status.Convert(failure.err).Message())
	}
	slices.Sort(reasons)
	return api.Errorf(api.CodeUnavailable, "no node answers: %s", strings.Join(reasons, "; "))
}
