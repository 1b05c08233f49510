package packet

import (
	"encoding/binary"
	"io"
	"strings"
	"unicode/utf8"
)

// ReadHeader reads and checks a fixed header.
func ReadHeader(input io.ByteReader) (Header, error) {
	first, err := input.ReadByte()
	if err != nil {
		return Header{}, err
	}
	header := Header{Type: Type(first >> 4), Flags: first & 0x0f}
	var expectedFlags byte
	switch header.Type {
	case TypePublish:
		expectedFlags = header.Flags
	case TypePubrel, TypeSubscribe, TypeUnsubscribe:
		expectedFlags = 2
	default:
	}
	if header.Flags != expectedFlags {
		return header, Errorf(MalformedPacket, "a packet of type %d has the flags %#x", header.Type, header.Flags)
	}
	header.Length, err = readVariableInteger(input)
	return header, err
}

func readVariableInteger(input io.ByteReader) (value int, _ error) {
	for shift := 0; shift < 28; shift += 7 {
		digit, err := input.ReadByte()
		if err != nil {
			return 0, err
		}
		value |= int(digit&0x7f) << shift
		if digit < 0x80 {
			return value, nil
		}
	}
	return 0, Errorf(MalformedPacket, "a length has more than 4 bytes")
}

// decoder keeps its first error, after which every read returns a zero value.
type decoder struct {
	data    []byte
	version Version
	err     error
}

func (d *decoder) fail(reason Reason, format string, arguments ...any) {
	if d.err == nil {
		d.err = Errorf(reason, format, arguments...)
	}
	d.data = nil
}

func (d *decoder) finish() error {
	if len(d.data) > 0 {
		d.fail(MalformedPacket, "the packet has %d bytes after its last field", len(d.data))
	}
	return d.err
}

func (d *decoder) readRaw(byteCount int) (value []byte) {
	if byteCount > len(d.data) {
		d.fail(MalformedPacket, "the packet ends within a field")
		return nil
	}
	value = d.data[:byteCount:byteCount]
	d.data = d.data[byteCount:]
	return value
}

func (d *decoder) readNumber(byteCount int) uint32 {
	var padded [4]byte
	copy(padded[4-byteCount:], d.readRaw(byteCount))
	return binary.BigEndian.Uint32(padded[:])
}

// ReadByte implements io.ByteReader.
func (d *decoder) ReadByte() (byte, error) {
	value := d.readByte()
	return value, d.err
}

func (d *decoder) readByte() byte     { return byte(d.readNumber(1)) }
func (d *decoder) readUint16() uint16 { return uint16(d.readNumber(2)) }
func (d *decoder) readBinary() []byte { return d.readRaw(int(d.readUint16())) }

func (d *decoder) readString() string {
	text := string(d.readBinary())
	if !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		d.fail(MalformedPacket, "the string %.80q is not UTF-8 without null characters", text)
	}
	return text
}

func (d *decoder) readPacketID() uint16 {
	packetID := d.readUint16()
	if packetID == 0 {
		d.fail(ProtocolError, "the packet identifier is 0")
	}
	return packetID
}

func (d *decoder) readProperties() (properties Properties) {
	if d.version != V5 {
		return properties
	}
	byteCount, err := readVariableInteger(d)
	if err != nil {
		d.fail(MalformedPacket, "%v", err)
	}
	if byteCount > MaxPropertyBytes {
		d.fail(PacketTooLarge, "the properties have %d bytes; the limit is %d", byteCount, MaxPropertyBytes)
	}
	encoded := d.readRaw(byteCount)
	rest := d.data
	for d.data = encoded; len(d.data) > 0; {
		d.readProperty(&properties)
	}
	if d.err == nil {
		d.data = rest
	}
	return properties
}

func (d *decoder) readProperty(properties *Properties) {
	switch identifier := d.readByte(); identifier {
	case propertyUser:
		if len(properties.User) == MaxUserProperties {
			d.fail(PacketTooLarge, "the packet has more than %d user properties", MaxUserProperties)
			return
		}
		properties.User = append(properties.User, [2]string{d.readString(), d.readString()})
	case propertyContentType:
		properties.ContentType = d.readString()
	case propertyResponseTopic:
		properties.ResponseTopic = d.readString()
	case propertyCorrelationData:
		properties.CorrelationData = d.readBinary()
	case propertySessionExpiry:
		properties.SessionExpiry = new(d.readNumber(4))
	case propertyMessageExpiry:
		properties.MessageExpiry = new(d.readNumber(4))
	case propertyPayloadFormat:
		properties.IsPayloadUTF8 = d.readByte() == 1
	case propertyReceiveMaximum:
		properties.ReceiveMaximum = d.readUint16()
	case propertyMaxPacketSize:
		properties.MaxPacketBytes = d.readNumber(4)
	case propertyRequestProblems:
		properties.OmitsProblems = d.readByte() == 0
	case propertyRequestResponseInfo:
		d.readByte()
	case propertyTopicAliasMaximum:
		d.readUint16()
	case propertyWillDelay:
		d.readNumber(4)
	case propertyReasonString:
		d.readString()
	case propertyTopicAlias:
		d.fail(InvalidTopicAlias, "topic aliases are not supported")
	case propertySubscriptionID:
		d.fail(NoSubscriptionIdentifier, "subscription identifiers are not supported")
	case propertyAuthenticationMethod:
		d.fail(BadAuthenticationMethod, "enhanced authentication is not supported; send a user name and a password")
	default:
		d.fail(MalformedPacket, "a client cannot send the property %#x", identifier)
	}
}

