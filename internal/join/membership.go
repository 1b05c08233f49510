package join

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/base/notify"
)

// A realm grows one node at a time. The first node bootstraps a realm of one, and each further one adds itself as a
// learner with its own certificate, which is an admin's. So no machine waits for a later one, and a replacement is
// the same as any other join, followed by a removal.

const (
	membersInterval = 10 * time.Second
	// attemptTimeout limits one round of calls to the realm.
	attemptTimeout = 30 * time.Second
)

// Run calls serve, which runs the node or worker, and maintains the machine's files until that returns.
func (m *Machine) Run(ctx context.Context, serve func(context.Context) error) error {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewalDue := make(chan struct{}, 1)
	background.Go(func() { m.runRenewals(ctx, renewalDue) })
	if err := m.prepareNode(ctx); err != nil {
		return err
	}
	background.Go(func() {
		if !m.State().HasJoined && repeatUntilSuccess(ctx, "join the realm", nil, func() error { return m.joinRealm(ctx) }) == nil {
			slog.Info("joined the realm")
			notify.Signal(renewalDue)
		}
		for ctx.Err() == nil {
			// The saved members only help the next start, so a failure is not reported.
			_ = m.callRealm(ctx, m.State().ListEndpoints(), m.saveMembers)
			_ = notify.Sleep(ctx, membersInterval)
		}
	})
	return serve(ctx)
}

// callRealm calls use with the first of endpoints that is ready, and with its status.
func (m *Machine) callRealm(ctx context.Context, endpoints []string, use func(context.Context, *client.Client, api.Status) error) error {
	var failures []error
	for _, endpoint := range endpoints {
		isReady := false
		err := m.callNode(ctx, endpoint, func(ctx context.Context, realm *client.Client, status api.Status) error {
			if isReady = status.Ready; !isReady {
				return fmt.Errorf("node %s is not ready: %s", status.Node, status.Detail)
			}
			return use(ctx, realm, status)
		})
		if isReady {
			return err
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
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
	state := m.State()
	switch {
	case state.Role != api.MachineNode || len(state.Members) > 0:
		return m.updateState(func(*State) {})
	case len(state.Admission.Peers) == 0:
		return m.updateState(func(state *State) { state.Members = []api.Member{state.Self} })
	}
	members := []api.Member{state.Self}
	err := repeatUntilSuccess(ctx, "reach the realm", nil, func() error {
		return m.callRealm(ctx, state.Admission.Peers, func(ctx context.Context, realm *client.Client, status api.Status) error {
			for _, member := range status.Members {
				// Two members cannot have one address, and this node has bound it.
				if sharesAddress(member, state.Self) {
					return errors.Join(realm.RemoveMember(ctx, member.Name), fmt.Errorf("member %s has this node's address", member.Name))
				}
			}
			members = append(members, describeMembers(status)...)
			return nil
		})
	})
	if err != nil {
		return err
	}
	return m.updateState(func(state *State) { state.Members = members })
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
	if _, isMember := findMember(status, state.Name); !isMember && state.Role == api.MachineNode || slices.Equal(state.Members, describeMembers(status)) {
		return nil
	}
	return m.updateState(func(state *State) { state.Members = describeMembers(status) })
}
