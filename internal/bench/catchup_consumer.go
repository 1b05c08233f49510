package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// ConsumerCatchup has the measurements of one consumer that followed the merged order from before the heal.
type ConsumerCatchup struct {
	// ReplayedSeconds runs from the heal until the consumer had all that headquarters had when the last site became replayable.
	ReplayedSeconds float64           `json:"replayed_seconds"`
	Digest          load.MergedDigest `json:"digest"`
	// OriginSeconds has, by site, the time until the consumer had its backlog. A member of a group has none.
	OriginSeconds map[string]float64 `json:"origin_seconds,omitempty"`
}

type catchupConsumer struct {
	store         api.Store
	checker       *load.MergedChecker
	stopFollowing func()
	deliveries    []pageDelivery
	// healAt is nil until that time is known.
	healAt        *atomic.Pointer[time.Time]
	originSeconds map[string]float64
}

type pageDelivery struct {
	cursor api.Cursor
	at     time.Time
}

// runConsumers is the role of the consumers.
func (c *catchup) runConsumers(part *CatchupPart) error {
	finish, err := c.startConsumers()
	if err != nil {
		return err
	}
	healAt, err := c.waitForHealTime()
	if err != nil {
		return err
	}
	c.healAt.Store(&healAt)
	defer c.startPeriodicTask(progressInterval, func(context.Context) {
		if eventCount := c.consumedCount.Load(); eventCount > 0 {
			c.ReportProgress("the consumers have received %d events, %.0f s after the heal", eventCount, time.Since(healAt).Seconds())
		}
	})()
	if _, err := c.barrier.waitForAllSites(siteReplayableType); err != nil {
		return err
	}
	replayable, err := c.hq.client.ReadEvents(c.ctx, api.ReadEventsRequest{Backward: true, Limit: 1})
	if err != nil {
		return err
	}
	if _, err := c.barrier.waitForAllSites(siteMeasuredType); err != nil {
		return err
	}
	part.Consumers, err = finish(healAt, replayable.Events[0].Cursor)
	return err
}

// finishConsumers lets the consumers read to the head, which is not before backlogEnd.
type finishConsumers func(healAt time.Time, backlogEnd api.Cursor) ([]ConsumerCatchup, error)

func (c *catchup) startConsumers() (finishConsumers, error) {
	consumerCount := cmp.Or(c.options.LocalConsumerCount, c.scenario.ConsumerCount)
	if c.scenario.ShardBy != "" && consumerCount > 0 {
		return c.startGroup(consumerCount)
	}
	var consumers []*catchupConsumer
	for range consumerCount {
		store, err := c.openClient(client.Config{Endpoints: c.hq.endpoints})
		if err != nil {
			return nil, err
		}
		consumer := &catchupConsumer{store: store, checker: load.NewMergedChecker(c.hq.name, api.ReadEventsRequest{Wait: true, ReuseBuffers: true})}
		consumer.healAt, consumer.originSeconds = &c.healAt, map[string]float64{}
		consumer.checker.ObserveEvents = func(events []api.Event) {
			c.consumedCount.Add(int64(len(events)))
			consumer.recordBacklogEvents(events)
		}
		consumer.stopFollowing = c.startTask(consumer.readPages)
		consumers = append(consumers, consumer)
	}
	return func(healAt time.Time, backlogEnd api.Cursor) (results []ConsumerCatchup, _ error) {
		for _, consumer := range consumers {
			consumed, err := consumer.finishReplay(c.ctx, healAt, backlogEnd)
			if err != nil {
				return nil, err
			}
			results = append(results, consumed)
		}
		return results, nil
	}, nil
}

func (c *catchupConsumer) readPages(ctx context.Context) error {
	return c.checker.ReadPages(ctx, c.store, func(cursor api.Cursor) { c.deliveries = append(c.deliveries, pageDelivery{cursor, time.Now()}) })
}

// recordBacklogEvents notes the present time for each origin that has an event from before the heal among events.
func (c *catchupConsumer) recordBacklogEvents(events []api.Event) {
	healAt := c.healAt.Load()
	if healAt == nil {
		return
	}
	seconds, previousRealm := convertToSeconds(time.Since(*healAt)), ""
	for index := range events {
		if realm, _ := api.SplitStream(events[index].Stream); realm != previousRealm && events[index].Time.Before(*healAt) {
			previousRealm = realm
			c.originSeconds[strings.Clone(realm)] = seconds
		}
	}
}

func (c *catchupConsumer) finishReplay(ctx context.Context, healAt time.Time, backlogEnd api.Cursor) (ConsumerCatchup, error) {
	c.stopFollowing()
	c.checker.Request.Wait = false
	if err := c.readPages(ctx); err != nil {
		return ConsumerCatchup{}, err
	}
	index := slices.IndexFunc(c.deliveries, func(delivery pageDelivery) bool { return delivery.cursor >= backlogEnd })
	if index < 0 {
		return ConsumerCatchup{}, fmt.Errorf("%w: the merged order ends at cursor %d, before cursor %d", load.ErrWrongAnswer, c.checker.Request.After, backlogEnd)
	}
	return ConsumerCatchup{ReplayedSeconds: convertToSeconds(c.deliveries[index].at.Sub(healAt)), Digest: c.checker.Digest(), OriginSeconds: c.originSeconds}, nil
}