// The flags of a CONNECT packet.
const (
	connectReserved   = 0x01
	connectCleanStart = 0x02
	connectWill       = 0x04
	connectWillQoS    = 0x18
	connectWillRetain = 0x20
	connectPassword   = 0x40
	connectUser       = 0x80
	// bridgeFlag is a bit of the protocol level.
	bridgeFlag = 0x80
)

// DecodeConnect sets Version also with an error, so that the refusal can be encoded.
func DecodeConnect(body []byte) (connect Connect, _ error) {
	d := decoder{data: body}
	name := d.readString()
	level := d.readByte()
	connect.Version = Version(level &^ bridgeFlag)
	connect.IsBridge = level&bridgeFlag != 0
	if name != "MQTT" || connect.Version != V311 && connect.Version != V5 {
		return Connect{Version: V311}, Errorf(UnsupportedVersion, "protocol %.20q at level %d is neither MQTT 3.1.1 nor 5", name, level)
	}
	d.version = connect.Version
	flags := d.readByte()
	if flags&connectReserved != 0 || flags&connectWillQoS == connectWillQoS || flags&connectWill == 0 && flags&(connectWillQoS|connectWillRetain) != 0 {
		d.fail(MalformedPacket, "the connect flags %#x are invalid", flags)
	}
	connect.CleanStart = flags&connectCleanStart != 0
	connect.KeepAliveSeconds = d.readUint16()
	connect.Properties = d.readProperties()
	connect.ClientID = d.readString()
	if flags&connectWill != 0 {
		connect.Will = &Publish{Properties: d.readProperties(), Topic: d.readString(), Payload: d.readBinary(), IsRetained: flags&connectWillRetain != 0}
	}
	if flags&connectUser != 0 {
		connect.User = d.readString()
	}
	if flags&connectPassword != 0 {
		connect.Password = string(d.readBinary())
	}
	return connect, d.finish()
}

// DecodePublish does not check whether the topic is valid.
func DecodePublish(version Version, flags byte, body []byte) (publish Publish, _ error) {
	d := decoder{data: body, version: version}
	publish.QoS = flags >> 1 & 3
	publish.IsRetained = flags&publishRetain != 0
	if publish.QoS > 2 {
		d.fail(MalformedPacket, "the QoS is 3")
	}
	publish.Topic = d.readString()
	if publish.QoS > 0 {
		publish.PacketID = d.readPacketID()
	}
	publish.Properties = d.readProperties()
	publish.Payload = d.data
	return publish, d.err
}

// readReason reads the optional end of an acknowledgement or a DISCONNECT.
func (d *decoder) readReason() (reason Reason, properties Properties) {
	if d.version == V5 && len(d.data) > 0 {
		reason = Reason(d.readByte())
	}
	if len(d.data) > 0 {
		properties = d.readProperties()
	}
	return reason, properties
}

// DecodeAcknowledgement decodes a PUBACK or a PUBREL.
func DecodeAcknowledgement(version Version, body []byte) (packetID uint16, _ error) {
	d := decoder{data: body, version: version}
	packetID = d.readPacketID()
	d.readReason()
	return packetID, d.finish()
}

// DecodeDisconnect decodes a DISCONNECT.
func DecodeDisconnect(version Version, body []byte) (Disconnect, error) {
	d := decoder{data: body, version: version}
	reason, properties := d.readReason()
	return Disconnect{Reason: reason, EndsSession: properties.SessionExpiry != nil && *properties.SessionExpiry == 0}, d.finish()
}

// DecodeSubscribe decodes a packet of TypeSubscribe or TypeUnsubscribe.
func DecodeSubscribe(version Version, packetType Type, body []byte) (subscribe Subscribe, _ error) {
	const qosMask, noLocalFlag, v5Options = 0x03, 0x04, 0x3f
	d := decoder{data: body, version: version}
	subscribe.PacketID = d.readPacketID()
	d.readProperties()
	for len(d.data) > 0 && len(subscribe.Filters) < MaxFilters {
		filter := Filter{Topic: d.readString()}
		if packetType == TypeSubscribe {
			options := d.readByte()
			filter.QoS = options & qosMask
			filter.NoLocal = options&noLocalFlag != 0
			if filter.QoS > 2 || options > v5Options || version == V311 && options > qosMask {
				d.fail(MalformedPacket, "the subscription options %#x are invalid", options)
			}
		}
		subscribe.Filters = append(subscribe.Filters, filter)
	}
	if len(d.data) > 0 {
		d.fail(PacketTooLarge, "the packet has more than %d topic filters", MaxFilters)
	}
	if len(subscribe.Filters) == 0 {
		d.fail(ProtocolError, "the packet has no topic filter")
	}
	return subscribe, d.err
}
