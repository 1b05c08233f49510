package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/tailjournal"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/retention"
	"github.com/kolvana/realmlog/internal/store/discarded"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/peercall"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	raftDirectory  = "raft"
	storeDirectory = "store"
)

// Config configures a Store. A zero duration or size selects the default.
type Config struct {
	FS vfs.FS
	// Directory is the node's data directory.
	Directory string
	Realm     string
	Node      string
	Members   []api.Member
	Roles     Roles
	// Network reaches the other nodes of the realm.
	Network transport.Network
	// HasNoUplink is as in machine.Config.
	HasNoUplink bool
	// Now is the wall clock; nil selects time.Now.
	Now func() time.Time

	// Consensus has the timing and the checkpoint thresholds. Open sets its other fields.
	Consensus consensus.Config
	Resources indexedlog.ResourceOptions
	Archive   ArchiveConfig
	Retention RetentionConfig
	// RetentionPolicy is as in machine.Config.
	RetentionPolicy retention.Policy
	// Priority selects the streams that the realm receives ahead of a backlog.
	Priority priority.Rules
	// MinFreeBytes is the free disk space below which appends are refused. Default: 256 MiB.
	MinFreeBytes uint64
	// CheckAppend, unless nil, can refuse each append of AppendAll.
	CheckAppend func() error
	// ReadTimeout bounds the wait of a read for mirrored events or a repair. Default: 5 s.
	ReadTimeout time.Duration
	// ScrubInterval is the shortest pause between two passes of the scrubber. Default: 1 min.
	ScrubInterval time.Duration
	// ComparisonInterval separates the comparisons of the chain hashes of new events with a peer. Default: 1 s.
	ComparisonInterval time.Duration
}

// Store is the event store of one node. Its methods are safe for concurrent use.
type Store struct {
	config        Config
	lock          io.Closer
	resources     *indexedlog.Resources
	scheduler     *background.Scheduler
	machine       *machine.Machine
	consensus     *consensus.Node
	segmentClient *peercall.Client
	priority      priorityState
	recovery      recoveryState

	// archive is nil without Config.Archive.
	archive      *archive.Reader
	archiveClock archiveClock
	// archiver is nil unless this node leads.
	archiver           atomic.Pointer[archiver]
	archiveRepairCalls chan *archiveRepairCall
	storageState       storageState
	// upstreamMark is the argument of ObserveArchivedMark until it is checked.
	upstreamMark atomic.Pointer[event.Mark]
	uplink       atomic.Pointer[Uplink]

	readBackSlots *semaphore.Weighted

	floorError, fileDeletionError atomic.Pointer[error]

	ownDirectory, mergeDirectory openDirectory

	discarded        discarded.Directory
	discardedAppends atomic.Uint64
	// isRestoring is true from the start of staging to the end of that Restore.
	isRestoring atomic.Bool
	// canContinue is the result of CanContinue.
	canContinue atomic.Bool
	// wasStaged means that this process has removed stagedMarker.
	wasStaged atomic.Bool

	// lifetime is canceled when the store stops.
	lifetime  context.Context
	stop      context.CancelFunc
	closeOnce sync.Once

	collector      watermarkCollector
	watchers       watchers
	originsChanged notify.Broadcaster
	// needsMirrorChecks is set by requestMirrorChecks.
	needsMirrorChecks atomic.Bool
	// dataArrived signals that a mirror has advanced or a block was repaired.
	dataArrived     notify.Broadcaster
	repairRequests  chan struct{}
	repairOverLinks atomic.Pointer[LinkRepairFunc]
	linkedSources   atomic.Pointer[LinkedSources]
	repairMutex     sync.Mutex
	damagedRanges   atomic.Uint64
	repairedRanges  atomic.Uint64
	reserve         *machine.DiskReserve
	readinessTarget atomic.Pointer[machine.View]
	lastReadiness   atomic.Pointer[readiness]
	// bootstrapMutex allows one Init or Restore at a time.
	bootstrapMutex sync.Mutex
	verifyMutex    sync.Mutex
}

