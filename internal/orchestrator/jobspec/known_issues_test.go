package jobspec

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueEventSelectsItsUnscheduledHourInACompactFormat(t *testing.T) {
	spec, err := compileJSON(t, `"partition": "rollup/{meter}/{hour}", "sources": [{"stream_prefix": "meter/{meter}/", "time_field": "at"}],
		"schedule": {"cron": "0 19 * * *", "partition": "rollup/{north,south}/%Y%m%d{06..18}"}`)
	require.NoError(t, err)
	source := spec.Sources[0]
	names, err := source.ExpandPartitions("site", source.MatchStream("meter/north/power")[0], time.Date(2027, 1, 5, 21, 30, 0, 0, time.UTC))
	require.NoError(t, err)
	knownissue.ExpectFailure(t, slices.Contains(names, "site/rollup/north/2027010521"), "an hour outside the schedule's constants gets only the ISO format")
}
