package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestOnlyAChosenHistoryIsFollowed(t *testing.T) {
	direct, relayed := []plan.Uplink{{Realm: "origin"}}, []plan.Uplink{{Realm: "relay", Mirrors: []string{plan.AllOrigins}}}
	promotionID := machine.NewPromotionID("first")
	for name, test := range map[string]struct {
		policy              plan.Policy
		incarnationID       string
		isClaimed, expected bool
	}{
		"promotion that the uplink has claimed":       {plan.Policy{Uplinks: direct}, promotionID, true, true},
		"promotion of an uplink that a relay invents": {plan.Policy{Uplinks: direct}, promotionID, false, false},
		"promotion behind a relay":                    {plan.Policy{Uplinks: relayed}, promotionID, false, true},
		"promotion of a realm that dials":             {plan.Policy{}, promotionID, false, false},
		"restore behind a relay":                      {plan.Policy{Uplinks: relayed}, "restored", false, false},
		"restore that the primary mirrors":            {plan.Policy{Uplinks: relayed, Failover: plan.Failover{Primary: "relay", Standby: "local"}}, "restored", false, true},
		"restore of the primary":                      {plan.Policy{Uplinks: direct, Failover: plan.Failover{Primary: "origin", Standby: "local"}}, "restored", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			origin, local := machinetest.NewRealm(t, "origin", 10), machinetest.NewRealm(t, "local", 1)
			local.Mirror(origin, 10)
			test.policy.Realm = "local"
			require.False(t, replica.ShouldFollowFork(local.View(), &test.policy, "origin"))
			lineage, err := origin.View().Lineage("origin")
			require.NoError(t, err)
			lineage = append(lineage, machine.Incarnation{ID: test.incarnationID, ParentID: lineage[0].ID, Parent: origin.ReadMark(5)})
			if test.isClaimed {
				local.Commit(machine.EncodePromotion(local.View().Origins()[0], machine.Promotion{Lineage: lineage}))
			}
			local.Commit(machine.EncodeFork("origin", 0, "conflict", lineage))
			require.Equal(t, test.expected, replica.ShouldFollowFork(local.View(), &test.policy, "origin"))
		})
	}
}
