// Package emulation runs many sites in one process, to load a real headquarters.
//
// A Site has no consensus, indexes, API or scheduler, and never syncs. All that headquarters can observe of it
// comes from the code of a real node: the handshakes, the link, the event log and its transfer in both directions.
package emulation

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	blockCacheBytes = 256 << 20
	// fillChunkEvents is the count of events per write of a backlog.
	fillChunkEvents = 2048
	// liveInterval separates the writes of live events. It is a third of the interval between batches on a link.
	liveInterval = 40 * time.Millisecond
)

// Host has what the sites of one process share.
type Host struct {
	// Directory gets one subdirectory per site.
	Directory    string
	Certificates fleet.CertificateDirectory
	// HQAddresses are the link addresses of headquarters.
	HQAddresses []string
	// NodeCount nodes of each site dial them.
	NodeCount int
	// MaxDials bounds the attempts in progress, each of which needs two sockets.
	MaxDials int

	initialize sync.Once
	disk       vfs.OS
	cache      *eventlog.Cache
	resources  *indexedlog.Resources
	dialSlots  *semaphore.Weighted
}

// Config describes one site.
type Config struct {
	Realm    string
	Workload load.Workload
	// History is the backlog. Its commit times end when the site is opened.
	History load.History
	// Rate is the live events per second.
	Rate float64
	// RunCount live runs append heartbeats along with the live events.
	RunCount int
	Link     linkproxy.Settings
}

// computeEventInterval returns the time between two events of the backlog.
func (c Config) computeEventInterval() time.Duration {
	return time.Duration(float64(time.Second) / max(c.Rate, 1))
}

// Site is one emulated realm. Methods are safe for concurrent use.
type Site struct {
	Config
	*uplink

	// writeMutex guards the remaining fields.
	writeMutex sync.Mutex
	origin     *load.Origin
	// commitTime is that of the last event.
	commitTime time.Time
	// nextVersions has the streams that origin does not write.
	nextVersions map[string]api.Version
}

// OpenSite creates the log and the certificates of a site. The caller must Close it.
func (h *Host) OpenSite(config Config) (*Site, error) {
	h.initialize.Do(func() {
		h.cache = eventlog.NewCache(blockCacheBytes)
		h.resources = indexedlog.NewResources(indexedlog.ResourceOptions{ReadConcurrency: 1})
		h.dialSlots = semaphore.NewWeighted(int64(h.MaxDials))
	})
	log, err := eventlog.Open(&h.disk, filepath.Join(h.Directory, config.Realm), eventlog.Options{Cache: h.cache})
	if err != nil {
		return nil, err
	}
	site := newSite(config)
	incarnation := machine.Incarnation{ID: uuid.NewString()}
	site.uplink, err = newUplink(h, config, log, incarnation)
	if err != nil {
		_ = log.Close()
		return nil, err
	}
	created := model.NewBatch(config.Realm, incarnation.ID)
	created.AddEvent(model.HistoryStream(config.Realm), api.NoStream, api.NewEvent{
		ID: incarnation.ID, Type: "RealmCreated", Data: model.Encode(map[string]string{"realm_id": incarnation.ID}),
	})
	if err := site.appendBatches(site.commitTime, created, newWorkerRegistration(config.Realm)); err != nil {
		site.Close()
		return nil, err
	}
	return site, nil
}

func newSite(config Config) *Site {
	return &Site{
		Config:       config,
		origin:       load.NewOrigin(config.Realm, config.Workload),
		commitTime:   time.Now().Add(-time.Duration(config.History.EventCount) * config.computeEventInterval()),
		nextVersions: map[string]api.Version{},
	}
}

// End returns the position of the last event.
func (s *Site) End() api.Position { return s.log.End() }

// Origin returns the record of the generated events. No append may be in progress while the caller uses it.
func (s *Site) Origin() *load.Origin { return s.origin }

// advanceCommitTime returns the commit time of an append at now. It requires writeMutex.
func (s *Site) advanceCommitTime(now time.Time) time.Time {
	if now.After(s.commitTime) {
		s.commitTime = now
	}
	return s.commitTime.Truncate(eventlog.TimePrecision).UTC()
}

