package scheduler

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// A scheduler of an earlier release advances its import cursor past a model.HiddenAncestors, which is not sent again.
// Any earlier epoch can have been such a one. So each epoch reads the messages from a filtered mirror
// once more, from the cursor of the last such rescan to the import cursor at its own start.

// rescanRetryDelay follows a failed read, which may have needed the archive or the uplink.
const rescanRetryDelay = time.Minute

// outboxRescan is the progress of this epoch in the outbox of one origin.
type outboxRescan struct {
	lastVersion api.Version
	isComplete  bool
	// retryAt is a monotonic time.
	retryAt time.Duration
}

// importSkippedAncestors continues the rescan of the outbox of each filtered mirror by one page.
func (s *Scheduler) importSkippedAncestors() {
	for _, origin := range s.topology.Mirrored {
		if !s.hasEpoch || s.topology.FormatVersion < format.V2 || !s.topology.Statuses[origin].Filtered || slices.Contains(s.topology.Unindexed, origin) {
			continue
		}
		rescan := s.rescans[origin]
		if rescan == nil {
			imported, found := s.state.Imports[model.KindOutbox.Stream(origin, s.state.Realm)]
			rescan = &outboxRescan{lastVersion: imported.Version, isComplete: !found}
			s.rescans[origin] = rescan
		}
		if rescan.isComplete || s.environment.Monotonic < rescan.retryAt {
			continue
		}
		key := model.Key{Kind: model.KindScheduler, Name: "rescan " + origin}
		if decisionCount, _ := s.attemptStep(key, func() error { return s.rescanOutbox(key, origin, rescan) }); decisionCount == 0 {
			rescan.retryAt = s.environment.Monotonic + rescanRetryDelay
		}
	}
}

// rescanOutbox imports the missing reports among the next messages of origin, and records its cursor in the same append.
func (s *Scheduler) rescanOutbox(key model.Key, origin string, rescan *outboxRescan) error {
	reader, cursorStream := s.environment.Reader, model.NameRescanStream(s.state.Realm, origin)
	cursor, _, err := model.ReadLatest[model.ImportCursor](reader, cursorStream, model.TypeStreamImported)
	if err != nil {
		return err
	}
	// A cursor beyond lastVersion is from a history that origin has lost.
	var firstVersion api.Version
	if cursor.Stream != "" && cursor.Version <= rescan.lastVersion {
		firstVersion = cursor.Version + 1
	}
	if rescan.isComplete = firstVersion > rescan.lastVersion; rescan.isComplete {
		return nil
	}
	page, err := reader.ReadPage(api.ReadStreamRequest{
		Stream: model.KindOutbox.Stream(origin, s.state.Realm), From: new(firstVersion), History: api.CurrentHistory,
		Limit: int(min(rescan.lastVersion-firstVersion+1, maxImportEvents)),
	})
	if rescan.isComplete = model.IsDeleted(err) || model.IsLost(err); len(page.Events) == 0 {
		return model.IgnoreLost(model.IgnoreDeleted(err))
	}
	batch := s.addDecision(key)
	for index := 0; index < len(page.Events) && !batch.IsFull(); index++ {
		event := page.Events[index]
		cursor = model.NewImportCursor(event, page.History)
		message, err := model.Decode[model.Message](event)
		if err != nil || message.Ancestors == nil || message.Ancestors.Validate(origin, s.state.Realm, message.ID) != nil {
			continue
		}
		stream := model.NameAncestorStream(s.state.Realm, message.ID)
		if exists, err := reader.Exists(stream); err != nil {
			return err
		} else if !exists && !batch.Contains(stream) {
			s.importAncestors(batch, event, origin, message)
		}
	}
	batch.Add(cursorStream, api.AnyVersion, model.TypeStreamImported, cursor)
	return nil
}
