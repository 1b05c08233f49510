package metrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kolvana/realmlog/internal/consumergroup"
)

// groupsTimeout is half of the default scrape timeout of Prometheus.
const groupsTimeout = 5 * time.Second

// writeGroups reads events, and its result is the same on every node. So only the leader calls it.
func (c nodeCollector) writeGroups(output sampleWriter) {
	ctx, cancel := context.WithTimeout(context.Background(), groupsTimeout)
	defer cancel()
	groups, err := consumergroup.List(ctx, c.Service)
	output.checkSource(err)
	for _, group := range groups {
		labeled := output.withLabels(prometheus.Labels{"group": group.Name})
		labeled.writeGauge("group_members", "Members of the consumer group.", float64(group.CountMembers()))
		labeled.writeGauge("group_lag_events", "Upper bound of the events that the consumer group has not acknowledged.", float64(group.LagEvents))
		labeled.writeGauge("group_lag_seconds", "Age of the first event that the consumer group has not acknowledged; 0 without one.", group.LagSeconds)
		labeled.writeGauge("group_needs_reset", "1 if a restore has stopped the consumer group.", convertBool(group.FindError() != nil))
	}
}
