package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/bench/emulation"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

const (
	maxEmulatedSiteCount = 100_000
	// filesPerEmulatedSite are the active segment and the two sockets of its link.
	filesPerEmulatedSite = 3
	// reservedFileCount is for everything else in the process.
	reservedFileCount = 1000
	// maxIndexedSampleSites bounds the sites whose indexes are polled on every node, apart from the large ones.
	maxIndexedSampleSites   = 200
	sampleIndexPollInterval = time.Second
)

// EmulationScenario describes the emulated sites. They follow the real sites in numbering, and share their other options.
type EmulationScenario struct {
	EmulatedSiteCount int `json:"emulated_sites,omitempty"`
	// EmulatorCount processes divide them.
	EmulatorCount int `json:"emulators,omitempty"`
	// The first LargeSiteCount of them have LargeFactor times the mean backlog, rate and streams, and their own uplink.
	LargeSiteCount         int          `json:"large_sites,omitempty"`
	LargeFactor            float64      `json:"large_factor,omitempty"`
	LargeLinkMbitPerSecond float64      `json:"large_link_mbit_s,omitempty"`
	LargeRTT               api.Duration `json:"large_rtt,omitempty"`
}

func (s CatchupScenario) validateEmulation() error {
	if s.EmulatedSiteCount == 0 {
		return checkRange("large-sites", s.LargeSiteCount, 0, 0)
	}
	if slices.Contains(s.Faults, FaultSiteLeaders) && s.SiteCount == 0 {
		return fmt.Errorf("--faults %s needs real --sites", FaultSiteLeaders)
	}
	return errors.Join(
		checkRange("emulated-sites", s.EmulatedSiteCount, 0, maxEmulatedSiteCount),
		checkRange("emulators", s.EmulatorCount, 1, s.EmulatedSiteCount),
		checkRange("large-sites", s.LargeSiteCount, 0, s.EmulatedSiteCount),
		checkRange("large-factor", s.LargeFactor, 1, 1000),
		s.configureEmulatedSite(0).Link.Validate(),
		s.checkEmulatedCorpusLength(0), s.checkEmulatedCorpusLength(min(s.LargeSiteCount, s.EmulatedSiteCount-1)),
	)
}

// checkEmulatedCorpusLength is catchupSite.checkCorpusLength for the events that the emulated site with index has at the heal.
func (s CatchupScenario) checkEmulatedCorpusLength(index int) error {
	config := s.configureEmulatedSite(index)
	eventCount := config.History.EventCount + int64(config.Rate*time.Duration(s.Warmup+s.Baseline).Seconds())
	if s.Corpus == nil || config.Link.UploadMbitPerSecond == 0 || eventCount <= s.Corpus.Len() {
		return nil
	}
	return fmt.Errorf("--corpus %s has %d events, but %s needs %d, and a repetition would understate the bytes on a capped link; pass a longer file or a smaller load",
		s.CorpusName, s.Corpus.Len(), config.Realm, eventCount)
}

func (s CatchupScenario) countEmulators() int {
	if s.EmulatedSiteCount == 0 {
		return 0
	}
	return s.EmulatorCount
}

// configureEmulatedSite returns the emulated site with index, from 0.
func (s CatchupScenario) configureEmulatedSite(index int) emulation.Config {
	rateWeight, backlogWeight := s.LargeFactor, s.LargeFactor
	if index < s.LargeSiteCount {
		s.LinkMbitPerSecond, s.RTT = s.LargeLinkMbitPerSecond, s.LargeRTT
	} else {
		number, count := index-s.LargeSiteCount+1, s.EmulatedSiteCount-s.LargeSiteCount
		rateWeight, backlogWeight = computeSiteWeight(number, count, s.SiteSkew), computeSiteWeight(number, count, s.BacklogSkew)
	}
	config := emulation.Config{
		Realm: fleet.FormatSiteName(s.SiteCount + index + 1), Workload: s.Workload, History: s.History,
		Rate: rateWeight * s.Rate, RunCount: s.RunCount, Link: s.newLinkSettings(),
	}
	config.Workload.StreamCount = max(int(rateWeight*float64(s.StreamCount)), 1)
	config.History.EventCount = max(int64(backlogWeight*float64(s.EventCount)), 1)
	return config
}

