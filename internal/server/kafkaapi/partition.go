package kafkaapi

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/replay"
)

// topicView is a topic as one user sees it.
type topicView struct {
	name      string
	filter    api.Filter
	principal *auth.Principal
	// isSelected caches, by partition, whether the filter and the grants can select an event of the origin.
	isSelected []bool
}

func (c *connection) listReadableTopics() map[string]*topicView {
	views := map[string]*topicView{}
	for _, topic := range c.topics {
		view := &topicView{name: topic.Name, filter: topic.newFilter(), principal: c.findPrincipal()}
		// A fetch does not name its group, and no offset that the user can commit may pass an event that it cannot read.
		view.filter.Strict = c.canCommit()
		if len(view.principal.ListPrefixes(auth.RoleRead, view.filter.LiteralPrefix())) > 0 {
			views[topic.Name] = view
		}
	}
	return views
}

// findTopic returns either a view or an error code.
func (c *connection) findTopic(name string) (*topicView, int16) {
	if view := c.views[name]; view != nil {
		return view, 0
	}
	if slices.ContainsFunc(c.topics, func(topic Topic) bool { return topic.Name == name }) {
		return nil, kerr.TopicAuthorizationFailed.Code
	}
	return nil, kerr.UnknownTopicOrPartition.Code
}

// findPartition returns either the partition with number or an error code. It must not be called concurrently.
func (t *topicView) findPartition(list originList, number int32) (partition, int16) {
	if number < 0 || int(number) >= len(list.Origins) {
		return partition{}, kerr.UnknownTopicOrPartition.Code
	}
	for len(t.isSelected) <= int(number) {
		realm := list.Origins[len(t.isSelected)].Realm
		t.isSelected = append(t.isSelected, t.filter.SelectsRealm(realm) && t.canReadRealm(realm))
	}
	found := partition{topic: t, origin: &list.Origins[number], end: list.Origins[number].End, isSelected: t.isSelected[number]}
	if number == ownPartition {
		found.end = list.ownEnd
	}
	return found, 0
}

// canReadRealm reports whether the user can read any stream of realm in the topic.
// The grants that a group needs do not count in a strict view, whose partition would stop at the realm's first event.
func (t *topicView) canReadRealm(realm string) bool {
	scope := cmp.Or(t.filter.ResolveFor(realm).StreamPrefix, realm+"/")
	return slices.ContainsFunc(t.principal.ListPrefixes(auth.RoleRead, scope), func(prefix string) bool {
		return !t.filter.Strict || prefix == scope || !strings.HasPrefix(prefix, realm+"/"+api.ConsumerStreamPrefix)
	})
}

// partition is the replay of one origin with the filter of a topic.
//
// A consumer stores only the number of a partition and an offset, so these must never name two events. The offset of an event is
// therefore its cursor minus 1, not its position minus 1. The two are equal until a restore or a resolved fork gives positions to other
// events; the store then refuses the cursors of the lost ones. Likewise IndexEpoch is added once the number may have been reused.
type partition struct {
	topic  *topicView
	origin *replay.OriginEnd
	// end is the cursor of the high watermark. Only saves of consumers follow it up to origin.End.
	end api.Cursor
	// isSelected is false for a partition that is always empty for the user.
	isSelected bool
}

// encodeOffset returns the offset that follows the event with cursor.
func (p partition) encodeOffset(cursor api.Cursor) int64 {
	if cursor == 0 {
		return 0
	}
	return int64(cursor + p.origin.IndexEpoch)
}

// decodeOffset returns the cursor after which a fetch at offset, which is not negative, starts.
func (p partition) decodeOffset(offset int64) (api.Cursor, error) {
	if offset == 0 {
		return 0, nil
	}
	if api.Cursor(offset) < p.origin.IndexEpoch {
		return 0, api.Errorf(api.CodeFailedPrecondition, "offset %d precedes a restore after which realm %q got this partition, so it may be of another realm; "+
			"read the partition again from offset 0", offset, p.origin.Realm)
	}
	return api.Cursor(offset) - p.origin.IndexEpoch, nil
}

// findEndOffset returns the high watermark.
func (p partition) findEndOffset() int64 {
	if !p.isSelected {
		return 0
	}
	return p.encodeOffset(p.end)
}

// readPage reads the node's committed prefix, because the request has already passed a read barrier.
// It repeats the read with a barrier of its own if the store cannot decide without one, after staleReadTimeout, and if
// the node has none of the committed events that follow. Only such a read asks the other nodes, as one with a full disk must.
func (c *connection) readPage(ctx context.Context, p partition, request api.ReadEventsRequest) (api.EventPage, error) {
	request.Realm = p.origin.Realm
	request.Stale = true
	staleCtx, cancel := context.WithTimeout(ctx, staleReadTimeout)
	defer cancel()
	page, err := c.config.Backend.ReadEvents(staleCtx, request)
	isBehind := err == nil && page.End && page.Cursor <= request.After && request.After < p.origin.End
	if ctx.Err() == nil && (isBehind || err != nil && (api.CodeOf(err) == api.CodeUnavailable || staleCtx.Err() != nil)) {
		request.Stale = false
		page, err = c.config.Backend.ReadEvents(ctx, request)
	}
	return page, err
}

// startCall returns the context for the reads of one goroutine, whose pages count in the node's budget.
func (c *connection) startCall(ctx context.Context) (_ context.Context, endCall func()) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	ctx, releasePage := budget.StartCall(ctx, c.conn.LocalAddr())
	return ctx, func() {
		releasePage()
		cancel()
	}
}

// convertReadError returns the error code of a partition.
//
// A lost offset is not OFFSET_OUT_OF_RANGE: by default clients then continue at the end, and skip the new events without an error.
func (c *connection) convertReadError(p partition, err error) int16 {
	if api.IsTransient(err) {
		return kerr.NotLeaderForPartition.Code
	}
	c.logWarning("refusing a Kafka read", "topic", p.topic.name, "origin", p.origin.Realm, "address", c.conn.RemoteAddr().String(), "error", err)
	switch api.CodeOf(err) {
	case api.CodePermissionDenied:
		return kerr.TopicAuthorizationFailed.Code
	case api.CodeFailedPrecondition, api.CodeEventsDeleted, api.CodeEventsLost:
		return kerr.PolicyViolation.Code
	}
	return kerr.UnknownServerError.Code
}

// isProgressEvent reports whether event is the save of a consumer. Topics omit those, or each commit would cause another one.
func isProgressEvent(event *api.Event) bool {
	if event.Type == commitEventType {
		_, name := api.SplitStream(event.Stream)
		return strings.HasPrefix(name, groupStreamPrefix)
	}
	return consumergroup.IsProgressEvent(event)
}
