package api

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits of requests and pages.
const (
	MaxRealmBytes     = 63
	MaxStreamBytes    = 255
	MaxEventIDBytes   = 128
	MaxEventTypeBytes = 255
	// MaxEventBytes bounds the sum of an event's Data and Metadata.
	MaxEventBytes   = 1 << 20
	MaxAppendEvents = 10_000
	// MaxAppendBytes bounds the sum of Data and Metadata over an append.
	MaxAppendBytes    = 8 << 20
	MaxPageEvents     = 10_000
	DefaultPageEvents = 1_000
	// MaxPageBytes is the sum of Data and Metadata after which a page is cut.
	MaxPageBytes = 8 << 20
)

// ValidateRealm checks that realm has only lower-case ASCII letters, digits,
// hyphens and underscores, and starts with a letter or digit.
func ValidateRealm(realm string) error {
	valid := realm != "" && len(realm) <= MaxRealmBytes
	for index := 0; valid && index < len(realm); index++ {
		c := realm[index]
		valid = 'a' <= c && c <= 'z' || '0' <= c && c <= '9' || index > 0 && (c == '-' || c == '_')
	}
	if !valid {
		return Errorf(CodeInvalidArgument, "realm %.80q must match [a-z0-9][a-z0-9_-]* and have at most %d bytes", realm, MaxRealmBytes)
	}
	return nil
}

// ValidateText checks that value is 1 to maxBytes bytes of UTF-8 without
// control characters. The error names field.
func ValidateText(field, value string, maxBytes int) error {
	if value == "" {
		return Errorf(CodeInvalidArgument, "%s is required", field)
	}
	if len(value) > maxBytes {
		return Errorf(CodeInvalidArgument, "%s has %d bytes; the limit is %d", field, len(value), maxBytes)
	}
	for index := range len(value) {
		if c := value[index]; c >= ' ' && c <= '~' {
			continue
		}
		if !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
			return Errorf(CodeInvalidArgument, "%s %q must be UTF-8 without control characters", field, value)
		}
		break
	}
	return nil
}

// ValidateStream checks a REALM/NAME stream name.
func ValidateStream(stream string) error {
	if err := ValidateText("stream", stream, MaxStreamBytes); err != nil {
		return err
	}
	realm, name := SplitStream(stream)
	if name == "" {
		return Errorf(CodeInvalidArgument, "stream %q must have the form REALM/NAME", stream)
	}
	return ValidateRealm(realm)
}

// ValidateAppend checks everything about an append that does not depend on stored events.
func ValidateAppend(appends []StreamAppend) error {
	if len(appends) == 0 {
		return Errorf(CodeInvalidArgument, "an append needs at least one stream")
	}
	if err := validateAppendSize(appends); err != nil {
		return err
	}
	firstRealm, _ := SplitStream(appends[0].Stream)
	for index := range appends {
		if err := appends[index].validate(); err != nil {
			return err
		}
		if realm, _ := SplitStream(appends[index].Stream); realm != firstRealm {
			return Errorf(CodeInvalidArgument, "an append covers one realm, but names %q and %q", firstRealm, realm)
		}
	}
	if stream, found := findRepeatedKey(appends, func(part *StreamAppend) string { return part.Stream }); found {
		return Errorf(CodeInvalidArgument, "stream %q appears twice in the append", stream)
	}
	return nil
}

func validateAppendSize(appends []StreamAppend) error {
	eventCount, byteCount := 0, 0
	for _, part := range appends {
		eventCount += len(part.Events)
		for index := range part.Events {
			size := len(part.Events[index].Data) + len(part.Events[index].Metadata)
			if size > MaxEventBytes {
				return Errorf(CodeTooLarge, "event %d of stream %.255q has %d bytes; the limit is %d", index, part.Stream, size, MaxEventBytes)
			}
			byteCount += size
		}
	}
	if max(eventCount, len(appends)) > MaxAppendEvents {
		return Errorf(CodeTooLarge, "the append has %d events in %d streams; the limit for each is %d", eventCount, len(appends), MaxAppendEvents)
	}
	if byteCount > MaxAppendBytes {
		return Errorf(CodeTooLarge, "the append has %d bytes; the limit is %d", byteCount, MaxAppendBytes)
	}
	return nil
}

func (part *StreamAppend) validate() error {
	if err := ValidateStream(part.Stream); err != nil {
		return err
	}
	if part.ExpectedVersion < StreamExists {
		return Errorf(CodeInvalidArgument, "expected_version %d of stream %q is negative", part.ExpectedVersion, part.Stream)
	}
	if part.SkipDuplicates && part.ExpectedVersion != AnyVersion {
		return Errorf(CodeInvalidArgument, `on_duplicate "skip" needs the expected_version "any" for stream %q`, part.Stream)
	}
	for index := range part.Events {
		event := &part.Events[index]
		if err := ValidateText("event id", event.ID, MaxEventIDBytes); err != nil {
			return err
		}
		if err := ValidateText("event type", event.Type, MaxEventTypeBytes); err != nil {
			return err
		}
		if event.Seal && index != len(part.Events)-1 {
			return Errorf(CodeInvalidArgument, "event %q sets seal but is not the last event for stream %q", event.ID, part.Stream)
		}
	}
	if id, found := findRepeatedKey(part.Events, func(event *NewEvent) string { return CanonicalEventID(event.ID) }); found {
		err := Errorf(CodeEventIDConflict, "event id %q appears twice for stream %q", id, part.Stream)
		err.Stream = part.Stream
		return err
	}
	return nil
}

func findRepeatedKey[T any](items []T, extractKey func(*T) string) (string, bool) {
	if len(items) < 2 {
		return "", false
	}
	seen := make(map[string]bool, len(items))
	for index := range items {
		key := extractKey(&items[index])
		if seen[key] {
			return key, true
		}
		seen[key] = true
	}
	return "", false
}

// ResolvePageLimit returns the page size for a request's Limit.
func ResolvePageLimit(limit int) (int, error) {
	if limit < 0 || limit > MaxPageEvents {
		return 0, Errorf(CodeInvalidArgument, "limit %d must be between 1 and %d", limit, MaxPageEvents)
	}
	if limit == 0 {
		return DefaultPageEvents, nil
	}
	return limit, nil
}
