package client

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consumergroup"
)

const (
	cursorEventType = consumergroup.CursorEventType
	// cursorSaveInterval bounds the rate of a consumer's cursor events.
	cursorSaveInterval = time.Second
	// overlapMargin covers the difference between the realm clocks of two nodes.
	overlapMargin = time.Second
)

// processedEvent identifies an acknowledged event.
type processedEvent struct {
	Cursor    api.Cursor `json:"cursor"`
	EventTime time.Time  `json:"event_time"`
	history   api.HistoryID
	position  api.Position
}

// savedCursor is the data of a cursor event. A cursor has a meaning only with its selection.
// With Cursor 0, the event records only Since, and in Token how far the consumer has scanned.
type savedCursor struct {
	processedEvent
	Token        api.Token `json:"token,omitempty"`
	Realm        string    `json:"realm,omitempty"`
	StreamPrefix string    `json:"stream_prefix,omitempty"`
	Origins      []string  `json:"origins,omitempty"`
	Types        []string  `json:"types,omitempty"`
	// Since is the earliest of the runs without a cursor. A later one, as from a relative time, would skip the events in between.
	Since time.Time `json:"since,omitzero"`
	// ScanStart is the After and the Token of the run that has saved Token without a cursor. A run with another start ignores that token.
	ScanStart string `json:"scan_start,omitempty"`
	// ReadPrefixes are those that the user could read during the run; see listReadPrefixes. They are stored in saveMetadata.
	ReadPrefixes []string `json:"-"`
}

// saveMetadata is the metadata of a cursor event.
type saveMetadata struct {
	// CreatedAt is a lower bound of the realm time at which its process was alive.
	CreatedAt time.Time `json:"created_at,omitzero"`
	// Node is the node from which CreatedAt was read.
	Node         string   `json:"node,omitempty"`
	ReadPrefixes []string `json:"read_prefixes,omitempty"`
}

func newSaveMetadata(status api.Status) saveMetadata {
	return saveMetadata{CreatedAt: status.Clock.Time, Node: status.Node}
}

// isAfter reports whether m is certainly the later reading of the realm clock.
func (m saveMetadata) isAfter(other saveMetadata) bool {
	margin := overlapMargin
	if m.Node != "" && m.Node == other.Node {
		margin = 0
	}
	return !other.CreatedAt.IsZero() && m.CreatedAt.After(other.CreatedAt.Add(margin))
}

func (s savedCursor) hasSameSelection(other savedCursor) bool {
	return s.Realm == other.Realm && s.StreamPrefix == other.StreamPrefix && slices.Equal(s.Origins, other.Origins) && slices.Equal(s.Types, other.Types)
}

// Consumer is a replay that resumes where it stopped. Its cursor is saved in the
// stream REALM/consumer/NAME of the connected realm, at most once a second and
// at Close, so after a crash the last events are delivered again.
//
// Cursor events, of any consumer or group, are not delivered. Otherwise each save would
// cause another one.
//
// A save is conditional on the stream's version, which stops one of two processes
// with the same name. It also means that of all saves of killed predecessors, at most
// one commits after OpenConsumer. So only the first save may overwrite another, and only one,
// which its process has created before this one started.
type Consumer struct {
	store   api.Store
	stream  string
	request api.ReadEventsRequest
	// scanStart describes the start that the caller has given.
	scanStart string
	// opened is the realm time in OpenConsumer. Its CreatedAt is zero if the node reports none.
	opened saveMetadata

	tracker      tokenTracker
	acknowledged atomic.Pointer[processedEvent]
	scanned      atomic.Pointer[scanProgress]
	// granted is the initial save, with the ReadPrefixes under which the consumer reads now.
	granted atomic.Pointer[savedCursor]
	changed notify.Broadcaster
	// saving is canceled by Close, or with the error that ends the saves.
	saving       context.Context
	stopSaving   context.CancelCauseFunc
	saverStopped chan struct{}

	// These belong to the goroutine that saves.
	saved savedCursor
	// version is the one that the next save expects, and loadedVersion the one that OpenConsumer read.
	version, loadedVersion api.Version
	// history is the one in which version is valid.
	history api.HistoryID
	// hasStoredCursor is true if the replay starts at a saved cursor, so all events before it have been processed.
	hasStoredCursor bool
	// pending is the save whose outcome is not known yet.
	pending *pendingSave
}

