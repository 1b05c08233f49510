package bench

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"

	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	catchupPartName  = "catchup-part"
	hqNodeResultName = "catchup-hq-node"
	// Limits of the live p99 during a catch-up: absolute, and relative to the baseline.
	gateMaxP99Milliseconds = 50
	gateMaxP99Ratio        = 2
)

// CatchupSample is one second of one realm.
type CatchupSample struct {
	// Second is the end of the interval, relative to the heal.
	Second        int     `json:"second"`
	BacklogEvents uint64  `json:"backlog_events"`
	LiveP99       float64 `json:"live_p99_ms"`
}

// RealmCatchup has the measurements that the sites and headquarters share.
type RealmCatchup struct {
	Realm string `json:"realm"`
	// LiveDuring covers a site's own catch-up, and at headquarters that of the slowest site.
	LiveBefore load.Latency `json:"live_before"`
	LiveDuring load.Latency `json:"live_during"`
	LiveAfter  load.Latency `json:"live_after"`
	// LiveUntilIndexed extends LiveDuring until all nodes of headquarters have indexed all backlogs.
	LiveUntilIndexed load.Latency `json:"live_until_indexed"`
	// Elections and Server cover the same time.
	Elections      uint64          `json:"elections"`
	Server         *Usage          `json:"server"`
	Disk           *DiskUsage      `json:"disk"`
	InjectedFaults int             `json:"injected_faults"`
	VerifiedEvents uint64          `json:"verified_events"`
	Series         []CatchupSample `json:"series"`
	// Machine is that of a site, or of the load at headquarters.
	Machine *MachineCatchup `json:"machine,omitempty"`
}

// SiteCatchup has the measurements of one site.
type SiteCatchup struct {
	RealmCatchup
	PriorityCatchup
	Rate                   float64 `json:"rate"`
	HistoryEventsPerSecond float64 `json:"history_events_per_second"`
	// Primary is as in SiteTimeline.
	Primary string `json:"primary,omitempty"`
	// BacklogEvents is what headquarters lacked at the heal.
	BacklogEvents uint64 `json:"backlog_events"`
	// ResumeSeconds and CatchupSeconds run from the heal until headquarters serves the first and the last of them.
	ResumeSeconds  float64 `json:"resume_seconds"`
	CatchupSeconds float64 `json:"catchup_seconds"`
	// IndexedSeconds runs until all sites are replayable and every node of headquarters has indexed this backlog.
	IndexedSeconds float64 `json:"indexed_seconds"`
	// ShippedEvents and UploadBytes cover CatchupSeconds, live events and all protocol overhead included.
	ShippedEvents uint64 `json:"shipped_events"`
	UploadBytes   uint64 `json:"upload_bytes"`
	// LinkUtilization is the used share of the upload rate after ResumeSeconds; 0 on an uncapped link.
	LinkUtilization float64      `json:"link_utilization"`
	Forwarded       load.Latency `json:"forwarded"`
	// Freshness, from commit at the site to delivery at headquarters, and LiveBytesPerEvent cover the steady state.
	Freshness         load.Latency       `json:"freshness"`
	LiveBytesPerEvent float64            `json:"live_bytes_per_event"`
	LiveRuns          int                `json:"live_runs"`
	LostLeases        int                `json:"lost_leases"`
	Digests           load.MergedDigests `json:"digests"`
	// StreamReads and RepeatedStreamReads are the first and second reads of whole streams on one node of headquarters.
	StreamReads         load.Latency `json:"stream_reads"`
	RepeatedStreamReads load.Latency `json:"repeated_stream_reads"`
}

// CatchupPart has the measurements of the roles that one machine ran.
type CatchupPart struct {
	Benchmark string            `json:"benchmark"`
	Scenario  CatchupScenario   `json:"options"`
	Sites     []SiteCatchup     `json:"sites"`
	HQ        *RealmCatchup     `json:"hq"`
	Consumers []ConsumerCatchup `json:"consumers,omitempty"`
	Emulators []EmulatorCatchup `json:"emulators,omitempty"`
	// Observations is set with HQ.
	Observations HQObservations `json:"observations,omitzero"`
	HQNodes      []NodeHistory  `json:"hq_nodes,omitempty"`
}

func (p CatchupPart) listRealms() (realms []RealmCatchup) {
	for _, site := range p.Sites {
		realms = append(realms, site.RealmCatchup)
	}
	if p.HQ != nil {
		realms = append(realms, *p.HQ)
	}
	return realms
}

func (p CatchupPart) countVerifiedEvents() (eventCount uint64) {
	for _, realm := range p.listRealms() {
		eventCount += realm.VerifiedEvents
	}
	for _, emulator := range p.Emulators {
		eventCount += emulator.VerifiedEvents
	}
	return eventCount
}

