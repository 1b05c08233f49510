package health

import (
	"encoding/json"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
)

func TestPeerHasTheReportsOfTheTable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table ReportTable
		var known ReportChanges
		var reportCount uint64
		expected, realms := map[string]*api.RealmHealth{}, rapid.SampledFrom([]string{"east", "west", "north"})
		fetchChanges := func() (changes ReportChanges) {
			table.Replace(expected)
			message, err := json.Marshal(table.ListChanges(known.Revision))
			require.NoError(t, err)
			require.NoError(t, json.Unmarshal(message, &changes))
			return changes
		}
		t.Repeat(map[string]func(*rapid.T){
			"report": func(t *rapid.T) {
				reportCount++
				expected[realms.Draw(t, "realm")] = &api.RealmHealth{Builds: api.BuildHealth{ReadyWorkers: reportCount}}
			},
			"disconnect":  func(t *rapid.T) { delete(expected, realms.Draw(t, "realm")) },
			"restart":     func(*rapid.T) { table = ReportTable{} },
			"lost answer": func(*rapid.T) { fetchChanges() },
			"ask": func(t *rapid.T) {
				known = known.Apply(fetchChanges())
				require.True(t, maps.EqualFunc(expected, known.Realms, func(first, second *api.RealmHealth) bool { return first.Builds == second.Builds }))
				require.Empty(t, fetchChanges().Realms)
			},
		})
	})
}
