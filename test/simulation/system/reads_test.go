package system

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

// mergedEvent identifies the event at one cursor of a merged order.
type mergedEvent struct {
	origin   string
	position api.Position
}

// findVisibleEnd returns how much of origin any node of r has applied.
func (r *realm) findVisibleEnd(origin *realm) api.Position {
	if origin == r {
		return r.history.timedEnd
	}
	return r.watermarks[origin.name]
}

// startRead makes a random read. Unless it is stale, it must include everything that was visible in the realm at the call.
func (s *server) startRead(origin *realm) {
	isStale, minEnds := s.DrawBool(0.3), map[*realm]api.Position{}
	for _, other := range s.realms {
		if !isStale {
			minEnds[other] = s.realm.findVisibleEnd(other)
		}
	}
	s.schedule(s.realm.Network.DrawDelay(), func() {
		s.admitRead(isStale, func(view *machine.View) {
			read := simulation.DrawItem(s.Scheduler, readCheck.readStream, readCheck.readStream, readCheck.replayOrigin, readCheck.replayMerged)
			err := s.reserve.ReadWithFallback(view, func(view *machine.View) error {
				return read(readCheck{server: s, view: view, isStale: isStale, minEnds: minEnds}, origin)
			})
			if err == nil {
				s.counts[fmt.Sprintf("read/stale=%t/remote=%t", isStale, origin != s.realm)]++
			} else if !isCausedByFault(err) && !s.isMirrorDeleted(err) && (api.CodeOf(err) != api.CodeUnknownRealm || minEnds[origin] > 0) {
				s.Failf("read error: node %s cannot read realm %s: %w", s.node.Name, origin.name, err)
			}
		})
	})
}

func isCausedByFault(err error) bool {
	return machine.IsBlocked(err) || errors.Is(err, syscall.EIO) || errors.Is(err, simulation.ErrPowerLoss)
}

// readCheck compares reads of view with the histories. Its methods return the error of the read.
type readCheck struct {
	*server
	view    *machine.View
	isStale bool
	// minEnds has the position of each origin that view must include.
	minEnds map[*realm]api.Position
	// filter applies to the merged order.
	filter api.Filter
}

// checkEvent also verifies that stored does not exceed the committed watermark.
func (c readCheck) checkEvent(origin *realm, stored api.Event) {
	if c.realm.hasFilteredCopy(origin) {
		stored = c.checkExportedEvent(origin, stored)
	}
	origin.history.checkEvent(c.node.Name, stored)
	if expected := origin.history.lineage.HistoryID(); stored.History != expected {
		c.Failf("one order: node %s shows position %d of realm %s in history %s, expected %s", c.node.Name, stored.Position, origin.name, stored.History, expected)
	}
	if end := c.realm.findVisibleEnd(origin); stored.Position > end {
		c.Failf("remote prefix: node %s shows position %d of realm %s, of which %d is committed", c.node.Name, stored.Position, origin.name, end)
	}
}

func (c readCheck) readStream(origin *realm) error {
	h := origin.history
	request := api.ReadStreamRequest{Stream: h.drawStream(), Limit: 1 + c.Random.IntN(20), Stale: c.isStale}
	if end := c.realm.findVisibleEnd(origin); end > 0 && c.DrawBool(0.7) {
		request.Stream = h.eventAt(simulation.DrawItem(c.Scheduler, end, 1+api.Position(c.Random.IntN(int(end))))).Stream
	}
	positions := h.streams[request.Stream]
	request.From = new(api.Version(c.Random.IntN(len(positions) + 1)))
	page, err := c.view.ReadStream(request)
	if c.isRefusedByExports(origin, request.Stream, err) {
		return nil
	}
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		return err
	}
	visibleCount := int(page.LastVersion) + 1
	if visibleCount > len(positions) || len(page.Events) != min(request.Limit, max(0, visibleCount-int(request.ResolveFrom()))) {
		c.Failf("gapless: node %s answers %+v with %d events and the last version %d", c.node.Name, request, len(page.Events), page.LastVersion)
	} else if visibleCount < len(positions) && positions[visibleCount] <= c.minEnds[origin] {
		c.Failf("linearizable read: node %s ends %s at version %d, although the next was visible before the call", c.node.Name, request.Stream, page.LastVersion)
	}
	for index, stored := range page.Events {
		c.checkEvent(origin, stored)
		if stored.Stream != request.Stream || stored.Version != request.ResolveFrom()+api.Version(index) {
			c.Failf("gapless: node %s answers %+v with %s at index %d", c.node.Name, request, formatEvent(stored), index)
		}
	}
	return nil
}

