package traffic

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/test/checker"
)

const (
	// eventsPerSubscriptionRecord is how many delivered events share one operation in the history.
	eventsPerSubscriptionRecord = 200
	maxSubscriptionDuration     = 10 * time.Second
	resubscriptionDelay         = 50 * time.Millisecond
)

// startSubscribers follows the merged order, a filter of the own log, and one mirror.
func (s *Session) startSubscribers(ctx context.Context, seeds *rand.Rand, local *realm) {
	replays := []checker.Replay{{}, {Origin: local.Name, Types: []string{rareEventType}}}
	if len(local.origins) > 0 {
		replays = append(replays, checker.Replay{Origin: ChooseItem(seeds, local.origins...).Name})
	}
	for _, replay := range replays {
		s.startSubscriber(ctx, DeriveRandom(seeds), local, local.chooseEndpoint, replay)
	}
}

func (s *Session) startSubscriber(ctx context.Context, random *rand.Rand, local *realm, chooseEndpoint func(*rand.Rand) endpoint, replay checker.Replay) {
	s.loops.Go(func() {
		for replay.Subscription = true; notify.Sleep(ctx, resubscriptionDelay) == nil; {
			replay.Stale = random.IntN(3) == 0
			replay.After = s.subscribeOnce(ctx, random, local, chooseEndpoint, replay)
		}
	})
}

// subscribeOnce follows replay through a random endpoint for a random time, and returns the cursor to resume from.
func (s *Session) subscribeOnce(ctx context.Context, random *rand.Rand, local *realm, chooseEndpoint func(*rand.Rand) endpoint, replay checker.Replay) api.Cursor {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(random.Int64N(int64(maxSubscriptionDuration))))
	defer cancel()
	target := chooseEndpoint(random)
	operation, page := s.beginCall(local, target), api.EventPage{Cursor: replay.After}
	recordPage := func(err error) {
		s.endReplay(ctx, operation, replay, page, err)
		operation, replay.After, page.Events = s.beginCall(local, target), page.Cursor, nil
	}
	err := receiveEvents(ctx, target.SubscribeEvents(ctx, buildReplayRequest(replay)), func(event api.Event) {
		if page.Events, page.Cursor = append(page.Events, event), event.Cursor; len(page.Events) == eventsPerSubscriptionRecord {
			recordPage(nil)
		}
	})
	if len(page.Events) > 0 {
		recordPage(nil)
	}
	if err != nil {
		recordPage(err)
	}
	return replay.After
}

// receiveEvents returns the error that ends subscription, unless the deadline or end of ctx caused it.
func receiveEvents(ctx context.Context, subscription iter.Seq2[api.Event, error], receive func(api.Event)) error {
	for event, err := range subscription {
		if err == nil {
			receive(event)
		} else if ctx.Err() == nil {
			return err
		}
	}
	return nil
}
