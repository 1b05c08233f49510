package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
)

// pacedRealm has the voters a and b, and the storage node c.
type pacedRealm struct {
	now     time.Time
	pacers  [3]*Pacer
	samples [3]LoadSample
	shares  [3]float64
}

// runFor lets the nodes with busyIndexes use their shares while each commit of leaderIndex takes latency.
func (r *pacedRealm) runFor(duration time.Duration, leaderIndex int, latency time.Duration, busyIndexes ...int) {
	members := []api.Member{{Name: "a"}, {Name: "b"}, {Name: "c", Storage: true}}
	for range duration / background.ControlInterval {
		r.now = r.now.Add(background.ControlInterval)
		r.samples[leaderIndex].CommitLatencies.Record(latency)
		for _, index := range busyIndexes {
			r.samples[index].CostPerSlot += time.Duration(r.shares[index] * float64(background.ControlInterval))
		}
		var reports [3]*Report
		for index, member := range members {
			reports[index] = &Report{Node: member.Name, Pacing: r.pacers[index].Report()}
		}
		for index := range members {
			sample := &r.samples[index]
			sample.Members, sample.Leader, sample.End = members, members[leaderIndex].Name, sample.End+1
			r.shares[index] = r.pacers[index].Step(r.now, NewView(reports[index], []*Report{reports[(index+1)%3], reports[(index+2)%3]}), sample)
		}
	}
}

func TestVotersFollowTheLeadersCommitLatencyAcrossAnElection(t *testing.T) {
	const usualLatency = 3 * time.Millisecond
	realm := &pacedRealm{now: startTime, pacers: [3]*Pacer{NewPacer(), NewPacer(), NewPacer()}}
	realm.runFor(10*time.Second, 0, usualLatency, 2)
	require.Less(t, realm.pacers[0].controller.SlowLatency, 2*usualLatency, "a busy storage node must not prevent a baseline")

	realm.runFor(10*time.Second, 0, usualLatency, 1, 2)
	require.Equal(t, [3]float64{1, 1, background.MaxShare}, realm.shares)

	realm.runFor(time.Second/2, 0, 5*usualLatency, 0, 1, 2)
	realm.runFor(time.Second/2, 1, usualLatency, 0, 1, 2)
	require.Less(t, realm.shares[0], 0.5)
	require.Less(t, realm.shares[1], 0.5)
	require.Equal(t, background.MaxShare, realm.shares[2])
}
