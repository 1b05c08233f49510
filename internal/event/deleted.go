package event

import (
	"fmt"
	"strings"

	"github.com/kolvana/realmlog/api"
)

const deletedMessagePrefix = "retention has deleted the events"

// NewDeletedError reports that the uplink has not supplied the events of realm up to floor. With isTransient, a retry may get them.
func NewDeletedError(realm string, floor api.Position, cause error, isTransient bool) error {
	code, advice := api.CodeEventsDeleted, "repeat the read at headquarters"
	if isTransient {
		code, advice = api.CodeUnavailable, "retry"
	}
	return api.Errorf(code, deletedMessagePrefix+" of realm %q that this read needs; the first local position is %d; %s, because the uplink has not supplied them: %v",
		realm, floor+1, advice, cause)
}

// DescribeDeletedGap returns the start of the message of an api.CodeEventsLost error for deleted events of realm.
func DescribeDeletedGap(realm string) string {
	return fmt.Sprintf(deletedMessagePrefix+" of realm %q that this read needs, and the uplink ", realm)
}

// IsDeleted reports whether a read has failed because it needs deleted events, whether or not a retry may get them.
func IsDeleted(err error) bool {
	code := api.CodeOf(err)
	return code == api.CodeEventsDeleted || (code == api.CodeUnavailable || code == api.CodeEventsLost) && strings.HasPrefix(api.AsError(err, code).Message, deletedMessagePrefix)
}

// FilteredCopyMessage is part of the error with which an origin refuses the deleted events of a filtered copy.
const FilteredCopyMessage = "does not supply the deleted events of a filtered copy"

// IsDeletedFromFilteredCopy reports whether a read needs deleted events that this realm can never get again. Only the text of that error crosses a link.
func IsDeletedFromFilteredCopy(err error) bool {
	return IsDeleted(err) && strings.Contains(err.Error(), FilteredCopyMessage)
}

// LostMessage is part of the error of a read that needs events which only a lost archive had.
const LostMessage = "the events were lost with the previous archive"

// IsLost reports whether a read has failed at a gap of the archive. Only the text of that error crosses a link.
func IsLost(err error) bool {
	return api.CodeOf(err) == api.CodeEventsLost || err != nil && strings.Contains(err.Error(), LostMessage)
}
