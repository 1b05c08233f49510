package traffic

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

// maxStreamPageEvents keeps a page of the largest events below api.MaxPageBytes, so that only the limit cuts it.
const maxStreamPageEvents = 20

func (s *Session) sendStoreRequest(ctx context.Context, random *rand.Rand, local *realm) {
	if len(local.separateClients) > 0 && random.IntN(2) == 0 {
		s.sendWithShortTimeouts(ctx, random, local)
		return
	}
	ctx, cancel := withRandomTimeout(ctx, random)
	defer cancel()
	switch choice := random.IntN(100); {
	case choice < 50:
		s.sendAppend(ctx, random, local, local, local.chooseEndpoint(random))
	case choice < 58:
		s.sendAppend(ctx, random, local, s.chooseForwardingTarget(random, local), local.chooseEndpoint(random))
	case choice < 85:
		s.readStream(ctx, random, local, local.chooseEndpoint(random))
	case choice < 86:
		s.subscribeToStream(ctx, random, local)
	default:
		s.readEvents(ctx, random, local)
	}
}

// chooseForwardingTarget returns a realm to which local has a route by configuration.
func (s *Session) chooseForwardingTarget(random *rand.Rand, local *realm) *realm {
	if len(local.origins) == 0 {
		return local
	}
	if target := ChooseItem(random, local.origins...); target.Name != fleet.HQ || s.hqForwards.Allow() {
		return target
	}
	return local
}

// sendAppend reports whether a fault has left the append to be retried.
func (s *Session) sendAppend(ctx context.Context, random *rand.Rand, local, owner *realm, target endpoint) (needsRetry bool) {
	group := owner.groups.reserveOperation(random)
	appends := group.generateAppend(random, owner.workload)
	if target.limitAppend != nil {
		appends = []api.StreamAppend{target.limitAppend(cloneAppends(appends, nil)[0])}
	}
	record := &checker.Append{Streams: checker.SummarizeAppends(appends), HasRetries: target.hasRetries}
	operation := s.beginCall(local, target)
	results, err := target.Append(ctx, cloneAppends(appends, checker.EncodeMetadata(operation.ID))...)
	operation.Group, operation.Append, record.Results = group.name, record, results
	s.endOperation(ctx, operation, owner.Name, err)

	for _, result := range results {
		group.observeVersion(result.Stream, result.LastVersion)
	}
	if api.IsTransient(err) || api.CodeOf(err) == api.CodeOutcomeUnknown {
		group.scheduleRetry(appends)
		return true
	}
	if len(results) > 0 && !results[0].Duplicate {
		owner.acknowledgedCallTime.Store(int64(operation.Call))
	}
	return false
}

func (s *Session) readStream(ctx context.Context, random *rand.Rand, local *realm, target endpoint) {
	origin := local.chooseOrigin(random)
	group := origin.groups.reserveOperation(random)
	read := &checker.Read{
		Stream: group.formatStream(random.IntN(checker.GroupStreamCount)), From: api.Version(random.IntN(10 * origin.workload.BatchEvents)),
		Backward: random.IntN(2) == 0, Limit: 1 + random.IntN(maxStreamPageEvents), Stale: random.IntN(5) == 0,
	}
	// The clients with text errors return events only, so the first event must show the last version.
	if read.Backward && random.IntN(2) == 0 || target.traits.HasTextError {
		read.From, read.Backward, read.Stale = api.StreamEnd, true, read.Stale && !target.traits.IsKurrentDB
	}
	operation := s.beginCall(local, target)
	page, err := target.ReadStream(ctx, api.ReadStreamRequest{Stream: read.Stream, From: new(read.From), Backward: read.Backward, Limit: read.Limit, Stale: read.Stale})
	if api.CodeOf(err) == api.CodeNotFound {
		page, err = api.StreamPage{LastVersion: api.NoStream}, nil
	}
	read.LastVersion, read.Sealed, read.Spans = page.LastVersion, page.Sealed, checker.AppendSpans(nil, page.Events...)
	operation.Group, operation.Read = group.name, read
	s.endOperation(ctx, operation, origin.Name, err)
}

