package machine_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

var (
	prioritySeedCount = flag.Uint64("priority.count", 9, "count of seeds of the priority simulation")
	priorityStreams   = []string{"site/alarm/a", "site/alarm/b", "site/door/a", "site/sensor-1", "site/build/other/a"}
	priorityRuleSet   = []priority.Rules{newPriorityRules("alarm/"), newPriorityRules("alarm/", "door/"), newPriorityRules("door/", "alarm/b"), newPriorityRules("")}
)

func newPriorityRules(names ...string) priority.Rules {
	rules := priority.Rules{{Realms: []string{"*"}}}
	for _, name := range names {
		rules[0].Prefixes = append(rules[0].Prefixes, "{realm}/"+name)
	}
	return rules
}

// priorityFleet is a site and headquarters with the production code of a priority transfer, whose steps a test orders.
type priorityFleet struct {
	t        *testing.T
	hq, site *machinetest.Node
	// key is that of the chain that is transferred.
	key   string
	rules priority.Rules
	disk  *vfs.Memory
	cache *priority.Cache
	// siteEvents is the current log of the site. No event ID is used twice.
	siteEvents []api.Event
	idCount    int
}

func newPriorityFleet(t *testing.T) *priorityFleet {
	f := &priorityFleet{t: t, hq: machinetest.NewRealm(t, ownRealm, 2), site: machinetest.NewRealm(t, "site", 5), key: "site", rules: priorityRuleSet[0]}
	f.openCache(vfs.NewMemory())
	f.hq.Mirror(f.site, 3)
	f.siteEvents = f.site.Replay(api.ReadEventsRequest{})
	return f
}

func (f *priorityFleet) openCache(disk *vfs.Memory) {
	require.NoError(f.t, disk.MkdirAll("store"))
	cache, err := priority.OpenCache(disk, "store/priority")
	require.NoError(f.t, err)
	f.disk = disk
	f.cache = cache
}

// appendEvents commits one append with count events of dataBytes in each of streams.
func (f *priorityFleet) appendEvents(count, dataBytes int, streams ...string) {
	var appends []api.StreamAppend
	for _, stream := range streams {
		part := api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion}
		for range count {
			f.idCount++
			part.Events = append(part.Events, api.NewEvent{ID: fmt.Sprint("id-", f.idCount), Type: fmt.Sprint("Type", f.idCount%2), Data: make([]byte, dataBytes)})
		}
		appends = append(appends, part)
	}
	require.NoError(f.t, f.site.Commit(machine.EncodeAppend(appends))[0].Err)
	added := api.ReadEventsRequest{Realm: "site", After: api.Cursor(len(f.siteEvents)), History: api.CurrentHistory}
	f.siteEvents = append(f.siteEvents, machinetest.Replay(f.t, f.site.View().ReadEvents, added)...)
}

func (f *priorityFleet) replaceSite(site *machinetest.Node) {
	f.site = site
	f.siteEvents = machinetest.Replay(f.t, site.View().ReadEvents, api.ReadEventsRequest{Realm: "site"})
}

func (f *priorityFleet) describeMirror() priority.Mirror {
	mirror, err := f.hq.View().DescribePriorityMirror(f.key)
	require.NoError(f.t, err)
	return mirror
}

func (f *priorityFleet) loadChain(mark priority.Mark, after api.Position) (priority.Chain, error) {
	if chain, isComplete := f.cache.LoadChain(mark, after); isComplete {
		return chain, nil
	}
	return priority.Chain{}, machine.ErrPriorityUnreachable
}

// startTransfer returns the step that sends one response. Its result is nil, or the commit that the response allows.
func (f *priorityFleet) startTransfer() (step func() (command []byte, isOpen bool)) {
	mirror, site := f.describeMirror(), f.site
	mark, _ := mirror.FindMark()
	_, hasChain := f.cache.LoadChain(mark, mirror.Watermark.Position)
	prefixes := f.rules.ListPrefixes("site")
	if f.key == priority.BuildKey("site") {
		prefixes = priority.ListBuildPrefixes("site")
	}
	receiver := priority.NewReceiver(mirror, prefixes, "hq-1", hasChain)
	findEnd := func() api.Position {
		end, err := site.View().FindOwnHistoryEnd(api.HistoryID(receiver.Request().History))
		require.NoError(f.t, err)
		return end
	}
	sender, senderErr := priority.NewSender(priority.Source{Realm: "site", Log: site.OwnLog(), End: findEnd(), IsEndCurrent: true}, receiver.Request())
	return func() ([]byte, bool) {
		if senderErr != nil || mirror.History == 0 || site != f.site {
			return nil, false
		}
		response, err := sender.BuildResponse(findEnd())
		require.NoError(f.t, err)
		if response == nil {
			return nil, false
		}
		batch, err := receiver.ReceiveResponse(f.describeMirror(), response)
		if errors.Is(err, priority.ErrOvertaken) || errors.Is(err, priority.ErrMirrorChanged) {
			senderErr = err
			return nil, false
		}
		require.NoError(f.t, err)
		if batch != nil {
			f.cache.Add(batch)
			require.NoError(f.t, f.cache.Sync())
		}
		if update, isDue := receiver.PlanUpdate(f.describeMirror(), response); isDue {
			return machine.EncodePriorityUpdates([]priority.Update{update}), true
		}
		return nil, true
	}
}