// MergeCatchupParts joins the parts of one measurement. It fails unless they have the same options and cover each role once.
// The results of the nodes of headquarters are optional.
func MergeCatchupParts(parts []CatchupPart) (merged CatchupPart, err error) {
	var names []string
	for index, part := range parts {
		if part.Benchmark == hqNodeResultName {
			merged.HQNodes = append(merged.HQNodes, part.HQNodes...)
			continue
		}
		if part.Benchmark != catchupPartName {
			return merged, fmt.Errorf("result %d is of benchmark %q, expected %q", index+1, part.Benchmark, catchupPartName)
		}
		if merged.Benchmark != "" && !reflect.DeepEqual(part.Scenario, merged.Scenario) {
			return merged, fmt.Errorf("result %d has options %+v, but an earlier one has %+v", index+1, part.Scenario, merged.Scenario)
		}
		merged.Benchmark, merged.Scenario, merged.HQ = part.Benchmark, part.Scenario, cmp.Or(merged.HQ, part.HQ)
		merged.Sites, merged.Consumers = append(merged.Sites, part.Sites...), append(merged.Consumers, part.Consumers...)
		merged.Emulators = append(merged.Emulators, part.Emulators...)
		if part.HQ != nil {
			merged.Observations = part.Observations
		}
		for _, emulator := range part.Emulators {
			names = append(names, formatEmulatorName(emulator.Number))
		}
		for _, realm := range part.listRealms() {
			names = append(names, realm.Realm)
		}
	}
	if err := merged.Scenario.validate(); err != nil {
		return merged, err
	}
	expected := []string{fleet.HQ}
	for index := range merged.Scenario.SiteCount {
		expected = append(expected, fleet.FormatSiteName(index+1))
	}
	for index := range merged.Scenario.countEmulators() {
		expected = append(expected, formatEmulatorName(index+1))
	}
	missing := slices.DeleteFunc(slices.Clone(expected), func(name string) bool { return slices.Contains(names, name) })
	if len(missing) > 0 || len(names) != len(expected) {
		return merged, fmt.Errorf("expected one result for each of %d roles, but got %d; missing: %v", len(expected), len(names), missing)
	}
	if len(merged.Consumers) != merged.Scenario.ConsumerCount {
		return merged, fmt.Errorf("expected results of %d consumers, but got %d; add the output of `bench catchup consumers`", merged.Scenario.ConsumerCount, len(merged.Consumers))
	}
	return merged, nil
}

// LiveSummary has the worst live latencies of a set of realms, in milliseconds. Each may be of a different realm.
type LiveSummary struct {
	P99Before float64 `json:"p99_before_ms"`
	P99During float64 `json:"p99_during_ms"`
	P99After  float64 `json:"p99_after_ms"`
	// P99Ratio is the highest quotient of one realm's p99 during and before.
	P99Ratio    float64 `json:"p99_ratio"`
	MaxDuring   float64 `json:"max_during_ms"`
	FailedCount int64   `json:"failed_count"`
}

func (s *LiveSummary) add(realm RealmCatchup) {
	s.P99Before = max(s.P99Before, realm.LiveBefore.P99)
	// A calm indexing phase must not hide a slow catch-up.
	p99During := max(realm.LiveDuring.P99, realm.LiveUntilIndexed.P99)
	s.P99During = max(s.P99During, p99During)
	s.P99After = max(s.P99After, realm.LiveAfter.P99)
	s.P99Ratio = max(s.P99Ratio, divide(p99During, realm.LiveBefore.P99))
	s.MaxDuring = max(s.MaxDuring, realm.LiveDuring.Max, realm.LiveUntilIndexed.Max)
	s.FailedCount += realm.LiveBefore.FailedCount + max(realm.LiveDuring.FailedCount, realm.LiveUntilIndexed.FailedCount) + realm.LiveAfter.FailedCount
}

// SlowRealm is a realm whose live latency violates the gate, with the state of its machine.
type SlowRealm struct {
	Realm string `json:"realm"`
	LiveSummary
	Machine *MachineCatchup `json:"machine"`
}

func (p CatchupPart) listSlowRealms() (slowRealms []SlowRealm) {
	for _, realm := range p.listRealms() {
		summary := SlowRealm{Realm: realm.Realm, Machine: realm.Machine}
		summary.add(realm)
		if summary.P99During > gateMaxP99Milliseconds || summary.P99Ratio > gateMaxP99Ratio {
			slowRealms = append(slowRealms, summary)
		}
	}
	return slowRealms
}

