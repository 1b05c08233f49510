package mqttapi

import (
	"encoding/json"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

// The user properties that are fields of an event.
const (
	idProperty      = "id"
	typeProperty    = "type"
	versionProperty = "version"
)

// messageMetadata is the metadata of the event for a message.
type messageMetadata struct {
	UserProperties  [][2]string `json:"user_properties,omitempty"`
	ContentType     string      `json:"content_type,omitempty"`
	ResponseTopic   string      `json:"response_topic,omitempty"`
	CorrelationData []byte      `json:"correlation_data,omitempty"`
	IsPayloadUTF8   bool        `json:"payload_is_utf8,omitempty"`
	ExpirySeconds   *uint32     `json:"message_expiry_seconds,omitempty"`
	IsRetained      bool        `json:"retain,omitempty"`
	// ClientID is set in a dead letter. With User, it also names a publisher that does not want to receive its own messages.
	ClientID string `json:"mqtt_client_id,omitempty"`
	User     string `json:"mqtt_user,omitempty"`
}

func findUserProperty(publish *packet.Publish, name string) (value string, found bool) {
	for _, pair := range publish.Properties.User {
		if pair[0] == name {
			return pair[1], true
		}
	}
	return "", false
}

func newMessageMetadata(publish *packet.Publish, clientID string) messageMetadata {
	properties := &publish.Properties
	return messageMetadata{
		UserProperties: properties.User, ContentType: properties.ContentType, ResponseTopic: properties.ResponseTopic,
		CorrelationData: properties.CorrelationData, IsPayloadUTF8: properties.IsPayloadUTF8, ExpirySeconds: properties.MessageExpiry,
		IsRetained: publish.IsRetained, ClientID: clientID,
	}
}

// encodeJSON is for values that always have an encoding.
func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value)
	return encoded
}

// encodeMetadata returns nil if the fields of an event have everything. The parameters user and clientID are empty unless they must be stored.
func encodeMetadata(publish *packet.Publish, user, clientID string) []byte {
	metadata := newMessageMetadata(publish, clientID)
	metadata.User = user
	metadata.UserProperties = nil
	for _, pair := range publish.Properties.User {
		if pair[0] != idProperty && pair[0] != typeProperty {
			metadata.UserProperties = append(metadata.UserProperties, pair)
		}
	}
	hasFlag := metadata.IsPayloadUTF8 || metadata.IsRetained || metadata.ExpirySeconds != nil
	if !hasFlag && len(metadata.UserProperties)+len(metadata.ContentType)+len(metadata.ResponseTopic)+len(metadata.CorrelationData)+len(clientID) == 0 {
		return nil
	}
	return encodeJSON(metadata)
}

// decodeMetadata returns the zero value for metadata of another form.
func decodeMetadata(stored *api.Event) messageMetadata {
	if len(stored.Metadata) > 0 {
		if decoded := new(messageMetadata); json.Unmarshal(stored.Metadata, decoded) == nil {
			return *decoded
		}
	}
	return messageMetadata{}
}

// isPublishedBy requires that the event is of the realm of publisher. A node of format version 3 has stored no User.
func (m *messageMetadata) isPublishedBy(publisher *session) bool {
	return m.ClientID == publisher.clientID && (m.User == "" || m.User == publisher.user)
}

// computeRemainingExpiry returns nil for a message that never expires. An interval of 0 lasts
// for the second after the commit, so that the message reaches the subscribers that are waiting.
func (m *messageMetadata) computeRemainingExpiry(stored *api.Event, readRealmTime func() time.Time) (seconds *uint32, isExpired bool) {
	if m.ExpirySeconds == nil {
		return nil, false
	}
	interval, elapsedSeconds := int64(*m.ExpirySeconds), max(0, int64(readRealmTime().Sub(stored.Time)/time.Second))
	return new(uint32(max(0, interval-elapsedSeconds))), elapsedSeconds >= max(interval, 1)
}

// buildProperties returns the properties with which stored is delivered. MessageExpiry is the whole interval.
func (m *messageMetadata) buildProperties(stored *api.Event) packet.Properties {
	fields := [][2]string{{idProperty, stored.ID}, {typeProperty, stored.Type}, {versionProperty, strconv.FormatInt(int64(stored.Version), 10)}}
	return packet.Properties{
		User: append(fields, m.UserProperties...), ContentType: m.ContentType, ResponseTopic: m.ResponseTopic, CorrelationData: m.CorrelationData,
		IsPayloadUTF8: m.IsPayloadUTF8 && utf8.Valid(stored.Data), MessageExpiry: m.ExpirySeconds,
	}
}
