package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDurableMarkIsUrgentButAppliedProgressIsNot(t *testing.T) {
	report := Report{Mirrors: []MirrorReport{{Origin: "hq"}}}
	initial := report.EncodeUrgentFields()
	report.AppliedIndex, report.Mirrors[0].Verified = 7, 9
	require.Equal(t, initial, report.EncodeUrgentFields())
	require.EqualValues(t, 9, report.Mirrors[0].Verified)
	report.Mirrors[0].Durable.Position = 10
	require.NotEqual(t, initial, report.EncodeUrgentFields())
}
