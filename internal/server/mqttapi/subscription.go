package mqttapi

import (
	"context"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
	"github.com/kolvana/realmlog/internal/server/service"
)

const (
	// realmTopicPrefix precedes REALM/NAME in the topic of a mirrored stream.
	realmTopicPrefix  = "$realms/"
	sharedTopicPrefix = "$share/"
	maxFilterBytes    = 512
	// resumeDelay separates the attempts of a subscription whose events cannot be read now.
	resumeDelay = time.Second
)

// selection is the streams that a topic filter selects.
type selection struct {
	realm string
	// nameFilter matches the name of a stream, and topicPrefix precedes that in its topic.
	nameFilter, topicPrefix string
}

func parseSelection(localRealm, filter string) (selection, *packet.Error) {
	if err := validateFilter(filter); err != nil {
		return selection{}, err
	}
	if strings.HasPrefix(filter, sharedTopicPrefix) {
		return selection{}, packet.Errorf(packet.NoSharedSubscriptions, "shared subscriptions are not supported")
	}
	selected := selection{realm: localRealm, nameFilter: filter}
	if rest, namesRealm := strings.CutPrefix(filter, realmTopicPrefix); namesRealm {
		selected.realm, selected.nameFilter = api.SplitStream(rest)
		selected.topicPrefix = realmTopicPrefix + selected.realm + "/"
	}
	if len(filter) > maxFilterBytes || api.ValidateRealm(selected.realm) != nil || selected.nameFilter == "" || selected.nameFilter[0] == '$' {
		return selection{}, packet.Errorf(packet.InvalidTopicFilter, "topic filter %.255q must have at most %d bytes, and can start with $ only as %sREALM/", filter, maxFilterBytes, realmTopicPrefix)
	}
	return selected, nil
}

func (s selection) buildRequest() api.ReadEventsRequest {
	return api.ReadEventsRequest{Realm: s.realm, Filter: api.Filter{StreamPrefix: s.realm + "/" + findLiteralPrefix(s.nameFilter)}}
}

// findTopic returns "" for a stream that is not selected. No topic has a wildcard, and the record of a delivery must not cause another.
func (s selection) findTopic(stream string) string {
	_, name := api.SplitStream(stream)
	if _, matches := matchTopic(s.nameFilter, name, nil); !matches || strings.ContainsAny(name, wildcards) || strings.HasPrefix(name, sessionNamePrefix) {
		return ""
	}
	return s.topicPrefix + name
}

// readHead returns an empty page at the current end of the realm's log.
func (s selection) readHead(ctx context.Context, store api.Store) (api.EventPage, error) {
	request := s.buildRequest()
	request.Filter.Until = time.Unix(-1, 0)
	for {
		page, err := store.ReadEvents(ctx, request)
		if err != nil {
			return page, err
		}
		if !request.Advance(page) {
			// Only a replay that starts at a cursor has that position in its token. Any other restarts at position 1 once a restore has invalidated its cursor.
			request.After, request.History, request.Token = page.Cursor, page.History, ""
			return store.ReadEvents(ctx, request)
		}
	}
}

// deliverUntilStopped sends the events of delivered that follow token. A subscription never keeps its client from publishing:
// the connection ends only if this node cannot read, and another node may.
func (c *connection) deliverUntilStopped(ctx context.Context, delivered *subscription, token api.Token) {
	request := delivered.buildRequest()
	request.Wait = true
	request.Token = token
	for {
		err := c.deliverPages(ctx, delivered, &request)
		if ctx.Err() != nil {
			return
		}
		if api.IsTransient(err) && !event.IsDeleted(err) {
			c.disconnect(convertError(err))
			return
		}
		c.server.logWarning("an MQTT subscription cannot continue at its position", "client_id", c.session.clientID, "filter", delivered.filter, "error", err)
		if notify.Sleep(ctx, resumeDelay) != nil {
			return
		}
		if cursor, skipped := c.findResumeCursor(ctx, &request, err); skipped != nil && c.recordSkip(ctx, delivered, *skipped) == nil {
			request.Advance(api.EventPage{Cursor: cursor, History: api.CurrentHistory})
			c.subscriptions.clearMarks(delivered)
		}
	}
}

// deliverPages advances request.
func (c *connection) deliverPages(ctx context.Context, delivered *subscription, request *api.ReadEventsRequest) error {
	ctx, endCall := budget.StartCall(ctx, c.conn.LocalAddr())
	defer endCall()
	for page, err := range service.ReplayPages(ctx, c.server.Backend, *request) {
		var packets []byte
		for index := 0; err == nil && index < len(page.Events); index++ {
			packets, err = c.appendDelivery(ctx, packets, delivered, &page.Events[index])
		}
		if err == nil {
			c.subscriptions.passPage(delivered, &page)
			request.Advance(page)
		}
		c.writePackets(packets)
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// appendDelivery writes packets before it waits, and when they are long.
func (c *connection) appendDelivery(ctx context.Context, packets []byte, delivered *subscription, stored *api.Event) ([]byte, error) {
	publish := packet.Publish{Topic: delivered.findTopic(stored.Stream), QoS: delivered.qos, Payload: stored.Data}
	if publish.Topic == "" || c.subscriptions.isDelivered(delivered, stored) {
		return packets, nil
	}
	metadata := decodeMetadata(stored)
	if delivered.noLocal && delivered.realm == c.server.Realm && metadata.isPublishedBy(c.session) {
		return packets, nil
	}
	if c.encoder.Version == packet.V5 {
		publish.Properties = metadata.buildProperties(stored)
	}
	if reason := c.explainUndeliverable(delivered, &publish); reason != "" {
		return packets, c.recordSkip(ctx, delivered, skippedRange{Realm: delivered.realm, First: stored.Position, Last: stored.Position, Reason: reason})
	}
	window := c.subscriptions.window
	isWindowFull := publish.QoS > 0 && !window.TryAcquire(1)
	if isWindowFull || len(packets) > transferChunkBytes {
		c.writePackets(packets)
		packets = packets[:0]
	}
	if isWindowFull {
		if err := window.Acquire(ctx, 1); err != nil {
			return nil, err
		}
	}
	// The message may have expired during the wait.
	var isExpired bool
	if publish.Properties.MessageExpiry, isExpired = metadata.computeRemainingExpiry(stored, c.server.readRealmTime); isExpired {
		window.Release(int64(publish.QoS))
		return packets, nil
	}
	if err := c.subscriptions.addDelivery(ctx, delivered, stored, &publish); err != nil {
		return packets, err
	}
	return c.encoder.AppendPublish(packets, &publish), nil
}

// explainUndeliverable returns why publish would make the client close each of its connections, or "".
func (c *connection) explainUndeliverable(delivered *subscription, publish *packet.Publish) string {
	switch {
	case !packet.IsPortableString(publish.Topic) && packet.IsPortableString(delivered.filter):
		return "the topic has a Unicode noncharacter"
	case c.encoder.MaxPacketBytes > 0 && !c.encoder.Fits(len(c.encoder.AppendPublish(nil, publish))):
		return "the message exceeds the maximum packet size of the client"
	}
	return ""
}
