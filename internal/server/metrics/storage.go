package metrics

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kolvana/realmlog/api"
)

func writeRetention(output sampleWriter, status api.Status) {
	storage, days := status.Storage, math.Inf(1)
	if storage.DaysUntilFull != nil {
		days = *storage.DaysUntilFull
	}
	output.writeGauge("disk_days_until_full", "Days in which the growth of the last day fills the disk.", days)
	output.writeGauge("retention_used_bytes", "Size of the events and their indexes.", float64(storage.UsedBytes))
	output.writeGauge("retention_budget_bytes", "Budget for the events and their indexes; 0 without one.", float64(storage.BudgetBytes))
	output.writeGauge("retention_blocked", "1 while the node keeps events beyond its budget.", convertBool(storage.Blocker != ""))
	output.writeGauge("archive_failing", "1 on the leader while its uploads fail.", convertBool(storage.ArchiveError != ""))
	output.writeGauge("restore_point_age_seconds", "On the leader, the period of own events that a restore from the archive could lose.", storage.RestorePointAgeSeconds)
	output.writeGauge("mirrors_archive_age_seconds", "On the leader, the age of the mirrors and the merged order in the archive.", storage.MirrorsArchiveAgeSeconds)
	output.writeGauge("archive_interval_seconds", "On the leader, the configured time between two restore points.", storage.ArchiveIntervalSeconds)
	output.writeGauge("archive_gaps", "Ranges of deleted events that the archive has lost.", float64(len(storage.Gaps)))
	logs := map[string]api.StoredLog{status.Realm: {FirstLocalPosition: 1}}
	for _, log := range storage.Logs {
		logs[log.Name] = log
	}
	for name, log := range logs {
		labeled := output.withLabels(prometheus.Labels{"log": name})
		labeled.writeGauge("first_local_position", "First position of the log that this realm's nodes keep.", float64(log.FirstLocalPosition))
		labeled.writeGauge("archived_position", "Last position of the log in the archive.", float64(log.ArchivedPosition))
	}
}