// EmulatorCatchup has the measurements of the sites of one emulator.
type EmulatorCatchup struct {
	Number         int                `json:"number"`
	Sites          []SiteTimeline     `json:"sites"`
	Digests        load.MergedDigests `json:"digests"`
	VerifiedEvents uint64             `json:"verified_events"`
	InjectedFaults int                `json:"injected_faults"`
	// BusyCores is what the process used until its sites were replayable. Near Cores, it has limited the measurement.
	BusyCores float64 `json:"busy_cores"`
	Cores     int     `json:"cores"`
	// Machine tells whether the emulator's host was slow.
	Machine *MachineCatchup `json:"machine"`
}

// catchupEmulator is the role of one emulator. It takes part in the barrier as one site.
type catchupEmulator struct {
	*catchup
	name   string
	sites  []*emulatedSite
	result *EmulatorCatchup
}

type emulatedSite struct {
	*emulation.Site
	// index is that among all emulated sites.
	index    int
	timeline *SiteTimeline
	// backlogEnd is the site's end at the heal.
	backlogEnd api.Position
}

func formatEmulatorName(number int) string { return fmt.Sprint("emulator-", number) }

func (c *catchup) runEmulator(number int, machine *MachineCatchup, result *EmulatorCatchup) error {
	e := &catchupEmulator{catchup: c, name: formatEmulatorName(number), result: result}
	*result = EmulatorCatchup{Number: number, Digests: load.MergedDigests{}, Cores: runtime.GOMAXPROCS(0), Machine: machine}
	if err := e.openSites(); err != nil {
		return err
	}
	defer e.startSiteTasks(func(ctx context.Context, site *emulatedSite) error {
		site.RunUplink(ctx)
		return nil
	})()
	stopReports := e.startPeriodicTask(progressInterval, e.reportSites)
	defer stopReports()
	if err := e.prepareBacklogs(); err != nil {
		return err
	}
	if err := e.measure(); err != nil {
		return err
	}
	stopReports()
	if err := e.barrier.announceAndWait(siteMeasuredType, e.name); err != nil {
		return err
	}
	if err := e.barrier.waitForHQ(liveReplayedType); err != nil {
		return err
	}
	if err := e.barrier.announceAndWait(siteStreamsReadType, e.name); err != nil {
		return err
	}
	return e.verifyAtHQ()
}

// openSites opens every EmulatorCount-th site, so that the emulators have equal loads.
func (e *catchupEmulator) openSites() error {
	for index := e.result.Number - 1; index < e.scenario.EmulatedSiteCount; index += e.scenario.EmulatorCount {
		e.sites = append(e.sites, &emulatedSite{index: index})
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	spareFileCount := int(min(limit.Cur, 1<<30)) - filesPerEmulatedSite*len(e.sites) - reservedFileCount
	if spareFileCount < 2 {
		return fmt.Errorf("%d emulated sites need more than the limit of %d open files; raise it with ulimit -n or use more --emulators", len(e.sites), limit.Cur)
	}
	directory, err := e.createFleetDirectory()
	if err != nil {
		return err
	}
	// KeepsData is for logs and for data that a node can open, and the sites leave neither.
	e.addCleanup(func() { _ = os.RemoveAll(directory) })
	host := &emulation.Host{Directory: directory, Certificates: e.CertificateDirectory, HQAddresses: e.listHQLinkAddresses(), NodeCount: e.Nodes, MaxDials: spareFileCount / 2}
	e.ReportProgress("%s: opening %d sites in %s", e.name, len(e.sites), directory)
	e.result.Sites = make([]SiteTimeline, len(e.sites))
	for index, site := range e.sites {
		site.timeline = &e.result.Sites[index]
	}
	// Opening mostly waits for syncs.
	return e.forEachSite(4*e.result.Cores, func(site *emulatedSite) (err error) {
		config := e.scenario.configureEmulatedSite(site.index)
		config.Link.State = linkproxy.StateUp
		if site.Site, err = host.OpenSite(config); err == nil {
			e.addCleanup(site.Close)
		}
		return err
	})
}

// forEachSite calls visit for at most limit sites at a time, or for all if it is -1. The first error ends the run.
func (e *catchupEmulator) forEachSite(limit int, visit func(*emulatedSite) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for _, site := range e.sites {
		group.Go(func() error {
			err := e.ctx.Err()
			if err == nil {
				err = visit(site)
			}
			if err != nil {
				e.reportFailure(e.name, err)
			}
			return err
		})
	}
	return group.Wait()
}

// startSiteTasks is startTask for each site.
func (e *catchupEmulator) startSiteTasks(task func(context.Context, *emulatedSite) error) (stop func()) {
	return e.startTask(func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, site := range e.sites {
			group.Go(func() error { return task(ctx, site) })
		}
		return group.Wait()
	})
}

