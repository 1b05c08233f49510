package simulation_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/test/simulation"
)

// stopAfterMarkers commits one marker for each of nodes and a further entry, and cuts all power.
func (r *realmTest) stopAfterMarkers(nodes []*simulation.Node) (markers [][]byte) {
	for _, node := range nodes {
		markers = append(markers, r.commitMarker(nodes[0], "entry for "+node.Name))
		r.RunFor(time.Second)
	}
	r.commit(nodes[0])
	r.RunFor(time.Second)
	simulation.CutPower(r.realm.Nodes...)
	return markers
}

func TestRecordsOfSeveralDamagedWALsAreCombined(t *testing.T) {
	for name, isRestarted := range map[string]bool{"in the first boot": false, "in a later boot": true} {
		t.Run(name, func(t *testing.T) {
			r := newRealmTest(t, *simulation.FirstSeed)
			nodes := r.bootstrapRealm(3)
			for index, marker := range r.stopAfterMarkers(nodes) {
				r.damageEarlierRecord(nodes[index], marker)
			}
			if isRestarted {
				simulation.StartNodes(nodes...)
				r.RunFor(time.Second)
				simulation.CutPower(nodes...)
			}
			r.requireWholeHistory(nodes...)
		})
	}
}

func TestRecordThatIsDamagedOnAllNodesIsNotSkipped(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	marker := r.stopAfterMarkers(nodes)[1]
	for _, node := range nodes {
		r.damageEarlierRecord(node, marker)
	}
	r.requireNoLeader(nodes...)
}

func TestLaggingNodeSuppliesTheRecordThatAMajorityHasLost(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	marker := r.commitMarker(a, "early entry")
	r.RunFor(time.Second)
	e.CutPower()
	r.commit(a)
	r.RunFor(time.Second)
	simulation.CutPower(a, b, c, d)
	for _, node := range []*simulation.Node{a, b, c} {
		r.damageEarlierRecord(node, marker)
	}
	r.requireWholeHistory(a, b, c, e)
}

func TestSoleVoterSurvivesADamagedRecordBelowItsCheckpoint(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.keepsStoreFiles = true
	node := r.bootstrapRealm(1)[0]
	marker := r.commitMarker(node, "early entry")
	r.RunFor(2 * time.Minute)
	r.stopAfterMarkers(r.realm.Nodes)
	r.damageEarlierRecord(node, marker)
	r.requireWholeHistory(node)
}

func TestUncommittedEntryOfADeposedLeaderDoesNotFillAGap(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	r.isolateGroup(nodes[0])
	for range 10 {
		r.propose(nodes[0], 0)
		r.RunFor(20 * time.Millisecond)
	}
	nodes[0].CutPower()
	r.RunFor(gracePeriod)
	marker := r.stopAfterMarkers(nodes[1:])[0]
	r.damageEarlierRecord(nodes[1], marker)
	r.damageEarlierRecord(nodes[2], marker)
	r.realm.Network.Heal()
	r.requireNoLeader(nodes...)
}

func TestReassembledLogDoesNotRestoreTheMembershipOfItsCheckpoint(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	first := r.bootstrapRealm(1)[0]
	marker := r.commitMarker(first, "early entry")
	r.addVoters(2)
	r.commit(first)
	r.RunFor(gracePeriod)
	commitIndex := first.Status().CommitIndex
	simulation.CutPower(r.realm.Nodes...)
	r.damageEarlierRecord(first, marker)
	// The peers supply the entry, but no vote.
	r.realm.Intercept = func(_, _ *simulation.Node, message wire.Message, _ func()) bool { return message.Raft != nil }
	r.requireNoLeader(r.realm.Nodes...)
	require.Equal(t, commitIndex, first.Status().CommitIndex)
	r.realm.Intercept = nil
	r.requireWholeHistory(r.realm.Nodes...)
}

func hasWALContent(t *testing.T, node *simulation.Node, text []byte) bool {
	return slices.ContainsFunc(simulation.ListFiles(node.FS, simulation.RaftDirectory+"/wal"), func(path string) bool {
		content, err := vfs.ReadFile(node.FS, path)
		require.NoError(t, err)
		return bytes.Contains(content, text)
	})
}

func TestRandomHistoriesSurviveAnotherDamagedRecordOnEveryNode(t *testing.T) {
	simulation.RunSeeds(t, 20, func(t *testing.T, seed uint64) {
		r := &randomRun{realmTest: newRealmTest(t, seed)}
		r.keepsStoreFiles, r.realm.Config.CheckpointEntries = true, simulation.DrawItem(r.Scheduler, 8, 40, 1000)
		r.members = r.bootstrapRealm(simulation.DrawItem(r.Scheduler, 3, 5))
		r.faults = &simulation.Faults{Realm: r.realm}
		var markers [][]byte
		for index := range r.members {
			// The faults leave changes of term, overwritten entries and snapshots between the markers.
			stopLoad := r.Repeat(200*time.Millisecond, r.sendRequests)
			r.runEpisode(3*time.Second, r.faults.InjectAny)
			stopLoad()
			r.repairRealm()
			r.RunFor(gracePeriod)
			r.commit(r.realm.FindLeader())
			markers = append(markers, r.commitMarker(r.realm.FindLeader(), fmt.Sprintf("marker %d ", index)))
			r.RunFor(time.Second)
			r.commit(r.realm.FindLeader())
		}
		r.RunFor(gracePeriod)
		simulation.CutPower(r.members...)
		for index, node := range simulation.DrawItems(r.Scheduler, len(markers), r.members) {
			if hasWALContent(t, node, markers[index]) {
				r.damageEarlierRecord(node, markers[index])
			}
		}
		simulation.StartNodes(r.members...)
		stopLoad := r.Repeat(200*time.Millisecond, r.sendRequests)
		r.RunFor(gracePeriod)
		r.runEpisode(3*time.Second, r.faults.InjectAny)
		stopLoad()
		r.requireConvergence()
	})
}
