package mqttapi

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

// The user properties that are fields of an event.
const (
	idProperty      = "id"
	typeProperty    = "type"
	versionProperty = "version"
)

const (
	deadLetterType = "MqttDeadLetter"
	// deadLetterPartBytes leaves half of an event to the metadata, whose escapes can multiply the properties.
	deadLetterPartBytes = api.MaxEventBytes / 2
)

// messageMetadata is the metadata of the event for a message.
type messageMetadata struct {
	UserProperties  [][2]string `json:"user_properties,omitempty"`
	ContentType     string      `json:"content_type,omitempty"`
	ResponseTopic   string      `json:"response_topic,omitempty"`
	CorrelationData []byte      `json:"correlation_data,omitempty"`
	// ClientID is set in a dead letter, and for a client that does not want to receive its own messages.
	ClientID string `json:"mqtt_client_id,omitempty"`
}

// deadLetterMetadata describes a message that could not be stored in its stream.
type deadLetterMetadata struct {
	Topic string `json:"topic"`
	Error string `json:"error"`
	User  string `json:"user"`
	messageMetadata
	// Part counts from 1. Both are omitted for a payload that fits one event.
	Part      int `json:"part,omitempty"`
	PartCount int `json:"part_count,omitempty"`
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
		CorrelationData: properties.CorrelationData, ClientID: clientID,
	}
}

// encodeJSON is for values that always have an encoding.
func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value)
	return encoded
}

// encodeMetadata returns nil if the fields of an event have everything.
func encodeMetadata(publish *packet.Publish, clientID string) []byte {
	metadata := newMessageMetadata(publish, clientID)
	metadata.UserProperties = nil
	for _, pair := range publish.Properties.User {
		if pair[0] != idProperty && pair[0] != typeProperty {
			metadata.UserProperties = append(metadata.UserProperties, pair)
		}
	}
	if len(metadata.UserProperties)+len(metadata.ContentType)+len(metadata.ResponseTopic)+len(metadata.CorrelationData)+len(clientID) == 0 {
		return nil
	}
	return encodeJSON(metadata)
}

func isPublishedBy(stored *api.Event, clientID string) bool {
	var metadata messageMetadata
	return len(stored.Metadata) > 0 && json.Unmarshal(stored.Metadata, &metadata) == nil && metadata.ClientID == clientID
}

// buildDeadLetters returns one event, or several for a long payload.
func buildDeadLetters(publish *packet.Publish, refusal error, user, clientID string) (events []api.NewEvent) {
	metadata := deadLetterMetadata{
		Topic: fmt.Sprintf("%.1024s", publish.Topic), Error: refusal.Error(), User: user, messageMetadata: newMessageMetadata(publish, clientID),
	}
	parts := [][]byte{publish.Payload}
	if len(publish.Payload) > deadLetterPartBytes {
		parts = slices.Collect(slices.Chunk(publish.Payload, deadLetterPartBytes))
		metadata.PartCount = len(parts)
	}
	for index, part := range parts {
		metadata.Part = min(index+1, metadata.PartCount)
		events = append(events, api.NewEvent{ID: api.NewID(), Type: deadLetterType, Data: part, Metadata: encodeJSON(metadata)})
	}
	return events
}
