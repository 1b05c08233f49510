package machine

import (
	"cmp"
	"errors"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// Staging writes a backup into the logs of a Machine whose realm is not
// bootstrapped. Nothing is readable until consensus installs the resulting manifest.
type Staging struct {
	// IsFullBackup says that the backup has the realm's merged order, and not only its own log. Set it before Finish.
	IsFullBackup bool

	machine  *Machine
	manifest Manifest
	logs     []Log
	// ownMark is the end of the own log, which ExtendOwnLog moves beyond that in manifest.
	ownMark event.Mark
	// hasOwnEvents is false until a source has supplied the own log up to ownMark.
	hasOwnEvents bool
	isInPlace    bool
	// extendedAfter has, by History.LogName, the restore point's end of each mirror that AddExtension has extended.
	extendedAfter map[string]api.Position
	// survivingMarks is nil except in a recovery, whose nodes still have the batches of the priority events. No backup has those.
	survivingMarks *priority.Marks
}

// CheckBackupRealm refuses the manifest of a backup of another realm.
func (m *Machine) CheckBackupRealm(manifest Manifest) error {
	if manifest.Realm != m.realm {
		return api.Errorf(api.CodeFailedPrecondition, "the backup is of realm %q, but this node belongs to realm %q", manifest.Realm, m.realm)
	}
	return nil
}

// StartStaging prepares the logs for the backup that manifest describes. Blocks
// that an earlier Staging wrote are kept as far as they match.
func (m *Machine) StartStaging(manifest Manifest) (*Staging, error) {
	return m.startStaging(manifest, func(Log) bool { return false })
}

// startStaging leaves each log for which isKept is true to its caller.
func (m *Machine) startStaging(manifest Manifest, isKept func(Log) bool) (*Staging, error) {
	if err := m.CheckBackupRealm(manifest); err != nil {
		return nil, err
	}
	manifest.state = manifest.state.removePlacements()
	s := &Staging{machine: m, manifest: manifest, ownMark: manifest.OwnMark, extendedAfter: map[string]api.Position{}}
	return s, s.runStep(func() (err error) {
		if err := m.closeMirrors(); err != nil {
			return err
		}
		s.logs, err = m.openLogs(&manifest.state)
		for _, log := range s.logs {
			if isKept(log) {
				continue
			}
			if absent := log.Events.ListAbsent(); len(absent) > 0 && log.Indexed != m.own {
				err = errors.Join(err, log.Writable().Truncate(0))
			}
			if damaged := log.Events.Damaged(); len(damaged) > 0 {
				err = errors.Join(err, log.Writable().Truncate(damaged[0].First-1))
			}
			if log.History != nil && log.Events.End() < log.History.Deleted.Floor.Position {
				err = errors.Join(err, log.Indexed.SkipTo(log.History.Deleted.Floor))
			}
		}
		if err == nil {
			m.useCheckpoint(manifest.state.deleted)
			err = m.startAtFloor(manifest.Floor())
		}
		return err
	})
}

// endStaging makes every later step of a Staging fail, because consensus now writes the logs.
func (m *Machine) endStaging() {
	m.stagingMutex.Lock()
	defer m.stagingMutex.Unlock()
	m.isBootstrapped = true
}

// EndStaging is endStaging for a caller that has yet to pass the logs to consensus.
func (m *Machine) EndStaging() { m.endStaging() }

// RunStep runs step unless the realm is bootstrapped.
func (s *Staging) RunStep(step func() error) error { return s.runStep(step) }

func (s *Staging) runStep(step func() error) error {
	s.machine.stagingMutex.Lock()
	defer s.machine.stagingMutex.Unlock()
	if s.machine.isBootstrapped {
		return api.Errorf(api.CodeFailedPrecondition, "realm %q is already founded", s.machine.realm)
	}
	return step()
}

// AddBackup stages the blocks of a backup with the merged order, whose manifest has started s.
func (s *Staging) AddBackup(readBlocks func(AddBlockFunc) error) error {
	s.hasOwnEvents = true
	return readBlocks(s.AddBlock)
}

// AddBlock adds the next block of the log with the given index in Manifest.Marks, and verifies its chain hash.
func (s *Staging) AddBlock(logIndex int, raw []byte, header eventlog.Header) error {
	log := s.logs[logIndex].Writable()
	return s.runStep(func() error {
		if log.Contains(header.End) {
			return nil
		}
		if !log.Contains(header.Previous) {
			mismatch := api.Errorf(api.CodeUnavailable, "the backup continues from position %d of events that this node has not staged; repeat the restore", header.Previous.Position)
			return errors.Join(mismatch, log.Truncate(0))
		}
		if err := truncateIfLonger(log, header.Previous.Position); err != nil {
			return err
		}
		return log.AppendBlock(raw, true)
	})
}

func truncateIfLonger(log WritableLog, end api.Position) error {
	if log.End() > end {
		return log.Truncate(end)
	}
	return nil
}

// ExtendOwnLog lets fetch append the events that follow the backup, after all of its blocks. An incomplete last append is dropped.
func (s *Staging) ExtendOwnLog(fetch func(transfer.Sink) error) error {
	own := s.machine.own
	if err := s.runStep(func() error { return truncateIfLonger(own, s.ownMark.Position) }); err != nil {
		return err
	}
	if err := fetch(stagingSink{Sink: own, staging: s}); err != nil {
		return err
	}
	return s.runStep(s.adoptOwnEnd)
}

// ReadOwnStream reads a stream of the own log, as far as the sources have supplied that.
func (s *Staging) ReadOwnStream(request api.ReadStreamRequest) (page api.StreamPage, err error) {
	err = s.runStep(func() error {
		page, err = s.machine.own.ReadStream(request, s.ownMark.Position)
		return err
	})
	return page, err
}

func (s *Staging) adoptOwnEnd() (err error) {
	s.ownMark, err = s.machine.own.BoundaryAt(s.machine.own.End())
	s.logs[0].Committed = s.ownMark.Position
	return err
}

// stagingSink writes only until the realm is bootstrapped.
type stagingSink struct {
	transfer.Sink
	staging *Staging
}

func (s stagingSink) AppendBlock(raw []byte, verifyChain bool) error {
	return s.staging.runStep(func() error { return s.Sink.AppendBlock(raw, verifyChain) })
}

// Finish starts an incarnation with the random id, makes the logs durable and returns
// the manifest with which to bootstrap the realm.
//
// Unless fenceID is empty, the backup must end with the RealmRestored event of that fence,
// and incarnation describes the fence. The restore still starts its own incarnation:
// empty nodes cannot know whether an earlier restore has used the fence and its cursors.
func (s *Staging) Finish(id, fenceID string) (manifest Manifest, incarnation api.Incarnation, err error) {
	err = s.runStep(func() error {
		for _, log := range s.logs {
			if err := truncateIfLonger(log.Writable(), log.Committed); err != nil {
				return err
			}
		}
		incarnation, err = s.describeIncarnation(id, fenceID)
		if err != nil {
			return err
		}
		if fenceID != "" {
			id = extractFenceID(fenceID) + fenceIDSeparator + id
		}
		if err := s.startIncarnation(id); err != nil {
			return err
		}
		if err := s.mergeUnorderedMirrors(); err != nil {
			return err
		}
		if err := s.SyncLogs(); err != nil {
			return err
		}
		if manifest, err = s.buildManifest(); err != nil {
			return err
		}
		// A mirror remembers the highest watermark with which it was opened.
		if err := s.machine.closeMirrors(); err != nil {
			return err
		}
		s.logs, err = s.machine.openLogs(&manifest.state)
		return err
	})
	return manifest, incarnation, err
}

// SyncLogs makes the staged events durable.
func (s *Staging) SyncLogs() error {
	for _, log := range s.logs {
		if _, err := log.Events.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Staging) startIncarnation(id string) error {
	start, err := planIncarnation(s.machine.own, s.machine.realm, s.ownMark, id)
	if err != nil {
		return err
	}
	var extent backupExtent
	if s.IsFullBackup {
		extent.RecoveredCount = api.Cursor(s.ownMark.Position - s.manifest.OwnMark.Position)
		extent.MergedCount = mergelog.NewReader(s.machine.merge).NewOrder(s.manifest.state.mergeTip, uint64(s.manifest.OwnMark.Position)).End()
	}
	return appendRestoredEvent(s.machine.own, s.machine.realm, start, extent)
}

func (s *Staging) describeIncarnation(id, fenceID string) (api.Incarnation, error) {
	start, err := planIncarnation(s.machine.own, s.machine.realm, s.ownMark, id)
	incarnation := api.Incarnation{Realm: s.manifest.Realm, ID: id, ParentPosition: start.Parent.Position, ParentTime: start.Time}
	if err != nil || fenceID == "" {
		return incarnation, err
	}
	last, err := readEvent(s.machine.own, start.Parent.Position)
	if err != nil {
		return api.Incarnation{}, err
	}
	if last.ID != fenceID || last.Type != realmRestoredType || last.Stream != s.manifest.Realm+realmStreamSuffix {
		return api.Incarnation{}, api.Errorf(api.CodeFailedPrecondition,
			"the backup does not end with the start of incarnation %.80q; another restore may have fenced the mirror since", fenceID)
	}
	// The event of a fence has the commit time of its parent.
	incarnation.ID, incarnation.ParentPosition = fenceID, last.Position-1
	return incarnation, nil
}

func (s *Staging) buildManifest() (Manifest, error) {
	own, manifest := s.machine.own, s.manifest
	last, err := readEvent(own, own.End())
	if err == nil {
		manifest.OwnMark, err = own.MarkAt(last.Position)
	}
	manifest.state.ownEnd, manifest.state.commitTime, manifest.state.fullNodes = last.Position, last.Time, nil
	manifest.state.supersession = nil
	manifest.state.priorityMarks = cmp.Or(s.survivingMarks, manifest.state.priorityMarks.RemoveMarks())
	return manifest, err
}

// CheckRestorable returns api.CodeFailedPrecondition if the readable part of the mirror of origin is filtered.
func (v *View) CheckRestorable(origin string) error {
	found, err := v.openSource(origin)
	if err != nil || found.readable == 0 {
		return err
	}
	return checkRestorable(found.log, origin, found.readable)
}