// appendBatches appends each of batches atomically, without checking its expected versions.
func (s *Site) appendBatches(now time.Time, batches ...*model.Batch) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var events []api.Event
	commitTime := s.advanceCommitTime(now)
	for _, batch := range batches {
		for _, part := range batch.Appends() {
			for _, added := range part.Events {
				position := s.log.End() + api.Position(len(events)) + 1
				events = append(events, api.Event{NewEvent: added, Stream: part.Stream, Version: s.nextVersions[part.Stream], Position: position, Time: commitTime})
				s.nextVersions[part.Stream]++
			}
		}
		events[len(events)-1].EndsAppend = true
	}
	return s.log.Append(events)
}

// generateEvents returns eventCount events after position end, in appends of batchEvents. They
// are measured at the given interval, the first one at start. It requires writeMutex.
func (s *Site) generateEvents(end api.Position, eventCount, batchEvents int, start time.Time, interval time.Duration) []api.Event {
	events := make([]api.Event, eventCount)
	var commitTime time.Time
	for index := range events {
		measuredAt := start.Add(time.Duration(index) * interval)
		if index%batchEvents == 0 {
			commitTime = s.advanceCommitTime(measuredAt)
		}
		events[index] = s.origin.GenerateEvent(end+api.Position(index)+1, measuredAt)
		events[index].Time = commitTime
		events[index].EndsAppend = (index+1)%batchEvents == 0 || index+1 == eventCount
	}
	return events
}

func (s *Site) appendGenerated(eventCount, batchEvents int, start time.Time, interval time.Duration) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.log.Append(s.generateEvents(s.log.End(), eventCount, batchEvents, start, interval))
}

// AppendBacklog appends History and starts the runs. It must precede RunLiveLoad.
func (s *Site) AppendBacklog(ctx context.Context) error {
	start, interval := s.commitTime, s.computeEventInterval()
	chunkEvents := int64(max(fillChunkEvents/s.History.BatchEvents, 1) * s.History.BatchEvents)
	for doneCount := int64(0); doneCount < s.History.EventCount; doneCount += chunkEvents {
		if err := ctx.Err(); err != nil {
			return err
		}
		eventCount := int(min(chunkEvents, s.History.EventCount-doneCount))
		if err := s.appendGenerated(eventCount, s.History.BatchEvents, start.Add(time.Duration(doneCount)*interval), interval); err != nil {
			return err
		}
	}
	return s.appendBatches(time.Now(), newRunStarts(s.Realm, s.RunCount)...)
}

// RunLiveLoad appends Rate events per second, one per append, and the heartbeats of the runs, until ctx ends.
// An event's commit time is its scheduled time, so a delay of this process counts as lag.
func (s *Site) RunLiveLoad(ctx context.Context) error {
	interval := s.computeEventInterval()
	dueAt := time.Now().Add(rand.N(interval))
	heartbeats := newHeartbeatSchedule(s.Realm, s.RunCount, time.Now())
	for pause := rand.N(liveInterval); notify.Sleep(ctx, pause) == nil; pause = liveInterval {
		now := time.Now()
		if s.Rate > 0 && !now.Before(dueAt) {
			eventCount := int(now.Sub(dueAt)/interval) + 1
			if err := s.appendGenerated(eventCount, 1, dueAt, interval); err != nil {
				return err
			}
			dueAt = dueAt.Add(time.Duration(eventCount) * interval)
		}
		if due := heartbeats.takeDueBatches(now); len(due) > 0 {
			if err := s.appendBatches(now, due...); err != nil {
				return err
			}
		}
	}
	return nil
}

// packedSampleEvents is enough for the model of a Packer to have learned.
const packedSampleEvents = 30_000

// MeasurePackedBytes returns the bytes per event of the start of a backlog of config, if every block is packed.
func MeasurePackedBytes(config Config) (float64, error) {
	log, err := eventlog.Open(vfs.NewMemory(), "/sample", eventlog.Options{})
	if err != nil {
		return 0, err
	}
	defer log.Close()
	config.History.EventCount = min(config.History.EventCount, packedSampleEvents)
	site := newSite(config)
	site.uplink = &uplink{log: log}
	site.RunCount = 0
	if err := site.AppendBacklog(context.Background()); err != nil {
		return 0, err
	}
	var blocks []byte
	for last := api.Position(0); last < log.End(); {
		if blocks, last, err = log.Export(blocks, eventlog.Range{First: last + 1, Last: log.End()}, 0); err != nil {
			return 0, err
		}
	}
	packed, err := eventlog.PackBlocks(nil, blocks)
	return float64(len(packed)) / float64(log.End()), err
}
