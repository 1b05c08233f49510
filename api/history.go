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
// The zero value means that the history is unknown; the request is then refused if a restore
// may have given the number to another event.
type HistoryID uint64

// CurrentHistory in a request says that its number refers to the log as it is now.
const CurrentHistory HistoryID = 1

// MinUnreachableVersion exceeds every stored version. An append that expects it, or a later one, is a probe: it stores nothing and needs no history.
const MinUnreachableVersion Version = 1 << 52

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

// PriorityTokenPrefix starts the Token of each page of a replay with Priority, and no other.
const PriorityTokenPrefix = "priority."

// TokenFormat selects the form of the Token of a page of the merged order. A replay accepts either form.
type TokenFormat string

// Token formats.
const (
	// TokenFull is the form that Token describes. The zero TokenFormat selects it too.
	TokenFull TokenFormat = "full"
	// TokenCompact omits every origin whose position follows from the cursor. Such a token is valid only in the merged
	// order of the answering realm, and gets CodeFailedPrecondition after a restore that has lost that order up to its cursor.
	TokenCompact TokenFormat = "compact"
	// TokenAuto changes to TokenCompact when a token grows beyond MaxAutoTokenOrigins.
	TokenAuto TokenFormat = "auto"
)

// MaxAutoTokenOrigins keeps a token of TokenAuto below the 8 KiB that proxies allow for a URL.
const MaxAutoTokenOrigins = 256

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

// AcceptBareVersionsRequest states that no client still holds a version without a history from before the last restore.
type AcceptBareVersionsRequest struct{}

// BareVersionAcceptance is the result of an AcceptBareVersionsRequest.
type BareVersionAcceptance struct {
	Realm string `json:"realm"`
	// History is the one to which versions without a history now refer.
	History HistoryID `json:"history"`
	// IsNew is false if the realm was never restored, or has accepted them before.
	IsNew bool `json:"is_new"`
}

// Progress is what an application states about its results when it opens a named consumer or joins a group.
// Nothing else can tell whether it has processed a lost event once a restore has changed the saves, or a reset has passed a loss.
type Progress struct {
	// Processed has the application's last processed event of each origin.
	Processed Token `json:"processed,omitzero"`
	// HasNoResults says that the application keeps nothing from earlier runs.
	HasNoResults bool `json:"no_results,omitzero"`
}

// IsStated reports whether p is not the zero value.
func (p Progress) IsStated() bool { return p != Progress{} }

// Validate refuses a contradiction.
func (p Progress) Validate() error {
	if p.Processed != "" && p.HasNoResults {
		return Errorf(CodeInvalidArgument, "processed and no_results contradict each other; pass only one of them")
	}
	return nil
}
