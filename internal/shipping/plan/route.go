package plan

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// maxForwardPath bounds the realms that an append passes before its owner.
const maxForwardPath = 4

// ForwardRequest is an append on its way to its owner.
type ForwardRequest struct {
	// Path lists the realms that the append passed before the sender's, starting
	// with the client's. The recipient adds the sender's proven realm, and the owner
	// authorizes every entry, so a false entry can only take permissions away.
	Path []string
	// Link, between the nodes of one realm, is the recipient's link to send the append over, or zero if the recipient chooses.
	Link    LinkID
	Appends []api.StreamAppend
}

// Owner returns the realm of the streams of a valid request.
func (f *ForwardRequest) Owner() string {
	owner, _ := api.SplitStream(f.Appends[0].Stream)
	return owner
}

// Validate refuses what no client may append.
func (f *ForwardRequest) Validate() error {
	if err := api.ValidateAppend(f.Appends); err != nil {
		return err
	}
	for _, part := range f.Appends {
		if _, name := api.SplitStream(part.Stream); strings.HasPrefix(name, "$") {
			return api.Errorf(api.CodeInvalidArgument, "stream %q is reserved: its name starts with $", part.Stream)
		}
	}
	if len(f.Path) >= maxForwardPath {
		return api.Errorf(api.CodeOwnerUnreachable, "realm %q is more than %d links away", f.Owner(), maxForwardPath)
	}
	for _, realm := range f.Path {
		if err := api.ValidateRealm(realm); err != nil {
			return err
		}
	}
	return nil
}

// ChooseRoutes returns the links to try for request, in order: one to the
// owner, then one to each uplink that the request has not passed. Uplinks are
// default routes, so a site needs no list of the fleet. The result complete is
// false if such an uplink is down.
func (v *View) ChooseRoutes(policy *Policy, request *ForwardRequest) (routes []CarriedLink, complete bool) {
	owner := request.Owner()
	if link, found := v.FindForwardLink(owner); found {
		routes = append(routes, link)
	}
	complete = true
	for _, uplink := range policy.Uplinks {
		if uplink.Realm == owner || slices.Contains(request.Path, uplink.Realm) {
			continue
		}
		if link, found := v.FindForwardLink(uplink.Realm); found {
			routes = append(routes, link)
		} else {
			complete = false
		}
	}
	slices.SortStableFunc(routes, func(a, b CarriedLink) int { return compareBools(a.Suspect, b.Suspect) })
	return routes, complete
}

// FindRelayPeer returns the peer that should route an append for which this node has routes, or "" if this node should.
func (v *View) FindRelayPeer(routes []CarriedLink) string {
	if len(routes) == 0 {
		return v.FindBetterConnectedPeer()
	}
	carrier := v.FindReport(routes[0].Node)
	if !carrier.lacksReportOf(v.Local.Node) {
		return ""
	}
	for _, peer := range v.Reports {
		if peer.HasQuorum && !peer.lacksReportOf(v.Local.Node) && !peer.lacksReportOf(carrier.Node) && !carrier.lacksReportOf(peer.Node) {
			return peer.Node
		}
	}
	return ""
}

func (r *Report) lacksReportOf(node string) bool { return slices.Contains(r.Unreachable, node) }

// FindBetterConnectedPeer returns the peer that hears from the most members that this node does not, and so may know further links. It returns "" if none does.
func (v *View) FindBetterConnectedPeer() (peer string) {
	highestCount := 0
	for _, report := range v.Reports {
		count := 0
		for _, member := range v.Local.Unreachable {
			if report.HasQuorum && !slices.Contains(report.Unreachable, member) {
				count++
			}
		}
		if count > highestCount {
			peer, highestCount = report.Node, count
		}
	}
	return peer
}

// FindForwardLink returns the preferred link over which realm accepts appends.
func (v *View) FindForwardLink(realm string) (best CarriedLink, found bool) {
	for link := range v.LinksTo(realm) {
		if link.isVerified() && !link.Degraded && (!found || cmp.Or(compareBools(best.Suspect, link.Suspect), compareLinks(link, best)) > 0) {
			best, found = link, true
		}
	}
	return best, found
}

// CanForwardThrough reports whether node has a majority, hears this node and, unless id is zero, still carries the link id to a node that has one.
func (v *View) CanForwardThrough(node string, id LinkID) bool {
	report := v.FindReport(node)
	return report != nil && report.HasQuorum && !report.lacksReportOf(v.Local.Node) &&
		(id == LinkID{} || slices.ContainsFunc(report.ListLinks(id.Realm), func(link *LinkReport) bool { return link.LinkID == id && !link.Degraded }))
}

// IsLinkReplaced reports whether the realm that dialed the link id has a later one that works.
func (v *View) IsLinkReplaced(id LinkID) bool {
	for link := range v.LinksTo(id.Realm) {
		if link.Dialed == id.Dialed && link.Serial > id.Serial && link.isVerified() && link.isWorking() {
			return true
		}
	}
	return false
}

// Refusals picks the answer for an append that no route has delivered.
type Refusals struct {
	best *api.Error
	rank int
}

// routeRefusals are the codes after which another route may succeed, least informative first.
var routeRefusals = []api.Code{api.CodeUnknownRealm, api.CodePermissionDenied, api.CodeOwnerUnreachable}

// Add records the error of one route, and reports whether to try the next.
func (r *Refusals) Add(err *api.Error) bool {
	rank := slices.Index(routeRefusals, err.Code)
	if rank < 0 || r.best == nil || rank > r.rank {
		r.best, r.rank = err, rank
	}
	return rank >= 0
}

// Err returns the most informative of the errors added, of which there must be at least one.
func (r *Refusals) Err() *api.Error { return r.best }
