// Package health derives the state and the problems of a realm from its measurements.
package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
)

const certificateWarningPeriod = 30 * 24 * time.Hour

// These are the only kinds of problem that Evaluate takes from the Problems of a report.
const (
	TransferFailing  = "transfer_failing"
	RetentionBlocked = "retention_blocked"
)

// These are the only kinds of problem that Evaluate takes from the Problems of a node.
const (
	AwaitingNodes              = "awaiting_nodes"
	RenewalFailing             = "renewal_failing"
	SettingsNotApplied         = "settings_not_applied"
	IssuerInvalid              = "issuer_invalid"
	FailoverCertificateInvalid = "failover_certificate_invalid"
)

var nodeProblemKinds = []string{AwaitingNodes, RenewalFailing, SettingsNotApplied, IssuerInvalid, FailoverCertificateInvalid}

// nodeCheck describes the nodes for which fails is true.
type nodeCheck struct {
	kind, description string
	fails             func(node api.NodeHealth, now time.Time) bool
}

var nodeChecks = []nodeCheck{
	{"node_unreachable", "unreachable", func(node api.NodeHealth, _ time.Time) bool { return !node.Reachable }},
	{"disk_full", "disk full", func(node api.NodeHealth, _ time.Time) bool { return node.DiskFull }},
	{"data_damaged", "damaged data", func(node api.NodeHealth, _ time.Time) bool { return node.Damaged }},
	{"node_not_serving", "recovering or without a leader", func(node api.NodeHealth, _ time.Time) bool { return node.Reachable && !node.Serving }},
	{"disk_slow", "slow disk", func(node api.NodeHealth, _ time.Time) bool { return node.DiskSlow }},
	{"certificate_expiring", "certificate expires within 30 days", func(node api.NodeHealth, now time.Time) bool {
		return !node.CertificateExpiry.IsZero() && node.CertificateExpiry.Sub(now) < certificateWarningPeriod
	}},
}

// NewUnknown returns the health of a realm that has not reported.
func NewUnknown() *api.RealmHealth {
	return &api.RealmHealth{State: api.HealthUnknown, Problems: []api.HealthProblem{}, Nodes: []api.NodeHealth{}}
}

// Evaluate returns report with its State and Problems. The receiver of a report
// calls it, so that the whole fleet has the same thresholds and one clock.
func Evaluate(report api.RealmHealth, now time.Time) *api.RealmHealth {
	reported := report.Problems
	report.State, report.Problems = api.HealthHealthy, []api.HealthProblem{}
	addProblem := func(isPresent bool, kind, format string, arguments ...any) {
		if isPresent {
			report.State = api.HealthDegraded
			report.Problems = append(report.Problems, api.HealthProblem{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
		}
	}
	writableCount, voterCount := countVoters(report.Nodes)
	isUnavailable := 2*writableCount <= voterCount
	addProblem(isUnavailable, "no_majority", "only %d of %d voters can append", writableCount, voterCount)
	for _, check := range nodeChecks {
		var names []string
		for _, node := range report.Nodes {
			if check.fails(node, now) {
				names = append(names, node.Name)
			}
		}
		addProblem(len(names) > 0, check.kind, "%s: %s", check.description, strings.Join(names, ", "))
	}
	// The nodes of a realm often have the same problem, so only the first of each kind is named.
	isNamed := map[string]bool{}
	for _, node := range report.Nodes {
		for _, problem := range node.Problems {
			addProblem(slices.Contains(nodeProblemKinds, problem.Kind) && !isNamed[problem.Kind], problem.Kind, "%s: %s", node.Name, problem.Message)
			isNamed[problem.Kind] = true
		}
	}
	for _, problem := range reported {
		addProblem(problem.Kind == TransferFailing || problem.Kind == RetentionBlocked, problem.Kind, "%s", problem.Message)
	}
	builds := report.Builds
	addProblem(len(report.Forks) > 0, "fork", "forked mirrors: %s", strings.Join(report.Forks, ", "))
	addProblem(report.ClockOffset != 0, "clock", "the system clocks are off by %v", time.Duration(report.ClockOffset))
	lowerBound := ""
	if builds.FailedWants >= api.MaxCountedFailedWants {
		lowerBound = "at least "
	}
	addProblem(builds.FailedWants > 0, "build_failed", "wants that failed in the last hour: %s%d", lowerBound, builds.FailedWants)
	addProblem(builds.OverdueWants > 0, "build_overdue", "wants that are over a day old: %d", builds.OverdueWants)
	addProblem(builds.LostWorkers > 0, "worker_lost", "lost workers: %d", builds.LostWorkers)
	addProblem(builds.QuarantinedWorkers > 0, "worker_quarantined", "quarantined workers: %d", builds.QuarantinedWorkers)
	if isUnavailable {
		report.State = api.HealthUnavailable
	}
	return &report
}

func countVoters(nodes []api.NodeHealth) (writableCount, voterCount int) {
	for _, node := range nodes {
		if !node.Learner {
			voterCount++
		}
		if !node.Learner && node.Serving && !node.DiskFull {
			writableCount++
		}
	}
	return writableCount, voterCount
}
