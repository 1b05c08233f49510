package harness

import (
	"context"
	"fmt"
	"testing"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
)

// WaitUntil calls check until it returns nil. After Timeout it fails the test with the last error.
func WaitUntil(t testing.TB, check func(ctx context.Context) error) {
	t.Helper()
	runWithTimeout(t, func(ctx context.Context) error { return fleet.Poll(ctx, func() error { return check(ctx) }) })
}

// WaitForStatus returns the first status of a node that satisfies condition.
func (f *Fleet) WaitForStatus(nodeName string, condition func(api.Status) bool) (accepted api.Status) {
	f.t.Helper()
	runWithTimeout(f.t, func(ctx context.Context) error {
		return f.Node(nodeName).WaitForStatus(ctx, func(status api.Status) error {
			if accepted = status; !condition(status) {
				return fmt.Errorf("node %s has not reached the expected status: %+v", nodeName, status)
			}
			return nil
		})
	})
	return accepted
}

// FetchStatus returns the status of a node, once it answers.
func (f *Fleet) FetchStatus(nodeName string) api.Status {
	f.t.Helper()
	return f.WaitForStatus(nodeName, func(api.Status) bool { return true })
}

// WaitForReady waits until each named node is ready.
func (f *Fleet) WaitForReady(nodeNames ...string) {
	f.t.Helper()
	for _, name := range nodeNames {
		f.WaitForStatus(name, func(status api.Status) bool { return fleet.CheckReady(status) == nil })
	}
}

// WaitForLeader returns the ready leader of the highest term among the running, unpaused nodes of realm.
func (f *Fleet) WaitForLeader(realm string) (leader *fleet.Node) {
	f.t.Helper()
	runWithTimeout(f.t, func(ctx context.Context) (err error) {
		leader, err = f.Realm(realm).WaitForLeader(ctx)
		return err
	})
	return leader
}

// ListNodeNames returns the names of the initial nodes of realm.
func (f *Fleet) ListNodeNames(realm string) (names []string) {
	for _, node := range f.Realm(realm).Nodes {
		names = append(names, node.Name)
	}
	return names
}

// ListFollowers waits for a leader of realm and returns the other running, unpaused nodes.
func (f *Fleet) ListFollowers(realm string) (followers []*fleet.Node) {
	f.t.Helper()
	leader := f.WaitForLeader(realm)
	for _, node := range f.Realm(realm).ListNodes() {
		if node != leader && node.IsActive() {
			followers = append(followers, node)
		}
	}
	return followers
}

// WaitForMirror waits until every running, unpaused node of realm can read all
// events that origin had acknowledged at the call. It returns the position of the last.
func (f *Fleet) WaitForMirror(realm, origin string) (end api.Position) {
	f.t.Helper()
	for _, name := range f.listActiveNodeNames(origin) {
		end = max(end, f.FetchStatus(name).Position)
	}
	end = max(end, f.FetchStatus(f.WaitForLeader(origin).Name).Position)
	f.WaitForPosition(realm, origin, end)
	return end
}

// WaitForPosition waits until every running, unpaused node of realm can read
// origin, which may be realm itself, up to position.
func (f *Fleet) WaitForPosition(realm, origin string, position api.Position) {
	f.t.Helper()
	for _, name := range f.listActiveNodeNames(realm) {
		f.WaitForStatus(name, func(status api.Status) bool { return fleet.FindReadablePosition(status, origin) >= position })
	}
}

// listActiveNodeNames includes nodes that exited by themselves, so that a wait for them fails.
func (f *Fleet) listActiveNodeNames(realm string) (names []string) {
	f.t.Helper()
	for _, node := range f.Realm(realm).ListNodes() {
		if node.IsActive() || node.CheckCrash() != nil {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		f.t.Fatalf("realm %s has no running, unpaused node", realm)
	}
	return names
}
