package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

const (
	forwardedStreamCount = 1000
	streamReadCount      = 20
	indexPollInterval    = 100 * time.Millisecond
)

// catchupSite is the role of one site.
type catchupSite struct {
	*catchup
	site   *realm
	number int
	uplink *linkproxy.Link
	// writer appends to the site's streams, and forwarder through the site to streams of headquarters.
	writer, forwarder *load.Writer
	alarms            *alarmStream
	result            *SiteCatchup
}

// shippingProgress is what the uplink has carried and headquarters can read at one time.
type shippingProgress struct {
	at          time.Time
	uploadBytes uint64
	position    api.Position
}

func (p shippingProgress) computeBytesPerEventSince(earlier shippingProgress) float64 {
	return divide(p.uploadBytes-earlier.uploadBytes, p.position-earlier.position)
}

func (c *catchup) runSite(local *fleet.Realm, siteNumber int, result *SiteCatchup) error {
	site, err := c.connectLocalRealm(local)
	if err != nil {
		return err
	}
	s := &catchupSite{catchup: c, site: site, number: siteNumber, uplink: local.Uplink(), result: result}
	weight, driver := computeSiteWeight(siteNumber, c.scenario.SiteCount, c.scenario.SiteSkew), load.NewStoreDriver(site.client)
	workload := c.scenario.Workload
	workload.StreamCount = max(int(weight*float64(workload.StreamCount)), 1)
	s.writer = load.NewWriter(site.name, site.scope, workload, driver)
	s.forwarder = load.NewWriter(c.hq.name, c.hq.scope+site.name+"/", load.Workload{Seed: workload.Seed, StreamCount: forwardedStreamCount}, driver)

	if err := c.waitWhileIdle(site.name); err != nil {
		return err
	}
	if err := s.prepareBacklog(); err != nil {
		return err
	}
	result.Rate = weight * c.scenario.Rate
	if err := s.measure(result.Rate); err != nil {
		return err
	}
	if _, err := s.waitForCurrentEnd(); err != nil {
		return err
	}
	if err := s.checkCorpusLength(); err != nil {
		return err
	}
	result.Digests = s.writer.Ledger.ListMergedDigests()
	// Verification starts only when it can no longer disturb another site's measurement.
	if err := c.barrier.announceAndWait(siteMeasuredType, site.name); err != nil {
		return err
	}
	if err := c.barrier.waitForHQ(liveReplayedType); err != nil {
		return err
	}
	hqDriver, err := s.openHQNodeDriver()
	if err != nil {
		return err
	}
	if err := s.measureStreamReads(hqDriver); err != nil {
		return err
	}
	return s.verifyAtHQ(hqDriver)
}

// checkCorpusLength refuses a repetition on a capped link, whose encoding would remember the first pass.
func (s *catchupSite) checkCorpusLength() error {
	if repeatedCount := s.writer.CountRepeatedRows(); repeatedCount > 0 && s.scenario.LinkMbitPerSecond > 0 {
		return fmt.Errorf("--corpus %s is %d events too short for the backlog and the live load, and a repetition would understate the bytes on a capped link; pass a longer file or a smaller load",
			s.scenario.CorpusName, repeatedCount)
	}
	return nil
}

// prepareBacklog cuts the uplink, appends the backlog and starts the runs.
func (s *catchupSite) prepareBacklog() (err error) {
	if err := s.uplink.SetSettings(s.scenario.newLinkSettings()); err != nil {
		return err
	}
	s.fillSlots <- struct{}{}
	defer func() { <-s.fillSlots }()
	history := s.scenario.History
	history.EventCount = max(int64(computeSiteWeight(s.number, s.scenario.SiteCount, s.scenario.BacklogSkew)*float64(history.EventCount)), 1)
	if s.result.HistoryEventsPerSecond, err = s.site.fillHistory(s.writer, history); err != nil {
		return err
	}
	if err := errors.Join(s.checkCorpusLength(), s.site.startRuns(s.scenario.RunCount), s.site.applySyncDelay()); err != nil {
		return err
	}
	if s.alarms, err = s.appendAlarms(); err != nil {
		return err
	}
	return s.barrier.announce(s.ctx, siteReadyType, s.site.name, "")
}

