package bench

import (
	"cmp"
	"math"
	"slices"
)

const (
	// The deadline of a site is deadlineLinkFactor times its link time, plus deadlineSlackSeconds.
	deadlineLinkFactor   = 1.1
	deadlineSlackSeconds = 3
	bytesPerMbit         = 125_000
	listedSlowSiteCount  = 5
)

// SiteTimeline is the course of one site's catch-up. Times run from the heal, and are 0 if they were not measured.
type SiteTimeline struct {
	Realm string `json:"realm"`
	// HQNode carried the site's last link, and Primary received the end of its backlog.
	Primary           string  `json:"primary,omitempty"`
	HQNode            string  `json:"hq_node,omitempty"`
	LinkMbitPerSecond float64 `json:"link_mbit_s"`
	Rate              float64 `json:"rate"`
	BacklogEvents     uint64  `json:"backlog_events"`
	// ShippedEvents, UploadBytes, LinkCount and TransferCount cover CatchupSeconds.
	ShippedEvents uint64 `json:"shipped_events"`
	UploadBytes   uint64 `json:"upload_bytes"`
	LinkCount     int    `json:"links,omitempty"`
	TransferCount int    `json:"transfers,omitempty"`
	// ReconnectSeconds ends when the link is open, and SentSeconds when the site has written its last sealed block to it.
	ReconnectSeconds float64 `json:"reconnect_seconds,omitempty"`
	SentSeconds      float64 `json:"sent_seconds,omitempty"`
	// CatchupSeconds ends when headquarters has committed and served the whole backlog.
	CatchupSeconds float64 `json:"catchup_seconds"`
	IndexedSeconds float64 `json:"indexed_seconds,omitempty"`
}

// computeLinkSeconds returns what the uplink needs for the backlog and the live events, or 0 if it is uncapped.
// It is infinite if the live events alone fill the link.
func (t SiteTimeline) computeLinkSeconds(bytesPerEvent float64) float64 {
	if t.LinkMbitPerSecond == 0 {
		return 0
	}
	spareBytesPerSecond := t.LinkMbitPerSecond*bytesPerMbit - t.Rate*bytesPerEvent
	if spareBytesPerSecond <= 0 {
		return math.Inf(1)
	}
	return float64(t.BacklogEvents) * bytesPerEvent / spareBytesPerSecond
}

// SiteDelays divides the catch-up time of a site.
type SiteDelays struct {
	// Reconnect is the time until the link was open, and Link the time for which it then transmitted.
	Reconnect float64 `json:"reconnect"`
	Link      float64 `json:"link"`
	// Credit is the rest of the time until the last block was sent: the link was idle, because headquarters asked
	// for nothing, or the site was packing. Commit runs from there until the backlog was served.
	Credit float64 `json:"credit"`
	Commit float64 `json:"commit"`
}

func (t SiteTimeline) divideDelays() SiteDelays {
	// For a real site, Credit includes Reconnect and Commit.
	sentSeconds := cmp.Or(t.SentSeconds, t.CatchupSeconds)
	linkSeconds := min(divide(t.UploadBytes, t.LinkMbitPerSecond*bytesPerMbit), sentSeconds-t.ReconnectSeconds)
	return SiteDelays{
		Reconnect: t.ReconnectSeconds,
		Link:      divide(linkSeconds, 1),
		Credit:    divide(sentSeconds-t.ReconnectSeconds-linkSeconds, 1),
		Commit:    divide(t.CatchupSeconds-sentSeconds, 1),
	}
}

// selectCause returns the JSON name of the largest part.
func (d SiteDelays) selectCause() string {
	switch max(d.Reconnect, d.Link, d.Credit, d.Commit) {
	case d.Reconnect:
		return "reconnect"
	case d.Link:
		return "link"
	case d.Credit:
		return "credit"
	}
	return "commit"
}

func averageDelays(sites []SiteTimeline) SiteDelays {
	var total SiteDelays
	for _, site := range sites {
		delays := site.divideDelays()
		total.Reconnect += delays.Reconnect
		total.Link += delays.Link
		total.Credit += delays.Credit
		total.Commit += delays.Commit
	}
	count := len(sites)
	return SiteDelays{divide(total.Reconnect, count), divide(total.Link, count), divide(total.Credit, count), divide(total.Commit, count)}
}

// Completion says when half of the measured sites, 90% and the last one had ended a phase, in seconds from the heal.
type Completion struct {
	SiteCount int     `json:"sites"`
	P50       float64 `json:"p50"`
	P90       float64 `json:"p90"`
	Last      float64 `json:"last"`
}

func summarizeCompletion(sites []SiteTimeline, readSeconds func(SiteTimeline) float64) Completion {
	var times []float64
	for _, site := range sites {
		if seconds := readSeconds(site); seconds > 0 {
			times = append(times, seconds)
		}
	}
	if len(times) == 0 {
		return Completion{}
	}
	slices.Sort(times)
	findPercentile := func(percent int) float64 { return times[(len(times)*percent+99)/100-1] }
	return Completion{SiteCount: len(times), P50: findPercentile(50), P90: findPercentile(90), Last: findPercentile(100)}
}

