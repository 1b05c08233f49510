package system

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	pingBytes = 12
	tailDelay = 250 * time.Millisecond
)

// link is one end of the two connections between two realms.
type link struct {
	replica.Link
	owner       *shipper
	remote      *link
	connections [plan.ConnectionCount]*endpoint
	liveness    *plan.Liveness
	advertised  []byte
}

func (s *shipper) findLink(id plan.LinkID) *link {
	if index := slices.IndexFunc(s.links, func(l *link) bool { return l.LinkID == id }); index >= 0 {
		return s.links[index]
	}
	return nil
}

func (s *shipper) dialUplinks() {
	for index, dialer := range s.dialers {
		uplink := &s.realm.policy.Uplinks[index]
		if address, _ := dialer.Step(s.WallTime(), s.view.NeedsLink(uplink.Realm)); address != "" {
			s.schedule(4*s.uplinkNetwork.Latency, func() { s.finishDial(uplink, address) })
		}
	}
}

// finishDial opens a link to the node called address, if that node accepts it and a link is still needed.
func (s *shipper) finishDial(uplink *plan.Uplink, address string) {
	target := s.findRealm(uplink.Realm)
	acceptor := target.findServer(target.FindNode(address))
	if !s.canReach(acceptor) || !acceptor.shipper.view.AcceptsLinks() || !s.view.NeedsLink(uplink.Realm) ||
		slices.ContainsFunc(s.links, func(l *link) bool { return l.Realm == uplink.Realm && l.Dialed && !l.Suspect }) {
		return
	}
	serial := s.view.NextSerial(uplink.Realm, s.readRealmClock())
	version := min(s.View().FormatVersion(), acceptor.View().FormatVersion())
	dialed := &link{owner: s, Link: replica.Link{LinkID: plan.LinkID{Realm: uplink.Realm, Dialed: true, Serial: serial}, Format: version, RemoteNode: address}}
	dialed.remote = &link{
		owner: acceptor.shipper, remote: dialed,
		Link: replica.Link{LinkID: plan.LinkID{Realm: s.realm.name, Serial: serial}, Format: version, RemoteNode: s.node.Name, Mirrors: uplink.Mirrors},
	}
	for index := range dialed.connections {
		dialed.connections[index] = s.openConnection(acceptor)
		dialed.remote.connections[index] = dialed.connections[index].remote
	}
	dialed.connections[plan.ControlConnection].sendPacket(0, dialed.remote.open)
	dialed.open()
	s.counts["opened_links"]++
}

func (l *link) open() {
	l.HasConflict = func(origin string, generation uint64) bool {
		return slices.ContainsFunc(l.owner.mirrors, func(m *mirror) bool { return m.Origin == origin && m.HasConflict(l.LinkID, generation) })
	}
	l.liveness = plan.NewLiveness(l.owner.WallTime(), l.Dialed)
	l.owner.links = append(l.owner.links, l)
	l.owner.markOrigin(l.Realm)
	for _, connection := range l.connections {
		connection.addCloseHandler(l.close)
	}
	l.monitorConnections()
}

// close accepts a nil link.
func (l *link) close() {
	if l == nil {
		return
	}
	l.owner.links = slices.DeleteFunc(l.owner.links, func(other *link) bool { return other == l })
	for _, connection := range l.connections {
		connection.close()
	}
	l.owner.markOrigin(l.Realm)
}

func (l *link) monitorConnections() {
	s, control, bulk := l.owner, l.connections[plan.ControlConnection], l.connections[plan.BulkConnection]
	result := l.liveness.Step(s.WallTime(), [...]plan.Traffic{control.traffic, bulk.traffic}, 2*s.uplinkNetwork.Latency)
	if result.Failed || control.isClosed || bulk.isClosed {
		l.close()
		return
	}
	for index, connection := range l.connections {
		if result.Ping[index] {
			connection.sendPacket(pingBytes, func() { connection.remote.sendPacket(pingBytes, func() {}) })
		}
	}
	if l.Suspect != result.Suspect {
		l.Suspect = result.Suspect
		s.markOrigin(l.Realm)
	}
	l.sendAdvertisement()
	s.schedule(plan.LivenessInterval, l.monitorConnections)
}

