package machine

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// sharedPrefix is the part of a log that a client's history has too. Every check of a
// position, version or token asks whether the event at that number lies within it.
type sharedPrefix struct {
	realm   string
	history api.HistoryID
	// end is history.Unbounded for the latest history of the log.
	end api.Position
	// isKnown is false if neither the log nor one of its archives has the history.
	isKnown bool
	// canGrow is true if the mirror may yet receive events of the history beyond its readable end.
	canGrow bool
	// isAbsentAtOrigin is true if the history is unknown, although the mirror has every history of its linked origin.
	isAbsentAtOrigin bool
	// isLinkConfirmed is false while that link may lead to stopped nodes, which a restore has replaced with the history.
	isLinkConfirmed bool
	// archive has the events of the history after end, unless it is empty.
	archive string
}

// findSharedPrefixOf fails with ErrMirrorBehind while found has replaced another log, and this node has none of the
// events in which they differ. Its lineage then still ends with the replaced history, so every point is undecided.
func (v *View) findSharedPrefixOf(found *source, id api.HistoryID) (sharedPrefix, error) {
	if found.number > 0 && found.readable <= found.base && found.committed > found.base {
		return sharedPrefix{}, found.newBehindError()
	}
	lineage, err := v.loadReaderLineage(found, found.readable)
	shared := sharedPrefix{realm: found.realm, history: id, end: lineage.FindEnd(id)}
	isInLog := shared.end > 0
	shared.isKnown = isInLog
	for successor, limit := *found, found.base; err == nil && successor.number > 0 && shared.end != history.Unbounded && shared.archive == ""; {
		limit = min(limit, successor.base)
		successor, err = v.openPredecessor(&successor)
		if err != nil {
			break
		}
		lineage, err = v.loadReaderLineage(&successor, successor.committed)
		archivedEnd := min(lineage.FindEnd(id), successor.committed)
		if archivedEnd > 0 && !shared.isKnown {
			shared.end, shared.isKnown = min(archivedEnd, limit), true
		}
		if archivedEnd > shared.end {
			shared.archive = successor.name
		}
	}
	shared.canGrow = !isInLog && found.name != v.machine.realm && (!shared.isKnown || found.committed == found.base)
	if err == nil && shared.canGrow && !shared.isKnown {
		shared.isAbsentAtOrigin, shared.isLinkConfirmed, err = v.isAbsentAtOrigin(found, id)
	}
	return shared, err
}

// isAbsentAtOrigin reports whether found has reached the latest history of its linked origin without passing history id.
// Without a link the origin may since have been restored, and have started that history.
func (v *View) isAbsentAtOrigin(found *source, id api.HistoryID) (isAbsent, isLinkConfirmed bool, _ error) {
	if v.machine.config.FindLinkedHistory == nil {
		return false, false, nil
	}
	linked, isLinkConfirmed := v.machine.config.FindLinkedHistory(found.name, id)
	recorded, err := v.loadRecordedLineage(found, found.readable)
	return err == nil && linked != 0 && recorded.Latest() == linked && recorded.FindEnd(history.RemoveBranch(id)) == 0, isLinkConfirmed, err
}

// checkUnmirrored answers for a number beyond the mirror, which can grow, unless isLost.
func (s sharedPrefix) checkUnmirrored() (isLost bool, _ error) {
	if s.isAbsentAtOrigin && !s.isLinkConfirmed {
		return false, api.Errorf(api.CodeUnavailable, "the linked nodes of realm %q lack history %s, but a restore may just have replaced them; repeat the request", s.realm, s.history)
	}
	return s.isAbsentAtOrigin, nil
}

// newLostError reports that subject is beyond the prefix. The parameter last is its position, or 0 if that is unknown.
func (s sharedPrefix) newLostError(subject string, last api.Position) *api.Error {
	cause := fmt.Sprintf("%s belongs to history %s of realm %q", subject, s.history, s.realm)
	if !s.isKnown {
		cause += ", which is unknown here"
	}
	return newLostError(cause, api.LostRange{Realm: s.realm, First: s.end + 1, Last: last, Archive: s.archive})
}

const undecidedHint = "; a linearizable read tells whether it is lost"

// IsUndecided reports whether a stale read has failed with err only because this node may lag.
func IsUndecided(err error) bool {
	return api.CodeOf(err) == api.CodeUnavailable && strings.HasSuffix(err.Error(), undecidedHint)
}

// checkDecided returns an error if the history of shared is unknown in the log name, but may be a later one.
// That holds for a promotion that a mirror has yet to receive. In a stale read, another node may also have it from a resolved fork.
func (v *View) checkDecided(shared sharedPrefix, name string, isStale bool) error {
	origin, _ := v.Origin(name)
	switch {
	case shared.isKnown:
	case origin.Promotion.Lineage.Contains(shared.history) && !shared.isAbsentAtOrigin:
		return api.Errorf(api.CodeUnavailable, "the mirror of realm %q has yet to receive history %s of its promotion; repeat the request", shared.realm, shared.history)
	case isStale && (shared.canGrow || v.canBePromoted(name)):
		return api.Errorf(api.CodeUnavailable, "this node does not have history %s of realm %q yet%s", shared.history, shared.realm, undecidedHint)
	}
	return nil
}

