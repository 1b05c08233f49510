package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// Causes of the promotion that MeasurePromotion measures.
const (
	CauseKill = "kill"
	// CausePartition cuts only the link between the data centres, so the sites stay connected to the old headquarters.
	CausePartition = "partition"
	CausePlanned   = "planned"
)

const (
	lagSampleInterval = 200 * time.Millisecond
	// maxConcurrentSiteCalls bounds the sites that are prepared or verified at once.
	maxConcurrentSiteCalls = 16
)

// PromotionOptions configures MeasurePromotion.
type PromotionOptions struct {
	Host
	load.Workload
	// History is appended at each site before the measurement.
	load.History
	Cause             string `json:"cause"`
	SiteCount         int    `json:"sites"`
	EmulatedSiteCount int    `json:"emulated_sites,omitempty"`
	HQNodes           int    `json:"hq_nodes"`
	// Rate is the live events per second of each site.
	Rate float64 `json:"rate"`
	// RTT and LinkMbitPerSecond describe each uplink, and StandbyRTT the link between the data centres.
	RTT               api.Duration `json:"rtt"`
	LinkMbitPerSecond float64      `json:"link_mbit_s"`
	StandbyRTT        api.Duration `json:"standby_rtt"`
	// Baseline is the time under live load in which the lag is sampled. The link between the data centres is then cut for Outage.
	Baseline api.Duration `json:"baseline"`
	Outage   api.Duration `json:"outage"`
}

// PromotionResult is the result of MeasurePromotion. Its times start with the command.
type PromotionResult struct {
	Summary
	Options PromotionOptions `json:"options"`
	// MaxLagSeconds is the standby's highest lag in the baseline, and BaselineHQ and BaselineStandby are the usage of the two data centres.
	MaxLagSeconds   float64 `json:"max_lag_seconds"`
	BaselineHQ      *Usage  `json:"baseline_hq"`
	BaselineStandby *Usage  `json:"baseline_standby"`
	CommandSeconds  float64 `json:"command_seconds"`
	// AppendSeconds ends with the first acknowledgement in the new history, and ReplaySeconds with the first page of a merged replay in it.
	AppendSeconds float64 `json:"append_seconds"`
	ReplaySeconds float64 `json:"replay_seconds"`
	// ShippingSeconds ends when the new headquarters can read an event of every site from after the command.
	ShippingSeconds float64 `json:"shipping_seconds"`
	// FollowSeconds ends when every real site reads the new history.
	FollowSeconds float64 `json:"follow_seconds"`
	// AppendPauseSeconds is the longest time without an acknowledgement at headquarters.
	AppendPauseSeconds float64 `json:"append_pause_seconds"`
	// LackedEvents are those of the sites that the promoted standby lacked. ReceivedEvents are those that it got over links.
	// Both include all later events. ResentRatio is their quotient without the later events. A planned switch has none.
	LackedEvents   uint64  `json:"lacked_events"`
	ReceivedEvents uint64  `json:"received_events"`
	ResentRatio    float64 `json:"resent_ratio,omitempty"`
	// LostOwnEvents were acknowledged by the old headquarters, within LostOwnSeconds.
	LostOwnEvents  int     `json:"lost_own_events"`
	LostOwnSeconds float64 `json:"lost_own_seconds"`
}

func (o PromotionOptions) validate() error {
	if o.Cause == CausePlanned && o.Outage != 0 {
		return fmt.Errorf("--cause %s needs the link that --outage %v cuts", o.Cause, time.Duration(o.Outage))
	}
	return errors.Join(
		o.Validate(), validateHistory(o.History), o.newLinkSettings().Validate(),
		checkChoices("cause", []string{CauseKill, CausePartition, CausePlanned}, o.Cause),
		checkRange("emulated-sites", o.EmulatedSiteCount, 0, maxEmulatedSiteCount),
		checkRange("sites", o.SiteCount, 1-min(o.EmulatedSiteCount, 1), fleet.MaxSiteCount),
		checkRange("rate", o.Rate, 1, maxRate),
		checkRange("baseline", o.Baseline, minDuration, maxDuration),
		checkRange("outage", o.Outage, 0, maxDuration),
	)
}

