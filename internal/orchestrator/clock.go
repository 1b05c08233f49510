package orchestrator

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// explainClock adds a blocker to the explanation of an open want if the realm's time has a problem.
func (e *explanation) explainClock(want api.Want) error {
	status, err := e.config.Store.Status(e.ctx)
	if problems := status.Clock.DescribeProblems(); problems != "" && !want.State.IsTerminal() {
		e.blockers = append(e.blockers, api.Blocker{Kind: api.BlockerClock, Partition: want.Partition, Message: "in realm " + e.config.Realm + ", " + problems})
	}
	return err
}

// readExpiry returns the deadline of a want. For an open local one it includes the steps of the realm clock.
func (q *query) readExpiry(realm string, created *model.Want) (expiresAt time.Time, err error) {
	expiresAt = created.ExpiresAt
	if realm == q.config.Realm && created.TTL > 0 {
		err = q.withState(realm, func(state *model.State) {
			if open := state.Wants[created.ID]; open != nil {
				expiresAt = open.ExpiresAt
			}
		})
	}
	return expiresAt, err
}
