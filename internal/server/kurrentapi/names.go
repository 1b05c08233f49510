package kurrentapi

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
)

const (
	// realmMarker starts the name of another realm's stream.
	realmMarker = "@"
	// systemMarker starts the names of system streams and the types of system events.
	systemMarker = "$"
	// metadataMarker starts the name of the stream that has another stream's retention and access settings.
	metadataMarker = "$$"
	// realmStreamName is the only system stream that exists.
	realmStreamName = "$realm"
)

// namespace is the connected realm, whose streams have plain names.
type namespace string

// parseName returns the REALM/NAME stream for a name in the protocol.
func (n namespace) parseName(name string) string {
	if stream, isQualified := strings.CutPrefix(name, realmMarker); isQualified {
		return stream
	}
	return string(n) + "/" + name
}

// formatName is the inverse of parseName.
func (n namespace) formatName(stream string) string {
	if realm, name := api.SplitStream(stream); realm == string(n) && !strings.HasPrefix(name, realmMarker) {
		return name
	}
	return realmMarker + stream
}

func hasMarker(stream, marker string) bool {
	_, name := api.SplitStream(stream)
	return strings.HasPrefix(name, marker)
}

func newSystemStreamError(stream string) error {
	return status.Errorf(codes.Unimplemented, "stream %.255q is reserved: realmlog has no stream metadata, retention or projections", stream)
}

// fromUUID returns the event ID for id, which is empty if id is not set.
func fromUUID(id *shared.UUID) string {
	structured := id.GetStructured()
	if structured == nil {
		return id.GetString_()
	}
	var value uuid.UUID
	binary.BigEndian.PutUint64(value[:], uint64(structured.MostSignificantBits))
	binary.BigEndian.PutUint64(value[8:], uint64(structured.LeastSignificantBits))
	return value.String()
}

// toUUID represents an id that is not a hyphenated UUID by its version 5 UUID.
func toUUID(id string) uuid.UUID {
	const hyphenatedLength = 36
	if value, err := uuid.Parse(id); err == nil && len(id) == hyphenatedLength {
		return value
	}
	return uuid.NewSHA1(uuid.Nil, []byte(id))
}

// toTicks returns instant in units of 100 ns since 1970.
func toTicks(instant time.Time) int64 { return instant.UnixMicro() * 10 }
