package join

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

// A realm grows one node at a time. The first node bootstraps a realm of one, and each further one adds itself as a
// learner with its own certificate, which is an admin's. So a replacement is the same as any other join, followed by
// a removal. Machine.CheckVoters holds back the appends of a realm that is still too small.

const (
	membersInterval = 10 * time.Second
	// attemptTimeout limits one round of calls to the realm.
	attemptTimeout = 30 * time.Second
	// probeTimeout limits the status requests that precede the restart of a worker.
	probeTimeout = 10 * time.Second
)

// maintainMembership adds the node to its realm, and then keeps the saved members current until ctx is done.
func (m *Machine) maintainMembership(ctx context.Context) {
	if !m.State().HasJoined && repeatUntilSuccess(ctx, "join the realm", nil, func() error { return m.joinRealm(ctx) }) == nil {
		slog.Info("joined the realm")
		notify.Signal(m.renewalDue)
	}
	for ctx.Err() == nil {
		// The saved members only help the next start and the jobs, so a failure is not reported.
		_ = m.callRealm(ctx, m.State().ListEndpoints(), m.saveMembers)
		if state := m.State(); state.Role == api.MachineNode {
			_ = m.callNode(ctx, state.Self.GRPCAddress, m.recordUnreachable)
		}
		_ = notify.Sleep(ctx, membersInterval)
	}
}

// callRealm calls use with one of endpoints that has a leader, and with its status. The order is random, so that no node can stall the caller for good.
// If there is none, the next renewal asks for the realm's addresses.
func (m *Machine) callRealm(ctx context.Context, endpoints []string, use func(context.Context, *client.Client, api.Status) error) error {
	failures := []error{errors.New("no node of the realm has a leader")}
	for _, index := range rand.Perm(len(endpoints)) {
		canServe := false
		err := m.callNode(ctx, endpoints[index], func(ctx context.Context, realm *client.Client, status api.Status) error {
			if realmName := m.State().Realm; status.Realm != realmName {
				return fmt.Errorf("node %s belongs to realm %q, not %q", status.Node, status.Realm, realmName)
			}
			if canServe = status.CanServe(); !canServe {
				return fmt.Errorf("node %s is not ready: %s", status.Node, status.Detail)
			}
			return use(ctx, realm, status)
		})
		if canServe {
			m.isIsolated.Store(false)
			return err
		}
		failures = append(failures, err)
	}
	if !m.isIsolated.Swap(true) {
		notify.Signal(m.renewalDue)
	}
	return errors.Join(failures...)
}

// hasRealmMoved reports whether the realm serves only at addresses in site that this worker lacks. An unknown address alone
// is no evidence, because headquarters also lists removed members, and a needless restart would end the worker's jobs.
func (m *Machine) hasRealmMoved(ctx context.Context, site *enrollmentpb.Site) bool {
	state := m.State()
	return state.Role == api.MachineWorker && m.isIsolated.Load() && m.isServedAt(ctx, state.listUnknownPeers(site)) && !m.isServedAt(ctx, state.ListEndpoints())
}

// isServedAt reports whether one of endpoints is a node of the realm that has a leader.
func (m *Machine) isServedAt(ctx context.Context, endpoints []string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var isServed atomic.Bool
	for _, endpoint := range endpoints {
		probes.Go(func() {
			_ = m.callNode(ctx, endpoint, func(_ context.Context, _ *client.Client, status api.Status) error {
				if status.Realm == m.State().Realm && status.CanServe() {
					isServed.Store(true)
					cancel()
				}
				return nil
			})
		})
	}
	probes.Wait()
	return isServed.Load()
}

func (m *Machine) callNode(ctx context.Context, endpoint string, use func(context.Context, *client.Client, api.Status) error) error {
	settings, err := m.Login()
	if err != nil {
		return err
	}
	credentials, err := login.Load(settings)
	if err != nil {
		return err
	}
	realm, err := credentials.NewClient(client.Config{Endpoints: []string{endpoint}, DisableDiscovery: true, RetryTimeout: -1})
	if err != nil {
		return err
	}
	defer realm.Close()
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	status, err := realm.Status(ctx)
	if err != nil {
		return err
	}
	return use(ctx, realm, status)
}

// prepareNode writes the configuration of a node. Before its first start, it waits for the realm's members.
func (m *Machine) prepareNode(ctx context.Context) error {
	if state := m.State(); state.Role != api.MachineNode || len(state.Members) > 0 {
		return m.updateState(func(*State) {})
	}
	var members []api.Member
	err := repeatUntilSuccess(ctx, "reach the realm", nil, func() (err error) {
		if members, err = m.fetchMembers(ctx); err != nil {
			// The peers may have changed. Only this loop contacts them, so the node cannot join one during the request.
			_, _ = m.renew(ctx, true)
		}
		return err
	})
	if err != nil {
		return err
	}
	return m.updateState(func(state *State) { state.Members = members })
}

// fetchMembers returns the configured members of a node that has never started.
func (m *Machine) fetchMembers(ctx context.Context) ([]api.Member, error) {
	state := m.State()
	members := []api.Member{state.Self}
	if state.Admission.Initializes || len(state.Admission.Peers) == 0 && state.Admission.Generation == 0 {
		return members, nil
	}
	err := m.callRealm(ctx, state.Admission.Peers, func(ctx context.Context, realm *client.Client, status api.Status) error {
		for _, member := range status.Members {
			// Two members cannot have one address, and this node has bound it.
			if sharesAddress(member, state.Self) {
				return errors.Join(realm.RemoveMember(ctx, member.Name), fmt.Errorf("member %s has this node's address", member.Name))
			}
		}
		members = append(members, describeMembers(status)...)
		return m.adoptInitialNodeCount(status)
	})
	return members, err
}

