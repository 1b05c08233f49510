package machine

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/retention"
)

const (
	// REALM/$checkpoint has the root of each checkpoint, after its pages.
	checkpointStreamSuffix = "/$checkpoint"
	pageStreamSuffix       = replay.CheckpointPagesSuffix
	spillFileName          = "checkpoint.tmp"
	// keptConsumerEvents covers the last snapshot of a consumer group, and the cursor of a named consumer.
	keptConsumerEvents = 32
)

// FloorWriter raises the floors of the own log and the mirrors. It may run on any node, also beside another one, but once at a time on each.
type FloorWriter struct {
	Machine *Machine
	// Commit proposes command and returns once Machine has applied it.
	Commit func(command []byte) ([]api.AppendResult, error)
	// RunStep, MemoryBytes and Now are as in checkpoint.BuildOptions.
	RunStep     func(step func() error) error
	MemoryBytes int
	Now         time.Time
}

// RaiseFloors writes the checkpoints for the last block boundaries up to the limits of plan, and then commits those floors.
func (w FloorWriter) RaiseFloors(plan FloorPlan) error {
	// The interval of deleted IDs must not cover the future, so it ends at the earlier clock.
	if !plan.Time.IsZero() && (w.Now.IsZero() || plan.Time.Before(w.Now)) {
		w.Now = plan.Time
	}
	view, limits := w.Machine.View(), plan.Limits
	previous := w.Machine.config.Resources.OpenCheckpoint(w.Machine.own.EventLog(), view.state.deleted)
	own, mirrors := previous.Root, make([]checkpoint.Root, len(view.state.histories))
	// The last event stays, because a restore continues from its commit time.
	floor, err := findFloor(w.Machine.own, own.Floor, min(limits[w.Machine.realm], max(view.Position(), 1)-1))
	err = cmp.Or(err, view.CheckCommandFormat([]byte{commandFloor}))
	isChanged := floor != own.Floor
	loadCurrent := sync.OnceValues(func() (retention.Selector, error) {
		current := &ownPolicy{view: view, previous: previous, floor: event.Mark{Position: view.Position()}}
		err := current.loadSelector(w.RunStep)
		return current.Selector, err
	})
	for index := 0; err == nil && index < len(mirrors); index++ {
		history := view.state.histories[index]
		mirrors[index], err = w.writeMirrorCheckpoint(view, history, limits[history.LogName()], floor != own.Floor, loadCurrent)
		isChanged = isChanged || mirrors[index] != history.Deleted
	}
	if err == nil && floor != own.Floor {
		own, err = w.writeOwnCheckpoint(&ownPolicy{view: view, previous: previous, floor: floor})
	}
	if err == nil && isChanged {
		_, err = w.Commit(encodeFloors(&view.state, own, mirrors))
	}
	return err
}

func findFloor(log *indexedlog.Log, previous event.Mark, limit api.Position) (event.Mark, error) {
	if limit <= previous.Position {
		return previous, nil
	}
	return log.FindBlockBoundary(limit)
}

// writeMirrorCheckpoint calls loadCurrent for the selector with the state at the end of the own log.
func (w FloorWriter) writeMirrorCheckpoint(
	view *View, history *History, limit api.Position, movesPages bool, loadCurrent func() (retention.Selector, error),
) (_ checkpoint.Root, err error) {
	defer view.startRead().finishRead(&err)
	movesPages = movesPages && history.Deleted.Floor.Position > 0
	if limit == 0 && !movesPages {
		return history.Deleted, nil
	}
	log, result, err := w.Machine.CheckHistory(history)
	if err != nil {
		return history.Deleted, err
	}
	floor, err := findFloor(log, history.Deleted.Floor, min(limit, max(result.Readable, 1)-1))
	if err != nil || floor == history.Deleted.Floor && !movesPages {
		return history.Deleted, err
	}
	selector, err := loadCurrent()
	if err != nil {
		return history.Deleted, err
	}
	policy, err := w.newMirrorPolicy(selector, history.Realm, log, floor.Position, max(result.Readable, floor.Position))
	if err != nil {
		return history.Deleted, err
	}
	previous := w.Machine.config.Resources.OpenCheckpoint(w.Machine.own.EventLog(), history.Deleted)
	return w.writeCheckpoint(checkpoint.BuildOptions{Log: log.EventLog(), Previous: previous, Floor: floor, Policy: policy, IsMirror: true})
}

func (w FloorWriter) writeOwnCheckpoint(policy *ownPolicy) (checkpoint.Root, error) {
	if err := policy.loadSelector(w.RunStep); err != nil {
		return checkpoint.Root{}, err
	}
	root, err := w.writeCheckpoint(checkpoint.BuildOptions{Log: w.Machine.own.EventLog(), Previous: policy.previous, Floor: policy.floor, Policy: policy})
	if err == nil {
		_, err = w.appendEvents(checkpointStreamSuffix, "CheckpointWritten", [][]byte{root.Encode()})
	}
	return root, err
}

func (w FloorWriter) writeCheckpoint(options checkpoint.BuildOptions) (_ checkpoint.Root, err error) {
	disk, path := w.Machine.config.FS, filepath.Join(w.Machine.config.Directory, spillFileName)
	spillFile, err := disk.Create(path)
	if err != nil {
		return checkpoint.Root{}, err
	}
	defer func() { err = errors.Join(err, spillFile.Close(), disk.Remove(path)) }()
	options.SpillFile, options.MemoryBytes, options.RunStep, options.Now = spillFile, w.MemoryBytes, w.RunStep, w.Now
	options.AppendPages = func(pages [][]byte) (api.Position, error) {
		return w.appendEvents(pageStreamSuffix, "CheckpointPage", pages)
	}
	return checkpoint.Build(options)
}

