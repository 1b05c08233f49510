package simulation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/simulation"
)

func TestFormatVersionWaitsForEveryVoterAndLearner(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.realm.Config.Formats = format.Range{Min: format.Oldest, Max: format.Oldest}
	voters := r.bootstrapRealm(3)
	learner := r.realm.AddNodes(1)[0]
	learner.Start()
	require.Empty(t, r.changeMembership(wire.OperationAdd, learner))
	requireVersion := func(expected format.Version) {
		t.Helper()
		r.RunFor(20 * time.Second)
		for _, voter := range voters {
			require.Equal(t, expected, voter.Status().FormatVersion)
		}
	}
	for _, voter := range voters {
		voter.Kill()
		voter.Config.Formats = format.Supported()
		voter.Start()
		requireVersion(format.Oldest)
	}
	learner.Kill()
	learner.Config.Formats = format.Supported()
	requireVersion(format.Oldest)
	learner.Start()
	requireVersion(format.Newest)

	require.Empty(t, r.changeMembership(wire.OperationRemove, learner))
	simulation.CutPower(voters...)
	simulation.StartNodes(voters...)
	requireVersion(format.Newest)
	r.commit(voters[0])
}

// No process with only format.V1 can connect, so an absent member need not confirm format.Oldest.
func TestStoredRealmOfFormat1ReachesTheOldestSupportedFormatWithoutAMember(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.realm.Config.Formats = format.Range{Min: format.V1, Max: format.V1}
	voters := r.bootstrapRealm(3)
	for _, voter := range voters {
		voter.Kill()
		voter.Config.Formats = format.Supported()
	}
	simulation.StartNodes(voters[:2]...)
	r.RunFor(20 * time.Second)
	require.Equal(t, format.Oldest, voters[0].Status().FormatVersion)

	voters[2].Start()
	r.RunFor(20 * time.Second)
	require.Equal(t, format.Newest, voters[0].Status().FormatVersion)
	r.commit(voters[2])
}