type pendingSave struct {
	eventID string
	value   savedCursor
	// isScan is true if no event was processed since the last save. Such a save does not stop a successor that is already running.
	isScan bool
}

func newPendingSave(value savedCursor) pendingSave {
	return pendingSave{eventID: api.NewID(), value: value}
}

// OpenConsumer loads the cursor of the consumer name. A consumer without a cursor starts at request.After
// and at the earliest nonzero Filter.Since of its selection, which it saves. One with a cursor ignores both. It requires
// the same Realm, Origins, StreamPrefix and Types as before, and that no event that it has processed is lost.
//
// A restore of the connected realm also restores the cursor. The consumer
// then gets api.CodeFailedPrecondition, until it is opened once with the new history as request.History.
// So does one without a save, because the restore may have lost them all. For a new name, api.CurrentHistory suffices.
func OpenConsumer(ctx context.Context, store api.Store, name string, request api.ReadEventsRequest) (*Consumer, error) {
	if name == "" || request.Backward {
		return nil, api.Errorf(api.CodeInvalidArgument, "a consumer needs a name and reads forward")
	}
	if request.Realm == "" && !request.Filter.Until.IsZero() {
		return nil, api.Errorf(api.CodeInvalidArgument, "consumer %q needs a realm to use until: commit times do not follow the merged order, so its cursor would skip later events permanently", name)
	}
	status, err := store.Status(ctx)
	if err != nil {
		return nil, err
	}
	c := &Consumer{
		store: store, stream: status.Realm + "/" + api.ConsumerStreamPrefix + name, request: request,
		opened: newSaveMetadata(status), scanStart: fmt.Sprint(request.After, " ", request.Token),
		saved: savedCursor{
			processedEvent: processedEvent{Cursor: request.After}, Realm: request.Realm, Since: request.Filter.Since,
			StreamPrefix: request.Filter.StreamPrefix, Types: slices.Sorted(slices.Values(request.Filter.Types)),
			Origins: slices.Sorted(slices.Values(request.Filter.Origins)), ReadPrefixes: listReadPrefixes(status),
		},
		saverStopped: make(chan struct{}),
	}
	// A late save of a predecessor can precede each save that loadCursor makes.
	for err = c.loadCursor(ctx); api.CodeOf(err) == api.CodeWrongExpectedVersion; {
		err = c.loadCursor(ctx)
	}
	if err != nil {
		return nil, err
	}
	c.request.Filter.Since = c.saved.Since
	if err := c.loadStartToken(ctx); err != nil {
		return nil, err
	}
	c.acknowledged.Store(&processedEvent{})
	c.scanned.Store(&scanProgress{})
	c.granted.Store(new(c.saved))
	c.saving, c.stopSaving = context.WithCancelCause(context.WithoutCancel(ctx))
	go c.watchGrants(c.saved)
	go c.saveContinuously()
	return c, nil
}

// lastSave is the last event of a consumer's stream.
type lastSave struct {
	value    savedCursor
	metadata saveMetadata
	// version is api.NoStream if there is none.
	version  api.Version
	position api.Position
	// writtenIn is the history of the event, and latest that of its realm now.
	writtenIn, latest api.HistoryID
}

func (c *Consumer) readLastSave(ctx context.Context) (lastSave, error) {
	page, err := c.store.ReadStream(ctx, api.ReadStreamRequest{Stream: c.stream, Backward: true, Limit: 1})
	if api.CodeOf(err) == api.CodeNotFound {
		return lastSave{version: api.NoStream}, nil
	}
	if err != nil {
		return lastSave{}, err
	}
	event := page.Events[0]
	last := lastSave{version: event.Version, position: event.Position, writtenIn: event.History, latest: page.History}
	if event.Type != cursorEventType || json.Unmarshal(event.Data, &last.value) != nil {
		return last, api.Errorf(api.CodeFailedPrecondition, "version %d of stream %q is not a valid %s event", event.Version, c.stream, cursorEventType)
	}
	_ = json.Unmarshal(event.Metadata, &last.metadata) // A save need not have any.
	last.value.ReadPrefixes = last.metadata.ReadPrefixes
	return last, nil
}

