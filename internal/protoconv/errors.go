package protoconv

import (
	"cmp"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

var statusCodes = map[api.Code]codes.Code{
	api.CodeInvalidArgument:      codes.InvalidArgument,
	api.CodeTooLarge:             codes.InvalidArgument,
	api.CodeUnauthenticated:      codes.Unauthenticated,
	api.CodePermissionDenied:     codes.PermissionDenied,
	api.CodeNotFound:             codes.NotFound,
	api.CodeUnknownRealm:         codes.NotFound,
	api.CodeWrongExpectedVersion: codes.Aborted,
	api.CodeEventIDConflict:      codes.AlreadyExists,
	api.CodeEventIDExpired:       codes.FailedPrecondition,
	api.CodeEventsDeleted:        codes.OutOfRange,
	api.CodeEventsLost:           codes.DataLoss,
	api.CodeStreamSealed:         codes.FailedPrecondition,
	api.CodeFailedPrecondition:   codes.FailedPrecondition,
	api.CodeOverloaded:           codes.ResourceExhausted,
	api.CodeUnavailable:          codes.Unavailable,
	api.CodeOwnerUnreachable:     codes.FailedPrecondition,
	api.CodeDiskFull:             codes.ResourceExhausted,
	api.CodeOutcomeUnknown:       codes.DeadlineExceeded,
}

// ToStatusError returns err as a gRPC status with an Error in its details, or nil for nil.
func ToStatusError(err error) error {
	if err == nil {
		return nil
	}
	detail := ToError(api.AsError(err, api.CodeInternal))
	summary := status.New(cmp.Or(statusCodes[api.Code(detail.Code)], codes.Internal), detail.Code+": "+detail.Message)
	if detailed, err := summary.WithDetails(detail); err == nil {
		return detailed.Err()
	}
	return summary.Err()
}

// FromStatusError returns the error that a node answered. It returns nil if err
// is a transport failure, after which the outcome of the call is unknown.
func FromStatusError(err error) *api.Error {
	summary := status.Convert(err)
	for _, detail := range summary.Details() {
		if message, ok := detail.(*pb.Error); ok {
			return FromError(message)
		}
	}
	if summary.Code() == codes.Unimplemented {
		return api.Errorf(api.CodeFailedPrecondition, "the node's release does not support this call: %s", summary.Message())
	}
	return nil
}

// ToError converts err.
func ToError(err *api.Error) *pb.Error {
	message := &pb.Error{
		Code:           string(err.Code),
		Message:        strings.ToValidUTF8(err.Message, "\uFFFD"),
		Stream:         strings.ToValidUTF8(err.Stream, "\uFFFD"),
		CurrentVersion: (*int64)(err.CurrentVersion),
		History:        uint64(err.History),
		RewoundToken:   string(err.RewoundToken),
	}
	if err.Lost != nil {
		message.Lost = ToMessage(*err.Lost, &pb.LostRange{})
	}
	if err.Gap != nil {
		message.Gap = ToMessage(*err.Gap, &pb.Gap{})
	}
	return message
}

// FromError converts message, which must not be nil.
func FromError(message *pb.Error) *api.Error {
	converted := &api.Error{
		Code: api.Code(message.Code), Message: message.Message,
		Stream: message.Stream, CurrentVersion: (*api.Version)(message.CurrentVersion), History: api.HistoryID(message.History),
		RewoundToken: api.Token(message.RewoundToken),
	}
	if message.Lost != nil {
		converted.Lost = new(FromMessage[api.LostRange](message.Lost))
	}
	if message.Gap != nil {
		converted.Gap = new(FromMessage[api.Gap](message.Gap))
	}
	return converted
}