// Open locks config.Directory, recovers its state and registers the peer protocols.
func Open(config Config) (*Store, error) {
	config.MinFreeBytes = cmp.Or(config.MinFreeBytes, 256<<20)
	config.ReadTimeout = cmp.Or(config.ReadTimeout, 5*time.Second)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, time.Minute)
	config.ComparisonInterval = cmp.Or(config.ComparisonInterval, time.Second)
	config.Archive.Interval = cmp.Or(config.Archive.Interval, DefaultArchiveInterval)
	config.Resources.SegmentBytes = cmp.Or(config.Resources.SegmentBytes, config.Retention.computeSegmentBytes())
	config.Resources.Memory = cmp.Or(config.Resources.Memory, memory.ComputeBudget(config.Archive.Store != nil))
	config.Resources.EncodeInBackground = true
	if err := config.FS.MkdirAll(config.Directory); err != nil {
		return nil, err
	}
	lock, err := config.FS.Lock(filepath.Join(config.Directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock the data directory: %w", err)
	}
	s := &Store{config: config, lock: lock, resources: indexedlog.NewResources(config.Resources), repairRequests: make(chan struct{}, 1)}
	s.scheduler = background.NewScheduler(runtime.GOMAXPROCS(0))
	s.discarded = discarded.NewDirectory(config.FS, config.Directory)
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.readBackSlots = semaphore.NewWeighted(maxConcurrentReadBacks)
	s.segmentClient = s.newSegmentClient()
	s.openPriority()
	s.archive = s.newArchiveReader()
	s.archiveRepairCalls = make(chan *archiveRepairCall)
	if err := s.openComponents(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.reserve.CheckFreeSpace()
	config.Network.Handle(TransferChannel, s.serveTransfer)
	config.Network.Handle(segmentChannel, s.serveSegments)
	config.Network.Handle(priorityChannel, s.servePriority)
	config.Network.Handle(probeChannel, s.serveProbe)
	config.Network.Handle(recoveryChannel, s.serveRecovery)
	return s, nil
}

func (s *Store) openComponents() (err error) {
	if err := vfs.QuarantineCorruptEntries(s.config.FS, s.config.Directory); err != nil {
		return err
	}
	if err := s.quarantineDivergedLogs(); err != nil {
		return err
	}
	if err := s.openRecovery(); err != nil {
		return err
	}
	s.machine, err = machine.Open(machine.Config{
		StandbyFor: s.config.Roles.Primary,
		FS:         s.config.FS, Directory: s.buildPath(), Realm: s.config.Realm, Node: s.config.Node,
		CallPeers: s.callPeers, IsStorageNode: s.isStorageNode, PaceRepair: s.paceRepair, Archive: s.archive, CallUplink: s.callUplink,
		FindLinkedHistory: s.findLinkedHistory, ReadLinked: s.readLinked, RetentionPolicy: s.config.RetentionPolicy,
		HasNoUplink: s.config.HasNoUplink, Resources: s.resources, Fetch: s.fetchFromPeers, OnChange: s.handleChange, BeforeDiscard: s.keepTruncated,
		JournalBytesPerLog: min(tailjournal.DefaultBytesPerLog, int(s.resources.SegmentBytes()/4)),
		IsConfirmed:        func() bool { return s.consensus.Status().Confirmed },
	})
	if err != nil {
		return err
	}
	s.ownDirectory, err = s.stampDirectory(machine.OwnDirectory)
	if err != nil {
		return err
	}
	s.mergeDirectory, err = s.stampDirectory(machine.MergeDirectory)
	if err != nil {
		return err
	}
	s.reserve = &machine.DiskReserve{
		Machine: s.machine, Node: s.config.Node, MinFreeBytes: s.config.MinFreeBytes,
		ReadStatus: func() consensus.Status { return s.consensus.Status() },
	}
	config := s.config.Consensus
	config.Memory, config.IsBelowReserve = s.config.Resources.Memory, s.reserve.IsFull
	config.FS, config.Directory = s.config.FS, filepath.Join(s.config.Directory, raftDirectory)
	config.KeepDropped, config.CheckState = s.keepDropped, s.compareWithLeader
	config.Realm, config.Node, config.Members = cmp.Or(s.config.Roles.Initial, s.config.Realm), s.config.Node, s.config.Members
	config.Network, config.Now, config.Machine = s.config.Network, s.config.Now, retryingMachine{Machine: s.machine, store: s}
	config.ReadManifestTime = readManifestTime
	s.consensus, err = consensus.Open(config)
	return err
}

// ClearCaches drops what only speeds up reads.
func (s *Store) ClearCaches() {
	s.resources.ClearCaches()
	if s.archive != nil {
		s.archive.ClearCache()
	}
}

// buildPath returns a path below the store's part of the data directory.
func (s *Store) buildPath(names ...string) string {
	return filepath.Join(s.config.Directory, storeDirectory, filepath.Join(names...))
}

// Run runs consensus and the background work until ctx is done or one of them
// fails, and then closes the store.
func (s *Store) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.stop)
	for _, run := range []func(context.Context) error{
		s.consensus.Run, s.resources.Run, s.runMirrorMonitors, s.runDiskMonitor,
		s.runReadinessMonitor, s.runRepairs, s.runScrubber, s.detectAbandonedRealm,
		s.runComparisons, s.runDiscardMonitor, s.runArchiver, s.runRetention, s.runFloorWriter, s.runFileDeletion, s.runSalvageStateWriter,
		s.runJournalCheckpoints, s.runPriority, s.runDemotion, s.runRecovery,
	} {
		group.Go(func() error {
			if err := run(ctx); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	if errors.Is(err, ErrDiverged) {
		// Without the marker the result is not ErrDiverged, because another Open would change nothing.
		err = cmp.Or(s.markDiverged(), err)
	}
	if errors.Is(err, ErrAbandoned) && s.consensus.Status().CommitIndex == 0 {
		err = cmp.Or(s.deleteRaftState(), err)
	}
	return errors.Join(err, s.Close())
}

// Close releases the files of a store that is not running.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() {
		s.stop()
		if s.machine != nil {
			err = s.machine.Close()
		}
		err = errors.Join(err, s.lock.Close())
	})
	return err
}

