package node

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/health"
)

// checkedPromotion refuses a promotion after which the nodes of the standby could not start.
type checkedPromotion struct {
	api.Maintenance
	node *node
}

// Promote tolerates a minority of such nodes, unless the switch is planned.
func (p checkedPromotion) Promote(ctx context.Context, request api.PromoteRequest) (api.Promotion, error) {
	if config := p.node.config; config.TLS == nil || config.Realm != config.describeFailover().Standby {
		return p.Maintenance.Promote(ctx, request)
	}
	var failures []string
	voterCount, failedVoterCount := 0, 0
	for _, member := range p.node.shipper.ReadLocalHealth(ctx).Nodes {
		index := slices.IndexFunc(member.Problems, func(problem api.HealthProblem) bool { return problem.Kind == health.FailoverCertificateInvalid })
		if index >= 0 {
			failures = append(failures, member.Name+" "+member.Problems[index].Message)
		}
		if !member.Learner {
			voterCount++
		}
		if !member.Learner && index >= 0 {
			failedVoterCount++
		}
	}
	if len(failures) > 0 && (request.Planned || 2*failedVoterCount >= voterCount) {
		return api.Promotion{}, api.Errorf(api.CodeFailedPrecondition, "install a valid certificate for realm %q on %d nodes first; node %s", p.node.config.Failover.Primary, len(failures), failures[0])
	}
	return p.Maintenance.Promote(ctx, request)
}