func (f *priorityFleet) transferAll() {
	for step, isOpen := f.startTransfer(), true; isOpen; {
		var command []byte
		if command, isOpen = step(); command != nil {
			f.hq.Commit(command)
		}
	}
}

func (f *priorityFleet) readStream(request api.ReadStreamRequest) (api.StreamPage, error) {
	page, err := f.hq.View().ReadPriorityStream(request, 100_000, f.loadChain)
	if errors.Is(err, machine.ErrPriorityLossUnrecorded) {
		f.removeMark()
		return f.hq.View().ReadPriorityStream(request, 100_000, f.loadChain)
	}
	return page, err
}

// removeMark commits the removal of the mark, if that is due.
func (f *priorityFleet) removeMark() {
	if removal, isDue, _ := f.hq.View().PlanPriorityRemoval(f.key, f.loadChain); isDue {
		f.hq.Commit(machine.EncodePriorityUpdates([]priority.Update{removal}))
	}
}

func (f *priorityFleet) readEvents(request api.ReadEventsRequest) (api.EventPage, error) {
	request.Priority = true
	return f.hq.View().ReadPriorityEvents(request, 100_000, f.rules, f.loadChain)
}

func (f *priorityFleet) listSiteIDs(stream string) (ids []string) {
	for _, stored := range f.siteEvents {
		if stored.Stream == stream {
			ids = append(ids, stored.ID)
		}
	}
	return ids
}

func (f *priorityFleet) hasEvent(received api.Event) bool {
	return int(received.Position) <= len(f.siteEvents) && f.siteEvents[received.Position-1].ID == received.ID
}

// prioritySimulation checks every read against the site's log, under seeded faults.
type prioritySimulation struct {
	*priorityFleet
	random *rand.Rand
	// allowsRollback rolls the site back instead of restoring it.
	allowsRollback bool
	// Two nodes can each run a transfer, and commit late.
	transfers [2]func() ([]byte, bool)
	commands  [][]byte
	// visible has the longest result of each stream.
	visible     map[string][]api.Event
	subscribers []*prioritySubscriber
	// isForked is true from a loss of mirrored events until its resolution.
	isForked   bool
	earlyCount int
}

// prioritySubscriber follows stream, or else all priority events that match filter.
type prioritySubscriber struct {
	stream   string
	filter   api.Filter
	received map[string][]api.Event
	history  api.HistoryID
	token    api.Token
}

func (s *prioritySimulation) advanceMirror(end api.Position) {
	origin, _ := s.hq.View().Origin("site")
	if s.isForked {
		s.hq.Commit(machine.EncodeFork("site", origin.Generation, "conflict", readLineage(s.t, s.site)))
		command, _, err := s.hq.View().PlanForkResolution("site", "")
		require.NoError(s.t, err)
		require.NoError(s.t, s.hq.Commit(command)[0].Err)
		s.isForked = false
		end = max(end, min(origin.Watermark.Position+1, s.site.View().Position()))
		origin, _ = s.hq.View().Origin("site")
	}
	for end = min(end, s.site.View().Position()); !s.siteEvents[end-1].EndsAppend; {
		end++
	}
	if end > origin.Watermark.Position {
		s.hq.Mirror(s.site, end)
	}
}

// loseSiteEvents removes some of the last appends of the site's first history, and continues with others.
func (s *prioritySimulation) loseSiteEvents() {
	if s.isForked || len(readLineage(s.t, s.site)) > 1 || len(s.site.Entries) < 2 {
		return
	}
	site := rollBack(s.t, s.site, len(s.site.Entries)-s.random.IntN(min(len(s.site.Entries), 8)))
	s.isForked = site.View().Position() < s.describeMirror().Watermark.Position
	if !s.allowsRollback {
		site = restoreSite(s.t, site, "restored", "")
	}
	s.replaceSite(site)
	s.appendEvents(3, 10, priorityStreams...)
}