// appendEvents commits one event for each of payloads, and returns the position of the first.
func (w FloorWriter) appendEvents(streamSuffix, eventType string, payloads [][]byte) (api.Position, error) {
	view, part := w.Machine.View(), api.StreamAppend{Stream: w.Machine.realm + streamSuffix}
	head, err := w.Machine.own.Head(part.Stream, view.Position())
	if err != nil {
		return 0, err
	}
	part.ExpectedVersion = head.Version
	for offset, payload := range payloads {
		// A UUIDv7 needs no fingerprint in the next checkpoint.
		milliseconds := view.CommitTime().UnixMilli()
		id := fmt.Sprintf("%08x-%04x-7000-8000-%012x", milliseconds>>16, milliseconds&0xffff, int64(head.Version)+1+int64(offset))
		part.Events = append(part.Events, api.NewEvent{ID: id, Type: eventType, Data: payload, Binary: true})
	}
	results, err := w.Commit(EncodeAppend([]api.StreamAppend{part}))
	if err != nil {
		return 0, err
	}
	if results[0].Duplicate {
		// Its positions need not be consecutive.
		return 0, fmt.Errorf("another node is writing stream %q", part.Stream)
	}
	return results[0].Position + 1 - api.Position(len(payloads)), nil
}

// ownPolicy is the checkpoint.Policy of the own log.
type ownPolicy struct {
	retention.Selector
	view     *View
	previous *checkpoint.Checkpoint
	floor    event.Mark
}

// countKeptStoreEvents is checkpoint.Policy.CountKeptEvents for a stream outside the retention.Policy.
func countKeptStoreEvents(stream string) api.Version {
	switch realm, name := api.SplitStream(stream); {
	case strings.HasPrefix(stream, realm+checkpointStreamSuffix), name == "$reserved", stream == api.AuditStream(realm):
	case strings.HasPrefix(name, "$enrollment/"), strings.HasPrefix(name, api.MQTTSessionPrefix):
		return 1
	case strings.HasPrefix(name, "$"):
		return retention.KeepAll
	case strings.HasPrefix(name, "consumer/"):
		return keptConsumerEvents
	case strings.HasSuffix(name, api.MetadataStreamSuffix):
		return 1
	}
	return 0
}

func (p *ownPolicy) getStreamPrefix() string {
	return p.view.machine.config.RetentionPolicy.StreamPrefix(p.view.machine.realm)
}

func (p *ownPolicy) CountKeptEvents(stream string) (api.Version, error) {
	if strings.HasPrefix(stream, p.getStreamPrefix()) {
		return p.Selector.CountKeptEvents(stream)
	}
	return countKeptStoreEvents(stream), nil
}

func (p *ownPolicy) readHead(stream string) (isSealed, hasLaterEvents bool, _ error) {
	own := p.view.machine.own
	if isOmitted, err := own.IsOmitted(p.previous, stream, p.view.Position()); isOmitted || err != nil {
		return isOmitted, false, err
	}
	head, headErr := own.FindRetainedHead(p.previous, stream, p.floor.Position)
	if head.Sealed {
		return true, false, headErr
	}
	hasLaterEvents, err := own.HasEventWithin(stream, eventlog.Range{First: p.floor.Position + 1, Last: p.view.Position()})
	return false, hasLaterEvents, cmp.Or(headErr, err)
}

// EncodeState is the last call of a build, so it also refuses what may have been read from deleted or replaced files.
func (p *ownPolicy) EncodeState() ([]byte, error) {
	if m := p.view.machine; m.own.Checkpoint().Root != p.previous.Root || m.View().mergeReader != p.view.mergeReader {
		return nil, errors.New("another checkpoint or a snapshot has been applied while this checkpoint was written")
	}
	return p.Selector.EncodeState()
}

// loadSelector advances the state of the previous checkpoint to the first end of an append from the floor on.
func (p *ownPolicy) loadSelector(runStep func(func() error) error) error {
	own, config := p.view.machine.own, &p.view.machine.config
	encoded, err := p.previous.ReadState()
	if err != nil {
		return err
	}
	deletion := retention.Deletion{Realm: config.Realm, Format: p.view.state.format, PreviousState: encoded, ReadHead: p.readHead}
	if p.Selector, err = config.RetentionPolicy.NewSelector(deletion); err != nil {
		return err
	}
	request := indexedlog.RangeRequest{First: max(p.previous.Floor.Position, p.Position()) + 1, Filter: api.Filter{StreamPrefix: p.getStreamPrefix()}}
	for last := (api.Event{Position: p.floor.Position - 1}); err == nil && !last.EndsAppend; request.Last = last.Position {
		last, err = readEvent(own, last.Position+1)
	}
	for page := (indexedlog.RangePage{}); err == nil && !page.Done; request.First = page.Next {
		err = runStep(func() (err error) {
			page, err = own.ReadRange(request)
			for index := 0; err == nil && index < len(page.Events); index++ {
				p.ApplyEvent(page.Events[index])
			}
			return err
		})
	}
	return err
}

// ReadBuildState returns the floor and the state of the retention.Policy there. Both are empty if nothing is deleted.
func (m *Machine) ReadBuildState() (api.Position, []byte, error) {
	deleted := m.own.Checkpoint()
	encoded, err := deleted.ReadState()
	return deleted.Floor.Position, encoded, err
}
