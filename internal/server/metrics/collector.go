package metrics

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
)

// collectTimeout bounds the wait for the build state, which is locked while it is rebuilt.
const collectTimeout = time.Second

// maxRealmsOnEveryNode bounds the other realms that each node reports. One has about 30 series.
const maxRealmsOnEveryNode = 256

// nodeCollector is an unchecked collector: it describes nothing in advance, so
// that each metric's name, help and value are in one statement.
type nodeCollector struct{ Sources }

func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	output := sampleWriter{metrics: metrics}
	status, err := c.readStatus(ctx)
	if output.checkSource(err) {
		writeStatus(output, status)
		writeRetention(output, status)
		writeFailover(output, status.Failover)
	}
	output.writeCounter("link_received_events_total", "Events that this node has received from other realms, with repeats.", c.CountLinkEvents())
	c.writeConsensus(output)
	c.writeStorage(output)
	c.writeBackgroundWork(output)
	c.writeBuilds(ctx, output)
	if status.State == api.StateLeader {
		c.writeGroups(output)
	}
	if expiry := c.CertificateExpiry(); !expiry.IsZero() {
		output.writeGauge("certificate_expiry_timestamp_seconds", "Expiry of the node's certificate.", convertTime(&expiry))
	}
}

// readStatus selects all other realms, unless they are many and the leader reports them.
func (c nodeCollector) readStatus(ctx context.Context) (api.Status, error) {
	status, err := c.Service.ReadStatus(ctx, api.StatusRequest{Limit: maxRealmsOnEveryNode})
	if err != nil || status.NextAfter == "" {
		return status, err
	}
	if status.State == api.StateLeader {
		return c.Service.Status(ctx)
	}
	return c.Service.ReadStatus(ctx, api.StatusRequest{Realms: []string{status.Realm}})
}

func writeStatus(output sampleWriter, status api.Status) {
	output.withLabels(prometheus.Labels{"realm": status.Realm, "node": status.Node, "release": status.Release}).
		writeGauge("node_info", "Identity of the node; always 1.", 1)
	for _, state := range []api.NodeState{api.StateLeader, api.StateFollower, api.StateCandidate, api.StateRecovering} {
		output.withLabels(prometheus.Labels{"state": string(state)}).
			writeGauge("node_state", "1 for the node's current state.", convertBool(status.State == state))
	}
	output.writeGauge("node_ready", "1 if /readyz succeeds.", convertBool(status.CanServe()))
	output.writeGauge("log_position", "End of the realm's own log on this node.", float64(status.Position))
	output.writeGauge("merged_cursor", "End of the merged order on this node.", float64(status.Cursor))
	output.writeGauge("clock_system_offset_seconds", "Median of the system clocks minus the realm clock.", time.Duration(status.Clock.SystemOffset).Seconds())
	output.writeGauge("clock_commit_time_offset_seconds", "Lead of commit times over the realm clock.", time.Duration(status.Clock.CommitTimeOffset).Seconds())
	output.writeGauge("clock_unconfirmed", "1 while schedules wait for a confirmation of the time after a restart.", convertBool(status.Clock.Unconfirmed))
	output.writeGauge("format_version", "Format version that the realm has committed.", float64(status.FormatVersion))
	output.writeGauge("max_format_version", "Highest format version that this node supports.", float64(status.MaxFormatVersion))
	writePlacement(output, status.Node, *cmp.Or(status.Placement, &api.PlacementStatus{}))
	for _, link := range status.Links {
		remote := output.withLabels(prometheus.Labels{"remote_realm": link.Realm})
		remote.writeGauge("link_connected", "1 if any node of this realm has a link to remote_realm.", convertBool(link.Connected))
		remote.writeGauge("link_format_version", "Format version of the link; 0 unless it is connected.", float64(link.FormatVersion))
		remote.writeGauge("link_history_rejected", "1 if remote_realm mirrors another history of this realm.", convertBool(link.RejectsHistory))
		remote.writeGauge("link_backlog_events", "Local events that remote_realm has not confirmed.", float64(link.Backlog))
		remote.writeGauge("link_confirmed_position", "Last local position that remote_realm has confirmed.", float64(link.ConfirmedPosition))
		remote.writeGauge("link_last_contact_timestamp_seconds", "Last contact over the link; 0 if none is known.", convertTime(link.LastContact))
	}
	for _, mirror := range status.Mirrors {
		writeHealth(output, mirror.Realm, mirror.Health)
		remote := output.withLabels(prometheus.Labels{"remote_realm": mirror.Realm})
		remote.writeGauge("mirror_position", "Last readable position of the mirror.", float64(mirror.Position))
		remote.writeGauge("mirror_source_position", "End of the log of remote_realm at the last contact.", float64(mirror.SourcePosition))
		remote.writeGauge("mirror_last_contact_timestamp_seconds", "Last contact over any route; 0 if none is known.", convertTime(mirror.LastContact))
		remote.writeGauge("mirror_forked", "1 if a conflicting history has stopped the mirror, or is being ignored.", convertBool(mirror.Fork != "" && !mirror.Retired))
	}
}

