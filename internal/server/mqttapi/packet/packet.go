// Package packet decodes the MQTT 3.1.1 and 5 packets that a client sends, and encodes those that a server sends.
// Decoding allocates nothing by a declared length, and its results alias the packet.
package packet

import "fmt"

// Version is the protocol level of a connection.
type Version byte

// The supported versions.
const (
	V311 Version = 4
	V5   Version = 5
)

// Type is the kind of a packet.
type Type byte

// The packet types.
const (
	TypeConnect Type = iota + 1
	TypeConnack
	TypePublish
	TypePuback
	TypePubrec
	TypePubrel
	TypePubcomp
	TypeSubscribe
	TypeSuback
	TypeUnsubscribe
	TypeUnsuback
	TypePingreq
	TypePingresp
	TypeDisconnect
)

// Reason is a reason code of MQTT 5. The encoder translates it for MQTT 3.1.1, where that has a code.
type Reason byte

// The reason codes in use.
const (
	Success                  Reason = 0x00
	NoSubscriptionExisted    Reason = 0x11
	UnspecifiedError         Reason = 0x80
	MalformedPacket          Reason = 0x81
	ProtocolError            Reason = 0x82
	ImplementationError      Reason = 0x83
	UnsupportedVersion       Reason = 0x84
	InvalidClientID          Reason = 0x85
	BadCredentials           Reason = 0x86
	NotAuthorized            Reason = 0x87
	ServerUnavailable        Reason = 0x88
	ServerBusy               Reason = 0x89
	BadAuthenticationMethod  Reason = 0x8c
	SessionTakenOver         Reason = 0x8e
	InvalidTopicFilter       Reason = 0x8f
	InvalidTopicName         Reason = 0x90
	PacketIDNotFound         Reason = 0x92
	InvalidTopicAlias        Reason = 0x94
	PacketTooLarge           Reason = 0x95
	QuotaExceeded            Reason = 0x97
	InvalidPayload           Reason = 0x99
	NoSharedSubscriptions    Reason = 0x9e
	NoSubscriptionIdentifier Reason = 0xa1
)

// Error is a failure with its reason code.
type Error struct {
	Reason  Reason
	Message string
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error with a formatted message.
func Errorf(reason Reason, format string, arguments ...any) *Error {
	return &Error{Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// Limits that keep a decoded packet about as small as its bytes.
const (
	MaxPropertyBytes  = 32 << 10
	MaxUserProperties = 64
	MaxFilters        = 1024
)

// MaxHeaderBytes is the length of the longest fixed header.
const MaxHeaderBytes = 5

// Header is the fixed header of a packet.
type Header struct {
	Type  Type
	Flags byte
	// Length is the count of bytes that follow.
	Length int
}

// Properties has the MQTT 5 properties that the server uses.
type Properties struct {
	// User has pairs of name and value.
	User                       [][2]string
	ContentType, ResponseTopic string
	CorrelationData            []byte
	IsPayloadUTF8              bool
	// MessageExpiry and SessionExpiry are in seconds, and nil if absent.
	MessageExpiry, SessionExpiry *uint32
	// ReceiveMaximum and MaxPacketBytes are 0 if absent.
	ReceiveMaximum uint16
	MaxPacketBytes uint32
	// OmitsProblems is true if acknowledgements must have no reason string.
	OmitsProblems bool
}

// Connect is a CONNECT packet.
type Connect struct {
	Version Version
	// IsBridge is the flag with which Mosquitto's bridge asks not to receive its own messages.
	IsBridge                 bool
	CleanStart               bool
	KeepAliveSeconds         uint16
	ClientID, User, Password string
	Properties               Properties
	// Will is nil if there is none.
	Will *Publish
}

// Publish is a PUBLISH packet. PacketID is 0 at QoS 0.
type Publish struct {
	Topic      string
	QoS        byte
	PacketID   uint16
	Properties Properties
	Payload    []byte
	// IsRetained is only decoded, and IsDuplicate only encoded.
	IsRetained, IsDuplicate bool
}

// The flags of a PUBLISH packet, other than its QoS.
const (
	publishRetain    = 0x01
	publishDuplicate = 0x08
)

// Disconnect is a DISCONNECT packet.
type Disconnect struct {
	// Reason is Success in MQTT 3.1.1.
	Reason Reason
	// EndsSession is true if the packet sets the session expiry to 0.
	EndsSession bool
}

// Subscribe is a SUBSCRIBE or UNSUBSCRIBE packet.
type Subscribe struct {
	PacketID uint16
	Filters  []Filter
}

// Filter is one subscription of a Subscribe.
type Filter struct {
	Topic   string
	QoS     byte
	NoLocal bool
}

// The identifiers of properties.
const (
	propertyPayloadFormat           = 0x01
	propertyMessageExpiry           = 0x02
	propertyContentType             = 0x03
	propertyResponseTopic           = 0x08
	propertyCorrelationData         = 0x09
	propertySubscriptionID          = 0x0b
	propertySessionExpiry           = 0x11
	propertyAssignedClientID        = 0x12
	propertyAuthenticationMethod    = 0x15
	propertyRequestProblems         = 0x17
	propertyWillDelay               = 0x18
	propertyRequestResponseInfo     = 0x19
	propertyReasonString            = 0x1f
	propertyReceiveMaximum          = 0x21
	propertyTopicAliasMaximum       = 0x22
	propertyTopicAlias              = 0x23
	propertyUser                    = 0x26
	propertyMaxPacketSize           = 0x27
	propertySubscriptionIDAvailable = 0x29
	propertySharedAvailable         = 0x2a
)