// subscribeToStream records a short subscription as a stale read of the events that it delivered.
func (s *Session) subscribeToStream(ctx context.Context, random *rand.Rand, local *realm) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	origin := local.chooseOrigin(random)
	group := origin.groups.reserveOperation(random)
	read := &checker.Read{Stream: group.formatStream(random.IntN(checker.GroupStreamCount)), Stale: true, LastVersion: api.NoStream}
	operation := s.beginOperation(local, retryingClientName)
	err := receiveEvents(ctx, api.SubscribeStream(ctx, local.client, api.ReadStreamRequest{Stream: read.Stream}), func(event api.Event) {
		read.Limit++
		read.LastVersion, read.Sealed, read.Spans = event.Version, event.Seal, checker.AppendSpans(read.Spans, event)
	})
	operation.Group, operation.Read = group.name, read
	s.endOperation(ctx, operation, origin.Name, err)
}

// generateReplay returns a replay of the merged order or, perhaps filtered, of one origin.
func generateReplay(random *rand.Rand, local *realm) checker.Replay {
	origin := local.chooseOrigin(random)
	prefix, types := origin.groups.chooseStreamPrefix(random), []string{rareEventType}
	replay := ChooseItem(random,
		checker.Replay{}, checker.Replay{}, checker.Replay{Origin: origin.Name}, checker.Replay{Origin: origin.Name},
		checker.Replay{Origin: origin.Name, StreamPrefix: prefix}, checker.Replay{Origin: origin.Name, Types: types},
		checker.Replay{Origin: origin.Name, StreamPrefix: prefix, Types: types})
	replay.Stale = random.IntN(5) == 0
	if value, found := local.recentCursors.Load(replay.Origin); found {
		recent := value.(api.Cursor)
		maxDistance := min(recent, ChooseItem[api.Cursor](random, 0, 20, 2000))
		if replay.StreamPrefix == "" && random.IntN(4) == 0 {
			maxDistance = recent
		}
		replay.After = recent - api.Cursor(random.Uint64N(uint64(maxDistance)+1))
	}
	return replay
}

func buildReplayRequest(replay checker.Replay) api.ReadEventsRequest {
	return api.ReadEventsRequest{
		Realm: replay.Origin, After: replay.After, Stale: replay.Stale, Filter: api.Filter{StreamPrefix: replay.StreamPrefix, Types: replay.Types},
	}
}

func (s *Session) readEvents(ctx context.Context, random *rand.Rand, local *realm) {
	target, replay := local.chooseEndpoint(random), generateReplay(random, local)
	request := buildReplayRequest(replay)
	request.Limit = 1 + random.IntN(200)
	operation := s.beginCall(local, target)
	page, err := target.ReadEvents(ctx, request)
	s.endReplay(ctx, operation, replay, page, err)
}

func (s *Session) endReplay(ctx context.Context, operation *checker.Operation, replay checker.Replay, page api.EventPage, err error) {
	if replay.Backward {
		slices.Reverse(page.Events)
	}
	replay.Cursor, replay.End, replay.Spans = page.Cursor, page.End, checker.AppendSpans(nil, page.Events...)
	operation.Replay = &replay
	s.endOperation(ctx, operation, replay.Origin, err)
}

// readStatus records the confirmed positions. It also learns where the logs of local end, so that replays can start near their heads.
func (s *Session) readStatus(ctx context.Context, random *rand.Rand, local *realm) {
	ctx, cancel := withRandomTimeout(ctx, random)
	defer cancel()
	status, err := local.client.Status(ctx)
	if err != nil {
		return
	}
	local.recentCursors.Store("", status.Cursor)
	local.recentCursors.Store(local.Name, api.Cursor(status.Position))
	for _, mirror := range status.Mirrors {
		local.recentCursors.Store(mirror.Realm, api.Cursor(mirror.Position))
	}
	for _, link := range status.Links {
		if remote := s.realmsByName[link.Realm]; remote != nil && link.ConfirmedPosition > 0 {
			operation := s.beginOperation(remote, "status "+status.Node)
			operation.ConfirmedPosition = link.ConfirmedPosition
			s.endOperation(ctx, operation, local.Name, nil)
		}
	}
}
