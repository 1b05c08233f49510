package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestStateAndProblemsFollowTheMeasurements(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for expected, change := range map[string]func(*api.RealmHealth){
		"healthy":                           func(report *api.RealmHealth) { report.Nodes[0].CertificateExpiry = now.AddDate(0, 0, 31) },
		"degraded certificate_expiring":     func(report *api.RealmHealth) { report.Nodes[0].CertificateExpiry = now.AddDate(0, 0, 29) },
		"degraded disk_full":                func(report *api.RealmHealth) { report.Nodes[0].DiskFull, report.Nodes[3].DiskFull = true, true },
		"unavailable no_majority disk_full": func(report *api.RealmHealth) { report.Nodes[0].DiskFull, report.Nodes[1].DiskFull = true, true },
		"degraded retention_blocked": func(report *api.RealmHealth) {
			report.Problems = []api.HealthProblem{{Kind: "unknown"}, {Kind: RetentionBlocked}}
		},
		"degraded fork clock": func(report *api.RealmHealth) {
			report.Forks, report.ClockOffset = []string{"hq"}, api.Duration(time.Hour)
		},
	} {
		serving := api.NodeHealth{Reachable: true, Serving: true}
		report := api.RealmHealth{Nodes: []api.NodeHealth{serving, serving, serving, {Learner: true, Reachable: true, Serving: true}}}
		change(&report)
		evaluated := Evaluate(report, now)
		summary := string(evaluated.State)
		for _, problem := range evaluated.Problems {
			summary += " " + problem.Kind
		}
		require.Equal(t, expected, summary)
	}
}

func TestCountOfFailedWantsAtItsLimitIsALowerBound(t *testing.T) {
	for count, expected := range map[uint64]string{99: "hour: 99", api.MaxCountedFailedWants: "hour: at least 100"} {
		report := api.RealmHealth{Nodes: []api.NodeHealth{{Reachable: true, Serving: true}}, Builds: api.BuildHealth{FailedWants: count}}
		require.Contains(t, Evaluate(report, time.Time{}).Problems[0].Message, expected)
	}
}
