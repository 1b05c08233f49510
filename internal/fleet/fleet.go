// Package fleet runs realms as real processes on one host, with proxies in
// place of their network links, and injects faults into them.
package fleet

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/objectstore"
)

// Fleet is a set of realms on loopback addresses. No process of a fleet outlives
// the process that created it. Methods are safe for concurrent use.
type Fleet struct {
	options Options
	lock    io.Closer
	isReady atomic.Bool

	mutex       sync.Mutex
	provisioner provisioner
	realms      []*Realm
	isClosed    bool
}

// New reserves ports, starts proxies and writes configurations. Start then runs the processes.
func New(options Options) (*Fleet, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	var err error
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if err := createSubdirectories(options.Directory); err != nil {
		return nil, err
	}
	if err := objectstore.CreateDirectory(options.ArchiveURL); err != nil {
		return nil, err
	}
	fleet := &Fleet{options: options}
	if fleet.lock, err = new(vfs.OS).Lock(filepath.Join(options.Directory, lockFileName)); err != nil {
		return nil, fmt.Errorf("another fleet may be using directory %s: %w", options.Directory, err)
	}
	if err := fleet.provisionRealms(); err != nil {
		fleet.Close(0)
		return nil, err
	}
	return fleet, nil
}

func (f *Fleet) provisionRealms() (err error) {
	if f.provisioner, err = newProvisioner(&f.options); err != nil {
		return err
	}
	if f.provisioner.layout, err = readLayout(f.options.Directory); err != nil {
		return err
	}
	if err := f.provisioner.layout.resume(f.options.Shape, f.provisioner.reserver); err != nil {
		return err
	}
	var names []string
	if f.options.HQNodes > 0 {
		names = append(names, HQ)
	}
	names = append(names, f.options.listSiteNames()...)
	if f.options.HasStandby {
		names = append(names, Standby)
	}
	f.realms, err = f.provisioner.provisionRealms(names)
	return err
}

// AddSite creates, starts and bootstraps the next site, and waits until it is ready and connected.
func (f *Fleet) AddSite(ctx context.Context) (*Realm, error) {
	realms, err := f.provisionSite()
	if err != nil {
		return nil, err
	}
	return realms[0], f.startRealms(ctx, realms)
}

func (f *Fleet) provisionSite() ([]*Realm, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil, api.Errorf(api.CodeUnavailable, "cannot add a site: the fleet is shutting down")
	}
	grown := f.options
	grown.Sites = f.provisioner.layout.Shape.Sites + 1
	if err := grown.validate(); err != nil {
		return nil, err
	}
	f.provisioner.layout.Shape = grown.Shape
	realms, err := f.provisioner.provisionRealms(grown.listSiteNames()[grown.Sites-1:])
	f.realms = append(f.realms, realms...)
	return realms, err
}

// Close ends the workers, then the nodes, then the proxies. Each process has
// gracePeriod between SIGTERM and SIGKILL; 0 kills at once. The directory stays.
func (f *Fleet) Close(gracePeriod time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return
	}
	f.isClosed = true
	var exits sync.WaitGroup
	for _, realm := range f.realms {
		for _, worker := range realm.Workers {
			exits.Go(func() { worker.retire(gracePeriod) })
		}
	}
	exits.Wait()
	for _, realm := range f.realms {
		for _, node := range realm.ListNodes() {
			exits.Go(func() { node.retire(gracePeriod) })
		}
	}
	exits.Wait()
	for _, link := range f.provisioner.allLinks {
		link.Close()
	}
	f.provisioner.reserver.releasePorts()
	_ = f.lock.Close()
}

// Directory returns the absolute path of Options.Directory.
func (f *Fleet) Directory() string { return f.options.Directory }

// Realms returns headquarters, if there is one, and then the other realms.
func (f *Fleet) Realms() []*Realm {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.realms)
}

// Sites returns all realms except headquarters and its standby.
func (f *Fleet) Sites() []*Realm {
	return slices.DeleteFunc(f.Realms(), func(realm *Realm) bool { return isDataCentre(realm.Name) })
}

// Nodes returns the nodes of all realms, including spare nodes.
func (f *Fleet) Nodes() []*Node {
	var nodes []*Node
	for _, realm := range f.Realms() {
		nodes = append(nodes, realm.ListNodes()...)
	}
	return nodes
}

// Processes returns all nodes and then all workers.
func (f *Fleet) Processes() []*Process {
	var processes []*Process
	for _, node := range f.Nodes() {
		processes = append(processes, node.Process)
	}
	for _, realm := range f.Realms() {
		for _, worker := range realm.Workers {
			processes = append(processes, worker.Process)
		}
	}
	return processes
}

// FindRealm returns the realm with the given name, or a not_found error.
func (f *Fleet) FindRealm(name string) (*Realm, error) {
	return findByName("realm", name, f.Realms(), func(realm *Realm) string { return realm.Name })
}

// FindNode returns the node with the given name, or a not_found error.
func (f *Fleet) FindNode(name string) (*Node, error) {
	return findByName("node", name, f.Nodes(), func(node *Node) string { return node.Name })
}

// FindProcess returns the node or worker with the given name, or a not_found error.
func (f *Fleet) FindProcess(name string) (*Process, error) {
	return findByName("process", name, f.Processes(), func(process *Process) string { return process.Name })
}

// FindLink returns a link, or a not_found error. The parameter name is a site for
// its uplink, Standby for the link between the data centres, FROM:TO for a direct link, or, with Options.ProxyPeers, a worker.
func (f *Fleet) FindLink(name string) (*linkproxy.Link, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	link, found := f.provisioner.namedLinks[name]
	if !found {
		return nil, api.Errorf(api.CodeNotFound, "the fleet has no link %.130q; a link is named SITE, standby, FROM:TO or, with --proxy-peers, WORKER", name)
	}
	return link, nil
}

func findByName[T any](kind, name string, items []*T, extractName func(*T) string) (*T, error) {
	for _, item := range items {
		if extractName(item) == name {
			return item, nil
		}
	}
	return nil, api.Errorf(api.CodeNotFound, "the fleet has no %s %.80q", kind, name)
}