func (o PromotionOptions) newLinkSettings() linkproxy.Settings {
	return linkproxy.Settings{UploadMbitPerSecond: o.LinkMbitPerSecond, DownloadMbitPerSecond: o.LinkMbitPerSecond, RTTMilliseconds: divide(o.RTT, time.Millisecond)}
}

// promotion is one run of MeasurePromotion.
type promotion struct {
	*run
	options     PromotionOptions
	local       *fleet.Fleet
	hq, standby *realm
	// current uses whichever data centre serves headquarters, and promoted only the standby's nodes, once they do.
	current, promoted *client.Client
	sites             []promotionSite
	result            PromotionResult
}

// MeasurePromotion promotes a standby under live load, and verifies that it then has every event of every site.
func MeasurePromotion(ctx context.Context, options PromotionOptions) (PromotionResult, error) {
	return execute(ctx, options.Host, options.validate, func(r *run) (PromotionResult, error) {
		p := &promotion{run: r, options: options, result: PromotionResult{Summary: Summary{Benchmark: "promotion"}, Options: options}}
		for _, step := range []func() error{p.startDataCentres, p.openSites, p.measure, p.verifySites} {
			if err := step(); err != nil {
				return PromotionResult{}, err
			}
		}
		return p.result, nil
	})
}

func (p *promotion) startDataCentres() (err error) {
	shape := fleet.Shape{Sites: p.options.SiteCount, HQNodes: p.options.HQNodes, HasStandby: true}
	if p.local, err = p.startFleet(fleet.Options{Shape: shape, HQExports: []string{ownStreamPrefix}, SharesMemory: true}); err != nil {
		return err
	}
	for name, connected := range map[string]**realm{fleet.HQ: &p.hq, fleet.Standby: &p.standby} {
		local, _ := p.local.FindRealm(name) // The shape has both.
		if *connected, err = p.connectLocalRealm(local); err != nil {
			return err
		}
	}
	if p.current, err = p.openClient(client.Config{Realm: fleet.HQ, Endpoints: slices.Concat(p.hq.endpoints, p.standby.endpoints)}); err != nil {
		return err
	}
	if p.promoted, err = p.openClient(client.Config{Realm: fleet.HQ, Endpoints: p.standby.endpoints}); err != nil {
		return err
	}
	return p.setStandbyLink(linkproxy.StateUp)
}

func (p *promotion) setStandbyLink(state linkproxy.State) error {
	link, err := p.local.FindLink(fleet.Standby)
	if err != nil {
		return err
	}
	return link.SetSettings(linkproxy.Settings{State: state, RTTMilliseconds: divide(p.options.StandbyRTT, time.Millisecond)})
}

// visitSites calls visit for at most limit sites at once.
func (p *promotion) visitSites(limit int, visit func(index int, site promotionSite) error) error {
	var visits errgroup.Group
	visits.SetLimit(limit)
	for index, site := range p.sites {
		visits.Go(func() error { return visit(index, site) })
	}
	return visits.Wait()
}

// fetchSiteEnds returns the end of each site by name.
func (p *promotion) fetchSiteEnds() (map[string]api.Position, error) {
	var mutex sync.Mutex
	ends := map[string]api.Position{}
	return ends, p.visitSites(-1, func(_ int, site promotionSite) error {
		end, err := site.fetchEnd()
		mutex.Lock()
		defer mutex.Unlock()
		ends[site.name] = end
		return err
	})
}