func (l *link) sendAdvertisement() {
	advertisement := l.BuildAdvertisement(l.owner, &l.owner.realm.policy, l.owner.view)
	lineage := l.owner.realm.history.lineage
	advertisement.Incarnation = lineage[len(lineage)-1].ID
	if message := advertisement.Encode(l.Format); !bytes.Equal(message, l.advertised) {
		l.advertised = message
		l.connections[plan.ControlConnection].sendPacket(len(message), func() {
			l.remote.Received = &advertisement
			l.remote.owner.addOrigin(l.remote.Realm)
			l.remote.owner.markOrigin(l.remote.Realm)
		})
	}
}

func (l *link) startFetch(receiver *transfer.Receiver, onEnd func(error)) *fetch {
	return (&fetch{connection: l.connections[plan.BulkConnection], receiver: receiver, onEnd: onEnd, resolve: l.remote.resolveSource, tailDelay: tailDelay}).start()
}

// resolveSource returns what the other end may read of origin.
func (l *link) resolveSource(origin string) (source transfer.Source, err error) {
	s := l.owner
	source.Log, err = s.FindLog(origin)
	if err != nil {
		return source, err
	}
	var relayed *replica.Mirror
	if origin != s.realm.name {
		s.addOrigin(origin)
		relayed = s.findMirror(origin).Mirror
		source.Limit = func() (api.Position, <-chan struct{}) { return s.ReadablePosition(origin), nil }
		if s.findRealm(l.Realm).hasFilteredCopy(s.findRealm(origin)) {
			s.counts["exports/relayed_transfer"]++
		}
	}
	err = s.exporter.RestrictSource(&source, relayed, l.Realm, func(request api.StreamAppend) { s.schedule(0, func() { s.proposeRecords(request) }) })
	return source, err
}

// routeAppend proposes request or passes it toward its owner. It may never call done.
func (s *shipper) routeAppend(request plan.ForwardRequest, done api.AppendCallback) {
	if request.Owner() != s.realm.name {
		routes, _ := s.view.ChooseRoutes(&s.realm.policy, &request)
		s.tryRoutes(routes, request, done)
	} else if err := cmp.Or(machine.ValidateAppend(s.realm.name, request.Appends), s.reserve.CheckAdmission()); err != nil {
		done(nil, err)
	} else {
		s.proposeCommand(machine.EncodeAppend(request.Appends), done)
	}
}

func (s *shipper) tryRoutes(routes []plan.CarriedLink, request plan.ForwardRequest, done api.AppendCallback) {
	if len(routes) == 0 {
		done(nil, api.Errorf(api.CodeOwnerUnreachable, "realm %s has no route to realm %s", s.realm.name, request.Owner()))
		return
	}
	carrier := s.realm.findServer(s.realm.FindNode(routes[0].Node))
	if carrier != s.server && !s.canReach(carrier) || carrier.shipper.findLink(routes[0].LinkID) == nil {
		s.tryRoutes(routes[1:], request, done)
		return
	}
	carrier.shipper.findLink(routes[0].LinkID).forwardAppend(request, func(results []api.AppendResult, err error) {
		if err != nil && new(plan.Refusals).Add(api.AsError(err, api.CodeInternal)) {
			s.schedule(0, func() { s.tryRoutes(routes[1:], request, done) })
		} else {
			done(results, err)
		}
	})
}

func (l *link) forwardAppend(request plan.ForwardRequest, done api.AppendCallback) {
	const responseBytes = 100
	control := l.connections[plan.ControlConnection]
	control.sendPacket(len(request.Encode(l.Format)), func() {
		request.Path = append(slices.Clip(request.Path), l.remote.Realm)
		l.remote.owner.routeAppend(request, func(results []api.AppendResult, err error) {
			control.remote.sendPacket(responseBytes, func() { done(results, err) })
		})
	})
}
