package packet

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxReasonRunes bounds a reason string.
const maxReasonRunes = 400

// Encoder appends packets for one client to buffers.
type Encoder struct {
	Version Version
	// MaxPacketBytes, unless it is 0, and OmitsProblems are the client's properties. Both suppress reason strings.
	MaxPacketBytes uint32
	OmitsProblems  bool
}

// Fits reports whether the client accepts a packet of byteCount bytes.
func (e Encoder) Fits(byteCount int) bool {
	return e.MaxPacketBytes == 0 || byteCount <= int(e.MaxPacketBytes)
}

// insertHeader makes a packet of the bytes of buffer from start on.
func insertHeader(buffer []byte, start int, packetType Type, flags byte) []byte {
	header := binary.AppendUvarint(append(make([]byte, 0, 8), byte(packetType)<<4|flags), uint64(len(buffer)-start))
	return slices.Insert(buffer, start, header...)
}

func appendString(buffer []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(len(text))), text...)
}

func appendProperties(buffer, properties []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(properties))), properties...)
}

func (e Encoder) encodeReasonString(message string) []byte {
	const framingBytes = 16
	message = fmt.Sprintf("%.*s", maxReasonRunes, message)
	if message == "" || !e.Fits(len(message)+framingBytes) {
		return nil
	}
	return appendString([]byte{propertyReasonString}, message)
}

// Acceptance is the content of a CONNACK that accepts a client.
type Acceptance struct {
	IsSessionPresent bool
	// IsPersistent says that the session never expires.
	IsPersistent     bool
	AssignedClientID string
	ReceiveMaximum   uint16
	MaxPacketBytes   uint32
}

// AppendAcceptance appends a CONNACK.
func (e Encoder) AppendAcceptance(buffer []byte, acceptance Acceptance) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, byte(Success))
	if acceptance.IsSessionPresent {
		buffer[start] = 1
	}
	if e.Version == V5 {
		properties := []byte{propertySubscriptionIDAvailable, 0, propertySharedAvailable, 0}
		properties = binary.BigEndian.AppendUint16(append(properties, propertyReceiveMaximum), acceptance.ReceiveMaximum)
		properties = binary.BigEndian.AppendUint32(append(properties, propertyMaxPacketSize), acceptance.MaxPacketBytes)
		if acceptance.IsPersistent {
			properties = binary.BigEndian.AppendUint32(append(properties, propertySessionExpiry), math.MaxUint32)
		}
		if acceptance.AssignedClientID != "" {
			properties = appendString(append(properties, propertyAssignedClientID), acceptance.AssignedClientID)
		}
		buffer = appendProperties(buffer, properties)
	}
	return insertHeader(buffer, start, TypeConnack, 0)
}

var v311ReturnCodes = map[Reason]byte{UnsupportedVersion: 1, InvalidClientID: 2, ServerUnavailable: 3, ServerBusy: 3, BadCredentials: 4, NotAuthorized: 5}

// AppendRefusal appends a CONNACK, or nothing if MQTT 3.1.1 has no code for refusal.
func (e Encoder) AppendRefusal(buffer []byte, refusal *Error) []byte {
	start := len(buffer)
	switch code, hasCode := v311ReturnCodes[refusal.Reason]; {
	case e.Version == V5:
		buffer = appendProperties(append(buffer, 0, byte(refusal.Reason)), e.encodeReasonString(refusal.Message))
	case hasCode:
		buffer = append(buffer, 0, code)
	default:
		return buffer
	}
	return insertHeader(buffer, start, TypeConnack, 0)
}

// AppendAcknowledgement appends a PUBACK, PUBREC or PUBCOMP. The parameter refusal is nil for success, and ignored in MQTT 3.1.1.
func (e Encoder) AppendAcknowledgement(buffer []byte, packetType Type, packetID uint16, refusal *Error) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint16(buffer, packetID)
	if refusal != nil && e.Version == V5 {
		buffer = append(buffer, byte(refusal.Reason))
		if !e.OmitsProblems {
			buffer = appendProperties(buffer, e.encodeReasonString(refusal.Message))
		}
	}
	return insertHeader(buffer, start, packetType, 0)
}

// AppendSubscriptionResults appends a SUBACK or an UNSUBACK. In a SUBACK, a Reason below 3 is the granted QoS.
func (e Encoder) AppendSubscriptionResults(buffer []byte, packetType Type, packetID uint16, reasons []Reason) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint16(buffer, packetID)
	if e.Version == V5 {
		buffer = appendProperties(buffer, nil)
	}
	for _, reason := range reasons {
		if e.Version == V5 {
			buffer = append(buffer, byte(reason))
		} else if packetType == TypeSuback {
			buffer = append(buffer, byte(min(reason, UnspecifiedError)))
		}
	}
	return insertHeader(buffer, start, packetType, 0)
}

// IsPortableString reports whether every client accepts text as a string. MQTT lets a
// receiver close its connection at a control character or a noncharacter, as Mosquitto does.
func IsPortableString(text string) bool {
	return len(text) <= math.MaxUint16 && utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool {
		return unicode.IsControl(character) || character > unicode.MaxLatin1 && unicode.Is(unicode.Noncharacter_Code_Point, character)
	})
}

// encodeMessageProperties omits each property that a client may refuse.
func encodeMessageProperties(properties *Properties) (encoded []byte) {
	for _, pair := range properties.User {
		if IsPortableString(pair[0]) && IsPortableString(pair[1]) {
			encoded = appendString(appendString(append(encoded, propertyUser), pair[0]), pair[1])
		}
	}
	if text := properties.ContentType; text != "" && IsPortableString(text) {
		encoded = appendString(append(encoded, propertyContentType), text)
	}
	if text := properties.ResponseTopic; text != "" && IsPortableString(text) && !strings.ContainsAny(text, "+#") {
		encoded = appendString(append(encoded, propertyResponseTopic), text)
	}
	if data := properties.CorrelationData; len(data) > 0 && len(data) <= math.MaxUint16 {
		encoded = appendString(append(encoded, propertyCorrelationData), string(data))
	}
	if properties.IsPayloadUTF8 {
		encoded = append(encoded, propertyPayloadFormat, 1)
	}
	if properties.MessageExpiry != nil {
		encoded = binary.BigEndian.AppendUint32(append(encoded, propertyMessageExpiry), *properties.MessageExpiry)
	}
	return encoded
}

// AppendPublish appends a PUBLISH.
func (e Encoder) AppendPublish(buffer []byte, publish *Publish) []byte {
	start := len(buffer)
	buffer = appendString(buffer, publish.Topic)
	if publish.QoS > 0 {
		buffer = binary.BigEndian.AppendUint16(buffer, publish.PacketID)
	}
	if e.Version == V5 {
		buffer = appendProperties(buffer, encodeMessageProperties(&publish.Properties))
	}
	flags := publish.QoS << 1
	if publish.IsDuplicate {
		flags |= publishDuplicate
	}
	return insertHeader(append(buffer, publish.Payload...), start, TypePublish, flags)
}

// AppendPingResponse appends a PINGRESP.
func (e Encoder) AppendPingResponse(buffer []byte) []byte {
	return insertHeader(buffer, len(buffer), TypePingresp, 0)
}

// AppendDisconnect appends a DISCONNECT, or nothing in MQTT 3.1.1.
func (e Encoder) AppendDisconnect(buffer []byte, cause *Error) []byte {
	if e.Version != V5 {
		return buffer
	}
	start := len(buffer)
	buffer = appendProperties(append(buffer, byte(cause.Reason)), e.encodeReasonString(cause.Message))
	return insertHeader(buffer, start, TypeDisconnect, 0)
}