func (s *catchupSite) measure(liveRate float64) error {
	atCut, err := s.fetchProgress()
	if err != nil {
		return err
	}
	live, err := s.runUntilHeal(s.site, s.writer, liveRate, &s.result.RealmCatchup, s.fetchBacklog)
	if err != nil {
		return err
	}
	if err := s.uplink.SetState(linkproxy.StateUp); err != nil {
		return err
	}
	atCut.at = live.healAt
	stopFaults := s.startFaults(live, s.injectSiteFaults)
	isDrained, alarmErrors := make(chan struct{}), make(chan error, 1)
	go func() { alarmErrors <- s.alarms.measureDelays(s.ctx, live.healAt, isDrained) }()
	if err := s.measureDrain(live, atCut); err != nil {
		return err
	}
	close(isDrained)
	if _, err := s.barrier.waitForAllSites(siteReplayableType); err != nil {
		return err
	}
	stopFaults()
	if err := s.measureIndexing(live.healAt, atCut.position+api.Position(s.result.BacklogEvents)); err != nil {
		return err
	}
	if err := <-alarmErrors; err != nil {
		return err
	}
	live.startSteadyState()
	if err := s.measureLiveShipping(); err != nil {
		return err
	}
	live.stop()
	s.result.LiveRuns, s.result.LostLeases, err = s.site.countRuns(s.scenario.RunCount)
	return err
}

func (s *catchupSite) fetchProgress() (progress shippingProgress, err error) {
	progress = shippingProgress{at: time.Now(), uploadBytes: s.uplink.Status().UploadBytes}
	progress.position, err = s.hq.fetchEnd(s.ctx, s.site.name)
	return progress, err
}

func (s *catchupSite) fetchBacklog(ctx context.Context) (uint64, error) {
	if s.scenario.OmitsSiteReads {
		return 0, nil
	}
	mirrored, mirrorError := s.hq.fetchEnd(ctx, s.site.name)
	end, err := s.site.fetchEnd(ctx, s.site.name)
	return uint64(end - mirrored), errors.Join(mirrorError, err)
}

// waitForProgress returns the progress at the time when headquarters serves the event at position.
func (s *catchupSite) waitForProgress(position api.Position) (shippingProgress, error) {
	primary, err := s.hq.waitForEventAndPrimary(s.site.name, position)
	if err != nil {
		return shippingProgress{}, fmt.Errorf("wait for position %d at headquarters: %w", position, err)
	}
	s.result.Primary = primary
	return s.fetchProgress()
}

// measureDrain returns once headquarters can replay everything that the site had at the heal.
func (s *catchupSite) measureDrain(live *liveLoad, atHeal shippingProgress) error {
	end, err := s.site.fetchEnd(s.ctx, s.site.name)
	if err != nil {
		return err
	}
	resumed, err := s.waitForProgress(atHeal.position + 1)
	if err != nil {
		return err
	}
	forwarding := s.forwarder.StartOpenLoop(s.ctx, s.abort, s.scenario.ForwardedRate)
	drained, err := s.waitForProgress(end)
	if err != nil {
		return err
	}
	live.startIndexingPhase()
	err = s.barrier.announce(s.ctx, siteReplayableType, s.site.name, "")
	forwarding.Stop()

	result := s.result
	result.Forwarded = forwarding.Completions.Summarize()
	result.BacklogEvents, result.ShippedEvents = uint64(end-atHeal.position), uint64(drained.position-atHeal.position)
	result.ResumeSeconds, result.CatchupSeconds = convertToSeconds(resumed.at.Sub(atHeal.at)), convertToSeconds(drained.at.Sub(atHeal.at))
	result.UploadBytes = drained.uploadBytes - atHeal.uploadBytes
	linkBytesPerSecond := s.scenario.LinkMbitPerSecond * 1e6 / 8
	result.LinkUtilization = divide(drained.uploadBytes-resumed.uploadBytes, linkBytesPerSecond*drained.at.Sub(resumed.at).Seconds())
	s.ReportProgress("%s: %d events are replayable after %.1f s", s.site.name, result.BacklogEvents, result.CatchupSeconds)
	return err
}

