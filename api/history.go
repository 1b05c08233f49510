package api

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
)

// HistoryID identifies one history of a realm. `realmlog init` starts the first history, and each
// restore starts another, which uses the positions and versions of lost events again. Together
// with a history, a position or version names the same event forever and in every realm.
//
// A request can carry the history of the page, event or append result from which it took a
// number. It gets CodeFailedPrecondition if the event at that number is no longer in the log.
// The zero value means that the history is unknown; the request is then refused only if the
// number itself shows that it may be of another history.
type HistoryID uint64

// CurrentHistory in a request says that its number refers to the log as it is now.
const CurrentHistory HistoryID = 1

const (
	currentHistoryText = "current"
	historyIDDigits    = 16
)

// AppendText appends 16 hexadecimal digits, "current", or nothing for the zero value.
func (id HistoryID) AppendText(buffer []byte) ([]byte, error) {
	switch id {
	case 0:
		return buffer, nil
	case CurrentHistory:
		return append(buffer, currentHistoryText...), nil
	}
	var bytes [historyIDDigits / 2]byte
	binary.BigEndian.PutUint64(bytes[:], uint64(id))
	return hex.AppendEncode(buffer, bytes[:]), nil
}

// MarshalText returns what AppendText appends.
func (id HistoryID) MarshalText() ([]byte, error) { return id.AppendText(nil) }

// UnmarshalText parses what MarshalText returned.
func (id *HistoryID) UnmarshalText(text []byte) error {
	switch string(text) {
	case "":
		*id = 0
	case currentHistoryText:
		*id = CurrentHistory
	default:
		number, err := strconv.ParseUint(string(text), 16, 64)
		if err != nil || len(text) != historyIDDigits || HistoryID(number) <= CurrentHistory {
			return Errorf(CodeInvalidArgument, "history %.80q must be %q or the %d hexadecimal digits of a history ID", text, currentHistoryText, historyIDDigits)
		}
		*id = HistoryID(number)
	}
	return nil
}

func (id HistoryID) String() string {
	text, _ := id.MarshalText()
	return string(text)
}

// Token resumes a forward replay. It is opaque, URL-safe text with the history and position of
// the last received event of each origin, in about 20 bytes per origin. So it stays valid if the
// origins are merged in another order: after a restore of the answering realm, or in another realm.
// A token applies to the filter with which it was read.
type Token string

// LostRange is the part of a realm's log that a reader or writer relies on, and that a restore,
// another init or a resolved fork has removed.
type LostRange struct {
	Realm string `json:"realm"`
	// First is 1 if the point at which the histories diverge is unknown.
	First Position `json:"first_position"`
	// Last is 0 if it is unknown, as for a version.
	Last Position `json:"last_position,omitempty"`
	// Archive is the realm name under which the removed events are still readable, if any.
	Archive string `json:"archive,omitempty"`
}
