package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kolvana/realmlog/api"
)

// writeHealth writes what realm has reported over its uplink.
func writeHealth(output sampleWriter, realm string, health *api.RealmHealth) {
	withLabel := func(name, value string) sampleWriter {
		return output.withLabels(prometheus.Labels{"remote_realm": realm, name: value})
	}
	for _, state := range []api.HealthState{api.HealthHealthy, api.HealthDegraded, api.HealthUnavailable, api.HealthUnknown} {
		withLabel("state", string(state)).writeGauge("remote_health", "1 for the current state of remote_realm.", convertBool(health.State == state))
	}
	problems := map[string]float64{"no_majority": 0}
	for _, problem := range health.Problems {
		problems[problem.Kind] = 1
	}
	for kind, value := range problems {
		withLabel("kind", kind).writeGauge("remote_problem", "1 for each problem that remote_realm reports.", value)
	}
	for _, node := range health.Nodes {
		member := withLabel("member", node.Name)
		member.writeGauge("remote_node_serving", "1 if member of remote_realm is reachable, caught up and has a leader.", convertBool(node.Serving))
		if !node.StartedAt.IsZero() {
			member.writeGauge("remote_start_timestamp_seconds", "Start of the process of member.", convertTime(&node.StartedAt))
			member.writeGauge("remote_disk_free_bytes", "Space available to member.", float64(node.DiskFreeBytes))
		}
	}
}