func (c readCheck) replayOrigin(origin *realm) error {
	if c.realm.hasFilteredCopy(origin) {
		return c.replayFiltered(origin)
	}
	h := origin.history
	filter := simulation.DrawItem(c.Scheduler, api.Filter{}, api.Filter{Types: []string{"Alarm"}}, api.Filter{StreamPrefix: origin.name + "/sensor-1"})
	after := c.drawCursor(api.Cursor(c.realm.findVisibleEnd(origin)))
	request := api.ReadEventsRequest{Realm: origin.name, After: after, Limit: 30, Filter: filter, Stale: c.isStale}
	if !c.isStale && origin == c.realm && api.Position(after) > c.minEnds[origin] {
		// No reader had this cursor at the time of the call, so it is a future position.
		request.History = api.CurrentHistory
	}
	page, err := c.view.ReadEvents(request)
	if err != nil {
		return err
	}
	if page.End && api.Position(page.Cursor) < c.minEnds[origin] {
		c.Failf("linearizable read: node %s ends realm %s at position %d, although %d was visible before the call", c.node.Name, origin.name, page.Cursor, c.minEnds[origin])
	}
	if page.End && page.Cursor > after && !h.eventAt(api.Position(page.Cursor)).EndsAppend {
		c.Failf("atomicity: node %s ends realm %s at position %d, within an append", c.node.Name, origin.name, page.Cursor)
	}
	expected := slices.DeleteFunc(slices.Clone(h.events[after:page.Cursor]), func(stored api.Event) bool {
		return !strings.HasPrefix(stored.Stream, filter.StreamPrefix) || filter.Types != nil && stored.Type != filter.Types[0]
	})
	if !slices.EqualFunc(page.Events, expected, func(actual, expected api.Event) bool { return actual.Position == expected.Position }) {
		c.Failf("gapless: node %s replays %d events of realm %s after %d with %+v, expected %d", c.node.Name, len(page.Events), origin.name, after, filter, len(expected))
	}
	for _, stored := range page.Events {
		c.checkEvent(origin, stored)
	}
	return nil
}

// drawCursor prefers the cursors close to end.
func (f *fleet) drawCursor(end api.Cursor) api.Cursor {
	return end - api.Cursor(f.Random.Uint64N(uint64(min(end, simulation.DrawItem(f.Scheduler, 20, end)))+1))
}

func (c readCheck) replayMerged(*realm) error {
	page, err := c.readMergedPage(c.drawCursor(c.view.Cursor()), 30, map[string]api.Position{})
	if err != nil {
		return err
	}
	return cmp.Or(c.checkPlan(page), c.checkTypeFilter(page))
}

// checkTypeFilter verifies that a filter by type selects exactly the matches among the events of unfiltered.
func (c readCheck) checkTypeFilter(unfiltered api.EventPage) error {
	if len(unfiltered.Events) == 0 {
		return nil
	}
	request := api.ReadEventsRequest{After: unfiltered.Events[0].Cursor - 1, Limit: len(unfiltered.Events), Stale: c.isStale, Filter: c.filter}
	request.Filter.Types = []string{"Alarm"}
	page, err := c.view.ReadEvents(request)
	if err != nil {
		return err
	}
	expected := slices.DeleteFunc(slices.Clone(unfiltered.Events), func(stored api.Event) bool { return stored.Type != "Alarm" || stored.Cursor > page.Cursor })
	actual := slices.DeleteFunc(page.Events, func(stored api.Event) bool { return stored.Cursor > unfiltered.Cursor })
	if !slices.EqualFunc(actual, expected, func(a, b api.Event) bool { return a.Cursor == b.Cursor && a.ID == b.ID }) {
		c.Failf("merged order: node %s answers %+v with other events than the %d matches of the unfiltered page", c.node.Name, request, len(expected))
	}
	return nil
}