func (s *prioritySimulation) runStep() {
	random := s.random
	switch choice := random.IntN(100); {
	case choice < 30:
		streams := slices.Clone(priorityStreams)
		random.Shuffle(len(streams), func(i, j int) { streams[i], streams[j] = streams[j], streams[i] })
		s.appendEvents(1+random.IntN(3), []int{10, 10, 10, 10, 10, 70_000}[random.IntN(6)], streams[:1+random.IntN(2)]...)
	case choice < 60:
		index := random.IntN(len(s.transfers))
		if s.transfers[index] == nil || random.IntN(4) == 0 {
			s.transfers[index] = s.startTransfer()
		}
		if command, _ := s.transfers[index](); command != nil {
			s.commands = append(s.commands, command)
		}
		for ; len(s.commands) > 0 && random.IntN(4) > 0; s.commands = s.commands[1:] {
			s.hq.Commit(s.commands[0])
		}
	case choice < 68:
		s.advanceMirror(s.describeMirror().Watermark.Position + 1 + api.Position(random.IntN(20)))
	case choice < 72:
		s.rules = priorityRuleSet[random.IntN(len(priorityRuleSet))]
	case choice < 75:
		require.NoError(s.t, s.hq.Restore(s.hq.SaveCheckpoint()))
		s.openCache(s.disk.Crash(random))
	case choice < 76:
		s.openCache(vfs.NewMemory())
	case choice < 79:
		s.removeMark()
		mirror := s.describeMirror()
		s.cache.Trim("site", mirror.Generation, mirror.Watermark.Position)
	case choice < 81:
		s.loseSiteEvents()
	default:
		s.checkStream(priorityStreams[random.IntN(len(priorityStreams))])
		s.readPage(s.subscribers[random.IntN(len(s.subscribers))])
	}
}

// checkStream reads stream in both directions. The result is a prefix that ends with an append, and only lost events ever leave it.
func (s *prioritySimulation) checkStream(stream string) {
	var results [2][]api.Event
	for index := range results {
		request := api.ReadStreamRequest{Stream: stream, Backward: index == 1, Limit: 1 + s.random.IntN(9)}
		for hasMore := true; hasMore; {
			page, err := s.readStream(request)
			if errors.Is(err, machine.ErrPriorityUnreachable) {
				return
			}
			if api.CodeOf(err) != api.CodeNotFound {
				require.NoError(s.t, err)
			}
			results[index] = append(results[index], page.Events...)
			hasMore = request.Advance(page)
		}
	}
	events := results[0]
	slices.Reverse(results[1])
	require.Equal(s.t, listEventIDs(events), listEventIDs(results[1]))
	kept := slices.DeleteFunc(slices.Clone(s.visible[stream]), func(seen api.Event) bool { return !s.hasEvent(seen) })
	// A resolved fork starts the mirror again.
	if s.describeMirror().Generation == 0 {
		require.GreaterOrEqual(s.t, len(events), len(kept), "stream %s has moved backwards", stream)
	}
	for version, stored := range events {
		require.EqualValues(s.t, version, stored.Version)
	}
	if len(events) > 0 && s.hasEvent(events[len(events)-1]) {
		require.Equal(s.t, s.listSiteIDs(stream)[:len(events)], listEventIDs(events))
		last := events[len(events)-1]
		require.True(s.t, last.EndsAppend || s.siteEvents[last.Position].Stream != stream, "stream %s ends within an append", stream)
		if last.Position > s.describeMirror().Watermark.Position {
			require.False(s.t, priority.IsReserved(stream))
			s.earlyCount++
		}
	}
	s.visible[stream] = events
}

func listEventIDs(events []api.Event) (ids []string) {
	for _, stored := range events {
		ids = append(ids, stored.ID)
	}
	return ids
}

