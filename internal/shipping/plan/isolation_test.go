package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestUnreachableStorageNodesDoNotIsolateTheVoters(t *testing.T) {
	reports, state := makeReports(0, 0, 0), healthyState
	state.Writable = false
	for _, report := range reports {
		state.Members = append(state.Members, api.Member{Name: report.Node})
		report.Eligible = false
	}
	for _, name := range []string{"storage-1", "storage-2", "storage-3"} {
		state.Members = append(state.Members, api.Member{Name: name, Learner: true, Storage: true})
	}
	new(Health).Update(startTime, state, reports[0], reports[1:])
	require.True(t, makeView(reports, 0).AcceptsLinks(), "no node of the realm is better")
}
