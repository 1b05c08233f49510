package client

import (
	"cmp"
	"context"
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// maxUnmirroredStreams bounds the memory of a client that appends to other realms and never reads.
const maxUnmirroredStreams = 4096

// unmirroredAppends has the forwarded appends that the connected realm is not yet known to have mirrored.
type unmirroredAppends struct {
	// count is the length of streams, so that reads need no lock while there are none.
	count atomic.Int64
	mutex sync.Mutex
	// streams has the last append to each stream. Beyond maxUnmirroredStreams, the key REALM/ stands for all of a realm.
	streams map[string]history.Point
}

func (u *unmirroredAppends) addResults(results []api.AppendResult) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.streams == nil {
		u.streams = map[string]history.Point{}
	}
	for _, result := range results {
		key := strings.Clone(result.Stream)
		realm, _ := api.SplitStream(key)
		if _, exists := u.streams[key]; !exists && len(u.streams) >= maxUnmirroredStreams {
			key = realm + "/"
		}
		if previous := u.streams[key]; result.Position > previous.Position || result.Position > 0 && result.History != previous.History {
			u.streams[key] = history.Point{Realm: realm, History: result.History, Position: result.Position}
		}
	}
	u.count.Store(int64(len(u.streams)))
}

// pendingAppend is an entry of unmirroredAppends.streams.
type pendingAppend struct {
	history.Point
	key string
}

// findLatest returns, by realm, the last append to a stream that filter selects or, with isExact, that equals its StreamPrefix.
func (u *unmirroredAppends) findLatest(filter *api.Filter, isExact bool) map[string]pendingAppend {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	latest := map[string]pendingAppend{}
	include := func(key string) {
		if pending := u.streams[key]; pending.Position > latest[pending.Realm].Position {
			latest[pending.Realm] = pendingAppend{pending, key}
		}
	}
	if isExact {
		realm, _ := api.SplitStream(filter.StreamPrefix)
		include(realm + "/")
		include(filter.StreamPrefix)
		return latest
	}
	for key, pending := range u.streams {
		if filter.SelectsRealm(pending.Realm) && (key == pending.Realm+"/" || strings.HasPrefix(key, filter.ResolveFor(pending.Realm).StreamPrefix)) {
			include(key)
		}
	}
	return latest
}

func (u *unmirroredAppends) removeStream(stream string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.streams, stream)
	u.count.Store(int64(len(u.streams)))
}

// removeThrough forgets the appends up to last.
func (u *unmirroredAppends) removeThrough(last history.Point) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.streams, func(_ string, pending history.Point) bool {
		return pending.Realm == last.Realm && pending.History == last.History && pending.Position <= last.Position
	})
	u.count.Store(int64(len(u.streams)))
}

// awaitOwnAppends waits until the connected realm has mirrored what this client has appended to the streams that findLatest selects,
// and fails after the retry timeout. Reads that are not stale never move backwards, so each later one includes those events.
func (c *Client) awaitOwnAppends(ctx context.Context, filter *api.Filter, isExact bool) error {
	if c.unmirrored.count.Load() == 0 {
		return nil
	}
	for _, pending := range c.unmirrored.findLatest(filter, isExact) {
		if !isExact && pending.key != pending.Realm+"/" && c.isUnreadable(ctx, pending.key) {
			c.unmirrored.removeStream(pending.key)
			return c.awaitOwnAppends(ctx, filter, isExact)
		}
		if !c.awaitMirror(ctx, pending.Point) {
			return api.Errorf(api.CodeUnavailable, "the mirror of realm %q has not reached position %d, which this client has appended; "+
				"retry, select other realms, or accept a prefix with a stale read", pending.Realm, pending.Position)
		}
	}
	return nil
}

// isUnreadable reports whether stream is not exported to the connected realm, or not granted. No read there can have its events.
func (c *Client) isUnreadable(ctx context.Context, stream string) bool {
	request := protoconv.ToReadStreamRequest(api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1, Stale: true})
	return api.CodeOf(c.invoke(ctx, readCall, pb.Store_ReadStream_FullMethodName, request, &pb.StreamPage{})) == api.CodePermissionDenied
}

// awaitMirror reports whether the event at point has arrived within the retry timeout, or never will.
func (c *Client) awaitMirror(ctx context.Context, point history.Point) bool {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(max(c.retryTimeout, 0), DefaultRetryTimeout))
	defer cancel()
	request := api.ReadEventsRequest{
		Realm: point.Realm, After: api.Cursor(point.Position), History: cmp.Or(point.History, api.CurrentHistory), MinPosition: point.Position, Limit: 1,
		Filter: api.Filter{Origins: []string{"no-origin"}}, // A restored site returns no events of a filtered copy after a position.
	}
	err := c.invoke(ctx, readCall, pb.Store_ReadEvents_FullMethodName, protoconv.ToReadEventsRequest(request), &pb.EventPage{})
	if err != nil && (api.IsTransient(err) || ctx.Err() != nil) {
		return false
	}
	c.unmirrored.removeThrough(point)
	return true
}
