package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

type interval struct{ start, end time.Duration }

// checkAvailability checks the periods of the load that have neither an acknowledgement nor a lost majority.
func (c *originCheck) checkAvailability() {
	if len(c.acknowledgementTimes) == 0 {
		c.addViolation(PromiseAvailability, "%s acknowledged no append", c.origin)
	}
	covered := []interval{{c.manifest.LoadEnd, c.manifest.LoadEnd}}
	for _, returnTime := range c.acknowledgementTimes {
		covered = append(covered, interval{returnTime, returnTime})
	}
	for _, fault := range c.manifest.Faults {
		if fault.RealmWithoutMajority == c.origin {
			covered = append(covered, interval{fault.Start, fault.End})
		}
	}
	slices.SortFunc(covered, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	var coveredUntil, longestGap time.Duration
	for _, next := range covered {
		gapEnd := min(next.start, c.manifest.LoadEnd)
		gap := gapEnd - coveredUntil - c.manifest.HostStalls.SumBetween(coveredUntil, gapEnd)
		if gap > c.limits.MaxUnavailability {
			c.addViolation(PromiseAvailability, "%s had a majority but acknowledged no append for %v from %v", c.origin, gap, c.manifest.Start.Add(coveredUntil))
		}
		coveredUntil, longestGap = max(coveredUntil, next.end), max(longestGap, gap)
	}
	c.addUnavailability(longestGap)
}

// checkRefusalDelay checks an append whose route has been down for long enough to be detected.
// It skips one near a fault that may delay the answer: that of the receiving node, or of a relay or its links.
func (c *originCheck) checkRefusalDelay(operation *Operation) {
	start, end := operation.Call-c.limits.MaxLinkDetection, operation.Call+c.limits.MaxRefusalDelay
	if c.topology.hasRoute(operation.Realm, c.origin, start, end) {
		return
	}
	node, relays := c.findReceivingNode(operation), c.topology.listReachableRelays(operation.Realm, start, end)
	mayDelay := func(fault Fault) bool {
		affectsRelay := func(relay string) bool {
			return fault.mayFailNode(relay, "") || slices.Contains(fault.ImpairedLink[:], relay)
		}
		return fault.overlaps(start, end) && (fault.mayFailNode(operation.Realm, node) || slices.ContainsFunc(relays, affectsRelay))
	}
	if slices.ContainsFunc(c.manifest.Faults, mayDelay) {
		return
	}
	if operation.Error != nil {
		c.addCount("unroutable_append/"+string(operation.Error.Code), 1)
	}
	if operation.Return-c.manifest.HostStalls.SumBetween(operation.Call, operation.Return) > end {
		c.rejectOperation(PromisePromptRefusal, operation, "no answer within %v although %s had been unreachable for %v", c.limits.MaxRefusalDelay, c.origin, c.limits.MaxLinkDetection)
	}
}

// findReceivingNode returns the only node that operation, an append, was sent to, or "" if the client may have used others.
func (h *historyCheck) findReceivingNode(operation *Operation) string {
	_, node, _ := strings.Cut(operation.Client, " ")
	hasNode := func(realm Realm) bool { return slices.Contains(realm.Nodes, node) }
	if operation.Append.HasRetries || operation.IsKurrentDB || !slices.ContainsFunc(h.manifest.Realms, hasNode) {
		return ""
	}
	return node
}

// mayLackDeletedEvents reports whether operation's realm reads deleted events through an uplink that a fault may have interrupted.
// A realm that dials no link has the archive. A manifest without links records no faults either.
func (h *historyCheck) mayLackDeletedEvents(operation *Operation) bool {
	isUplink := func(link Link) bool { return link[0] == operation.Realm }
	isRecent := func(fault Fault) bool {
		return fault.Start <= operation.Return && operation.Call <= fault.End+h.limits.MaxUnavailability
	}
	return h.manifest.HasRetention &&
		(len(h.manifest.Links) == 0 || slices.ContainsFunc(h.manifest.Links, isUplink) && slices.ContainsFunc(h.manifest.Faults, isRecent))
}

// topology has the links between realms and the periods in which they were blocked.
type topology struct {
	linksByRealm   map[string][]Link
	blockedPeriods map[Link][]interval
}

func newTopology(manifest Manifest) topology {
	t := topology{linksByRealm: map[string][]Link{}, blockedPeriods: map[Link][]interval{}}
	for _, link := range manifest.Links {
		for _, realm := range link {
			t.linksByRealm[realm] = append(t.linksByRealm[realm], link)
		}
	}
	for _, fault := range manifest.Faults {
		t.blockedPeriods[fault.BlockedLink] = append(t.blockedPeriods[fault.BlockedLink], interval{fault.Start, fault.End})
	}
	return t
}

// hasRoute is false if every path from source to target has a link that was blocked from start to end.
func (t topology) hasRoute(source, target string, start, end time.Duration) bool {
	return len(t.linksByRealm) == 0 || t.findReachableRealms(source, target, start, end)[target]
}

// listReachableRelays returns the other realms with several links to which source has a route.
func (t topology) listReachableRelays(source string, start, end time.Duration) (relays []string) {
	for realm := range t.findReachableRealms(source, "", start, end) {
		if realm != source && len(t.linksByRealm[realm]) > 1 {
			relays = append(relays, realm)
		}
	}
	return relays
}

// findReachableRealms follows the links that were not blocked from start to end. It stops once it has reached target.
func (t topology) findReachableRealms(source, target string, start, end time.Duration) map[string]bool {
	coversCall := func(period interval) bool { return period.start <= start && end <= period.end }
	isReached := map[string]bool{source: true}
	for queue := []string{source}; len(queue) > 0 && !isReached[target]; queue = queue[1:] {
		for _, link := range t.linksByRealm[queue[0]] {
			for _, realm := range link {
				if !isReached[realm] && !slices.ContainsFunc(t.blockedPeriods[link], coversCall) {
					isReached[realm], queue = true, append(queue, realm)
				}
			}
		}
	}
	return isReached
}