// loadCursor moves the start of c.request to the saved cursor, if there is one.
func (c *Consumer) loadCursor(ctx context.Context) error {
	last, err := c.readLastSave(ctx)
	if err != nil {
		return err
	}
	stored := last.value
	if stored.Cursor > 0 && !stored.hasSameSelection(c.saved) {
		return api.Errorf(api.CodeFailedPrecondition, "the cursor in %q is for realm %q, origins %q, stream prefix %q and types %q; select the same events or use another consumer name",
			c.stream, stored.Realm, stored.Origins, stored.StreamPrefix, stored.Types)
	}
	if (stored.Cursor > 0 || stored.Token != "") && stored.hasSameSelection(c.saved) {
		if err := c.checkGrants(stored, c.saved.ReadPrefixes); err != nil {
			return err
		}
	}
	stored.ReadPrefixes = c.saved.ReadPrefixes
	c.version, c.history = last.version, last.latest
	if last.version == api.NoStream {
		stored = c.buildInitialSave()
		err = c.checkLostSaves(ctx)
	} else {
		err = c.checkRestore(ctx, last)
	}
	if err != nil {
		return err
	}
	c.loadedVersion = c.version
	if stored.Cursor == 0 {
		return c.establishSince(ctx, stored)
	}
	c.saved, c.hasStoredCursor = stored, true
	c.request.After, c.request.History, c.request.Token = stored.Cursor, 0, stored.Token
	if stored.Token == "" {
		return c.verifyBareCursor(ctx)
	}
	c.request.After = 0 // The token can be further.
	return nil
}

// establishSince loads or saves the Since of a consumer without a cursor, because a run can end before
// it has acknowledged an event. Until there is a cursor, another selection or an earlier Since replaces the stored one.
func (c *Consumer) establishSince(ctx context.Context, stored savedCursor) error {
	isEarlier := !c.saved.Since.IsZero() && c.saved.Since.Before(stored.Since)
	isFirst := !c.saved.Since.IsZero() && stored.Since.IsZero() && stored.Token != ""
	if c.version != api.NoStream && stored.hasSameSelection(c.saved) && !isEarlier && !isFirst {
		c.saved.Since = stored.Since
		if stored.Token != "" && stored.ScanStart == c.scanStart {
			c.saved.Token, c.request.Token, c.request.After, c.request.History = stored.Token, stored.Token, 0, 0
		}
		return nil
	}
	if c.saved.Since.IsZero() {
		return nil
	}
	return c.appendSave(ctx, newPendingSave(c.buildInitialSave()))
}

// buildInitialSave returns the selection and Since of the consumer, without a cursor.
func (c *Consumer) buildInitialSave() savedCursor {
	initial := c.saved
	initial.Cursor = 0
	return initial
}