// waitForMirrors returns once the node that answers store can read each of ends.
func (p *promotion) waitForMirrors(store *client.Client, ends map[string]api.Position) error {
	return fleet.Poll(p.ctx, func() error {
		status, err := store.ReadStatus(p.ctx, api.StatusRequest{Health: api.HealthOmitted})
		pendingCount := len(ends)
		for _, mirror := range status.Mirrors {
			if end, isAwaited := ends[mirror.Realm]; isAwaited && mirror.Position >= end {
				pendingCount--
			}
		}
		if err == nil && pendingCount > 0 {
			err = fmt.Errorf("%d mirrors of node %s are behind", pendingCount, status.Node)
		}
		return err
	})
}

func (p *promotion) waitForSites(store *client.Client) (ends map[string]api.Position, err error) {
	if ends, err = p.fetchSiteEnds(); err != nil {
		return nil, err
	}
	return ends, p.waitForMirrors(store, ends)
}

func (p *promotion) measure() error {
	p.ReportProgress("waiting until the standby has the history of every site")
	if _, err := p.waitForSites(p.standby.client); err != nil {
		return err
	}
	stopSites, own := p.startLiveLoad(), &ownWriter{store: p.current}
	defer stopSites()
	stopOwn := p.startTask(own.run)
	defer stopOwn()
	p.measureBaseline()
	if err := p.injectCause(); err != nil {
		return err
	}
	endsBefore, err := p.fetchSiteEnds()
	if err != nil {
		return err
	}
	plan, err := p.measureTakeover(endsBefore)
	if err != nil {
		return err
	}
	stopSites()
	// A client leaves a partitioned headquarters only once that is fenced.
	if err := own.waitForHistory(p.ctx, plan.ID); err != nil {
		return err
	}
	stopOwn()
	if err := own.summarize(p.ctx, p.promoted, &p.result); err != nil {
		return err
	}
	if p.options.Cause == CausePlanned && p.result.LostOwnEvents > 0 {
		return fmt.Errorf("%w: a planned switch has lost %d acknowledged events", load.ErrWrongAnswer, p.result.LostOwnEvents)
	}
	return p.countResentEvents(plan, endsBefore)
}

func (p *promotion) measureBaseline() {
	p.ReportProgress("sampling the lag for %v", time.Duration(p.options.Baseline))
	stopHQMeter, stopStandbyMeter := p.hq.startUsageMeter(), p.standby.startUsageMeter()
	stopSamples := p.startPeriodicTask(lagSampleInterval, func(ctx context.Context) {
		status, err := p.standby.client.ReadStatus(ctx, api.StatusRequest{Realms: []string{fleet.HQ}, Health: api.HealthOmitted})
		if err == nil {
			p.result.MaxLagSeconds = max(p.result.MaxLagSeconds, status.Failover.LagSeconds)
		}
	})
	p.sleep(p.options.Baseline)
	stopSamples()
	p.result.BaselineHQ, p.result.BaselineStandby = stopHQMeter(), stopStandbyMeter()
}

func (p *promotion) injectCause() error {
	if p.options.Cause == CausePartition || p.options.Outage > 0 {
		if err := p.setStandbyLink(linkproxy.StateCut); err != nil {
			return err
		}
		p.sleep(p.options.Outage)
	}
	if p.options.Cause == CauseKill {
		var kills sync.WaitGroup
		for _, node := range p.hq.local.Nodes {
			kills.Go(node.Kill)
		}
		kills.Wait()
	}
	return nil
}

