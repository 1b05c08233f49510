package machine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// A restore gives the versions of lost events to other events. So a version without a history is refused
// unless its event precedes the restore, or an operator has stated that no client holds a lost version any more.
//
// That statement is the only event of a stream that is named after the history. A check then needs only the
// head of that stream, which retention keeps, and a mirror receives the statement like any other event.
const (
	acceptanceStreamInfix = realmStreamSuffix + "/bare-versions/"
	acceptanceEventType   = "BareVersionsAccepted"
)

func formatAcceptanceStream(realm string, id api.HistoryID) string {
	return realm + acceptanceStreamInfix + id.String()
}

// newAcceptanceEvent has an ID that makes a repetition a duplicate.
func newAcceptanceEvent(id api.HistoryID) api.NewEvent {
	return api.NewEvent{ID: id.String(), Type: acceptanceEventType, Data: []byte("{}")}
}

// PlanBareVersionAcceptance returns the command that accepts bare versions in the latest history of this realm,
// and that history. The command is nil if the realm accepts them already.
func (v *View) PlanBareVersionAcceptance() (command []byte, _ api.HistoryID, _ error) {
	own, _ := v.openSource(v.machine.realm) // The own log is always open.
	latest, err := v.ReadOwnHistory()
	if err != nil {
		return nil, 0, err
	}
	if first, err := v.findUnacceptedRestore(&own); first == 0 {
		return nil, latest, err
	}
	part := api.StreamAppend{Stream: formatAcceptanceStream(own.realm, latest), ExpectedVersion: api.NoStream, Events: []api.NewEvent{newAcceptanceEvent(latest)}}
	return EncodeAppend([]api.StreamAppend{part}), latest, nil
}

// findUnacceptedRestore returns the position of the first restore of found that no acceptance follows, or 0.
func (v *View) findUnacceptedRestore(found *source) (first api.Position, _ error) {
	lineage, err := v.loadRecordedLineage(found, found.readable)
	if err != nil || len(lineage) <= 1 {
		return 0, err
	}
	for _, restore := range slices.Backward(lineage[1:]) {
		isAccepted, err := found.hasVersion(formatAcceptanceStream(found.realm, restore.ID), 0, found.readable)
		if err != nil {
			return 0, err
		}
		if isAccepted {
			break
		}
		first = restore.First
	}
	return first, nil
}

// checkVersionPrecedesRestore refuses version of stream if two histories of found may share it.
// The name of stream has the realm of the events of found.
func (v *View) checkVersionPrecedesRestore(found *source, stream string, version api.Version) error {
	first, err := v.findUnacceptedRestore(found)
	if first == 0 {
		return err
	}
	if isKept, err := found.hasVersion(stream, version, first-1); isKept || err != nil {
		return err
	}
	return &api.Error{
		Code: api.CodeFailedPrecondition, Stream: strings.Clone(stream), Lost: &api.LostRange{Realm: found.realm, First: first},
		Message: fmt.Sprintf("version %d of stream %q has no history, and a restore has replaced the events of realm %q from position %d, "+
			"so it may name a lost event; pass the history in which it was read (%q if that was after the restore), read the stream again, or restart "+
			"every client that holds versions without one and run `realmlog restore accept-bare-versions` in realm %q",
			version, stream, found.realm, first, api.CurrentHistory, found.realm),
	}
}

// CheckBareRead refuses a request that continues at a version without a history, if two histories may share that version.
// The parameter lastVersion is that of the page, at which a backward read from a later version starts.
func (v *View) CheckBareRead(request *api.ReadStreamRequest, lastVersion api.Version) (err error) {
	version := findRequiredVersion(request)
	if request.History != 0 || version < 0 || request.Backward && version > lastVersion {
		return nil
	}
	defer v.startRead().finishRead(&err)
	realm, _ := api.SplitStream(request.Stream)
	found, err := v.openSource(realm)
	if err != nil {
		return err
	}
	return v.checkVersionPrecedesRestore(&found, replaceRealm(request.Stream, found.name, found.realm), version)
}

// CheckExpectedHistories returns an error if the expected version of a part of appends names a lost event, or may name one.
// A role keeps its lineage, and an acceptance stays, so the check need not be part of the command. A refusal holds only in a current view.
func (v *View) CheckExpectedHistories(appends []api.StreamAppend) error {
	for index := range appends {
		if err := v.checkExpectedHistory(&appends[index]); err != nil {
			refusal := api.AsError(err, api.CodeUnavailable)
			refusal.Stream = strings.Clone(refusal.Stream)
			return refusal
		}
	}
	return nil
}

func (v *View) checkExpectedHistory(part *api.StreamAppend) error {
	isProbe := part.ExpectedHistory == 0 && part.ExpectedVersion >= api.MinUnreachableVersion
	if part.ExpectedVersion < 0 || part.ExpectedHistory == api.CurrentHistory || isProbe {
		return nil
	}
	if v.state.ownEnd == 0 {
		return api.Errorf(api.CodeUnavailable, "this node cannot check expected_version %d: it has no events of realm %q yet", part.ExpectedVersion, v.machine.realm)
	}
	if current, err := v.ReadOwnHistory(); err == nil && current == part.ExpectedHistory {
		return nil
	}
	if cache, err := v.loadReadCache(); err != nil || part.ExpectedHistory == 0 && !cache.isRestored() {
		return err
	}
	own, _ := v.openSource(v.machine.realm) // The own log is always open.
	if part.ExpectedHistory == 0 {
		return v.checkVersionPrecedesRestore(&own, part.Stream, part.ExpectedVersion)
	}
	return v.checkVersion(&own, history.RemoveBranch(part.ExpectedHistory), part.Stream, part.ExpectedVersion, false)
}
