package orchestrator

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// sourceCheckTimeout bounds a check. A result that is not collected is discarded after twice that.
const sourceCheckTimeout = time.Minute

// sourceChecker implements scheduler.Environment.CheckSources. A check may read through the uplink, so it has its own goroutine.
type sourceChecker struct {
	store  api.Store
	group  sync.WaitGroup
	checks map[string]sourceCheck
}

type sourceCheck struct {
	startedAt time.Time
	result    chan error
}

func (c *sourceChecker) pollCheck(ctx context.Context, partition string, filters []api.Filter) (isComplete bool, _ error) {
	maps.DeleteFunc(c.checks, func(_ string, check sourceCheck) bool { return time.Since(check.startedAt) > 2*sourceCheckTimeout })
	check, isStarted := c.checks[partition]
	if !isStarted {
		check = sourceCheck{time.Now(), make(chan error, 1)}
		c.checks[partition] = check
		c.group.Go(func() { check.result <- c.readSources(ctx, filters) })
		// A poll now would race with that goroutine, and the round would depend on the order of threads.
		return false, nil
	}
	select {
	case err := <-check.result:
		delete(c.checks, partition)
		return true, err
	default:
		return false, nil
	}
}

func (c *sourceChecker) readSources(ctx context.Context, filters []api.Filter) error {
	ctx, cancel := context.WithTimeout(ctx, sourceCheckTimeout)
	defer cancel()
	for _, filter := range filters {
		if err := c.readOldestEvents(ctx, filter); err != nil {
			return err
		}
	}
	return nil
}

// readOldestEvents reads the events of filter that retention deletes first.
func (c *sourceChecker) readOldestEvents(ctx context.Context, filter api.Filter) error {
	realm, name := api.SplitStream(filter.StreamPrefix)
	request := api.ReadEventsRequest{Filter: filter, Limit: 1, Stale: true}
	if !filter.HasRealmPatterns() {
		request.Realm = realm
	}
	// No earlier run has read a realm that is unknown here either.
	if _, err := c.store.ReadEvents(ctx, request); err == nil || api.CodeOf(err) == api.CodeUnknownRealm {
		return nil
	}
	if request.Realm == "" {
		status, err := api.ReadStatus(ctx, c.store, api.StatusRequest{Health: api.HealthOmitted})
		var filters []api.Filter
		for _, origin := range append(model.NewTopology(status).Mirrored, status.Realm) {
			if filter.SelectsRealm(origin) {
				filters = append(filters, api.Filter{StreamPrefix: origin + "/" + name, Since: filter.Since})
			}
		}
		return cmp.Or(err, c.readSources(ctx, filters))
	}
	// The replay starts in a deleted range, which need not have an event of these streams.
	for request := (api.ListStreamsRequest{Prefix: filter.StreamPrefix, Stale: true}); ; {
		list, err := c.store.ListStreams(ctx, request)
		for index := 0; err == nil && index < len(list.Streams); index++ {
			request.After = list.Streams[index].Stream
			_, err = c.store.ReadStream(ctx, api.ReadStreamRequest{Stream: request.After, Limit: 1, Stale: true})
		}
		if err != nil || list.End {
			return err
		}
	}
}
