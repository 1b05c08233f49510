package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// writeHealth lists the mirrored realms once any of them has reported.
func writeHealth(output io.Writer, mirrors []api.MirrorStatus) {
	hasReported := func(mirror api.MirrorStatus) bool {
		return mirror.Health != nil && mirror.Health.State != api.HealthUnknown
	}
	if !slices.ContainsFunc(mirrors, hasReported) {
		return
	}
	fmt.Fprintln(output)
	writeRow(output, "HEALTH OF", "STATE", "NODES", "WORKERS", "RELEASE", "PROBLEMS")
	for _, mirror := range mirrors {
		if !hasReported(mirror) {
			writeRow(output, mirror.Realm, api.HealthUnknown, "", "", "", "")
			continue
		}
		var releases, problems []string
		reachableCount := 0
		for _, node := range mirror.Health.Nodes {
			if node.Reachable {
				reachableCount++
			}
			if node.Release != "" && !slices.Contains(releases, node.Release) {
				releases = append(releases, node.Release)
			}
		}
		for _, problem := range mirror.Health.Problems {
			problems = append(problems, problem.Message)
		}
		writeRow(output, mirror.Realm, mirror.Health.State, fmt.Sprintf("%d/%d", reachableCount, len(mirror.Health.Nodes)),
			mirror.Health.Builds.ReadyWorkers, strings.Join(releases, ", "), strings.Join(problems, "; "))
	}
}