func (e *catchupEmulator) reportSites(context.Context) {
	var connectedCount, linkCount, transferCount int
	var end, confirmed api.Position
	for _, site := range e.sites {
		progress := site.Progress()
		connectedCount += min(progress.LinkCount, 1)
		linkCount += progress.LinkCount
		transferCount += progress.TransferCount
		end += site.End()
		confirmed += progress.Confirmed
	}
	e.ReportProgress("%s: %d of %d sites have connected, with %d links and %d transfers; headquarters has confirmed %d of %d events",
		e.name, connectedCount, len(e.sites), linkCount, transferCount, confirmed, end)
}

// prepareBacklogs lets headquarters and the sites mirror each other, then cuts the uplinks and appends the backlogs.
func (e *catchupEmulator) prepareBacklogs() error {
	start := time.Now()
	if err := e.waitForCurrentEnds(); err != nil {
		return err
	}
	err := e.forEachSite(-1, func(site *emulatedSite) error {
		return fleet.Poll(e.ctx, func() error {
			if site.Progress().MirrorEnd == 0 {
				return fmt.Errorf("%s has no event of headquarters", site.Realm)
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	e.ReportProgress("%s: all sites are mirrored after %.1f s", e.name, time.Since(start).Seconds())
	if err := e.waitWhileIdle(e.name); err != nil {
		return err
	}
	if err := e.forEachSite(-1, func(site *emulatedSite) error { return site.SetLinkState(linkproxy.StateCut) }); err != nil {
		return err
	}
	if err := e.forEachSite(e.result.Cores, func(site *emulatedSite) error { return site.AppendBacklog(e.ctx) }); err != nil {
		return err
	}
	return e.barrier.announce(e.ctx, siteReadyType, e.name, "")
}

// waitForCurrentEnds returns once headquarters has confirmed all events that the sites have now.
func (e *catchupEmulator) waitForCurrentEnds() error {
	return e.forEachSite(-1, func(site *emulatedSite) error { return site.WaitForConfirmation(e.ctx, site.End()) })
}

func (e *catchupEmulator) measure() error {
	healAt, err := e.waitForHealTime()
	if err != nil {
		return err
	}
	stopLiveLoad := e.startSiteTasks(func(ctx context.Context, site *emulatedSite) error { return site.RunLiveLoad(ctx) })
	defer stopLiveLoad()
	e.sleepUntil(healAt)
	if err := e.measureCatchup(healAt); err != nil {
		return err
	}
	if e.scenario.SteadyState > 0 {
		if err := repeatWhileShorter(e.waitForCurrentEnds); err != nil {
			return err
		}
		if err := e.barrier.announceAndWait(siteSteadyType, e.name); err != nil {
			return err
		}
		e.sleep(e.scenario.SteadyState)
	}
	stopLiveLoad()
	return e.waitForCurrentEnds()
}

// measureCatchup heals the uplinks, and returns once the backlogs of all roles are indexed.
func (e *catchupEmulator) measureCatchup(healAt time.Time) error {
	e.ReportProgress("%s: healing %d uplinks", e.name, len(e.sites))
	startCPUSeconds := readOwnCPUSeconds()
	stopFaults := e.startFlapping(healAt)
	defer stopFaults()
	var indexing errgroup.Group
	sampleInterval := (e.scenario.EmulatedSiteCount-1)/maxIndexedSampleSites + 1
	err := e.forEachSite(-1, func(site *emulatedSite) error {
		if err := e.measureDrain(site, healAt); err != nil {
			return err
		}
		if site.index < e.scenario.LargeSiteCount || site.index/e.scenario.EmulatorCount%sampleInterval == 0 {
			indexing.Go(func() error {
				// A node that a fault kills must not be among those that are polled.
				if e.scenario.countHQFaults() > 0 {
					_, _ = e.barrier.waitForAllSites(siteReplayableType) // After an error, the polling fails too.
				}
				err := e.waitForIndexes(site.Realm, site.backlogEnd, sampleIndexPollInterval)
				site.timeline.IndexedSeconds = convertToSeconds(time.Since(healAt))
				return err
			})
		}
		return nil
	})
	if err != nil {
		return err
	}
	e.result.BusyCores = divide(readOwnCPUSeconds()-startCPUSeconds, time.Since(healAt).Seconds())
	e.ReportProgress("%s: all sites are replayable after %.1f s", e.name, time.Since(healAt).Seconds())
	if err := e.barrier.announceAndWait(siteReplayableType, e.name); err != nil {
		return err
	}
	stopFaults()
	if err := indexing.Wait(); err != nil {
		return err
	}
	return e.barrier.announceAndWait(siteIndexedType, e.name)
}

// startFlapping injects FaultFlap, if it is selected, until stop is called.
func (e *catchupEmulator) startFlapping(healAt time.Time) (stop func()) {
	var faultMutex sync.Mutex
	return e.startSiteTasks(func(ctx context.Context, site *emulatedSite) error {
		if !slices.Contains(e.scenario.Faults, FaultFlap) || (e.scenario.SiteCount+site.index+1)%3 != 1 {
			return nil
		}
		if err := notify.Sleep(ctx, time.Until(healAt.Add(time.Duration(e.scenario.FaultDelay)))); err != nil {
			return err
		}
		return flapLink(ctx, site.Proxy(), func() {
			faultMutex.Lock()
			defer faultMutex.Unlock()
			e.result.InjectedFaults++
		})
	})
}

// measureDrain heals the uplink of site, and returns once headquarters has served the last event that the site had then.
func (e *catchupEmulator) measureDrain(site *emulatedSite, healAt time.Time) error {
	atHeal := site.Progress()
	site.backlogEnd = site.End()
	if err := site.SetLinkState(linkproxy.StateUp); err != nil {
		return err
	}
	if err := site.WaitForConfirmation(e.ctx, site.backlogEnd); err != nil {
		return err
	}
	drained := site.Progress()
	primary, err := e.hq.waitForEventAndPrimary(site.Realm, site.backlogEnd)
	if err != nil {
		return fmt.Errorf("wait for position %d of %s at headquarters: %w", site.backlogEnd, site.Realm, err)
	}
	*site.timeline = SiteTimeline{
		Realm: site.Realm, HQNode: drained.RemoteNode, Primary: primary, LinkMbitPerSecond: site.Link.UploadMbitPerSecond, Rate: site.Rate,
		BacklogEvents: uint64(site.backlogEnd - atHeal.Confirmed), ShippedEvents: uint64(drained.Confirmed - atHeal.Confirmed),
		UploadBytes: drained.UploadBytes - atHeal.UploadBytes, LinkCount: drained.LinkCount, TransferCount: drained.TransferCount,
		ReconnectSeconds: convertToSeconds(drained.ConnectedAt.Sub(healAt)),
		// A backlog below one block has no time of its own.
		SentSeconds:    convertToSeconds(max(drained.SentAt.Sub(healAt), drained.ConnectedAt.Sub(healAt))),
		CatchupSeconds: convertToSeconds(time.Since(healAt)),
	}
	return nil
}

// verifyAtHQ compares the events of each site with their replay at headquarters.
func (e *catchupEmulator) verifyAtHQ() error {
	e.ReportProgress("%s: verifying at headquarters", e.name)
	var resultMutex sync.Mutex
	err := e.forEachSite(e.result.Cores, func(site *emulatedSite) error {
		eventCount, err := site.Origin().VerifyReplay(e.ctx, e.hq.client)
		resultMutex.Lock()
		defer resultMutex.Unlock()
		e.result.VerifiedEvents += eventCount
		e.result.Digests.Add(site.Origin().ListMergedDigests())
		return err
	})
	return cmp.Or(err, e.ctx.Err())
}