// measureIndexing records when every running node of headquarters has indexed the
// site's events up to position end, and returns once that holds for all sites.
func (s *catchupSite) measureIndexing(healAt time.Time, end api.Position) error {
	if err := s.waitForIndexes(s.site.name, end, indexPollInterval); err != nil {
		return err
	}
	s.result.IndexedSeconds = convertToSeconds(time.Since(healAt))
	return s.barrier.announceAndWait(siteIndexedType, s.site.name)
}

// measureLiveShipping follows the site's events at headquarters during the steady state.
// Commit times come from the site's nodes, which share this machine's clock.
func (s *catchupSite) measureLiveShipping() error {
	if s.scenario.SteadyState == 0 {
		return nil
	}
	err := repeatWhileShorter(func() error {
		_, err := s.waitForCurrentEnd()
		return err
	})
	if err != nil {
		return err
	}
	if err := s.barrier.announceAndWait(siteSteadyType, s.site.name); err != nil {
		return err
	}
	first, err := s.waitForCurrentEnd()
	if err != nil {
		return err
	}
	var freshness load.Recorder
	stopFollowing := s.startTask(func(ctx context.Context) error {
		if s.scenario.OmitsSiteReads {
			return nil
		}
		for event, err := range api.SubscribeEvents(ctx, s.hq.client, api.ReadEventsRequest{Realm: s.site.name, After: api.Cursor(first.position)}) {
			if err != nil {
				return err
			}
			if event.Time.After(first.at) {
				freshness.Record(time.Since(event.Time), true)
			}
		}
		return nil
	})
	s.sleep(s.scenario.SteadyState)
	last, err := s.waitForCurrentEnd()
	stopFollowing()
	s.result.Freshness, s.result.LiveBytesPerEvent = freshness.Summarize(), last.computeBytesPerEventSince(first)
	return err
}

// waitForCurrentEnd is waitForProgress for the last event that the site has now.
func (s *catchupSite) waitForCurrentEnd() (shippingProgress, error) {
	end, err := s.site.fetchEnd(s.ctx, s.site.name)
	if err != nil {
		return shippingProgress{}, err
	}
	return s.waitForProgress(end)
}

// measureStreamReads reads random streams of the site twice each through driver, and returns once all sites have.
func (s *catchupSite) measureStreamReads(driver load.Driver) error {
	var first, repeated load.Recorder
	ledger, random := s.writer.Ledger, rand.New(rand.NewPCG(s.scenario.Seed, uint64(s.number)))
	for range streamReadCount {
		streamIndex := random.IntN(ledger.StreamCount())
		for _, latencies := range []*load.Recorder{&first, &repeated} {
			start := time.Now()
			if _, err := ledger.VerifyStream(s.ctx, driver, streamIndex); err != nil {
				return err
			}
			latencies.Record(time.Since(start), true)
		}
	}
	s.result.StreamReads, s.result.RepeatedStreamReads = first.Summarize(), repeated.Summarize()
	return s.barrier.announceAndWait(siteStreamsReadType, s.site.name)
}

// verifyAtHQ compares the site's events and its forwarded appends, as one node
// of headquarters replays them, with their acknowledgements.
func (s *catchupSite) verifyAtHQ(driver load.Driver) error {
	siteEventCount, err := s.writer.Ledger.VerifyReplay(s.ctx, driver, s.site.newReplayRequest())
	if err != nil {
		return err
	}
	request := s.hq.newReplayRequest()
	request.Filter.StreamPrefix = s.forwarder.Ledger.StreamPrefix()
	forwardedEventCount, err := s.forwarder.Ledger.VerifyReplay(s.ctx, driver, request)
	s.result.VerifiedEvents, s.result.Disk = siteEventCount+forwardedEventCount, s.site.measureDisk(siteEventCount)
	return err
}

// openHQNodeDriver spreads the sites over those nodes of headquarters that answer.
func (s *catchupSite) openHQNodeDriver() (driver load.Driver, err error) {
	for offset := range s.hq.members {
		nodeClient, openError := s.openNodeClient(s.hq.members[(s.number+offset)%len(s.hq.members)].GRPCAddress)
		if openError != nil {
			return nil, openError
		}
		if err = nodeClient.Connect(s.ctx); err == nil {
			return load.NewStoreDriver(nodeClient), nil
		}
	}
	return nil, err
}
