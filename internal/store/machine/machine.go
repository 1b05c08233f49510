package machine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/log/tailjournal"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/retention"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// Config configures a Machine.
type Config struct {
	FS vfs.FS
	// Directory belongs to the Machine alone.
	Directory   string
	Realm, Node string
	// StandbyFor is the realm whose mirror gets the indexes of an own log, so that a promotion need not build them.
	StandbyFor string
	// RetentionPolicy is required, and must be the same on all nodes.
	RetentionPolicy retention.Policy
	// Resources is nil for the defaults.
	Resources *indexedlog.Resources
	// JournalBytesPerLog is tailjournal.Options.BytesPerLog.
	JournalBytesPerLog int
	// Fetch extends sink up to target, from a peer whose log of that name holds
	// target. It returns a *transfer.ForkError if sink has another history. Only Install calls it.
	Fetch func(ctx context.Context, logName string, sink transfer.Sink, target event.Mark) error
	// CallPeers returns the first successful result of ServeSegmentRequest on the other nodes of a copyset.
	CallPeers func(nodes placement.Copyset, request []byte) ([]byte, error)
	// Archive is nil for a node without one.
	Archive *archive.Reader
	// CallUplink, unless nil, returns the result of View.ServeUplinkRequest in a realm that mirrors this one.
	CallUplink func(request []byte) ([]byte, error)
	// FindLinkedHistory, unless nil, returns the latest history of origin if a working link reaches its majority, and otherwise 0.
	// The result isConfirmed is true if that link has received something since the first call with the history requested.
	FindLinkedHistory func(origin string, requested api.HistoryID) (latest api.HistoryID, isConfirmed bool)
	// ReadLinked may be nil.
	ReadLinked ReadLinkedFunc
	// HasNoUplink is true in a realm that dials no other. The exports of the realms that dial it do not apply to it.
	HasNoUplink bool
	// PaceRepair, unless nil, may block. It is called with the size of each piece that FillSegment copies.
	PaceRepair func(byteCount int) error
	// IsStorageNode reports whether the node is a member with api.Member.Storage. Nil means never.
	IsStorageNode func() bool
	// IsConfirmed reports whether the node has applied an entry of its current boot. Nil means always.
	IsConfirmed func() bool
	// BeforeDiscard, if set, is called before the own log loses its events after keep to another history. An error prevents that.
	BeforeDiscard func(keep api.Position) error
	// OnChange, if set, is called after each new View is published. It must not block.
	OnChange func(Change)
}

// Change says how a View differs from the previous one.
type Change struct {
	// Events are the new own events. The slice is valid during the call only.
	Events []api.Event
	// Origins is true if the state of a mirror may have changed.
	Origins bool
	// Snapshot is true if a manifest has replaced the whole state.
	Snapshot bool

	hasNewFloor bool
}

// Machine implements consensus.StateMachine, whose methods run one at a time.
// All other methods are safe for concurrent use.
//
// The logs on disk may be longer than the applied state: after a restart, which
// returns to the last checkpoint, or after an interrupted Install. Readers never
// look past the View. Applying an entry whose events are already in the log
// compares them instead of writing them, and truncates only where they differ.
// So a restart rewrites nothing, and no fetched event is fetched twice.
type Machine struct {
	config  Config
	realm   string
	own     *indexedlog.Log
	merge   *eventlog.Log
	journal *tailjournal.Journal
	view    atomic.Pointer[View]
	// readCache is the last result of View.loadReadCache.
	readCache atomic.Pointer[readCache]

	// exportLogs maps each *indexedlog.Log to its *export.Log.
	exportLogs      sync.Map
	uplinkResponses uplinkResponses
	remoteHistories remoteHistories
	// abandonedMirrors maps an origin to the last abandonedMirror that was found for it.
	abandonedMirrors sync.Map

	batch batch
	// partialIndex is that of the last entry that a failed Apply has applied, or 0.
	partialIndex core.RaftIndex
	// needsInstall is true from the truncation of applied events until an Install completes.
	needsInstall bool

	// entered is the content of roleFile, and nextRole that for nextRoleFile. Each may be nil.
	entered, nextRole *Manifest
	// uninstalled is the state after a role change until the logs have reached it. The View is empty meanwhile.
	uninstalled *Manifest
	// minRoleEpoch is the result of findMinRoleEpoch.
	minRoleEpoch uint64
	// hasNewRole is true from the completion of a role change until the next Checkpoint.
	hasNewRole atomic.Bool
	// hasAcceptedRole is true from acceptLaterRole until the next Install. That calls cancelRoleFetch, which ends CompleteRoleChange.
	hasAcceptedRole atomic.Bool
	cancelRoleFetch atomic.Pointer[context.CancelFunc]

	// installedFloor is that of the last call of Install, and acceptedFloor the one that AcceptSnapshot has accepted since.
	acceptedFloor, installedFloor atomic.Uint64
	// hasNewFloor is true from an entry that raises the floor until the next Checkpoint.
	hasNewFloor atomic.Bool
	// abandonedManifest is the one for which Restore has returned core.ErrInstallIncomplete.
	abandonedManifest []byte
	// floorMutex guards recorded, and is held while files are deleted.
	floorMutex sync.Mutex
	recorded   state

	// stagingMutex guards isBootstrapped, and the logs until it is set.
	stagingMutex   sync.Mutex
	isBootstrapped bool

	// mutex guards mirrors and declaredOrigins.
	mutex           sync.Mutex
	mirrors         map[mirrorKey]*mirror
	declaredOrigins map[string]bool
	// readableTruncationCount counts the truncations that removed readable events of a mirror.
	readableTruncationCount atomic.Uint64
}