// CatchupPhases has the phases in their order.
type CatchupPhases struct {
	Reconnect Completion `json:"reconnect,omitzero"`
	Receive   Completion `json:"receive,omitzero"`
	Committed Completion `json:"committed"`
	Indexed   Completion `json:"indexed"`
	Consumer  Completion `json:"consumer,omitzero"`
}

func (p CatchupPart) summarizePhases(sites []SiteTimeline) CatchupPhases {
	return CatchupPhases{
		Reconnect: summarizeCompletion(sites, func(site SiteTimeline) float64 { return site.ReconnectSeconds }),
		Receive:   summarizeCompletion(sites, func(site SiteTimeline) float64 { return site.SentSeconds }),
		Committed: summarizeCompletion(sites, func(site SiteTimeline) float64 { return site.CatchupSeconds }),
		Indexed:   summarizeCompletion(sites, func(site SiteTimeline) float64 { return site.IndexedSeconds }),
		Consumer: summarizeCompletion(sites, func(site SiteTimeline) (seconds float64) {
			for _, consumer := range p.Consumers {
				seconds = max(seconds, consumer.OriginSeconds[site.Realm])
			}
			return seconds
		}),
	}
}

// SlowSite is one of the last sites.
type SlowSite struct {
	SiteTimeline
	Delays SiteDelays `json:"delays"`
}

// CatchupTail compares the last tenth of the sites with the others.
type CatchupTail struct {
	// OtherDelays and TailDelays are means in seconds.
	OtherDelays SiteDelays `json:"other_delays"`
	TailDelays  SiteDelays `json:"tail_delays"`
	// Causes counts the sites of the tail by their largest delay, HQNodes by the node that carried their link, and Primaries by their primary.
	Primaries map[string]int `json:"primaries,omitempty"`
	Causes    map[string]int `json:"causes"`
	HQNodes   map[string]int `json:"hq_nodes,omitempty"`
	Slowest   []SlowSite     `json:"slowest"`
}

func summarizeTail(sites []SiteTimeline) CatchupTail {
	sites = slices.SortedFunc(slices.Values(sites), func(a, b SiteTimeline) int { return cmp.Compare(b.CatchupSeconds, a.CatchupSeconds) })
	tailCount := (len(sites) + 9) / 10
	tail := CatchupTail{OtherDelays: averageDelays(sites[tailCount:]), TailDelays: averageDelays(sites[:tailCount]), Causes: map[string]int{}, HQNodes: map[string]int{}}
	tail.Primaries = map[string]int{}
	for index, site := range sites[:tailCount] {
		if site.Primary != "" {
			tail.Primaries[site.Primary]++
		}
		tail.Causes[site.divideDelays().selectCause()]++
		if site.HQNode != "" {
			tail.HQNodes[site.HQNode]++
		}
		if index < listedSlowSiteCount {
			tail.Slowest = append(tail.Slowest, SlowSite{site, site.divideDelays()})
		}
	}
	return tail
}

// listTimelines returns the real sites and then the emulated ones.
func (p CatchupPart) listTimelines() (sites []SiteTimeline) {
	for _, site := range p.Sites {
		sites = append(sites, SiteTimeline{
			Realm: site.Realm, Primary: site.Primary, LinkMbitPerSecond: p.Scenario.LinkMbitPerSecond, Rate: site.Rate,
			BacklogEvents: site.BacklogEvents, ShippedEvents: site.ShippedEvents, UploadBytes: site.UploadBytes,
			CatchupSeconds: site.CatchupSeconds, IndexedSeconds: site.IndexedSeconds,
		})
	}
	for _, emulator := range p.Emulators {
		sites = append(sites, emulator.Sites...)
	}
	return sites
}

// addTimelines sets the results that real and emulated sites have in common.
func (r *CatchupResult) addTimelines(sites []SiteTimeline, packedBytesPerEvent float64) {
	var uploadBytes, shippedEvents uint64
	r.FastestSiteSeconds = sites[0].CatchupSeconds
	for _, site := range sites {
		uploadBytes += site.UploadBytes
		shippedEvents += site.ShippedEvents
		r.BacklogEvents += site.BacklogEvents
		r.CatchupSeconds = max(r.CatchupSeconds, site.CatchupSeconds)
		r.IndexedSeconds = max(r.IndexedSeconds, site.IndexedSeconds, site.CatchupSeconds)
		r.FastestSiteSeconds = min(r.FastestSiteSeconds, site.CatchupSeconds)
		if linkSeconds := site.computeLinkSeconds(packedBytesPerEvent); linkSeconds > 0 && !math.IsInf(linkSeconds, 1) {
			r.LinkSeconds = max(r.LinkSeconds, divide(linkSeconds, 1))
			r.DeadlineRatio = max(r.DeadlineRatio, divide(site.CatchupSeconds, deadlineLinkFactor*linkSeconds+deadlineSlackSeconds))
		}
	}
	r.UplinkBytesPerEvent = divide(uploadBytes, shippedEvents)
	r.EventsPerSecond = divide(r.BacklogEvents, r.CatchupSeconds)
	r.Tail = summarizeTail(sites)
}