// ReadPages is api.ReplayPages from the cursor that OpenConsumer loaded, in each call. Calls must not overlap. A page can be empty. It also
// ends if the cursor can no longer be saved, and before the first event at or after Filter.Until.
func (c *Consumer) ReadPages(ctx context.Context) iter.Seq2[api.EventPage, error] {
	return func(yield func(api.EventPage, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.saving, cancel)()
		c.tracker.restartReplay(c.acknowledged.Load())
		// In a filtered copy, a newly exported event can follow later ones. The node would skip those, and so would the cursor.
		request, until := c.request, c.request.Filter.Until
		request.Filter.Until = time.Time{}
		for page, err := range c.readGrantedPages(ctx, request) {
			if err != nil && c.saving.Err() != nil {
				err = context.Cause(c.saving)
			}
			page.Events = slices.DeleteFunc(page.Events, func(event api.Event) bool { return consumergroup.IsProgressEvent(&event) })
			if err == nil {
				c.tracker.addPage(&page)
				c.recordScan(&page)
			}
			if end := slices.IndexFunc(page.Events, func(event api.Event) bool { return !until.IsZero() && !event.Time.Before(until) }); end >= 0 {
				if end > 0 {
					last := page.Events[end-1]
					page.Events, page.Cursor, page.History, page.Token, page.End = page.Events[:end], last.Cursor, last.History, "", true
					yield(page, err)
				}
				return
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

// Acknowledge records that event, and every event before it, has been processed. It does not block.
func (c *Consumer) Acknowledge(event api.Event) {
	c.acknowledged.Store(&processedEvent{Cursor: event.Cursor, EventTime: event.Time, history: event.History, position: event.Position})
	c.changed.Broadcast()
}

// Close saves the cursor of the last acknowledged event.
func (c *Consumer) Close() error {
	c.stopSaving(nil)
	<-c.saverStopped
	if err := c.findGrantError(); err != nil {
		return err
	}
	for c.hasUnsavedCursor() {
		if err := c.saveCursor(context.WithoutCancel(c.saving)); err != nil {
			return err
		}
	}
	if c.findUnsavedScan() != "" {
		_ = c.saveCursor(context.WithoutCancel(c.saving)) // Without it, the next run only scans further back.
	}
	return nil
}

// hasUnsavedCursor allows for a lower cursor: a mirror continues a cursor of its restored origin with positions.
func (c *Consumer) hasUnsavedCursor() bool {
	cursor := c.acknowledged.Load().Cursor
	return cursor != 0 && cursor != c.saved.Cursor
}

func (c *Consumer) saveContinuously() {
	defer close(c.saverStopped)
	savedAt := time.Now()
	isSaveDue := func() bool {
		return c.hasUnsavedCursor() || time.Since(savedAt) >= scanSaveInterval && c.findUnsavedScan() != ""
	}
	for c.changed.WaitUntil(c.saving, isSaveDue) == nil {
		savedAt = time.Now()
		err := c.saveCursor(c.saving)
		isRequired := c.hasUnsavedCursor() || api.CodeOf(err) == api.CodeFailedPrecondition
		if err != nil && isRequired && !api.IsTransient(err) && api.CodeOf(err) != api.CodeOutcomeUnknown {
			c.stopSaving(err)
		}
		if notify.Sleep(c.saving, cursorSaveInterval) != nil {
			return
		}
	}
}

// saveCursor repeats a failed save unchanged, because it may have committed.
func (c *Consumer) saveCursor(ctx context.Context) error {
	if c.pending == nil {
		c.pending = new(newPendingSave(c.buildSave()))
		c.pending.isScan = c.pending.value.Cursor == 0 || c.pending.value.Cursor == c.saved.Cursor
	}
	err := c.appendSave(ctx, *c.pending)
	for api.CodeOf(err) == api.CodeWrongExpectedVersion {
		err = c.skipLateSave(ctx)
		if err == nil {
			err = c.appendSave(ctx, *c.pending)
		}
	}
	if err == nil {
		c.saved, c.pending = c.pending.value, nil
	}
	return err
}

func (c *Consumer) appendSave(ctx context.Context, save pendingSave) error {
	data, err := json.Marshal(save.value)
	if err != nil {
		return err
	}
	status, err := c.store.Status(ctx)
	if err == nil {
		err = c.checkGrants(c.saved, listReadPrefixes(status))
	}
	if err != nil {
		return err
	}
	var sender saveMetadata
	if !save.isScan {
		sender = newSaveMetadata(status) // A retry may differ in its metadata.
	}
	sender.ReadPrefixes = save.value.ReadPrefixes
	metadata, _ := json.Marshal(sender) // A realm time is valid.
	results, err := c.store.Append(ctx, api.StreamAppend{
		Stream: c.stream, ExpectedVersion: c.version, ExpectedHistory: c.history,
		Events: []api.NewEvent{{ID: save.eventID, Type: cursorEventType, Data: data, Metadata: metadata}},
	})
	if err == nil {
		c.version, c.history = results[0].LastVersion, results[0].History
	}
	return err
}

// skipLateSave advances the expected version past a save that may be a killed predecessor's,
// provided that this consumer delivers every event that follows its cursor and has not been processed.
func (c *Consumer) skipLateSave(ctx context.Context) error {
	if c.version == c.loadedVersion {
		last, err := c.readLastSave(ctx)
		if err != nil {
			return err
		}
		late, version := last.value, last.version
		isOverlapping := last.metadata.isAfter(c.opened)
		skipsNoEvent := late.hasSameSelection(c.saved) && (c.hasStoredCursor || late.Cursor >= c.saved.Cursor) && !late.Since.Before(c.saved.Since)
		if version == c.version+1 && skipsNoEvent && !isOverlapping {
			c.version = version
			return nil
		}
	}
	return api.Errorf(api.CodeFailedPrecondition, "another process has saved a cursor in %q; a consumer name serves one process at a time", c.stream)
}