// readPage requires that reader continues without a gap or a repetition, or is told of a real loss and starts again.
func (s *prioritySimulation) readPage(reader *prioritySubscriber) (isAtEnd bool) {
	var events []api.Event
	var err error
	if limit := 1 + s.random.IntN(20); reader.stream == "" {
		var page api.EventPage
		if page, err = s.readEvents(api.ReadEventsRequest{Token: reader.token, Filter: reader.filter, Limit: limit}); err == nil {
			reader.token = page.Token
		}
		events = page.Events
		isAtEnd = page.End
	} else {
		var page api.StreamPage
		request := api.ReadStreamRequest{Stream: reader.stream, From: new(api.Version(len(reader.received[reader.stream]))), History: reader.history, Wait: true, Limit: limit}
		if page, err = s.readStream(request); err == nil {
			reader.history = page.History
		}
		events = page.Events
		isAtEnd = len(events) == 0
	}
	hasLostEvent := false
	for _, received := range reader.received {
		hasLostEvent = hasLostEvent || !s.hasEvent(received[len(received)-1])
	}
	switch {
	case errors.Is(err, machine.ErrPriorityUnreachable):
		return false
	case api.CodeOf(err) == api.CodeFailedPrecondition:
		// The token of a changed selection can also cover omitted events, and an event that is refused in a fork may return.
		require.True(s.t, hasLostEvent || s.describeMirror().Generation > 0 || s.hasEventOfLostMark(reader), "%v", err)
		*reader = prioritySubscriber{stream: reader.stream, filter: reader.filter, received: map[string][]api.Event{}}
		return false
	}
	require.NoError(s.t, err)
	for _, next := range events {
		received := reader.received[next.Stream]
		require.EqualValues(s.t, len(received), next.Version, "stream %s", next.Stream)
		require.True(s.t, len(received) == 0 || !s.hasEvent(next) || s.hasEvent(received[len(received)-1]), "stream %s mixes two histories", next.Stream)
		require.True(s.t, reader.filter.Grants == nil || strings.HasPrefix(next.Stream, reader.filter.Grants[0]))
		reader.received[next.Stream] = append(received, next)
	}
	return isAtEnd
}

// hasEventOfLostMark reports whether the subscriber of a stream has an event above the Start of a mark whose End the site has lost.
func (s *prioritySimulation) hasEventOfLostMark(reader *prioritySubscriber) bool {
	received := reader.received[reader.stream]
	return len(received) > 0 && slices.ContainsFunc(s.hq.View().PriorityMarks().FindLosses("site"), func(lost priority.Mark) bool {
		actual, _ := s.site.OwnLog().MarkAt(lost.End.Position) // It is zero beyond the end of the log.
		return actual != lost.End && lost.Prefixes.Selects(reader.stream) && received[len(received)-1].Position > lost.Start
	})
}

// requireDelivery requires that each subscriber gets every event of its streams that have priority.
func (s *prioritySimulation) requireDelivery() {
	for _, reader := range s.subscribers {
		for attempt := 0; !s.readPage(reader); attempt++ {
			require.Less(s.t, attempt, 2000)
		}
		for _, stream := range priorityStreams {
			isSelected := reader.stream == stream || reader.stream == "" && (reader.filter.Grants == nil || strings.HasPrefix(stream, reader.filter.Grants[0]))
			if isSelected && s.rules.ListPrefixes("site").Selects(stream) {
				require.Equal(s.t, s.listSiteIDs(stream), listEventIDs(reader.received[stream]), "stream %s of subscriber %q", stream, reader.stream)
			}
		}
	}
}

func TestPriorityReadsStayAPrefixUnderFaults(t *testing.T) {
	earlyCount := 0
	// The rollbacks of these seeds let the mirror advance into a chain, and follow a change of the rules.
	seeds := []uint64{42, 159, 267, 384}
	for seed := range *prioritySeedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := &prioritySimulation{priorityFleet: newPriorityFleet(t), random: rand.New(rand.NewPCG(seed, 1)), allowsRollback: seed%3 == 0, visible: map[string][]api.Event{}}
			s.subscribers = []*prioritySubscriber{{}, {}, {filter: api.Filter{Grants: []string{"site/alarm/b"}}}}
			s.subscribers = append(s.subscribers, &prioritySubscriber{stream: "site/alarm/a"}, &prioritySubscriber{stream: "site/door/a"})
			for _, reader := range s.subscribers {
				reader.received = map[string][]api.Event{}
			}
			for range 200 {
				s.runStep()
			}
			if s.hq.View().HasReplacedArchive("site") && !s.isForked && len(readLineage(t, s.site)) == 1 && !s.allowsRollback {
				s.transferAll()
				s.requireDelivery()
			}
			s.appendEvents(100, 10, "site/sensor-1")
			s.advanceMirror(s.site.View().Position())
			s.requireDelivery()
			earlyCount += s.earlyCount
		})
	}
	require.Positive(t, earlyCount)
}