func newLostError(cause string, lost api.LostRange) *api.Error {
	positions := fmt.Sprintf("positions %d to %d", lost.First, lost.Last)
	if lost.Last == 0 {
		positions = fmt.Sprintf("the positions from %d", lost.First)
	}
	refusal := api.Errorf(api.CodeFailedPrecondition, "%s; a restore, an init or `realmlog fork resolve` has replaced %s of realm %q with another history, "+
		"so discard what was derived from them and read again from before position %d", cause, positions, lost.Realm, lost.First)
	if lost.Archive != "" {
		refusal.Message += fmt.Sprintf("; the replaced events are readable as realm %q", lost.Archive)
	}
	refusal.Lost = &lost
	return refusal
}

// checkPosition returns an error if found lacks, and will never have, the event at position in history id.
// A nil result for a position beyond found.readable is provisional, so each page repeats the check.
func (v *View) checkPosition(found *source, id api.HistoryID, position api.Position, isStale bool) error {
	if !history.IsSpecific(id) || position == 0 {
		return nil
	}
	if actual, err := v.findHistoryAt(found, position, 0); err != nil || actual == id {
		return err
	}
	shared, err := v.findSharedPrefixOf(found, id)
	if err != nil || position <= shared.end {
		return err
	}
	if shared.canGrow && position > found.readable {
		if isLost, err := shared.checkUnmirrored(); !isLost {
			return err
		}
	}
	if err := v.checkDecided(shared, found.name, isStale); err != nil {
		return err
	}
	return shared.newLostError(fmt.Sprintf("position %d", position), position)
}

// isKeptUnderAnotherID reports whether found has the event of point in a history other than point.History.
func (v *View) isKeptUnderAnotherID(found *source, point history.Point) (bool, error) {
	if point.Checksum == 0 {
		return false, nil
	}
	actual, err := v.findHistoryAt(found, point.Position, point.History)
	if err != nil || actual == point.History || history.RemoveBranch(actual) != history.RemoveBranch(point.History) {
		return false, err
	}
	stored, err := readEvent(found.log, point.Position)
	return err == nil && history.ComputeChecksum(&stored) == point.Checksum, err
}

// checkVersion is checkPosition for a version of stream, whose name has the realm of the events of found.
func (v *View) checkVersion(found *source, id api.HistoryID, stream string, version api.Version, isStale bool) error {
	shared, err := v.findSharedPrefixOf(found, id)
	if err != nil || shared.end == history.Unbounded {
		return err
	}
	if isShared, err := found.hasVersion(stream, version, min(shared.end, found.readable)); isShared || err != nil {
		return err
	}
	if shared.end > found.readable {
		return found.newBehindError()
	}
	if shared.canGrow {
		isLost, err := found.hasVersion(stream, version, found.readable)
		if err == nil && !isLost {
			isLost, err = shared.checkUnmirrored()
		}
		if err != nil || !isLost {
			return err
		}
	}
	if err := v.checkDecided(shared, found.name, isStale); err != nil {
		return err
	}
	refusal := shared.newLostError(fmt.Sprintf("version %d of stream %q", version, stream), 0)
	refusal.Stream = stream
	return refusal
}

// hasVersion reports whether stream has version at or before position end.
func (s *source) hasVersion(stream string, version api.Version, end api.Position) (bool, error) {
	if end == 0 {
		return false, nil
	}
	head, err := s.log.Head(stream, end)
	return err == nil && head.Version >= version, err
}

// findRequiredVersion returns the version that the reader of request relies on, or a negative number if there is none.
func findRequiredVersion(request *api.ReadStreamRequest) api.Version {
	switch from := request.ResolveFrom(); {
	case from == api.StreamEnd:
		return api.NoStream
	case request.Backward:
		return from
	default:
		return from - 1
	}
}

// checkStreamStart returns an error unless request, whose Stream has the realm of the events of found, can continue there.
func (v *View) checkStreamStart(found *source, request *api.ReadStreamRequest) error {
	switch version := findRequiredVersion(request); {
	case version < 0:
		return nil
	case history.IsSpecific(request.History):
		return v.checkVersion(found, request.History, request.Stream, version, request.Stale)
	case request.History == api.CurrentHistory || request.Backward:
		return nil
	default:
		return v.checkBareVersion(found, request.Stream, version, request.Stale)
	}
}

// checkBareVersion refuses a version without a history, as from KurrentDB, if the number alone
// suggests a lost event: an archive has that version, or the restored own log lacks it.
func (v *View) checkBareVersion(found *source, stream string, version api.Version, isStale bool) error {
	refuse := func(lost api.LostRange) error {
		return newLostError(fmt.Sprintf(`the read follows version %d of stream %q without a history (pass history "current" if it is of the current one)`, version, stream), lost)
	}
	for _, abandoned := range v.listAbandonedRangesOf(found) {
		archive, err := v.openCaughtUpHistory(v.state.histories[abandoned.archiveIndex])
		if err != nil {
			return err
		}
		isShared, sharedErr := archive.hasVersion(stream, version, abandoned.First-1)
		isArchived, err := archive.hasVersion(stream, version, abandoned.Last)
		err = cmp.Or(err, sharedErr)
		if err != nil {
			return err
		}
		if isArchived && !isShared {
			return refuse(abandoned.LostRange)
		}
	}
	cache, err := v.loadReadCache()
	if err != nil || found.name != v.machine.realm || isStale || !cache.isRestored() {
		return err
	}
	if exists, err := found.hasVersion(stream, version, found.committed); exists || err != nil {
		return err
	}
	return refuse(api.LostRange{Realm: found.realm, First: api.Position(cache.own[1].after) + 1})
}
