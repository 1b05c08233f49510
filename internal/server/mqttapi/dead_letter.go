package mqttapi

import (
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
)

const (
	deadLetterType = "MqttDeadLetter"
	// deadLetterPartBytes leaves half of an event to the metadata, whose escapes can multiply the properties.
	deadLetterPartBytes = api.MaxEventBytes / 2
)

// deadLetterMetadata describes a message that could not be stored in its stream.
type deadLetterMetadata struct {
	Topic string `json:"topic"`
	Error string `json:"error"`
	User  string `json:"user"`
	// IsRefused is true if the acknowledgement has refused the message, so that the client may send it again.
	IsRefused bool `json:"refused,omitempty"`
	messageMetadata
	payloadPart
}

// payloadPart is the zero value for a payload that fits one event.
type payloadPart struct {
	// MessageID is set if the parts are appended separately. Other events can then be between them.
	MessageID string `json:"message_id,omitempty"`
	// Number counts from 1.
	Number int `json:"part,omitempty"`
	Count  int `json:"part_count,omitempty"`
}

// buildDeadLetters returns one event, or several for a long payload.
func (c *connection) buildDeadLetters(refused *request) (events []api.NewEvent) {
	publish := &refused.publish
	metadata := deadLetterMetadata{
		Topic: fmt.Sprintf("%.1024s", publish.Topic), Error: refused.refusal.Error(), User: c.session.user, IsRefused: c.canRefuse(publish),
		messageMetadata: newMessageMetadata(publish, c.session.clientID), payloadPart: refused.part,
	}
	payloads := [][]byte{publish.Payload}
	if len(publish.Payload) > deadLetterPartBytes {
		payloads = slices.Collect(slices.Chunk(publish.Payload, deadLetterPartBytes))
		metadata.Count = len(payloads)
	}
	for index, payload := range payloads {
		if len(payloads) > 1 {
			metadata.Number = index + 1
		}
		events = append(events, api.NewEvent{ID: api.NewID(), Type: deadLetterType, Data: payload, Metadata: encodeJSON(metadata)})
	}
	return events
}

// readOversizedPacket reads a packet above maxPacketBytes. MQTT 3.1.1 can neither announce that limit nor refuse a message, and a client
// resends it after each reconnect. So its payload is queued in parts, as dead letters, and only the last part is acknowledged.
func (c *connection) readOversizedPacket(header packet.Header) error {
	refusal := packet.Errorf(packet.PacketTooLarge, "a packet has %d bytes; the limit is %d", header.Length, maxPacketBytes)
	if header.Type != packet.TypePublish || c.encoder.Version == packet.V5 {
		return refusal
	}
	var message packet.Publish
	part := payloadPart{MessageID: api.NewID(), Count: (header.Length + deadLetterPartBytes - 1) / deadLetterPartBytes}
	for part.Number = 1; part.Number <= part.Count; part.Number++ {
		body, reservation, err := c.readBody(min(deadLetterPartBytes, header.Length-(part.Number-1)*deadLetterPartBytes))
		message.Payload = body
		if err == nil && part.Number == 1 {
			message, err = packet.DecodePublish(c.encoder.Version, header.Flags, body)
		}
		if err != nil {
			reservation.Release()
			return err
		}
		queued := &request{packetType: packet.TypePublish, publish: message, part: part, refusal: refusal, byteCount: len(body), reservation: reservation}
		if part.Number < part.Count {
			queued.publish.QoS = 0
		}
		c.queue.push(queued)
	}
	return nil
}
