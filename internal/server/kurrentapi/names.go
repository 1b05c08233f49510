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
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// realmMarker starts the name of another realm's stream.
	realmMarker = "@"
	// systemMarker starts the names of system streams and the types of system events.
	systemMarker = "$"
	// metadataMarker starts the name of the stream that has another stream's metadata.
	metadataMarker = "$$"
	// realmStreamName is the only reserved stream that can be read.
	realmStreamName = "$realm"
)

// namespace is the connected realm, whose streams have plain names.
type namespace string

// parseName returns the REALM/NAME stream for a name in the protocol.
func (n namespace) parseName(name string) string {
	if described, isMetadata := strings.CutPrefix(name, metadataMarker); isMetadata {
		name = described + api.MetadataStreamSuffix
	}
	if stream, isQualified := strings.CutPrefix(name, realmMarker); isQualified {
		return stream
	}
	return string(n) + "/" + name
}

// formatName is the inverse of parseName.
func (n namespace) formatName(stream string) string {
	described, isMetadata := strings.CutSuffix(stream, api.MetadataStreamSuffix)
	realm, name := api.SplitStream(described)
	if realm != string(n) || strings.HasPrefix(name, realmMarker) {
		name = realmMarker + described
	}
	if isMetadata {
		return metadataMarker + name
	}
	return name
}

// isReservedStream reports whether only the store can append to stream.
func isReservedStream(stream string) bool {
	_, name := api.SplitStream(stream)
	return strings.HasPrefix(name, systemMarker)
}

// buildNamePrefix starts the NAME of every build stream.
var buildNamePrefix = strings.TrimPrefix(model.StreamPrefix(""), "/")

// isSystemStream reports whether the events of stream are system events.
func isSystemStream(stream string) bool {
	_, name := api.SplitStream(stream)
	return strings.HasPrefix(name, systemMarker) || strings.HasPrefix(name, buildNamePrefix) || isMetadataStream(name)
}

func (n namespace) newReservedStreamError(stream string) error {
	return status.Errorf(codes.Unimplemented, "stream %.255q is reserved: realmlog only serves reads of $ce- and $et- streams, and the metadata of application streams", n.formatName(stream))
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

// isLocal reports whether stream belongs to the connected realm.
func (n namespace) isLocal(stream string) bool {
	realm, _ := api.SplitStream(stream)
	return realm == string(n)
}
