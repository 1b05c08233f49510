package machine

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/priority"
)

// ErrPriorityLossUnrecorded means that a stream read must be repeated after the update of PlanPriorityRemoval is committed.
var ErrPriorityLossUnrecorded = errors.New("the mirror contradicts its priority events, and that loss is not committed yet")

// PlanPriorityRemoval returns the update that removes the mark of key, if the mirror has passed or contradicts it.
func (v *View) PlanPriorityRemoval(key string, loadChain ChainLoader) (_ priority.Update, isDue bool, err error) {
	mark := v.state.priorityMarks.Find(key)
	removal := priority.Update{Mark: priority.Mark{Key: key}, Previous: mark.Head}
	if mark.End.Position == 0 {
		return removal, false, nil
	}
	if key == priority.ExtractOrigin(key) {
		removal.IsPreviousLost, err = v.isPriorityMarkContradicted(key, loadChain)
	}
	return removal, err == nil && (removal.IsPreviousLost || v.FindPriorityEnd(key) == 0), err
}

// isPriorityMarkContradicted reports whether the mirror of origin is not known to have, or to be able to receive, the events of its mark.
func (v *View) isPriorityMarkContradicted(origin string, loadChain ChainLoader) (_ bool, err error) {
	defer v.startRead().finishRead(&err)
	mirror, err := v.DescribePriorityMirror(origin)
	if err != nil {
		return false, err
	}
	if mark, isActive := mirror.FindMark(); isActive {
		chain, err := loadChain(mark, mirror.Watermark.Position)
		if err != nil {
			return false, err
		}
		isVerified, err := v.verifyChain(origin, chain, mirror.Watermark.Position)
		return !isVerified, err
	}
	if mirror.Stored.End.Position > mirror.Watermark.Position {
		return true, nil
	}
	found, err := v.openSource(origin)
	if err != nil {
		return false, err
	}
	actual, err := found.log.MarkAt(mirror.Stored.End.Position)
	if code := api.CodeOf(err); code == api.CodeEventsDeleted || code == api.CodeEventsLost {
		return true, nil
	}
	return actual != mirror.Stored.End, err
}

// checkPriorityStart refuses a request that may rely on an event of losses, or of the current mark if that is lost.
// The History of request is no alias.
func (v *View) checkPriorityStart(request api.ReadStreamRequest, losses priority.Losses, loadChain ChainLoader) error {
	for _, lost := range losses {
		isAffected, err := v.mayRelyOnMark(request, lost)
		if err != nil {
			return err
		}
		if isAffected {
			return v.newPriorityLostError(request, lost)
		}
	}
	origin, _ := api.SplitStream(request.Stream)
	mark := v.state.priorityMarks.Find(origin)
	if !mark.Prefixes.Selects(request.Stream) {
		return nil
	}
	isContradicted, markErr := v.isPriorityMarkContradicted(origin, loadChain)
	switch {
	case markErr == nil && !isContradicted:
		return nil
	case markErr == nil && !request.Stale:
		// Even a reader without an event of the mark needs the alias for its next page.
		return ErrPriorityLossUnrecorded
	}
	if isAffected, err := v.mayRelyOnMark(request, mark); !isAffected || err != nil {
		return err
	}
	return cmp.Or(markErr, ErrPriorityLossUnrecorded)
}

// mayRelyOnMark reports whether the version at which request continues can have been read from the chain of mark.
func (v *View) mayRelyOnMark(request api.ReadStreamRequest, mark priority.Mark) (_ bool, err error) {
	version := findRequiredVersion(&request)
	isBare := request.History == 0 && !request.Backward
	if version < 0 || !isBare && request.History != mark.History || !mark.Prefixes.Selects(request.Stream) {
		return false, nil
	}
	defer v.startRead().finishRead(&err)
	found, err := v.openSource(mark.Key)
	if err == nil {
		_, err = found.resolveLimit(request.Stale)
	}
	if err != nil {
		return false, err
	}
	// Once a later history has started, the rules for bare versions after a restore or a fork apply.
	if latest, err := v.findHistoryAt(&found, found.readable, 0); err != nil || isBare && latest != mark.History {
		return false, err
	}
	isShared, err := found.hasVersion(request.Stream, version, min(mark.Start, found.readable))
	return !isShared, err
}

func (v *View) newPriorityLostError(request api.ReadStreamRequest, lost priority.Mark) error {
	lostRange := api.LostRange{Realm: lost.Key, First: lost.Start + 1}
	// A restore or a resolved fork can have replaced earlier positions, and names the archive.
	if refusal, isRefused := errors.AsType[*api.Error](v.CheckStreamStart(request)); isRefused && refusal.Lost != nil {
		lostRange.First = min(lostRange.First, refusal.Lost.First)
		lostRange.Archive = refusal.Lost.Archive
	}
	return &api.Error{
		Code: api.CodeFailedPrecondition, Stream: request.Stream, Lost: &lostRange,
		Message: fmt.Sprintf("version %d of stream %q may name a priority event that realm %q has lost in a restore or a rollback of its disks; "+
			"discard what was derived from its positions from %d, read the stream again, and pass the history of those pages",
			findRequiredVersion(&request), request.Stream, lost.Key, lostRange.First),
	}
}
