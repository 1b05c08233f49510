package shipping

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/health"
)

// ReadLocalHealth returns the health of the local realm, as the receiver of its report would evaluate it.
func (s *Shipper) ReadLocalHealth(ctx context.Context) api.RealmHealth {
	if s.config.Health == nil {
		return *health.NewUnknown()
	}
	answers := s.health.answers.Load()
	if answers == nil {
		// A realm without links does not ask its nodes periodically.
		answers = new(s.health.collectAnswers(ctx))
	}
	return *health.Evaluate(s.health.measureRealm(ctx, *answers), s.readRealmClock())
}

// measureRealm returns the report of the local realm, given the answers of its nodes.
func (h *healthExchange) measureRealm(ctx context.Context, answers map[string]peerHealth) api.RealmHealth {
	report, members := h.config.Health.MeasureRealm(ctx), h.store.Status().Members
	h.SetReachability(members)
	for _, member := range members {
		node := answers[member.Name].Node
		node.Name, node.Learner, node.Reachable, node.Serving = member.Name, member.Learner, member.Reachable, member.Serving
		report.Nodes = append(report.Nodes, node)
	}
	report.Problems = h.listTransferProblems(answers)
	if slices.ContainsFunc(members, func(member api.Member) bool { return answers[member.Name].LacksPermit }) {
		report.Problems = append(report.Problems, api.HealthProblem{Kind: health.RetentionBlocked, Message: noPermitMessage})
	}
	return report
}