// measureTakeover runs the command, and waits until everything works in the new history.
func (p *promotion) measureTakeover(endsBefore map[string]api.Position) (plan api.Promotion, _ error) {
	p.ReportProgress("promoting the standby; the lag was at most %.2f s", p.result.MaxLagSeconds)
	start := time.Now()
	var steps errgroup.Group
	measureStep := func(name string, seconds *float64, step func() error) {
		steps.Go(func() error {
			if err := step(); err != nil {
				p.abort(fmt.Errorf("%s: %w", name, err))
				return err
			}
			*seconds = convertToSeconds(time.Since(start))
			p.ReportProgress("%s after %.2f s", name, *seconds)
			return nil
		})
	}
	measureStep("the command has ended", &p.result.CommandSeconds, func() error {
		var commandErr error
		pollErr := fleet.Poll(p.ctx, func() error {
			if plan, commandErr = p.standby.local.Promote(p.ctx); isRetriedPromotionError(p.options.Cause, commandErr) {
				return commandErr
			}
			return nil
		})
		return cmp.Or(pollErr, commandErr)
	})
	measureStep("appends work", &p.result.AppendSeconds, func() error {
		return fleet.Poll(p.ctx, func() error {
			_, err := p.promoted.Append(p.ctx, newOwnAppend(markerStream, "promoted"))
			return err
		})
	})
	measureStep("replays work", &p.result.ReplaySeconds, func() error {
		return fleet.Poll(p.ctx, func() error {
			_, err := p.promoted.ReadEvents(p.ctx, api.ReadEventsRequest{Backward: true, Limit: api.MaxPageEvents})
			return err
		})
	})
	measureStep("every site ships", &p.result.ShippingSeconds, func() error { return p.waitForLaterEvents(endsBefore) })
	measureStep("every real site follows", &p.result.FollowSeconds, func() error {
		return p.visitSites(-1, func(_ int, site promotionSite) error { return site.waitForStream(markerStream) })
	})
	err := steps.Wait()
	return plan, err
}

// isRetriedPromotionError reports whether err is that of a command which began as a planned switch,
// before the standby had noticed the fault that cause names. CausePlanned has no fault.
func isRetriedPromotionError(cause string, err error) bool {
	if err == nil || cause == CausePlanned {
		return false
	}
	return strings.Contains(err.Error(), "nothing is promoted, and --force would accept") || strings.Contains(err.Error(), "a planned switch needs a working link")
}

// waitForLaterEvents returns once the promoted standby has an event of each site that neither endsBefore nor a handover can have covered.
func (p *promotion) waitForLaterEvents(endsBefore map[string]api.Position) error {
	var status api.Status
	err := fleet.Poll(p.ctx, func() (err error) {
		status, err = p.promoted.ReadStatus(p.ctx, api.StatusRequest{Health: api.HealthOmitted})
		return cmp.Or(err, fleet.CheckReady(status))
	})
	required := map[string]api.Position{}
	for site, end := range endsBefore {
		required[site] = max(end, fleet.FindMirrorStatus(status, site).Position) + 1
	}
	return errors.Join(err, p.waitForMirrors(p.promoted, required))
}

func (p *promotion) countResentEvents(plan api.Promotion, endsBefore map[string]api.Position) error {
	finalEnds, err := p.waitForSites(p.promoted)
	if err != nil {
		return err
	}
	var laterCount uint64
	for _, kept := range plan.Logs {
		if end, isSite := finalEnds[kept.Name]; isSite {
			p.result.LackedEvents += uint64(end - kept.Position)
			laterCount += uint64(end - max(kept.Position, endsBefore[kept.Name]))
		}
	}
	metricsClient := p.credentials.NewHTTPClient(&http.Transport{DisableKeepAlives: true})
	for _, node := range p.standby.local.Nodes {
		counts, err := scrapeMetrics(p.ctx, metricsClient, node.URL(""), "realmlog_link_received_events_total")
		if err != nil {
			return err
		}
		p.result.ReceivedEvents += uint64(counts[0])
	}
	if p.options.Cause != CausePlanned {
		p.result.ResentRatio = divide(float64(p.result.ReceivedEvents)-float64(laterCount), p.result.LackedEvents-laterCount)
	}
	return nil
}

func (p *promotion) verifySites() error {
	p.ReportProgress("verifying every event of every site")
	counts := make([]uint64, len(p.sites))
	err := p.visitSites(maxConcurrentSiteCalls, func(index int, site promotionSite) (err error) {
		counts[index], err = site.verifyReplay(p.promoted)
		return err
	})
	for _, count := range counts {
		p.result.VerifiedEvents += count
	}
	return err
}
