package shipping

import (
	"fmt"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store"
)

// statusTable has the figures behind Mirrors and Links that the store does not keep.
type statusTable struct {
	mutex sync.Mutex
	// origins has contacts over any route, and links those over a link of this realm.
	origins, links plan.Contacts
	meters         map[string]*realmMeters
	// recorded has, by remote realm, what the links of this node have told it. Each item has a new revision.
	recorded map[string]recordedContacts
	revision uint64
	// hasNewPositions is true if an item of recorded has changed in more than its times since takeNewPositions.
	hasNewPositions bool
}

type recordedContacts struct {
	plan.ContactLists
	revision uint64
}

type realmMeters struct{ mirrored, confirmed, backlog plan.RateMeter }

func newStatusTable() *statusTable {
	return &statusTable{origins: plan.Contacts{}, links: plan.Contacts{}, meters: map[string]*realmMeters{}, recorded: map[string]recordedContacts{}}
}

func (t *statusTable) mergeContacts(now time.Time, contacts plan.ContactLists) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, contact := range contacts.Origins {
		t.origins.Merge(now, contact)
	}
	for _, contact := range contacts.Links {
		t.links.Merge(now, contact)
	}
}

// recordContacts takes what a link of this node to remote has told it.
func (t *statusTable) recordContacts(now time.Time, remote string, contacts plan.ContactLists) {
	t.mergeContacts(now, contacts)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.recorded[remote]
	t.hasNewPositions = t.hasNewPositions || !haveEqualPositions(previous.Origins, contacts.Origins) || !haveEqualPositions(previous.Links, contacts.Links)
	t.revision++
	t.recorded[remote] = recordedContacts{ContactLists: contacts, revision: t.revision}
}

func (t *statusTable) takeNewPositions() (found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found = t.hasNewPositions
	t.hasNewPositions = false
	return found
}

// listContactsAfter returns the arguments of recordContacts since an earlier call returned revision.
func (t *statusTable) listContactsAfter(revision uint64) (contacts plan.ContactLists, nextRevision uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, recorded := range t.recorded {
		if recorded.revision > revision {
			contacts.Origins = append(contacts.Origins, recorded.Origins...)
			contacts.Links = append(contacts.Links, recorded.Links...)
		}
	}
	return contacts, t.revision
}

// readMeters requires mutex.
func (t *statusTable) readMeters(realm string) *realmMeters {
	if t.meters[realm] == nil {
		t.meters[realm] = &realmMeters{}
	}
	return t.meters[realm]
}

func (t *statusTable) listContacts() plan.ContactLists {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return plan.ContactLists{Origins: t.origins.List(), Links: t.links.List()}
}

func (t *statusTable) findOriginContact(realm string) (plan.Contact, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	contact, found := t.origins[realm]
	return contact, found
}

// recordContact notes what the other end of carried last advertised.
func (s *Shipper) recordContact(carried *link.Link) {
	advertisement := carried.Advertisement()
	if advertisement == nil || !s.describeLink(carried).IsVerified(s.store) {
		return
	}
	now, remote := s.readRealmClock(), carried.ID.Realm
	if s.policy.FindUplink(remote) != nil {
		s.store.ObserveArchivedMark(advertisement.Archived)
	}
	origins := []plan.Contact{{Realm: remote, Time: now.Add(-carried.IdleTime())}}
	for _, offer := range advertisement.Offers {
		if offer.Origin == remote && !s.policy.IsOwnStandby(remote) {
			origins[0].End = offer.End
		}
	}
	for _, relayed := range advertisement.Contacts {
		if relayed.Realm != remote && s.policy.MayShip(remote, relayed.Realm) {
			// The time is on the relay's clock, which may be ahead.
			relayed.Time = now.Add(min(0, relayed.Time.Sub(now)))
			origins = append(origins, relayed)
		}
	}
	links := []plan.Contact{{Realm: remote, Time: origins[0].Time, Confirmed: advertisement.Confirmed}}
	s.status.recordContacts(now, remote, plan.ContactLists{Origins: origins, Links: links})
}

func (s *Shipper) sampleStatus(now time.Time) {
	for _, carried := range s.links.list() {
		s.recordContact(carried)
	}
	state := s.store.View()
	s.status.mutex.Lock()
	defer s.status.mutex.Unlock()
	for _, mirror := range s.view.Load().Local.Mirrors {
		meters, position := s.status.readMeters(mirror.Origin), mirror.Verified
		if mirror.IsOutside {
			origin, _ := state.Origin(mirror.Origin)
			position = origin.Watermark.Position
		}
		// A figure that is not yet known must not count as 0.
		if position > 0 {
			meters.mirrored.Record(now, float64(position))
		}
		if contact, found := s.status.links[mirror.Origin]; found {
			meters.confirmed.Record(now, float64(contact.Confirmed))
			meters.backlog.Record(now, float64(state.Position())-float64(contact.Confirmed))
		}
	}
}

// DeclareOrigin lists origin among the mirrors of this node before it has connected.
func (s *Shipper) DeclareOrigin(origin string) {
	s.mirrors.AddOrigin(origin)
}

