package mqttapi

import (
	"context"
	"strconv"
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
		if err != nil || !request.Advance(page) {
			return page, err
		}
	}
}

// deliverUntilStopped sends the events of delivered. A subscription never keeps its client from publishing:
// the connection ends only if this node cannot read, and another node may.
func (c *connection) deliverUntilStopped(ctx context.Context, delivered *subscription, start subscriptionState) {
	request := delivered.buildRequest()
	request.Wait = true
	request.Token = start.Token
	for {
		err := c.deliverPages(ctx, delivered, &request, &start.Acknowledged)
		if ctx.Err() != nil {
			return
		}
		if api.IsTransient(err) && !event.IsDeleted(err) {
			c.disconnect(convertError(err))
			return
		}
		c.server.logWarning("an MQTT subscription cannot continue at its position", "client_id", c.session.clientID, "filter", start.Filter, "error", err)
		if notify.Sleep(ctx, resumeDelay) != nil {
			return
		}
		if cursor, found := c.findResumeCursor(ctx, delivered.realm, request.After, err); found {
			request.Advance(api.EventPage{Cursor: cursor, History: api.CurrentHistory})
			start.Acknowledged = eventMark{}
		}
	}
}

// findResumeCursor returns where a replay of realm continues that has failed with cause at the cursor after.
// It skips no event that is readable.
func (c *connection) findResumeCursor(ctx context.Context, realm string, after api.Cursor, cause error) (_ api.Cursor, found bool) {
	switch details := api.AsError(cause, api.CodeInternal); {
	case details.Lost != nil:
		// The new history has its own events at the lost positions.
		return api.Cursor(max(details.Lost.First, 1) - 1), true
	case details.Gap != nil && details.Gap.ResumeAfter > after:
		return details.Gap.ResumeAfter, true
	case event.IsDeleted(cause) || event.IsLost(cause):
		status, _ := c.server.Backend.BriefStatus(ctx) // After an error the next attempt fails again.
		for _, log := range status.Storage.Logs {
			if log.Name == realm && api.Cursor(log.FirstLocalPosition) > after+1 {
				return api.Cursor(log.FirstLocalPosition - 1), true
			}
		}
	}
	return 0, false
}

// deliverPages advances request. It omits the events that acknowledged covers, and clears that once a page has passed it.
func (c *connection) deliverPages(ctx context.Context, delivered *subscription, request *api.ReadEventsRequest, acknowledged *eventMark) error {
	ctx, endCall := budget.StartCall(ctx, c.conn.LocalAddr())
	defer endCall()
	for page, err := range service.ReplayPages(ctx, c.server.Backend, *request) {
		if err != nil {
			return err
		}
		var packets []byte
		for index := range page.Events {
			if stored := &page.Events[index]; !acknowledged.covers(stored) {
				if packets, err = c.appendDelivery(ctx, packets, delivered, stored); err != nil {
					return err
				}
			}
		}
		if page.Cursor >= acknowledged.Cursor {
			*acknowledged = eventMark{}
		}
		c.subscriptions.addPageEnd(delivered, page.Token, *acknowledged)
		c.writePackets(packets)
		request.Advance(page)
	}
	return ctx.Err()
}

// appendDelivery writes packets before it waits for an acknowledgement, and when they are long.
func (c *connection) appendDelivery(ctx context.Context, packets []byte, delivered *subscription, stored *api.Event) ([]byte, error) {
	publish := packet.Publish{Topic: delivered.findTopic(stored.Stream), QoS: delivered.qos, Payload: stored.Data}
	if publish.Topic == "" || delivered.noLocal && isPublishedBy(stored, c.session.clientID) {
		return packets, nil
	}
	publish.Properties.User = [][2]string{{idProperty, stored.ID}, {typeProperty, stored.Type}, {versionProperty, strconv.FormatInt(int64(stored.Version), 10)}}
	if c.encoder.MaxPacketBytes > 0 && !c.encoder.Fits(len(c.encoder.AppendPublish(nil, &publish))) {
		c.server.logWarning("an event exceeds the maximum packet size of an MQTT client", "client_id", c.session.clientID, "stream", stored.Stream, "version", stored.Version)
		return packets, nil
	}
	if len(packets) > transferChunkBytes {
		c.writePackets(packets)
		packets = packets[:0]
	}
	if window := c.subscriptions.window; publish.QoS > 0 && !window.TryAcquire(1) {
		c.writePackets(packets)
		packets = packets[:0]
		if err := window.Acquire(ctx, 1); err != nil {
			return nil, err
		}
	}
	publish.PacketID = c.subscriptions.addDelivery(delivered, eventMark{Cursor: stored.Cursor, History: stored.History})
	return c.encoder.AppendPublish(packets, &publish), nil
}