func writePlacement(output sampleWriter, localNode string, status api.PlacementStatus) {
	output.writeGauge("placed_segments", "Segments that the realm keeps on three of its nodes.", float64(status.Segments))
	output.writeGauge("under_replicated_segments", "Placed segments with a node that is unreachable, damaged or still copying.", float64(status.UnderReplicatedSegments))
	output.writeGauge("under_replicated_events", "Events in the under-replicated segments.", float64(status.UnderReplicatedEvents))
	var localEvents uint64
	for _, node := range status.Nodes {
		if node.Name == localNode {
			localEvents = node.Events
		}
	}
	output.writeGauge("placed_events", "Events in the placed segments of this node.", float64(localEvents))
}

func (c nodeCollector) writeConsensus(output sampleWriter) {
	status := c.Store.Consensus().Status()
	output.writeGauge("has_leader", "1 if the node knows a leader.", convertBool(status.Leader != ""))
	output.writeGauge("term", "Current Raft term.", float64(status.Term))
	output.writeGauge("members", "Members of the realm, learners included.", float64(len(status.Members)))
	output.writeCounter("elections_total", "Terms in which this process has seen a leader.", status.ElectionCount)
	output.writeGauge("commit_latency_seconds", "Recent time from proposing a group of commands to applying it.", status.CommitLatency.Seconds())
	output.writeGauge("wal_sync_latency_seconds", "Recent duration of a write and sync of the write-ahead log.", max(status.SyncLatency, status.MeanSyncLatency).Seconds())
	output.writeGauge("node_damaged", "1 while the node is known to have lost data.", convertBool(status.Damaged))
}

func (c nodeCollector) writeStorage(output sampleWriter) {
	output.writeCounter("repaired_ranges_total", "Damaged ranges that this process has repaired from peers.", c.Store.RepairedRanges())
	output.writeGauge("discarded_appends", "Appends that this node had committed, but the realm's log lacks.", float64(c.Store.DiscardedAppends()))
	output.writeGauge("damaged_ranges", "Damaged ranges that the last repair attempt left.", float64(c.Store.DamagedRanges()))
	output.writeGauge("disk_full", "1 while the node refuses appends for lack of disk space.", convertBool(c.Store.DiskFull()))
	if freeBytes, err := c.Store.FreeBytes(); output.checkSource(err) {
		output.writeGauge("disk_free_bytes", "Space available in the filesystem of the data directory.", float64(freeBytes))
	}
}

func (c nodeCollector) writeBackgroundWork(output sampleWriter) {
	output.writeGauge("background_limit_cores", "Seconds per second that background work may use.", c.Store.Scheduler().Rate())
	for class, cost := range c.Store.Scheduler().ListCosts() {
		output.withLabels(prometheus.Labels{"class": background.Class(class).String()}).
			writeSample("background_seconds_total", "Time charged to background work.", prometheus.CounterValue, cost.Seconds())
	}
}

func (c nodeCollector) writeBuilds(ctx context.Context, output sampleWriter) {
	summary, err := c.Orchestrator.SummarizeState(ctx)
	if !output.checkSource(err) {
		return
	}
	output.writeGauge("build_active_wants", "Wants of this realm that have not ended.", float64(summary.WantCount))
	output.writeGauge("build_active_runs", "Scheduled and running runs.", float64(summary.RunCount))
	output.writeGauge("build_active_backfills", "Backfills that have not ended.", float64(summary.BackfillCount))
	output.writeGauge("build_retrying_partitions", "Partitions with an active want and a failed attempt.", float64(summary.RetryingCount))
	output.writeGauge("build_failed_wants", "Wants that failed or expired in the last hour.", float64(summary.FailedWantCount))
	output.writeGauge("build_oldest_want_age_seconds", "Age of the oldest active want; 0 without one.", summary.OldestWantAge.Seconds())
	for _, state := range []api.WorkerState{api.WorkerReady, api.WorkerDraining, api.WorkerQuarantined, api.WorkerLost, api.WorkerStopped} {
		output.withLabels(prometheus.Labels{"state": string(state)}).
			writeGauge("build_workers", "Registered workers by state.", float64(summary.WorkerCounts[state]))
	}
}

// sampleWriter sends samples that have the same labels to a scrape.
type sampleWriter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (w sampleWriter) withLabels(labels prometheus.Labels) sampleWriter {
	return sampleWriter{metrics: w.metrics, labels: labels}
}

func (w sampleWriter) writeGauge(name, help string, value float64) {
	w.writeSample(name, help, prometheus.GaugeValue, value)
}

func (w sampleWriter) writeCounter(name, help string, value uint64) {
	w.writeSample(name, help, prometheus.CounterValue, float64(value))
}

func (w sampleWriter) writeSample(name, help string, valueType prometheus.ValueType, value float64) {
	if metric, err := prometheus.NewConstMetric(prometheus.NewDesc(namePrefix+name, help, nil, w.labels), valueType, value); w.checkSource(err) {
		w.metrics <- metric
	}
}

// checkSource reports whether err is nil. The handler logs an err that is not transient.
func (w sampleWriter) checkSource(err error) bool {
	if err != nil && !api.IsTransient(err) {
		w.metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
	}
	return err == nil
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func convertTime(value *time.Time) float64 {
	if value == nil {
		return 0
	}
	return float64(value.Unix())
}
