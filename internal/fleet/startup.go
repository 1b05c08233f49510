package fleet

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
)

// Start runs all nodes, bootstraps the realms that have never been bootstrapped, and runs
// the workers. It returns once every node has been ready and has seen each of
// its links connected, or when a process exits by itself. The parameter ctx covers the start only.
func (f *Fleet) Start(ctx context.Context) error {
	if err := f.startRealms(ctx, f.Realms()); err != nil {
		return err
	}
	if err := f.CheckCrashes(); err != nil {
		return err
	}
	f.isReady.Store(true)
	return nil
}

// CheckCrashes returns the error of the first process whose latest run ended by itself.
func (f *Fleet) CheckCrashes() error {
	for _, process := range f.Processes() {
		if err := process.CheckCrash(); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fleet) startRealms(ctx context.Context, realms []*Realm) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, realm := range realms {
		group.Go(func() error { return f.startRealm(groupContext, realm) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return f.waitForUplinks(ctx, realms)
}

func (f *Fleet) startRealm(ctx context.Context, realm *Realm) error {
	for _, node := range realm.Nodes {
		if err := node.Start(); err != nil {
			return err
		}
	}
	for _, node := range realm.SpareNodes {
		if err := node.startIfUsed(); err != nil {
			return err
		}
	}
	if err := f.bootstrapRealmOnce(ctx, realm); err != nil {
		return err
	}
	for _, worker := range realm.Workers {
		if err := worker.Start(); err != nil {
			return err
		}
	}
	for _, node := range realm.Nodes {
		// The directory of a fleet can be moved as a whole.
		if err := node.AdoptUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// bootstrapRealmOnce leaves a realm alone that has been bootstrapped before, even if all
// its data is gone: bootstrapping it again would fork its history.
func (f *Fleet) bootstrapRealmOnce(ctx context.Context, realm *Realm) error {
	f.mutex.Lock()
	isBootstrapped := f.provisioner.layout.Bootstrapped[realm.Name]
	f.mutex.Unlock()
	if isBootstrapped {
		return nil
	}
	if err := BootstrapRealm(ctx, realm.Nodes...); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.provisioner.layout.Bootstrapped[realm.Name] = true
	return f.provisioner.layout.write(f.options.Directory)
}

// waitForUplinks waits until the active nodes at both ends have seen each uplink of realms connected.
func (f *Fleet) waitForUplinks(ctx context.Context, realms []*Realm) error {
	neighbors := map[string][]string{}
	for _, realm := range realms {
		if realm.Name == Standby {
			neighbors[Standby] = append(neighbors[Standby], HQ)
			neighbors[HQ] = append(neighbors[HQ], Standby)
		}
		for _, uplink := range realm.uplinks {
			neighbors[realm.Name] = append(neighbors[realm.Name], uplink.realm)
			neighbors[uplink.realm] = append(neighbors[uplink.realm], realm.Name)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range f.Nodes() {
		if (len(neighbors[node.Realm]) > 0 || isDataCentre(node.Realm)) && node.IsActive() {
			group.Go(func() error { return waitForNeighbors(ctx, node, neighbors) })
		}
	}
	return group.Wait()
}

// waitForNeighbors selects the neighbors by the realm that node serves, which a promotion changes.
func waitForNeighbors(ctx context.Context, node *Node, neighbors map[string][]string) error {
	isSeen := map[string]bool{}
	return node.WaitForStatus(ctx, func(status api.Status) error {
		pending := slices.DeleteFunc(slices.Clone(neighbors[status.Realm]), func(realm string) bool {
			mirror := FindMirrorStatus(status, realm)
			isSeen[realm] = isSeen[realm] || FindLinkStatus(status, realm).Connected && (mirror.Position > 0 || realm == Standby) || mirror.Fork != ""
			return isSeen[realm]
		})
		if len(pending) > 0 {
			return fmt.Errorf("node %s does not yet mirror %v over a connected link", node.Name, pending)
		}
		return nil
	})
}