// CatchupResult summarizes a measurement. A figure per site is that of the worst site.
type CatchupResult struct {
	Summary
	Options CatchupScenario `json:"options"`
	HQLoad  HQLoad          `json:"hq_load"`
	// HQNodeBytes has the size of the files of each node of headquarters at the end.
	HQNodeBytes map[string]int64 `json:"hq_node_bytes,omitempty"`
	Tail        CatchupTail      `json:"tail"`
	Phases      CatchupPhases    `json:"phases"`
	// EmulatorLoad is the highest share of its cores that an emulator used during the catch-up.
	EmulatorLoad float64 `json:"emulator_load,omitempty"`
	// The lag, the replays and the wants are as in HQObservations.
	Lag                          load.Latency `json:"lag,omitzero"`
	MergedReplayEventsPerSecond  float64      `json:"merged_replay_events_per_second,omitempty"`
	CompactReplayEventsPerSecond float64      `json:"compact_replay_events_per_second,omitempty"`
	WantsBefore                  load.Latency `json:"wants_before,omitzero"`
	WantsDuring                  load.Latency `json:"wants_during,omitzero"`
	SiteServers                  Usage        `json:"site_servers"`
	HQServers                    *Usage       `json:"hq_servers"`
	HQDisk                       *DiskUsage   `json:"hq_disk"`
	WorstSite                    LiveSummary  `json:"worst_site"`
	HQ                           LiveSummary  `json:"hq"`
	ResumeSeconds                float64      `json:"resume_seconds"`
	LinkUtilization              float64      `json:"link_utilization,omitempty"`
	ForwardedP99                 float64      `json:"forwarded_p99_ms"`
	ForwardedFailedCount         int64        `json:"forwarded_failed_count"`
	FreshnessP99                 float64      `json:"freshness_p99_ms"`
	StreamReadP50                float64      `json:"stream_read_p50_ms"`
	LiveBytesPerEvent            float64      `json:"live_bytes_per_event"`
	InjectedFaults               int          `json:"injected_faults"`
	Elections                    uint64       `json:"elections"`
	LiveRuns                     int          `json:"live_runs"`
	LostLeases                   int          `json:"lost_leases"`
	GateViolations               []string     `json:"gate_violations"`
	SlowRealms                   []SlowRealm  `json:"slow_realms,omitempty"`
	GateHolds                    bool         `json:"gate_holds"`
	BacklogEvents                uint64       `json:"backlog_events"`
	FastestSiteSeconds           float64      `json:"fastest_site_seconds"`
	IndexedSeconds               float64      `json:"indexed_seconds"`
	UplinkBytesPerEvent          float64      `json:"uplink_bytes_per_event"`
	EventsPerSecond              float64      `json:"events_per_second"`
	// Digests identifies the acknowledged events of all sites, for MeasureReplay.
	Digests load.MergedDigests `json:"digests"`
	PriorityCatchup
	// ReplayedSeconds is that of the slowest consumer.
	ReplayedSeconds float64 `json:"replayed_seconds,omitempty"`
	// LinkSeconds is the longest link time of a site, at PackedBytesPerEvent. DeadlineRatio is the
	// highest quotient of a site's catch-up time and its deadline. Both are 0 for uncapped links.
	PackedBytesPerEvent float64 `json:"packed_bytes_per_event"`
	LinkSeconds         float64 `json:"link_seconds,omitempty"`
	DeadlineRatio       float64 `json:"deadline_ratio,omitempty"`
	CatchupSeconds      float64 `json:"catchup_seconds"`
}

// Summarize returns the result of a part that covers all roles.
func (p CatchupPart) Summarize() CatchupResult {
	result := CatchupResult{
		Summary: Summary{Benchmark: "catchup", VerifiedEvents: p.countVerifiedEvents()},
		Options: p.Scenario, Digests: load.MergedDigests{},
		HQServers: p.HQ.Server, HQDisk: p.HQ.Disk, Elections: p.HQ.Elections, InjectedFaults: p.HQ.InjectedFaults,
		Lag: p.Observations.Lag, MergedReplayEventsPerSecond: p.Observations.ReplayEventsPerSecond,
		CompactReplayEventsPerSecond: p.Observations.CompactReplayEventsPerSecond,
		WantsBefore:                  p.Observations.WantsBefore, WantsDuring: p.Observations.WantsDuring, PackedBytesPerEvent: divide(p.Observations.PackedBytesPerEvent, 1),
	}
	result.HQ.add(*p.HQ)
	for index, site := range p.Sites {
		if index == 0 || site.LinkUtilization < result.LinkUtilization {
			result.LinkUtilization = site.LinkUtilization
		}
		result.addSite(site)
		result.addDelays(site.PriorityCatchup)
	}
	for _, emulator := range p.Emulators {
		result.Digests.Add(emulator.Digests)
		result.InjectedFaults += emulator.InjectedFaults
		result.EmulatorLoad = max(result.EmulatorLoad, divide(emulator.BusyCores, emulator.Cores))
	}
	timelines := p.listTimelines()
	result.addTimelines(timelines, p.Observations.PackedBytesPerEvent)
	result.Phases = p.summarizePhases(timelines)
	result.HQLoad = p.summarizeHQLoad(result.Phases.Committed)
	result.HQNodeBytes = map[string]int64{}
	for _, node := range p.HQNodes {
		result.HQNodeBytes[node.Node] = node.DiskBytes
	}
	result.GateViolations = result.listGateViolations(len(p.Sites) > 0)
	result.SlowRealms = p.listSlowRealms()
	result.GateHolds = len(result.GateViolations) == 0
	for _, consumer := range p.Consumers {
		result.ReplayedSeconds = max(result.ReplayedSeconds, consumer.ReplayedSeconds)
	}
	return result
}

