package enrollment_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

var (
	firstSeed = flag.Uint64("life.seed", 1, "first seed of TestEnrolledFleetSurvivesRandomOperations")
	seedCount = flag.Uint64("life.count", 2, "count of its seeds")
	stepCount = flag.Int("life.steps", len(operations), "operations per seed")
)

// operation is a task of the manual, or a fault. It returns once an operator would go on.
type operation struct {
	name string
	run  func(*life)
}

var operations = []operation{
	{"switch the data centres", (*life).switchDataCentres},
	{"lose headquarters with its latest changes", (*life).loseHeadquarters},
	{"back headquarters up", (*life).takeBackup},
	{"restore headquarters", (*life).restoreHeadquarters},
	{"restore headquarters without its latest changes", (*life).restoreWithLoss},
	{"start or finish a rotation", (*life).advanceRotation},
	{"revoke the node of the standby", (*life).revokeStandbyNode},
	{"move the address of headquarters", (*life).moveHeadquarters},
	{"publish and correct wrong settings", (*life).correctWrongSettings},
	{"replace a node", (*life).replaceNode},
	{"move a node", (*life).moveNode},
	{"revoke and replace a worker", (*life).replaceWorker},
	{"disconnect or reconnect a site", (*life).toggleSite},
	{"disconnect or reconnect a site", (*life).toggleSite},
}

// TestEnrolledFleetSurvivesRandomOperations takes the operations from shuffled copies of their list, so a short run repeats none.
func TestEnrolledFleetSurvivesRandomOperations(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			l := startLife(startHeadquarters(t, harness.Shape{HQNodes: 1, HasStandby: true}), rand.New(rand.NewPCG(seed, 0)))
			l.toggleSite()
			var pending []operation
			for range *stepCount {
				if len(pending) == 0 {
					pending = slices.Clone(operations)
					l.random.Shuffle(len(pending), func(a, b int) { pending[a], pending[b] = pending[b], pending[a] })
				}
				t.Logf("%s; the data centre %s is headquarters", pending[0].name, l.primary)
				pending[0].run(l)
				pending = pending[1:]
			}
			t.Log("check the fleet")
			l.checkFleet()
		})
	}
}

func selectOtherDataCentre(name string) string {
	if name == fleet.HQ {
		return fleet.Standby
	}
	return fleet.HQ
}
