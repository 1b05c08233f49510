package emulation

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/transport"
)

// Progress is what a site has observed of its uplink.
type Progress struct {
	// Confirmed is the last position that headquarters has advertised as committed.
	Confirmed api.Position
	// ConnectedAt is when the first link since the last SetLinkState opened, or zero.
	ConnectedAt time.Time
	// SentAt is when the site last wrote a sealed block, or zero.
	SentAt time.Time
	// LinkCount and TransferCount count the links and the transfers to headquarters since the last SetLinkState.
	LinkCount, TransferCount int
	// RemoteNode is the node of headquarters at the other end of the newest link.
	RemoteNode  string
	UploadBytes uint64
	// MirrorEnd is the end of the site's copy of the log of headquarters.
	MirrorEnd api.Position
}

// uplink keeps one link to headquarters. As at a real site, every node dials while there is none, and the first one keeps its connections.
type uplink struct {
	addresses   plan.AddressBook
	host        *Host
	realm       string
	incarnation machine.Incarnation
	log         *eventlog.Log
	proxy       *linkproxy.Link
	nodes       []*transport.Endpoint
	tasks       sync.WaitGroup
	// linksChanged and progressChanged follow current and progress.
	linksChanged, progressChanged notify.Broadcaster

	// mirrorMutex is held by the one writer of mirror, the copy of the log of headquarters.
	mirrorMutex sync.Mutex
	mirror      *indexedlog.Log

	mutex sync.Mutex
	// current is the newest link, or nil.
	current  *link.Link
	progress Progress
	isCut    bool
}

func newUplink(host *Host, config Config, log *eventlog.Log, incarnation machine.Incarnation) (u *uplink, err error) {
	u = &uplink{host: host, realm: config.Realm, incarnation: incarnation, log: log, proxy: linkproxy.New()}
	u.isCut = config.Link.State == linkproxy.StateCut
	if err := u.proxy.SetSettings(config.Link); err != nil {
		return nil, err
	}
	for index := range host.NodeCount {
		identity := transport.Identity{Realm: config.Realm, Node: fleet.FormatNodeName(config.Realm, index+1)}
		files, err := host.Certificates.IssueNodeFiles(identity.Realm, identity.Node)
		if err != nil {
			return nil, err
		}
		authority, err := auth.Open(auth.Config{Local: identity, TLS: files})
		if err != nil {
			return nil, err
		}
		u.nodes = append(u.nodes, &transport.Endpoint{
			Local: identity, Security: authority.NodeSecurity(), AcceptsOtherRealms: true,
			DialSocket: func(_ context.Context, address string) (net.Conn, error) { return u.proxy.Dial("", address), nil },
		})
	}
	u.mirror, err = indexedlog.Open(vfs.NewMemory(), "/"+fleet.HQ, indexedlog.Options{Resources: host.resources})
	return u, err
}

// Close releases the site. RunUplink must have returned.
func (u *uplink) Close() {
	u.proxy.Close()
	_ = u.mirror.Close()
	_ = u.log.Close()
}

// SetLinkState cuts or heals the uplink.
func (u *uplink) SetLinkState(state linkproxy.State) error {
	u.updateProgress(func(progress *Progress) {
		*progress = Progress{Confirmed: progress.Confirmed}
		u.isCut = state == linkproxy.StateCut
	})
	return u.proxy.SetState(state)
}

// Proxy returns the link, for faults that leave Progress alone.
func (u *uplink) Proxy() *linkproxy.Link { return u.proxy }

// Progress returns what the site has observed so far.
func (u *uplink) Progress() Progress {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	progress := u.progress
	progress.UploadBytes = u.proxy.Status().UploadBytes
	progress.MirrorEnd = u.mirror.End()
	return progress
}

// WaitForConfirmation returns once headquarters has advertised that it has committed position.
func (u *uplink) WaitForConfirmation(ctx context.Context, position api.Position) error {
	return u.progressChanged.WaitUntil(ctx, func() bool { return u.Progress().Confirmed >= position })
}

// updateProgress calls update under mutex.
func (u *uplink) updateProgress(update func(*Progress)) {
	u.mutex.Lock()
	update(&u.progress)
	u.mutex.Unlock()
	u.progressChanged.Broadcast()
}

// needsLinkLocked reports whether a new link is of use. Unless it is nil, headquarters has asked to move replaced.
func (u *uplink) needsLinkLocked(replaced *link.Link) bool {
	return u.current == nil || u.current.IsRetired() || u.current.IsSuspect() || u.current == replaced
}

// RunUplink dials and serves the uplink until ctx ends.
func (u *uplink) RunUplink(ctx context.Context) {
	defer u.tasks.Wait()
	dialers := make([]*plan.Dialer, len(u.nodes))
	for index := range dialers {
		dialers[index] = plan.NewDialer(u.host.HQAddresses, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	}
	for ctx.Err() == nil {
		changed := u.linksChanged.Changed()
		var timeout <-chan time.Time
		if dueAt := u.stepDialers(ctx, dialers); !dueAt.IsZero() {
			timeout = time.After(time.Until(dueAt))
		}
		select {
		case <-changed:
		case <-timeout:
		case <-ctx.Done():
		}
	}
}

// stepDialers starts the attempts that are due, and returns the time of the next one, or zero.
func (u *uplink) stepDialers(ctx context.Context, dialers []*plan.Dialer) (dueAt time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for index, dialer := range dialers {
		address, nextAt := dialer.Step(time.Now(), u.needsLinkLocked(nil))
		// An attempt on a cut link fails at once, so omitting it changes nothing.
		if address != "" && !u.isCut {
			u.tasks.Go(func() { u.dialLink(ctx, u.nodes[index], address, "", nil) })
		}
		if dueAt.IsZero() || nextAt.Before(dueAt) {
			dueAt = nextAt
		}
	}
	return dueAt
}

// dialLink runs a link from node to address if it is still needed after its handshake. The parameters remoteNode and replaced are set for a move.
func (u *uplink) dialLink(ctx context.Context, node *transport.Endpoint, address, remoteNode string, replaced *link.Link) {
	if !u.host.dialSlots.TryAcquire(1) {
		return
	}
	attempt, err := link.Dial(ctx, node, address, transport.Identity{Realm: fleet.HQ, Node: remoteNode}, format.Newest)
	u.host.dialSlots.Release(1)
	if err != nil {
		return
	}
	handler := u.adoptAttempt(attempt, replaced)
	if handler == nil {
		attempt.Close()
		return
	}
	handler.node = node
	u.addresses.RecordLink(handler.carried.Remote.Node, address)
	u.linksChanged.Broadcast()
	handler.runLink(ctx)
}

func (u *uplink) adoptAttempt(attempt *link.Attempt, replaced *link.Link) *linkHandler {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.needsLinkLocked(replaced) {
		return nil
	}
	handler := &linkHandler{uplink: u, previous: u.current, opened: make(chan struct{})}
	serial := uint64(time.Now().UnixMicro())
	if u.current != nil {
		serial = max(serial, u.current.ID.Serial+1)
	}
	u.current = attempt.Establish(&plan.Uplink{Realm: fleet.HQ}, serial)
	handler.carried = u.current
	return handler
}
