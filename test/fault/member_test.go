package fault

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// injectReplacement removes a member, which keeps running and receiving requests. Undo adds it again with an empty disk.
func injectReplacement(ctx context.Context, target faultTarget) (func() error, error) {
	undo := func() error {
		if err := errors.Join(killNodes(target.node), os.RemoveAll(target.node.DataDirectory), target.node.Start()); err != nil {
			return err
		}
		return target.pollRealm(ctx, target.addVoter)
	}
	return undo, target.pollRealm(ctx, func(ctx context.Context, realm *client.Client) error {
		if err := realm.RemoveMember(ctx, target.node.Name); api.CodeOf(err) != api.CodeNotFound {
			return err
		}
		return nil
	})
}

func (f faultTarget) addVoter(ctx context.Context, realm *client.Client) error {
	if err := realm.AddMember(ctx, f.node.Member()); err != nil {
		return err
	}
	status, err := realm.Status(ctx)
	if err == nil && !harness.ContainsMember(status.Members, f.node.Member()) {
		err = fmt.Errorf("node %s is not a voter: %+v", f.node.Name, status.Members)
	}
	return err
}

// pollRealm calls attempt with a client of the realm until it returns nil.
func (f faultTarget) pollRealm(ctx context.Context, attempt func(context.Context, *client.Client) error) error {
	realm, err := f.local.Credentials().NewClient(client.Config{Endpoints: f.realm.Endpoints()})
	if err != nil {
		return err
	}
	defer realm.Close()
	return callWithTimeout(ctx, harness.Timeout, func(ctx context.Context) error {
		return fleet.Poll(ctx, func() error { return attempt(ctx, realm) })
	})
}