// VerifyConsumers returns an error unless every consumer has received the acknowledged events, whose digests are expected.
func (p CatchupPart) VerifyConsumers(expected load.MergedDigests) (err error) {
	if p.Scenario.ShardBy != "" && len(p.Consumers) > 0 {
		var total load.MergedDigest
		for _, member := range p.Consumers {
			total.Merge(member.Digest)
		}
		return total.Compare(expected[""].String())
	}
	for _, consumer := range p.Consumers {
		err = cmp.Or(err, consumer.Digest.Compare(expected[""].String()))
	}
	return err
}

func (r *CatchupResult) addSite(site SiteCatchup) {
	if site.Server != nil {
		r.SiteServers.add(*site.Server)
	}
	r.Digests.Add(site.Digests)
	r.WorstSite.add(site.RealmCatchup)
	r.ResumeSeconds = max(r.ResumeSeconds, site.ResumeSeconds)
	r.ForwardedP99 = max(r.ForwardedP99, site.Forwarded.P99)
	r.FreshnessP99 = max(r.FreshnessP99, site.Freshness.P99)
	r.StreamReadP50 = max(r.StreamReadP50, site.StreamReads.P50)
	r.LiveBytesPerEvent = max(r.LiveBytesPerEvent, site.LiveBytesPerEvent)
	r.ForwardedFailedCount += site.Forwarded.FailedCount
	r.InjectedFaults += site.InjectedFaults
	r.Elections += site.Elections
	r.LiveRuns += site.LiveRuns
	r.LostLeases += site.LostLeases
}

// listGateViolations says nothing about emulated sites, which have no appends to delay.
func (r *CatchupResult) listGateViolations(hasRealSites bool) []string {
	violations := []string{}
	check := func(holds bool, format string, arguments ...any) {
		if !holds {
			violations = append(violations, fmt.Sprintf(format, arguments...))
		}
	}
	checkLatency := func(subject string, live LiveSummary) {
		check(live.P99Ratio > 0, "%s: no live latency measured", subject)
		check(live.P99During <= gateMaxP99Milliseconds, "%s: p99 above %d ms", subject, gateMaxP99Milliseconds)
		check(live.P99Ratio <= gateMaxP99Ratio, "%s: p99 ratio above %d", subject, gateMaxP99Ratio)
	}
	if hasRealSites {
		checkLatency("worst_site", r.WorstSite)
	}
	checkLatency("hq", r.HQ)
	check(r.Elections == 0, "%d elections", r.Elections)
	check(r.LostLeases == 0, "%d lost leases", r.LostLeases)
	return violations
}

// WriteSeries writes one CSV row per second: the backlog of all sites, and the live p99 of the worst site and of headquarters.
func (p CatchupPart) WriteSeries(output io.Writer) error {
	type row struct {
		backlogEvents  uint64
		siteP99, hqP99 float64
	}
	rows := map[int]row{}
	for _, realm := range p.listRealms() {
		for _, sample := range realm.Series {
			current := rows[sample.Second]
			current.backlogEvents += sample.BacklogEvents
			if realm.Realm == fleet.HQ {
				current.hqP99 = sample.LiveP99
			} else {
				current.siteP99 = max(current.siteP99, sample.LiveP99)
			}
			rows[sample.Second] = current
		}
	}
	records := [][]string{{"second", "backlog_events", "worst_site_p99_ms", "hq_p99_ms"}}
	for _, second := range slices.Sorted(maps.Keys(rows)) {
		current := rows[second]
		records = append(records, []string{fmt.Sprint(second), fmt.Sprint(current.backlogEvents), fmt.Sprint(current.siteP99), fmt.Sprint(current.hqP99)})
	}
	return csv.NewWriter(output).WriteAll(records)
}
