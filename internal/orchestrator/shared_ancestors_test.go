package orchestrator

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueReportsListASharedHiddenAncestorOnce(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, _ func(bool)) {
		hq.settings.HidesLineage = func(_ []string, name string) (bool, error) { return strings.HasPrefix(name, "hq/score/"), nil }
		hq.restartNode()
		hq.applyJobs(newJob("features/{n}", "total"), newJob("score/{n}", "features/{n}"))
		countMentions := func(name string) int {
			hq.build(name)
			advanceTime(time.Second)
			return strings.Count(hq.readExportedRequests("site"), site.getPartition("site/rollup/1").RunID)
		}
		firstCount := countMentions("hq/score/1")
		require.NotZero(t, firstCount)
		knownissue.ExpectFailure(t, countMentions("hq/score/2") == firstCount, "the report for each hidden input lists all its ancestors")
	})
}