// adoptInitialNodeCount makes the node await as many nodes as the member with status does, or none.
// Headquarters may have lost that count, or not know that the realm has started without it.
func (m *Machine) adoptInitialNodeCount(status api.Status) error {
	return m.updateState(func(state *State) {
		state.Admission = proto.CloneOf(state.Admission)
		state.Admission.InitialNodeCount = new(findInvitedNodeCount(status))
	})
}

// findInvitedNodeCount returns 0 unless the node with status refuses appends until its realm has more voters.
func findInvitedNodeCount(status api.Status) (count uint32) {
	for _, problem := range status.Problems {
		count = max(count, problem.InvitedNodeCount)
	}
	return count
}

// selectEarlyRemoval returns the member of replaced that a new realm removes before it adds the replacement, or "".
// The other nodes would otherwise count both toward the first append. The remaining voters must have a majority.
func selectEarlyRemoval(status api.Status, replaced []string) string {
	var name string
	var voterCount, reachableCount int
	for _, member := range status.Members {
		switch {
		case name == "" && slices.Contains(replaced, member.Name):
			name = member.Name
		case !member.Learner:
			if voterCount++; member.Reachable || member.Name == status.Node {
				reachableCount++
			}
		}
	}
	if findInvitedNodeCount(status) == 0 || 2*reachableCount <= voterCount {
		return ""
	}
	return name
}

func sharesAddress(a, b api.Member) bool {
	return slices.ContainsFunc(listAddresses(a), func(address string) bool { return slices.Contains(listAddresses(b), address) })
}

// describeMembers omits the fields that a configuration lacks.
func describeMembers(status api.Status) []api.Member {
	members := slices.Clone(status.Members)
	for index := range members {
		members[index].Learner, members[index].Reachable, members[index].Serving = false, false, false
	}
	return members
}

func findMember(status api.Status, name string) (api.Member, bool) {
	if index := slices.IndexFunc(status.Members, func(member api.Member) bool { return member.Name == name }); index >= 0 {
		return status.Members[index], true
	}
	return api.Member{}, false
}

// joinRealm takes the next steps after which the running node votes and the members that it replaces are gone.
// It returns nil only when all are done.
func (m *Machine) joinRealm(ctx context.Context) error {
	state := m.State()
	if state.Admission.Initializes {
		err := m.callNode(ctx, state.Self.GRPCAddress, func(ctx context.Context, realm *client.Client, _ api.Status) error { return realm.Init(ctx) })
		// That code means that the node has data.
		if err != nil && api.CodeOf(err) != api.CodeFailedPrecondition {
			return err
		}
	}
	return m.callRealm(ctx, state.ListEndpoints(), func(ctx context.Context, realm *client.Client, status api.Status) error {
		if self, isMember := findMember(status, state.Name); !isMember {
			if name := selectEarlyRemoval(status, state.Admission.Replaces); name != "" {
				return errors.Join(realm.RemoveMember(ctx, name), fmt.Errorf("the replaced node %s is still a member", name))
			}
			added := state.Self
			added.Learner = true
			return errors.Join(realm.AddMember(ctx, added), errors.New("the node is not a member yet"))
		} else if self.Learner {
			return errors.New("the node is still copying the realm's events")
		}
		for _, name := range state.Admission.Replaces {
			if _, isMember := findMember(status, name); isMember {
				return errors.Join(realm.RemoveMember(ctx, name), fmt.Errorf("the replaced node %s is still a member", name))
			}
		}
		return m.updateState(func(state *State) { state.HasJoined, state.Members = true, describeMembers(status) })
	})
}

// saveMembers keeps the configuration of a node that has been removed, which would be invalid without its entry.
func (m *Machine) saveMembers(_ context.Context, _ *client.Client, status api.Status) error {
	state := m.State()
	if state.Admission.GetInitialNodeCount() > 0 && m.CheckVoters(func() []api.Member { return status.Members }) == nil {
		if err := m.updateState(func(state *State) {
			state.Admission = proto.CloneOf(state.Admission)
			state.Admission.InitialNodeCount = nil
		}); err != nil {
			return err
		}
	}
	if _, isMember := findMember(status, state.Name); !isMember && state.Role == api.MachineNode || slices.Equal(state.Members, state.applyMoves(describeMembers(status))) {
		return nil
	}
	return m.updateState(func(state *State) { state.Members = describeMembers(status) })
}

// recordUnreachable takes the status of this node. A member that it does not reach may have moved, which headquarters knows.
func (m *Machine) recordUnreachable(_ context.Context, _ *client.Client, status api.Status) error {
	hadUnreachable := len(m.listUnreachable()) > 0
	unreachable := slices.DeleteFunc(status.Members, func(member api.Member) bool {
		// Consensus can find the new peer address of an enrolled member by itself, but not those for clients.
		isPartlyMoved := strings.HasPrefix(member.Name, status.Realm+"-node-") && extractHost(member.PeerAddress) != extractHost(member.GRPCAddress)
		return member.Reachable && member.Serving && !isPartlyMoved || member.Name == status.Node
	})
	if m.unreachable.Store(&unreachable); len(unreachable) > 0 && !hadUnreachable {
		notify.Signal(m.renewalDue)
	}
	return nil
}

func (m *Machine) listUnreachable() []api.Member {
	if members := m.unreachable.Load(); members != nil {
		return *members
	}
	return nil
}
