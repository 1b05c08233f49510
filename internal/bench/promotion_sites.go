package bench

import (
	"context"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/emulation"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

// maxEmulatedPromotionDials is emulation.Host.MaxDials.
const maxEmulatedPromotionDials = 2000

// promotionSite is a real or an emulated site.
type promotionSite struct {
	name         string
	fetchEnd     func() (api.Position, error)
	startLoad    func() (stop func())
	verifyReplay func(hq api.Store) (eventCount uint64, _ error)
	// waitForStream returns once the site has a stream of headquarters. An emulated site follows no new history, and returns at once.
	waitForStream func(stream string) error
}

// openSites returns once each site has its history.
func (p *promotion) openSites() error {
	directory := filepath.Join(p.local.Directory(), "emulated")
	host := &emulation.Host{Directory: directory, Certificates: p.CertificateDirectory, NodeCount: p.Nodes, MaxDials: maxEmulatedPromotionDials}
	for index, node := range p.hq.local.Nodes {
		host.HQAddresses = append(host.HQAddresses, node.LinkAddress, p.standby.local.Nodes[index].LinkAddress)
	}
	p.ReportProgress("appending %d events at each site", p.options.EventCount)
	realSites := p.local.Sites()
	p.sites = make([]promotionSite, len(realSites)+p.options.EmulatedSiteCount)
	var openings errgroup.Group
	openings.SetLimit(maxConcurrentSiteCalls)
	for index := range p.sites {
		openings.Go(func() (err error) {
			if index < len(realSites) {
				p.sites[index], err = p.openRealSite(realSites[index])
			} else {
				p.sites[index], err = p.openEmulatedSite(host, fleet.FormatSiteName(index+1))
			}
			return err
		})
	}
	return openings.Wait()
}

func (p *promotion) openRealSite(local *fleet.Realm) (promotionSite, error) {
	site, err := p.connectLocalRealm(local)
	if err != nil {
		return promotionSite{}, err
	}
	writer := load.NewWriter(site.name, site.scope, p.options.Workload, load.NewStoreDriver(site.client))
	if err := writer.Fill(p.ctx, p.options.History); err != nil {
		return promotionSite{}, err
	}
	return promotionSite{
		name:     site.name,
		fetchEnd: func() (api.Position, error) { return site.fetchEnd(p.ctx, site.name) },
		startLoad: func() func() {
			if err := local.Uplink().SetSettings(p.options.newLinkSettings()); err != nil {
				p.abort(err)
			}
			// Each sender derives a context, so a parent that all sites share would be a contended lock.
			ctx, cancel := context.WithCancel(p.ctx)
			p.addCleanup(cancel)
			return writer.StartOpenLoop(ctx, p.abort, p.options.Rate).Stop
		},
		verifyReplay: func(hq api.Store) (uint64, error) {
			return writer.Ledger.VerifyReplay(p.ctx, load.NewStoreDriver(hq), site.newReplayRequest())
		},
		waitForStream: func(stream string) error {
			return fleet.Poll(p.ctx, func() error {
				_, err := site.client.ReadStream(p.ctx, api.ReadStreamRequest{Stream: stream})
				return err
			})
		},
	}, site.applySyncDelay()
}

func (p *promotion) openEmulatedSite(host *emulation.Host, name string) (promotionSite, error) {
	site, err := host.OpenSite(emulation.Config{Realm: name, Workload: p.options.Workload, History: p.options.History, Rate: p.options.Rate, Link: p.options.newLinkSettings()})
	if err != nil {
		return promotionSite{}, err
	}
	p.addCleanup(site.Close)
	if err := site.AppendBacklog(p.ctx); err != nil {
		return promotionSite{}, err
	}
	p.addCleanup(p.startTask(func(ctx context.Context) error {
		site.RunUplink(ctx)
		return nil
	}))
	return promotionSite{
		name:          name,
		fetchEnd:      func() (api.Position, error) { return site.End(), nil },
		startLoad:     func() func() { return p.startTask(site.RunLiveLoad) },
		verifyReplay:  func(hq api.Store) (uint64, error) { return site.Origin().VerifyReplay(p.ctx, hq) },
		waitForStream: func(string) error { return nil },
	}, nil
}

// startLiveLoad returns a function that may be called repeatedly.
func (p *promotion) startLiveLoad() (stop func()) {
	var stops []func()
	for _, site := range p.sites {
		stops = append(stops, site.startLoad())
	}
	return sync.OnceFunc(func() {
		var stopping sync.WaitGroup
		for _, stopSite := range stops {
			stopping.Go(stopSite)
		}
		stopping.Wait()
	})
}
