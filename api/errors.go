package api

import (
	"errors"
	"fmt"
)

// Code classifies an Error.
type Code string

// Error codes. For an append, every code except CodeOutcomeUnknown means that
// the attempt wrote nothing and never will.
const (
	CodeInvalidArgument      Code = "invalid_argument"
	CodeTooLarge             Code = "too_large"
	CodeUnauthenticated      Code = "unauthenticated"
	CodePermissionDenied     Code = "permission_denied"
	CodeNotFound             Code = "not_found"
	CodeUnknownRealm         Code = "unknown_realm"
	CodeWrongExpectedVersion Code = "wrong_expected_version"
	CodeEventIDConflict      Code = "event_id_conflict"
	CodeEventIDExpired       Code = "event_id_expired"
	CodeEventsDeleted        Code = "events_deleted"
	CodeEventsLost           Code = "events_lost"
	CodeStreamSealed         Code = "stream_sealed"
	CodeFailedPrecondition   Code = "failed_precondition"
	CodeOverloaded           Code = "overloaded"
	CodeUnavailable          Code = "unavailable"
	CodeOwnerUnreachable     Code = "owner_unreachable"
	CodeDiskFull             Code = "disk_full"
	CodeOutcomeUnknown       Code = "outcome_unknown"
	CodeInternal             Code = "internal"
)

// Error is the error type of every API.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Stream is the stream that caused a conflict.
	Stream string `json:"stream,omitempty"`
	// CurrentVersion is set for CodeWrongExpectedVersion; NoStream if Stream has no events.
	CurrentVersion *Version `json:"current_version,omitempty"`
	// History is the one in which CurrentVersion is valid.
	History HistoryID `json:"history,omitempty"`
	// Lost is set for a CodeFailedPrecondition whose request refers to another history.
	Lost *LostRange `json:"lost,omitempty"`
	// RewoundToken is set if Lost concerns Progress.Processed. It replaces that token once the results of the range are discarded.
	// With a Gap, it is the token that continues a replay of the merged order after the lost events.
	RewoundToken Token `json:"rewound_token,omitempty"`
	// Gap is set for CodeEventsLost.
	Gap *Gap `json:"gap,omitempty"`
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// AsError returns the Error in the chain of err, or one with code fallback and
// the text of err. The parameter err must not be nil.
func AsError(err error, fallback Code) *Error {
	if apiError, ok := errors.AsType[*Error](err); ok {
		return apiError
	}
	return &Error{Code: fallback, Message: err.Error()}
}

// CodeOf returns the code of err: empty for nil, CodeInternal if err is not an Error.
func CodeOf(err error) Code {
	if err == nil {
		return ""
	}
	return AsError(err, CodeInternal).Code
}
