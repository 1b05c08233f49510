package model

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

const (
	// eventFormat is the format of events without metadata. A release that changes
	// the meaning of an event marks it with the metadata {"build_format": N}.
	eventFormat = 1
	// MaxMessageBytes bounds a reason or an error message in an event.
	MaxMessageBytes = 2000
)

// Empty is the data of an event type that has no fields.
type Empty struct{}

// Encode returns the JSON of event data.
func Encode(data any) []byte {
	encoded, err := json.Marshal(data)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", data, err))
	}
	return encoded
}

// Decode returns the data of event. Its error is bincodec.ErrNewerFormat for an
// event of a later release, which must not be skipped like a malformed one.
func Decode[T any](event api.Event) (data T, err error) {
	err = checkFormat(event)
	if err == nil {
		err = json.Unmarshal(event.Data, &data)
	}
	if err != nil {
		err = fmt.Errorf("%s event %d of stream %q: %w", event.Type, event.Version, event.Stream, err)
	}
	return data, err
}

func checkFormat(event api.Event) error {
	var metadata struct {
		Format int `json:"build_format"`
	}
	if len(event.Metadata) > 0 && json.Unmarshal(event.Metadata, &metadata) == nil && metadata.Format > eventFormat {
		return bincodec.ErrNewerFormat
	}
	return nil
}

// ReportMalformed logs that event is skipped.
func ReportMalformed(event api.Event, cause error) {
	slog.Warn("skipped a malformed build event", "stream", event.Stream, "version", event.Version, "type", event.Type, "error", cause)
}

// SkipMalformed reports the event that could not be decoded, and returns nil. It
// returns cause for an event of a later release, which is handled after an upgrade.
func SkipMalformed(event api.Event, cause error) error {
	if errors.Is(cause, bincodec.ErrNewerFormat) {
		return cause
	}
	ReportMalformed(event, cause)
	return nil
}

// FormatMessage formats a message and truncates it to MaxMessageBytes, with a suffix that says so.
func FormatMessage(format string, arguments ...any) string {
	message := fmt.Sprintf(format, arguments...)
	if len(message) > MaxMessageBytes {
		const suffix = " [truncated]"
		message = message[:MaxMessageBytes-len(suffix)] + suffix
	}
	return strings.ToValidUTF8(message, "")
}
