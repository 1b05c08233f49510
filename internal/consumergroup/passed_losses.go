package consumergroup

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// maxPassedLosses is the count of loss numbers that fit into the branch bits of a history ID, which are 0 for the connected realm.
const maxPassedLosses = 255

// passedLoss is a lost range of another realm that a reset has passed, so the tokens no longer show it.
// The history of a join has the Number of the last one in its branch bits.
type passedLoss struct {
	// Number counts from 1 to maxPassedLosses, and then starts again.
	Number uint8        `json:"number"`
	Realm  string       `json:"realm"`
	First  api.Position `json:"first_position"`
}

// lossRecord has what a group needs, besides its tokens, to report the losses of other realms. It outlasts a deletion, as the results of an application do.
type lossRecord struct {
	// passedLosses is in the order of the resets, and belongs to the history of the last record. Its elements are never modified.
	passedLosses []passedLoss
	// earlierLosses may be nil, and is never modified.
	earlierLosses *earlierLosses
	// resetPoints has the last event of each origin that was processed before a reset to the start or a deletion.
	resetPoints api.Token
}

// earlierLosses has the passed losses from before a restore of the connected realm.
type earlierLosses struct {
	History api.HistoryID `json:"history"`
	Losses  []passedLoss  `json:"losses"`
}

func (r *lossRecord) hasSameLosses(other *lossRecord) bool {
	return slices.Equal(r.passedLosses, other.passedLosses) && r.earlierLosses == other.earlierLosses && r.resetPoints == other.resetPoints
}

// getLastLossNumber returns 0 if no reset has passed a loss.
func (s *state) getLastLossNumber() uint8 {
	if len(s.passedLosses) == 0 {
		return 0
	}
	return s.passedLosses[len(s.passedLosses)-1].Number
}

// recordLosses adds the losses of other realms to next, whose members then have to join again.
func (g *group) recordLosses(next *state, losses map[string]api.Position) {
	if g.lastRecord.History != g.history && len(next.passedLosses) > 0 {
		// The numbers belong to one history of the connected realm.
		next.earlierLosses, next.passedLosses = &earlierLosses{g.lastRecord.History, next.passedLosses}, nil
	}
	for _, realm := range slices.Sorted(maps.Keys(losses)) {
		if realm == g.status.Realm {
			continue
		}
		kept := next.passedLosses[max(len(next.passedLosses)+1-maxPassedLosses, 0):]
		next.passedLosses = append(slices.Clone(kept), passedLoss{next.getLastLossNumber()%maxPassedLosses + 1, realm, losses[realm]})
		for id, current := range next.members {
			current.MustRejoin = true
			next.members[id] = current
		}
	}
}

// getJoinHistory returns the history of a member that joins now.
func (g *group) getJoinHistory() api.HistoryID {
	if g.lastRecord.History != g.history {
		return g.history
	}
	return g.history | api.HistoryID(g.state.getLastLossNumber())
}

// listPassedLosses returns those that resets have passed in the history id of the connected realm.
func (g *group) listPassedLosses(id api.HistoryID) []passedLoss {
	if id == g.lastRecord.History {
		return g.state.passedLosses
	}
	if earlier := g.state.earlierLosses; earlier != nil && earlier.History == id {
		return earlier.Losses
	}
	return nil
}

// checkPassedLosses refuses an application with the first loss that a reset has passed since its join with lastRead.
func (g *group) checkPassedLosses(lastRead api.HistoryID) error {
	if !history.IsSpecific(lastRead) {
		return nil
	}
	joinedIn := history.RemoveBranch(lastRead)
	losses, lastNumber := g.listPassedLosses(joinedIn), uint8(lastRead-joinedIn)
	index := slices.IndexFunc(losses, func(loss passedLoss) bool { return loss.Number == lastNumber })
	// A number is unknown if a restore has lost its reset, or after a snapshot by a member that does not keep the losses.
	if index < 0 && lastNumber != 0 || index+1 == len(losses) {
		return nil
	}
	loss := losses[index+1]
	refusal := api.Errorf(api.CodeFailedPrecondition, "a reset of group %q has passed lost events of %s from position %d, which this application may have processed; "+
		"discard what it has derived from those, then %s", g.name, loss.Realm, loss.First, formatHistoryAdvice(joinedIn|api.HistoryID(loss.Number)))
	refusal.Lost = &api.LostRange{Realm: loss.Realm, First: loss.First}
	return refusal
}

func formatHistoryAdvice(id api.HistoryID) string {
	return fmt.Sprintf("run it once with history %s (--history)", id)
}
