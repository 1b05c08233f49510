package traffic

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/test/checker"
)

const (
	// maxPageDelay stretches a replay, so that faults begin within it.
	maxPageDelay = 60 * time.Millisecond
	// longReplayEvents is more than the Go client reads without blocks. Later pages have a client name of their own.
	longReplayEvents = 25_000
	// backlogEvents makes a replay long even for the restricted user. With short batches, backlogTimeout ends the attempt.
	backlogEvents  = 3 * longReplayEvents
	backlogTimeout = 2 * time.Minute
)

// startLongReplays starts the readers of Workload.LongReplayers. With an extended load, every second one is the restricted user.
func (s *Session) startLongReplays(ctx context.Context, seeds *rand.Rand) {
	for _, local := range s.realms {
		if s.workload.LongReplayers > 0 {
			s.appendBacklog(ctx, DeriveRandom(seeds), local)
		}
		for index := range s.workload.LongReplayers {
			random, user, target := DeriveRandom(seeds), s.admin, endpoint{name: "replayer"}
			if index%2 == 1 && s.extended.OperationsPerSecond > 0 {
				user, target.name, target.traits.IsRestricted = s.extended.RestrictedUser, "restricted_replayer", true
			}
			s.loops.Go(func() { s.repeatReplays(ctx, random, local, target, user) })
		}
	}
}

// repeatReplays first completes one long replay of the merged order, even if the load ends earlier, as on a slow host.
func (s *Session) repeatReplays(ctx context.Context, random *rand.Rand, local *realm, target endpoint, user login.Settings) {
	replayOnce := func(ctx context.Context, replay checker.Replay) (wasLong bool) {
		store, err := openUserClient(ctx, local, user)
		if err != nil {
			return false
		}
		defer store.Close()
		return s.replayToHead(ctx, random, local, target, store, replay)
	}
	firstCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), backlogTimeout)
	defer cancel()
	for wasLong := false; !wasLong && notify.Sleep(firstCtx, resubscriptionDelay) == nil; {
		wasLong = replayOnce(firstCtx, checker.Replay{})
	}
	for notify.Sleep(ctx, resubscriptionDelay) == nil {
		origin := local.chooseOrigin(random)
		replayOnce(ctx, ChooseItem(random,
			checker.Replay{}, checker.Replay{Origin: origin.Name}, checker.Replay{Origins: []string{origin.Name}},
			checker.Replay{StreamPrefix: checker.AnyRealmPrefix + s.manifest.Scope + "/"}, checker.Replay{Types: []string{rareEventType}}))
	}
}

// appendBacklog precedes the faults, so that the length of the replays does not depend on the throughput under them.
func (s *Session) appendBacklog(ctx context.Context, random *rand.Rand, local *realm) {
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	for ctx.Err() == nil {
		if status, _ := local.client.Status(ctx); status.Cursor >= backlogEvents {
			return
		}
		s.sendAppend(ctx, random, local, local, local.chooseEndpoint(random))
	}
}

func openUserClient(ctx context.Context, local *realm, user login.Settings) (*client.Client, error) {
	status, err := local.client.Status(ctx)
	if err != nil {
		return nil, err
	}
	credentials, err := login.Load(user)
	if err != nil {
		return nil, err
	}
	var config client.Config
	for _, member := range status.Members {
		config.Endpoints = append(config.Endpoints, member.GRPCAddress)
	}
	return credentials.NewClient(config)
}

// replayToHead records each page of one replay from the start.
func (s *Session) replayToHead(ctx context.Context, random *rand.Rand, local *realm, target endpoint, store api.Store, replay checker.Replay) (wasLong bool) {
	replay.Stale = random.IntN(5) == 0
	request := buildReplayRequest(replay)
	request.Filter.Origins, request.ReuseBuffers = replay.Origins, random.IntN(2) == 0
	startedAt, eventCount := s.Elapsed(), 0
	for page, err := range api.ReplayPages(ctx, store, request) {
		if ctx.Err() != nil {
			break
		}
		// A page can have been read at any time since the start.
		operation := s.beginCall(local, target)
		operation.Call = startedAt
		if eventCount >= longReplayEvents {
			operation.Client, wasLong = "long_"+target.name, wasLong || err == nil
		}
		s.endReplay(ctx, operation, replay, page, err)
		replay.After, eventCount = page.Cursor, eventCount+len(page.Events)
		_ = notify.Sleep(ctx, time.Duration(random.Int64N(int64(maxPageDelay))))
	}
	return wasLong
}
