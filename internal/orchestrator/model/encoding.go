package model

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"reflect"
	"runtime/debug"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// MaxMessageBytes bounds a reason or an error message in an event.
const MaxMessageBytes = 2000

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

// Decode returns the data of event, or an error unless Encode can encode it again and it is within the limits of its type.
func Decode[T any](event api.Event) (data T, err error) {
	err = json.Unmarshal(event.Data, &data)
	if err == nil {
		err = normalizeValue(reflect.ValueOf(&data))
	}
	if err != nil {
		err = fmt.Errorf("%s event %d of stream %q: %w", event.Type, event.Version, event.Stream, err)
	}
	return data, err
}

// RecoverPanic must be deferred. It logs a panic and stores it in err, because every node
// folds the same events: a bug that one of them triggers would otherwise end all nodes at each start.
func RecoverPanic(err *error) {
	if cause := recover(); cause != nil {
		slog.Error("recovered from a panic in builds", "cause", cause, "stack", string(debug.Stack()))
		*err = api.Errorf(api.CodeInternal, "panic in builds: %v", cause)
	}
}

// ReportMalformed logs that event is skipped.
func ReportMalformed(event api.Event, cause error) {
	slog.Warn("skipped a malformed build event", "stream", event.Stream, "version", event.Version, "type", event.Type, "error", cause)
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
