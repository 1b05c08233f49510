package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	sourcedStreamName = "sourced"
	// sourcedBacklogDivisor shortens the backlog of a sourced stream, which is that much slower than mirrors.
	sourcedBacklogDivisor = 5
	// markerToken is the subject of the messages that follow a site's backlog and its last live event.
	markerToken   = "marker"
	markerBacklog = "backlog"
	markerEnd     = "end"
)

// natsSite is a single leaf server without fsync in its own JetStream domain. It
// takes less of the machine than a realmlog site, which has five durable nodes.
type natsSite struct {
	name   string
	log    *natsLog
	shard  *natsShard
	writer *load.Writer
	// replica is the stream at headquarters that receives the site's events.
	replica jetstream.Stream
}

func startNATSSite(ctx context.Context, hq *natsCluster, siteIndex int) (*natsSite, error) {
	servers, name := hq.servers, fleet.FormatSiteName(siteIndex+1)
	addresses, err := servers.reserveAddresses(1)
	if err != nil {
		return nil, err
	}
	topology := fmt.Sprintf(`leafnodes { remotes: [{ url: "nats://%s" }] }`, hq.leafAddresses[siteIndex%nodeCount])
	if err := (natsServer{name: name, domain: name, address: addresses[0], topology: topology}).start(servers); err != nil {
		return nil, err
	}
	log := newNATSLog(name, 1, servers.workload.StreamCount)
	site := &natsSite{name: name, log: log, shard: &log.shards[0], writer: load.NewWriter(name, "", servers.workload, log)}
	if site.shard.clients, err = connectNATS(ctx, servers, addresses[0]); err != nil {
		return nil, err
	}
	_, err = createNATSStream(ctx, site.shard.clients[0], site.shard.newStreamConfig(1))
	return site, err
}

func (s *natsSite) formatMarkerSubject() string { return s.shard.name + "." + markerToken }

func (s *natsSite) newSource() *jetstream.StreamSource {
	return &jetstream.StreamSource{Name: s.shard.name, Domain: s.name}
}

// natsFleet is headquarters and its sites.
type natsFleet struct {
	trial
	hq    *natsCluster
	sites []*natsSite
}

func (f *natsFleet) runAtSites(ctx context.Context, task func(context.Context, *natsSite) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, site := range f.sites {
		group.Go(func() error { return task(ctx, site) })
	}
	return group.Wait()
}

func measureNATSCatchup(ctx context.Context, t trial) (values sample, err error) {
	servers := &serverGroup{trial: t}
	defer servers.close()
	f := &natsFleet{trial: t, sites: make([]*natsSite, t.siteCount)}
	if f.hq, err = startNATS(ctx, servers, true); err != nil {
		return nil, err
	}
	for index := range f.sites {
		if f.sites[index], err = startNATSSite(ctx, f.hq, index); err != nil {
			return nil, err
		}
	}
	backlog := load.History{EventCount: t.backlogEvents, BatchEvents: fillBatchEvents}
	if t.isSourced {
		backlog.EventCount /= sourcedBacklogDivisor
	}
	if err := f.runAtSites(ctx, func(ctx context.Context, site *natsSite) error { return site.writer.Fill(ctx, backlog) }); err != nil {
		return nil, err
	}
	hqWriter := load.NewWriter(fleet.HQ, "", t.workload, f.hq)
	if values, err = f.measureUnderLoad(ctx, hqWriter); err != nil {
		return nil, err
	}
	if err := f.runAtSites(ctx, f.verifySite); err != nil {
		return nil, err
	}
	return values, verifyEvents(ctx, hqWriter, f.hq)
}

// measureUnderLoad times the catch-up from when the first stream at headquarters
// exists, so neither a reconnection nor that stream's election counts.
func (f *natsFleet) measureUnderLoad(ctx context.Context, hqWriter *load.Writer) (sample, error) {
	hqTraffic := hqWriter.StartOpenLoop(ctx, f.abort, hqRate)
	defer hqTraffic.Stop()
	for _, site := range f.sites {
		defer site.writer.StartOpenLoop(ctx, f.abort, siteRate).Stop()
	}
	sleep(ctx, f.warmup)
	var backlogEvents uint64
	for _, site := range f.sites {
		marker, err := site.shard.clients[0].Publish(ctx, site.formatMarkerSubject(), []byte(markerBacklog))
		if err != nil {
			return nil, err
		}
		backlogEvents += marker.Sequence - 1
	}
	during, readStart := hqTraffic.StartPhase(), sync.OnceValue(time.Now)
	err := f.runAtSites(ctx, func(ctx context.Context, site *natsSite) (err error) {
		if site.replica, err = createNATSStream(ctx, f.hq.clients[0][0], f.newReplicaConfig(site)); err != nil {
			return err
		}
		readStart()
		return site.waitForMarker(ctx, markerBacklog)
	})
	seconds := time.Since(readStart()).Seconds()
	hqTraffic.Stop()
	return sample{rowCatchup: float64(backlogEvents) / seconds, "seconds": seconds, "hq_p99_ms": during.Summarize().P99}, err
}

// newReplicaConfig describes the stream at headquarters that receives the events of site.
func (f *natsFleet) newReplicaConfig(site *natsSite) jetstream.StreamConfig {
	config := jetstream.StreamConfig{Name: sourcedStreamName, Storage: jetstream.FileStorage, Replicas: nodeCount}
	if !f.isSourced {
		config.Name, config.Mirror = site.name, site.newSource()
		return config
	}
	for _, origin := range f.sites {
		config.Sources = append(config.Sources, origin.newSource())
	}
	return config
}

func (s *natsSite) waitForMarker(ctx context.Context, expected string) error {
	return fleet.Poll(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		marker, err := s.replica.GetLastMsgForSubject(ctx, s.formatMarkerSubject())
		if err == nil && string(marker.Data) != expected {
			return fmt.Errorf("the last marker of %s is %q, expected %q", s.name, marker.Data, expected)
		}
		return err
	})
}

// verifySite waits for the site's live events and then replays all its events at headquarters.
func (f *natsFleet) verifySite(ctx context.Context, site *natsSite) error {
	if _, err := site.shard.clients[0].Publish(ctx, site.formatMarkerSubject(), []byte(markerEnd)); err != nil {
		return err
	}
	if err := site.waitForMarker(ctx, markerEnd); err != nil {
		return err
	}
	site.shard.clients, site.shard.replicaName = f.hq.clients[0], site.replica.CachedInfo().Config.Name
	return verifyEvents(ctx, site.writer, site.log)
}