// Realm returns the name of the store's realm.
func (s *Store) Realm() string { return s.config.Realm }

// FormatVersion returns the realm's format version, as far as this node has applied its log.
func (s *Store) FormatVersion() format.Version {
	return max(s.machine.View().FormatVersion(), format.Oldest)
}

// Consensus returns the node's member of the realm's Raft group.
func (s *Store) Consensus() *consensus.Node { return s.consensus }

// Scheduler returns the scheduler of the node's background work.
func (s *Store) Scheduler() *background.Scheduler { return s.scheduler }

// OwnLog returns the realm's own log. On a confirmed node it holds committed events only.
func (s *Store) OwnLog() *indexedlog.Log { return s.machine.OwnLog() }

// Append is AppendAll for one request.
func (s *Store) Append(appends []api.StreamAppend, done api.AppendCallback) {
	s.AppendAll([]event.AppendRequest{{Appends: appends}}, event.IgnoreTag(done))
}

// AppendAll validates and proposes independent appends to streams of this realm, and passes each
// outcome to done, perhaps before it returns. It may overwrite the items of requests, and does not keep them.
func (s *Store) AppendAll(requests []event.AppendRequest, done event.OutcomeHandler) {
	requests = event.FilterRequests(requests, done, func(appends []api.StreamAppend) error { return machine.ValidateAppend(s.config.Realm, appends) })
	requests = slices.DeleteFunc(requests, func(request event.AppendRequest) bool { return s.refuseByAppliedState(request, done) })
	requests = event.FilterRequests(requests, done, func([]api.StreamAppend) error {
		if s.config.CheckAppend != nil {
			if err := s.config.CheckAppend(); err != nil {
				return err
			}
		}
		return s.reserve.CheckAdmission()
	})
	if len(requests) > 0 {
		s.consensus.Propose(machine.NewAppendProposals(requests, done)...)
	}
}

// commit proposes command and waits until this node has applied it.
func (s *Store) commit(ctx context.Context, command []byte) error {
	_, err := s.commitWithResults(ctx, command)
	return err
}

func (s *Store) commitWithResults(ctx context.Context, command []byte) ([]api.AppendResult, error) {
	if err := s.machine.View().CheckCommandFormat(command); err != nil {
		return nil, err
	}
	var results []api.AppendResult
	outcome := make(chan error, 1)
	s.consensus.Propose(machine.NewProposal(command, func(answer []api.AppendResult, err error) {
		results = answer
		outcome <- err
	}))
	select {
	case err := <-outcome:
		return results, err
	case <-ctx.Done():
		return nil, api.AsError(ctx.Err(), api.CodeOutcomeUnknown)
	}
}

// handleChange runs on the apply goroutine.
func (s *Store) handleChange(change machine.Change) {
	s.watchers.notifyEvents(change.Events)
	s.reserve.CountWrittenBytes(change.Events)
	s.observePriorityMarks()
	if change.Snapshot {
		s.readinessTarget.Store(nil)
		s.watchers.notifyAll()
	}
	if change.Origins {
		s.originsChanged.Broadcast()
	}
}
