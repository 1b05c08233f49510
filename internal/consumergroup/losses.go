package consumergroup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// maxPassedLosses is the count of loss numbers that fit into the branch bits of a history ID, which are 0 for the connected realm.
const maxPassedLosses = 255

// passedLoss is a lost range of another realm that a reset or a deletion has passed, so the saved tokens no longer show it.
type passedLoss struct {
	// Number counts from 1 to maxPassedLosses, and then starts again.
	Number uint8        `json:"number"`
	Realm  string       `json:"realm"`
	First  api.Position `json:"first_position"`
}

// getLastLoss returns the zero value if the group has passed none.
func (s *state) getLastLoss() passedLoss {
	if len(s.passedLosses) == 0 {
		return passedLoss{}
	}
	return s.passedLosses[len(s.passedLosses)-1]
}

// recordLosses adds the losses of other realms to next, whose members then have to join again.
func (g *group) recordLosses(next *state, losses map[string]api.Position) {
	for _, realm := range slices.Sorted(maps.Keys(losses)) {
		if realm == g.status.Realm {
			continue
		}
		kept := next.passedLosses[max(len(next.passedLosses)+1-maxPassedLosses, 0):]
		next.passedLosses = append(slices.Clone(kept), passedLoss{next.getLastLoss().Number%maxPassedLosses + 1, realm, losses[realm]})
		for id, current := range next.members {
			current.MustRejoin = true
			next.members[id] = current
		}
	}
}

// getJoinHistory returns the history with which an operator confirms every loss so far. Each restore and each passed loss changes it.
func (g *group) getJoinHistory() api.HistoryID {
	return g.history | api.HistoryID(g.state.getLastLoss().Number)
}

// requireProgress refuses an application that states no progress, once the saved tokens may no longer show its losses.
func (g *group) requireProgress(options *Options) error {
	joinHistory, loss := g.getJoinHistory(), g.state.getLastLoss()
	if confirmed := history.RemoveBranch(options.History); g.status.Ancestors.IsWhole(confirmed) {
		options = new(*options)
		options.History = g.history | (options.History - confirmed)
	}
	isConfirmed := options.History == joinHistory || options.History == api.CurrentHistory
	if options.IsStated() || options.LoadTokens != nil || isConfirmed {
		return nil
	}
	realm := g.status.Realm
	var cause string
	switch {
	case history.IsSpecific(options.History) && history.RemoveBranch(options.History) != g.history:
		cause = fmt.Sprintf("realm %q has another history than %s", realm, options.History)
	case loss.Number != 0:
		realm, cause = loss.Realm, fmt.Sprintf("group %q has passed lost events, last those of %s from position %d", g.name, loss.Realm, loss.First)
	case g.isRestored && !g.status.Ancestors.AreAllWhole():
		cause = fmt.Sprintf("realm %q was restored", realm)
	default:
		return nil
	}
	confirmation := "discard every result of a lost event"
	if g.state.settings != nil && g.needsReset() {
		confirmation += fmt.Sprintf(", run `realmlog group reset %s --to saved`", g.name)
	}
	return NewUnknownProgressError(realm, cause, fmt.Sprintf("%s, and run it with history %s (--history)", confirmation, joinHistory))
}

// unreachedPosition is beyond the end of every log.
const unreachedPosition = 1 << 40

// newHistoryError ends a member that joined in g.history, which the connected realm has left.
func (g *group) newHistoryError(ctx context.Context) error {
	realm := g.status.Realm
	// The node refuses a point beyond the end of that history, and names the first position that is not shared.
	unreached := history.Token{Points: []history.Point{{Realm: realm, History: g.history, Position: unreachedPosition}}}
	_, err := readStartToken(ctx, g.store, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: g.streamName()}, Token: unreached.Encode()})
	lost := api.LostRange{Realm: realm, First: 1}
	if err != nil {
		found := api.AsError(err, api.CodeInternal).Lost
		if found == nil {
			return err
		}
		lost.First = found.First
	}
	advice := "join again with the token of its last processed events"
	if lost.First == 1 {
		// The saved tokens may be of a history that this member has never read.
		advice = fmt.Sprintf("discard all that was derived, run `realmlog group reset %s --to start` if the group still exists, and join again", g.name)
	}
	refusal := api.Errorf(api.CodeFailedPrecondition, "realm %q has another history than %s, in which this member joined group %q, so it may have processed lost events; %s",
		realm, g.history, g.name, advice)
	refusal.Lost = &lost
	return refusal
}
