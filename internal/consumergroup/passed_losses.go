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

// getLastLossNumber returns 0 if no reset has passed a loss.
func (s *state) getLastLossNumber() uint8 {
	if len(s.passedLosses) == 0 {
		return 0
	}
	return s.passedLosses[len(s.passedLosses)-1].Number
}

// recordLosses adds the losses of other realms to next, whose members then have to join again.
func (g *group) recordLosses(next *state, losses map[string]api.Position) {
	if g.lastRecord.History != g.history {
		next.passedLosses = nil // The numbers belong to one history of the connected realm.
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
	return g.history | api.HistoryID(g.state.getLastLossNumber())
}

// checkPassedLosses refuses an application with the first loss that a reset has passed since its join with lastRead.
func (g *group) checkPassedLosses(lastRead api.HistoryID) error {
	if history.RemoveBranch(lastRead) != g.history {
		return nil
	}
	losses, lastNumber := g.state.passedLosses, uint8(lastRead-g.history)
	index := slices.IndexFunc(losses, func(loss passedLoss) bool { return loss.Number == lastNumber })
	// A number is unknown after a deletion of the group, or after a snapshot by a member that does not keep the losses.
	if index < 0 && lastNumber != 0 || index+1 == len(losses) {
		return nil
	}
	loss := losses[index+1]
	refusal := api.Errorf(api.CodeFailedPrecondition, "a reset of group %q has passed lost events of %s from position %d, which this application may have processed; "+
		"discard what it has derived from those, then %s", g.name, loss.Realm, loss.First, formatHistoryAdvice(g.history|api.HistoryID(loss.Number)))
	refusal.Lost = &api.LostRange{Realm: loss.Realm, First: loss.First}
	return refusal
}

func formatHistoryAdvice(id api.HistoryID) string {
	return fmt.Sprintf("run it once with history %s (--history)", id)
}
