package kafkaapi

import (
	"context"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
)

// maxTrimmedEvents bounds the saves of consumers that one call of trimOwnEnd examines.
const maxTrimmedEvents = 4096

// originList has the ends of all partitions.
type originList struct {
	*replay.OriginList
	// ownEnd is the end of the local realm's log without the saves of consumers that follow its last other event. If each commit
	// moved the high watermark, a group would never reach that, and an idle one would commit forever.
	ownEnd api.Cursor
}

// isUnwritten reports whether no consumer can have got cursor from the partition with number.
// After a restore of the local realm, it may have had a longer mirror.
func (l originList) isUnwritten(number int32, cursor api.Cursor) bool {
	origin := &l.Origins[number]
	return cursor > origin.End && !origin.IsEndUnknown && (number == ownPartition || l.Origins[ownPartition].End < history.MinOffsetStep)
}

// ownEndCache has the latest result of trimOwnEnd, for all connections.
type ownEndCache struct {
	mutex              sync.Mutex
	logEnd, trimmedEnd api.Cursor
}

// listOrigins returns a list that has every event that was acknowledged before the call. After an error the
// connection is closed, because a client leaves a broker that is cut off from its realm only then.
func (c *connection) listOrigins(ctx context.Context) (originList, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.requestOrigins(ctx, replay.OriginsRequest{})
}

func (c *connection) requestOrigins(ctx context.Context, request replay.OriginsRequest) (originList, error) {
	list, err := c.config.Backend.ListOrigins(ctx, request)
	if err != nil {
		return originList{}, err
	}
	return originList{OriginList: list, ownEnd: c.trimOwnEnd(ctx, list.Origins[ownPartition].End)}, nil
}

// trimOwnEnd returns originList.ownEnd for a log that ends at logEnd. If it cannot read enough, the result includes some saves.
func (c *connection) trimOwnEnd(ctx context.Context, logEnd api.Cursor) api.Cursor {
	cache := &c.ownEnds
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if logEnd <= cache.logEnd {
		return min(logEnd, cache.trimmedEnd)
	}
	// The result must not depend on the user, and ctx may be the expiring wait of a fetch.
	reader := &auth.Principal{Grants: []auth.Grant{{Role: auth.RoleRead, Prefix: c.config.Realm + "/"}}}
	ctx, cancel := context.WithTimeout(auth.WithPrincipal(context.WithoutCancel(ctx), reader), staleReadTimeout)
	defer cancel()
	ctx, endCall := c.startCall(ctx)
	defer endCall()
	end := logEnd
	for limit, isFinal := 2, false; !isFinal && end > cache.logEnd && limit <= maxTrimmedEvents; limit *= 4 {
		page, err := c.config.Backend.ReadEvents(ctx, api.ReadEventsRequest{Realm: c.config.Realm, After: end + 1, Backward: true, Limit: limit, Stale: true})
		isFinal = err != nil || len(page.Events) == 0
		for index := 0; !isFinal && index < len(page.Events); index++ {
			// The cursor before the first event after a restore is not its cursor minus 1.
			end = page.Events[index].Cursor
			isFinal = !isProgressEvent(&page.Events[index])
		}
	}
	if end <= cache.logEnd {
		end = cache.trimmedEnd
	}
	cache.logEnd, cache.trimmedEnd = logEnd, end
	return end
}
