package jobspec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimeVariableGrantsOnlyValidTimes(t *testing.T) {
	for _, test := range []struct {
		definition       string
		granted, refused []string
	}{
		{
			`"partition": "a/{day}", "inputs": ["@hq/plan/{day}"]`,
			[]string{"2027-01-15", "20270115", "2028-02-29"},
			[]string{"0042", "12", "9999-1", "2027-13-45", "2027-02-29", "00420101", "2027-01", "42-private"},
		},
		{
			`"partition": "a/{day}", "inputs": ["@hq/plan/{{day-6}..{day}}", "@hq/plan/{{day-1},latest}"]`,
			[]string{"2027-01-15", "latest"}, []string{"0042", "2027-13-45"},
		},
		{
			`"partition": "a/{hour}", "inputs": ["@hq/plan/{hour}"]`,
			[]string{"2027-01-15T09", "2027011509", "2027-01-15T09+0100"}, []string{"09", "2027-01-15T24", "1234567890"},
		},
		{
			`"partition": "a/{day}/{hour}", "inputs": ["@hq/plan/{day}/{hour}"]`,
			[]string{"2027-01-15/09"}, []string{"2027-01-15/24", "0042/09"},
		},
		{
			`"partition": "a/{hour}", "inputs": ["@hq/plan/{hour}"], "time": {"variable": "hour", "format": "%H"}`,
			[]string{"09"}, []string{"24", "9", "2027-01-15T09"},
		},
		{
			`"partition": "a/{day}", "inputs": ["@hq/plan/{day}"], "schedule": {"cron": "0 0 * * *", "partition": "a/%d.%m.%Y"}`,
			[]string{"15.01.2027", "2027-01-15"}, []string{"15.13.2027", "0042"},
		},
	} {
		spec, err := compileJSON(t, test.definition)
		require.NoError(t, err)
		for _, value := range test.granted {
			require.True(t, spec.DeclaresRemoteInput("site", "hq/plan/"+value), "%s: %s", test.definition, value)
		}
		for _, value := range test.refused {
			require.False(t, spec.DeclaresRemoteInput("site", "hq/plan/"+value), "%s: %s", test.definition, value)
		}
	}
}
