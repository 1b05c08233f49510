package orchestrator

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	checkpointFileName = "checkpoint"
	// A checkpoint is due after minCheckpointEvents, plus checkpointEventsPerItem
	// for each want and run in it, so that writing it costs less than the fold.
	minCheckpointEvents     = 20_000
	checkpointEventsPerItem = 16
)

// fold keeps a model.State current with this node's log.
type fold struct {
	config Config
	// applied is notified after events have been applied.
	applied notify.Broadcaster

	// lock guards the remaining fields, and the scheduler, which observes the State.
	lock *semaphore.Weighted
	// current.State is nil until the checkpoint has been loaded.
	current      model.Checkpoint
	cursor       api.Cursor
	unsavedCount int
	malformedLog rate.Sometimes
	// floor is where skipDeletedEvents last continued.
	floor api.Position
	// declaredImportCount is the size of State.Imports at the last declareOrigins.
	declaredImportCount int
}

func (f *fold) withLock(use func()) {
	_ = f.lock.Acquire(context.Background(), 1)
	defer f.lock.Release(1)
	use()
}

// withState calls use with the state at the end of this node's log.
func (f *fold) withState(ctx context.Context, use func(*model.State)) (err error) {
	defer model.RecoverPanic(&err)
	if err := f.lock.Acquire(ctx, 1); err != nil {
		return api.AsError(err, api.CodeUnavailable)
	}
	defer f.lock.Release(1)
	if f.current.State == nil {
		if err := f.loadCheckpoint(ctx); err != nil {
			return err
		}
	}
	for reachedEnd := false; !reachedEnd; {
		page, err := f.config.Store.ReadEvents(ctx, f.newRequest())
		if err == nil {
			f.applyPage(page)
		} else if model.IsDeleted(err) {
			if hasSkipped, skipErr := f.skipDeletedEvents(); hasSkipped || skipErr != nil {
				err = skipErr
			}
		}
		if err != nil {
			return api.AsError(err, api.CodeFailedPrecondition)
		}
		reachedEnd = page.End
	}
	f.declareOrigins()
	use(f.current.State)
	return nil
}

// declareOrigins keeps a realm that was restored without its mirrors from taking an origin that has not reconnected for one that does not exist.
func (f *fold) declareOrigins() {
	if state := f.current.State; f.config.DeclareOrigin != nil && len(state.Imports) != f.declaredImportCount {
		f.declaredImportCount = len(state.Imports)
		for _, origin := range state.ListKnownOrigins() {
			f.config.DeclareOrigin(origin)
		}
	}
}

// awaitState blocks until condition holds for the state at the end of this node's log.
func (f *fold) awaitState(ctx context.Context, condition func(*model.State) bool) (err error) {
	if waitErr := f.applied.WaitUntil(ctx, func() (holds bool) {
		err = f.withState(ctx, func(state *model.State) { holds = condition(state) })
		return holds || err != nil
	}); waitErr != nil {
		return api.AsError(waitErr, api.CodeUnavailable)
	}
	return err
}

func (f *fold) newRequest() api.ReadEventsRequest {
	return api.ReadEventsRequest{
		Realm: f.config.Realm, After: f.cursor, Stale: true, History: api.CurrentHistory,
		Filter: api.Filter{StreamPrefix: model.StreamPrefix(f.config.Realm)},
	}
}

func (f *fold) applyPage(page api.EventPage) {
	for _, event := range page.Events {
		if err := f.current.State.Apply(event); err != nil {
			f.malformedLog.Do(func() { model.ReportMalformed(event, err) })
		}
		f.cursor, f.current.LastEventID, f.current.LastEventTime = event.Cursor, event.ID, event.Time
	}
	f.cursor = max(f.cursor, page.Cursor)
	if len(page.Events) > 0 {
		f.current.LastEventID = strings.Clone(f.current.LastEventID)
		f.unsavedCount += len(page.Events)
		f.applied.Broadcast()
	}
}

// awaitEvent folds the log, saves a checkpoint if one is due, and blocks until the log has grown.
func (f *fold) awaitEvent(ctx context.Context) error {
	var request api.ReadEventsRequest
	var checkpoint []byte
	if err := f.withState(ctx, func(state *model.State) {
		request = f.newRequest()
		if f.unsavedCount >= minCheckpointEvents+checkpointEventsPerItem*(len(state.Wants)+len(state.Runs)) {
			checkpoint, f.unsavedCount = f.current.Encode(), 0
			if err := state.CheckInvariants(); err != nil {
				slog.Error("the build state violates an invariant", "position", state.Position, "error", err)
			}
		}
	}); err != nil {
		return err
	}
	if checkpoint != nil {
		f.saveCheckpoint(checkpoint)
	}
	request.Wait, request.Limit = true, 1
	_, err := f.config.Store.ReadEvents(ctx, request)
	return err
}

func (f *fold) saveCheckpoint(data []byte) {
	err := f.config.FS.MkdirAll(f.config.Directory)
	if err == nil {
		err = vfs.WriteFileAtomic(f.config.FS, filepath.Join(f.config.Directory, checkpointFileName), data)
	}
	if err != nil {
		slog.Warn("could not save the build checkpoint", "directory", f.config.Directory, "error", err)
	}
}

// loadCheckpoint starts from the checkpoint if its last event is in the log, and otherwise from an empty state.
func (f *fold) loadCheckpoint(ctx context.Context) error {
	var saved model.Checkpoint
	data, err := vfs.ReadFile(f.config.FS, filepath.Join(f.config.Directory, checkpointFileName))
	if err == nil {
		saved, err = model.DecodeCheckpoint(data)
	}
	if err == nil {
		page, readErr := f.config.Store.ReadEvents(ctx, api.ReadEventsRequest{
			Realm: f.config.Realm, After: api.Cursor(saved.State.Position) - 1, Limit: 1, History: api.CurrentHistory,
		})
		switch {
		case model.IsDeleted(readErr):
			err = fs.ErrNotExist
		case api.IsTransient(readErr):
			return readErr
		case len(page.Events) == 0 || !saved.EndsWith(page.Events[0]):
			err = errors.New("its last event is not in the realm's log")
		}
	}
	if err != nil {
		saved = model.Checkpoint{State: model.NewState(f.config.Realm)}
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("replaying the build streams instead of the checkpoint", "error", err)
		}
	}
	f.current, f.cursor = saved, api.Cursor(saved.State.Position)
	f.malformedLog.First, f.malformedLog.Interval = 100, time.Second
	if _, err := f.skipDeletedEvents(); err != nil {
		f.current.State = nil
		return err
	}
	return nil
}

// skipDeletedEvents continues from the state that retention has kept, if that is ahead of the current one.
func (f *fold) skipDeletedEvents() (hasSkipped bool, _ error) {
	if f.config.ReadBuildState == nil {
		return false, nil
	}
	floor, encoded, err := f.config.ReadBuildState()
	if err != nil {
		return false, api.Errorf(api.CodeUnavailable, "read the build state at position %d: %v", floor, err)
	}
	if floor <= max(f.current.State.Position, f.floor) {
		return false, nil
	}
	kept, err := model.DecodeCheckpoint(encoded)
	if err == nil {
		f.current, f.floor, f.cursor = kept, floor, api.Cursor(max(floor, kept.State.Position))
	}
	return err == nil, err
}