// Open opens or creates the logs in config.Directory. The state is empty until Restore.
func Open(config Config) (*Machine, error) {
	if config.Resources == nil {
		config.Resources = indexedlog.NewResources(indexedlog.ResourceOptions{})
	}
	entered, err := enterRole(&config)
	if err != nil {
		return nil, err
	}
	minRoleEpoch, err := findMinRoleEpoch(&config, entered)
	if err != nil {
		return nil, err
	}
	locator := new(ownLocator)
	own, err := indexedlog.Open(config.FS, filepath.Join(config.Directory, OwnDirectory), indexedlog.Options{
		Resources: config.Resources, IndexIDs: true, Locator: locator, SplitSerial: config.RetentionPolicy.SplitSerial,
	})
	if err != nil {
		return nil, fmt.Errorf("open the own log: %w", err)
	}
	// The merge log has a cache of its own, so that a replay does not evict the blocks of its binary search.
	archivedMerge := new(mergeLocator)
	merge, err := eventlog.Open(config.FS, filepath.Join(config.Directory, MergeDirectory), eventlog.Options{Remote: indexedlog.NewRemote(archivedMerge), SegmentBytes: config.Resources.SegmentBytes()})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the merge log: %w", err), own.Close())
	}
	m := &Machine{
		config: config, realm: config.Realm, own: own, merge: merge, entered: entered, minRoleEpoch: minRoleEpoch,
		batch:   batch{realm: config.Realm, own: own, policy: config.RetentionPolicy},
		mirrors: map[mirrorKey]*mirror{}, declaredOrigins: map[string]bool{},
	}
	m.view.Store(&View{machine: m, state: newEmptyState(), mergeReader: mergelog.NewReader(merge)})
	locator.machine, archivedMerge.machine = m, m
	m.journal, err = tailjournal.Open(config.FS, filepath.Join(config.Directory, JournalDirectory), tailjournal.Options{
		BytesPerLog: config.JournalBytesPerLog, IsEnabled: func() bool { return m.View().FormatVersion() >= format.V3 },
	})
	if err != nil {
		return nil, errors.Join(err, own.Close(), merge.Close())
	}
	return m, nil
}

// Close closes the logs without syncing them.
func (m *Machine) Close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := errors.Join(m.own.Close(), m.merge.Close(), m.journal.Close())
	for _, local := range m.mirrors {
		err = errors.Join(err, local.close())
	}
	return err
}

// CheckWritable returns an error if a log refuses all writes, as after a failed fsync. Only a restart ends that.
func (m *Machine) CheckWritable() error {
	m.mutex.Lock()
	mirrors := slices.Collect(maps.Values(m.mirrors))
	m.mutex.Unlock()
	err := errors.Join(m.own.CheckWritable(), m.merge.CheckWritable(), m.journal.CheckWritable())
	for _, local := range mirrors {
		local.mutex.Lock()
		if local.log != nil {
			err = errors.Join(err, local.log.CheckWritable())
		}
		local.mutex.Unlock()
	}
	return err
}

// View returns the applied state.
func (m *Machine) View() *View { return m.view.Load() }

func (m *Machine) publish(next state, mergeReader *mergelog.Reader, change Change) {
	m.useCheckpoint(next.deleted)
	next.indexHistories()
	view := &View{machine: m, state: next, mergeReader: mergeReader, hasDeletedEvents: m.View().hasDeletedEvents}
	if change.Snapshot || change.hasNewFloor {
		view.hasDeletedEvents = next.sumLastPages() > 0
	}
	m.view.Store(view)
	if m.config.OnChange != nil {
		m.config.OnChange(change)
	}
}

// OwnLog returns the realm's own log. On a confirmed node it holds committed events only.
func (m *Machine) OwnLog() *indexedlog.Log { return m.own }

// DeclareOrigin makes reads of origin empty instead of unknown before its first watermark.
func (m *Machine) DeclareOrigin(origin string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.declaredOrigins[origin] = true
}

// IsDeclared reports whether DeclareOrigin was called for origin.
func (m *Machine) IsDeclared(origin string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.declaredOrigins[origin]
}

// FindLog returns the log that a peer names: the realm, MergeLogName, an
// origin, or the LogName of a history. It creates no mirror of an unknown origin.
func (m *Machine) FindLog(name string) (*eventlog.Log, error) {
	switch name {
	case m.realm:
		return m.own.EventLog(), nil
	case MergeLogName:
		return m.merge, nil
	}
	// An origin's first history is copied between peers before any command names it.
	origin := strings.TrimSuffix(name, Origin{}.LogName())
	history := &History{Origin: Origin{Realm: origin}, Name: origin}
	m.mutex.Lock()
	isKnown := m.mirrors[history.key()] != nil
	m.mutex.Unlock()
	current := &m.View().state
	if index := max(current.findHistory(name), current.findLogName(name)); index >= 0 {
		history, isKnown = current.histories[index], true
	}
	if !isKnown {
		return nil, newUnknownRealmError(name)
	}
	log, err := m.OpenHistory(history)
	if err != nil {
		return nil, err
	}
	return log.EventLog(), nil
}