// ListMirrors returns the status of the mirrors that request selects, sorted by realm.
func (s *Shipper) ListMirrors(request api.StatusRequest) (statuses []api.MirrorStatus, hasMore bool) {
	// The coordinator adds a committed origin only in its next step, which a read barrier does not wait for.
	s.mirrors.AddCommittedOrigins()
	for _, mirror := range s.mirrors.List() {
		if !request.SelectsRealm(mirror.Origin) || s.policy.IsOwnStandby(mirror.Origin) {
			continue
		}
		if hasMore = request.Limit > 0 && len(statuses) == request.Limit; hasMore {
			break
		}
		status, _ := s.Mirror(mirror.Origin)
		statuses = append(statuses, status)
	}
	s.health.setHealth(statuses, request.Health)
	return statuses, hasMore
}

// Mirror returns the status of the mirror of realm, and false if there is none.
func (s *Shipper) Mirror(realm string) (api.MirrorStatus, bool) {
	origin, found := s.store.Origin(realm)
	mirror := s.mirrors.FindMirror(realm)
	if !found && (mirror == nil || s.policy.IsOwnStandby(realm)) {
		return api.MirrorStatus{}, false
	}
	// If the mirror passes the priority events between the two reads, Position shows that.
	priorityEnd := s.store.View().FindPriorityEnd(realm)
	status := api.MirrorStatus{Realm: realm, PriorityPosition: priorityEnd, Position: s.readPosition(origin), Fork: origin.Fork, Retired: s.store.View().IsRetired(realm)}
	if nodes := origin.Placement.Target().Nodes; len(nodes) > 0 {
		status.Primary = nodes[0]
	}
	if duplicate, found := s.view.Load().FindDuplicate(realm); found && status.Fork == "" {
		status.Fork = fmt.Sprintf("node %s of a second realm with this name (history %s) is ignored while the mirror continues; stop one of the two realms", duplicate.RemoteNode, duplicate.History)
	}
	if fenced, found := s.view.Load().FindFenced(realm); found && status.Fork == "" {
		status.Fork = fmt.Sprintf("node %s runs a history that the fence of a restore has ended, so its events are refused; stop that realm, "+
			"or keep its events: stop its writers, back it up, restore that file and resolve the fork", fenced.RemoteNode)
	}
	if mirror != nil {
		status.UnindexedEvents = mirror.CountUnindexed(s.view.Load(), status.Position)
		status.Filtered = s.isMirrorFiltered(status)
	}
	s.status.mutex.Lock()
	defer s.status.mutex.Unlock()
	contact, found := s.status.origins[realm]
	if found {
		status.LastContact = &contact.Time
	}
	meters := s.status.readMeters(realm)
	status.SourcePosition = max(contact.End, origin.Watermark.Position, status.Position)
	status.EventsPerSecond = max(0, meters.mirrored.Rate())
	return status, true
}

// readPosition returns how much of origin this node can read. Outside the copyset, the report shows that without the mirror.
func (s *Shipper) readPosition(origin store.Origin) api.Position {
	report := s.view.Load().Local.FindMirror(origin.Realm)
	if report != nil && report.IsOutside && report.Generation == origin.Generation && report.Epoch == origin.Placement.Epoch {
		return origin.Watermark.Position
	}
	return s.store.ReadablePosition(origin.Realm)
}

// Links returns the status of each uplink and of each realm that dials this one, sorted by realm.
func (s *Shipper) Links() []api.LinkStatus {
	connected, mirrors, end := s.view.Load().MapConnectedLinks(), s.mirrors.List(), s.store.OwnLog().End()
	rejectingRealms := s.view.Load().MapRejectingRealms()
	statuses := make([]api.LinkStatus, 0, len(mirrors))
	s.status.mutex.Lock()
	defer s.status.mutex.Unlock()
	for _, mirror := range mirrors {
		realm := mirror.Origin
		contact, found := s.status.links[realm]
		if !found && s.policy.FindUplink(realm) == nil && (!s.config.AcceptsLinks || s.policy.IsRelayed(realm)) {
			continue
		}
		meters := s.status.readMeters(realm)
		status := api.LinkStatus{
			Realm: realm, ConfirmedPosition: contact.Confirmed, RejectsHistory: rejectingRealms[realm],
			Backlog: uint64(end - min(end, contact.Confirmed)), EventsPerSecond: max(0, meters.confirmed.Rate()),
		}
		if found {
			status.LastContact = &contact.Time
		}
		if carried, isConnected := connected[realm]; found && isConnected {
			status.Connected, status.Node, status.RemoteNode = true, carried.Node, carried.RemoteNode
			status.FormatVersion = int(carried.Format)
		}
		if drainRate := -meters.backlog.Rate(); status.Backlog == 0 {
			status.DrainSeconds = new(0.0)
		} else if status.Connected && drainRate > 0 {
			status.DrainSeconds = new(float64(status.Backlog) / drainRate)
		}
		if status.Connected || !s.store.View().IsRetired(realm) {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// CountLinkEvents is that of mirroring.Set.
func (s *Shipper) CountLinkEvents() uint64 { return s.mirrors.CountLinkEvents() }

// SetReachability fills in the Reachable and Serving fields of members.
func (s *Shipper) SetReachability(members []api.Member) {
	view := s.view.Load()
	for index := range members {
		report := view.FindReport(members[index].Name)
		members[index].Reachable = report != nil
		members[index].Serving = report != nil && report.HasQuorum
	}
}

// Placement returns the status of the placed mirrors, or nil if there is none.
func (s *Shipper) Placement() *api.PlacementStatus {
	return replica.DescribePlacement(s.view.Load(), s.store.View(), s.store.Consensus().Status().Members)
}