// readMergedPage verifies that each cursor has one event on all nodes, and that
// each origin continues from its entry in ends, which it updates.
func (c readCheck) readMergedPage(after api.Cursor, limit int, ends map[string]api.Position) (api.EventPage, error) {
	page, err := c.view.ReadEvents(api.ReadEventsRequest{After: after, Limit: limit, Stale: c.isStale, Filter: c.filter})
	for _, stored := range page.Events {
		origin, _ := api.SplitStream(stored.Stream)
		c.checkEvent(c.findRealm(origin), stored)
		cursor, actual := after+1, mergedEvent{origin, stored.Position}
		if c.realm.hasFilteredCopy(c.realms[0]) {
			cursor = max(cursor, stored.Cursor)
		}
		previous, hasPrevious := ends[origin]
		after, hasPrevious = cursor, hasPrevious && !c.realm.hasFilteredCopy(c.findRealm(origin))
		if known := cmp.Or(c.realm.mergedOrder[cursor], actual); known != actual || stored.Cursor != cursor || hasPrevious && stored.Position != previous+1 {
			c.Failf("merged order: node %s has %v at cursor %d, after position %d; expected %v at cursor %d", c.node.Name, actual, stored.Cursor, previous, known, cursor)
		}
		c.realm.mergedOrder[cursor], ends[origin] = actual, stored.Position
	}
	return page, err
}

// replaysEverything reports whether the merged order of s has all of minEnds.
func (s *server) replaysEverything(minEnds map[string]api.Position) bool {
	ends := map[string]api.Position{}
	for _, origin := range s.realms {
		ends[origin.name] = 0
		if s.ReadablePosition(origin.name) < minEnds[origin.name] {
			return false
		}
	}
	check := readCheck{server: s, view: s.View(), isStale: true, filter: s.selectWholeOrigins()}
	for page := (api.EventPage{}); !page.End; {
		var err error
		page, err = check.readMergedPage(page.Cursor, api.MaxPageEvents, ends)
		if err != nil {
			s.logger.Info("the final replay failed", "node", s.node.Name, "error", err)
			return false
		}
	}
	return !slices.ContainsFunc(s.realms, func(origin *realm) bool {
		return ends[origin.name] < minEnds[origin.name] && !s.realm.hasFilteredCopy(origin)
	})
}

// observeWatermarks verifies the watermarks that view is the first to show.
func (r *realm) observeWatermarks(view *machine.View) {
	f := r.fleet
	for _, origin := range view.Origins() {
		position, h := origin.Watermark.Position, f.findRealm(origin.Realm).history
		if position <= r.watermarks[origin.Realm] || len(h.lineage) > 1 { // The readers of runRestores check the mirrors of a restored realm.
			continue
		}
		r.watermarks[origin.Realm] = position
		if position > h.end() || !h.eventAt(position).EndsAppend && !r.hasFilteredCopy(f.findRealm(origin.Realm)) {
			f.Failf("atomicity: the watermark %d of realm %s in realm %s does not end an append", position, origin.Realm, r.name)
		}
		if !origin.Placement.IsPlaced() && (f.DrawBool(0.03) || !r.isReportedByMajority(origin)) {
			r.checkWatermarkDurability(origin)
		}
	}
}

func (r *realm) isReportedByMajority(origin machine.Origin) bool {
	holderCount := 0
	for _, s := range r.servers {
		if report := s.shipper.view.Local.FindMirror(origin.Realm); !s.isStorageNode() && report != nil && report.Durable.Position >= origin.Watermark.Position {
			holderCount++
		}
	}
	return holderCount > r.countVoters()/2
}

// checkWatermarkDurability opens the mirrors as a power loss would leave them. A
// node that has ever lost data counts as a holder: it may have lost them after its report.
func (r *realm) checkWatermarkDurability(origin machine.Origin) {
	holderCount := 0
	for _, node := range r.Nodes[:r.countVoters()] {
		if node.DataLossCount > 0 {
			holderCount++
		} else if log, err := openMirrorAfterPowerLoss(node, origin.LogName()); err == nil && log.Contains(origin.Watermark) {
			holderCount++
		}
	}
	r.fleet.counts["verified_watermarks"]++
	if holderCount <= r.countVoters()/2 {
		r.fleet.Failf("watermark durability: %d of the %d nodes of realm %s hold the watermark %v of realm %s", holderCount, r.countVoters(), r.name, origin.Watermark, origin.Realm)
	}
}
