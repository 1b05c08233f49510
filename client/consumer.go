package client

import (
	"context"
	"encoding/json"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
)

const (
	cursorEventType = "ConsumerCursorSaved"
	// cursorSaveInterval bounds the rate of a consumer's cursor events.
	cursorSaveInterval = time.Second
)

// processedEvent identifies the event at a cursor. After a restore or the
// resolution of a fork, the same cursor can belong to another event.
type processedEvent struct {
	Cursor    api.Cursor `json:"cursor"`
	EventTime time.Time  `json:"event_time"`
}

// savedCursor is the data of a cursor event. A cursor has a meaning only with its selection.
// With Cursor 0, the event records only Since.
type savedCursor struct {
	processedEvent
	Realm        string   `json:"realm,omitempty"`
	StreamPrefix string   `json:"stream_prefix,omitempty"`
	Types        []string `json:"types,omitempty"`
	// Since is the earliest of the runs without a cursor. A later one, as from a relative time, would skip the events in between.
	Since time.Time `json:"since,omitzero"`
}

func (s savedCursor) hasSameSelection(other savedCursor) bool {
	return s.Realm == other.Realm && s.StreamPrefix == other.StreamPrefix && slices.Equal(s.Types, other.Types)
}

// Consumer is a replay that resumes where it stopped. Its cursor is saved in the
// stream REALM/consumer/NAME of the connected realm, at most once a second and
// at Close, so after a crash the last events are delivered again.
//
// Cursor events, of any consumer, are not delivered. Otherwise each save would
// cause another one.
//
// A save is conditional on the stream's version, which stops one of two processes
// with the same name. It also means that of all saves of killed predecessors, at most
// one commits after OpenConsumer. So only the first save may overwrite another, and only one.
type Consumer struct {
	store   api.Store
	stream  string
	request api.ReadEventsRequest

	acknowledged atomic.Pointer[processedEvent]
	changed      notify.Broadcaster
	// saving is canceled by Close, or with the error that ends the saves.
	saving       context.Context
	stopSaving   context.CancelCauseFunc
	saverStopped chan struct{}

	// These belong to the goroutine that saves.
	saved savedCursor
	// version is the one that the next save expects, and loadedVersion the one that OpenConsumer read.
	version, loadedVersion api.Version
	// pending is the save whose outcome is not known yet.
	pending *pendingSave
}

type pendingSave struct {
	eventID string
	value   savedCursor
}

// OpenConsumer loads the cursor of the consumer name. A consumer without a cursor starts at request.After
// and at the earliest nonzero Filter.Since of its selection, which it saves. One with a cursor ignores both. It requires
// the same Realm, StreamPrefix and Types as before, and that its last event is still at its cursor.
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
		saved: savedCursor{
			processedEvent: processedEvent{Cursor: request.After}, Realm: request.Realm, Since: request.Filter.Since,
			StreamPrefix: request.Filter.StreamPrefix, Types: slices.Sorted(slices.Values(request.Filter.Types)),
		},
		saverStopped: make(chan struct{}),
	}
	if err := c.loadCursor(ctx); err != nil {
		return nil, err
	}
	c.request.After, c.request.Filter.Since = c.saved.Cursor, c.saved.Since
	c.acknowledged.Store(&processedEvent{})
	c.saving, c.stopSaving = context.WithCancelCause(context.WithoutCancel(ctx))
	go c.saveContinuously()
	return c, nil
}

// readLastSave returns the version api.NoStream if there is none.
func (c *Consumer) readLastSave(ctx context.Context) (stored savedCursor, version api.Version, err error) {
	page, err := c.store.ReadStream(ctx, api.ReadStreamRequest{Stream: c.stream, Backward: true, Limit: 1})
	if api.CodeOf(err) == api.CodeNotFound {
		return stored, api.NoStream, nil
	}
	if err != nil {
		return stored, 0, err
	}
	if last := page.Events[0]; last.Type != cursorEventType || json.Unmarshal(last.Data, &stored) != nil {
		return stored, 0, api.Errorf(api.CodeFailedPrecondition, "version %d of stream %q is not a valid %s event", last.Version, c.stream, cursorEventType)
	}
	return stored, page.LastVersion, nil
}

func (c *Consumer) loadCursor(ctx context.Context) error {
	stored, version, err := c.readLastSave(ctx)
	if err != nil {
		return err
	}
	c.version, c.loadedVersion = version, version
	if stored.Cursor == 0 {
		return c.establishSince(ctx, stored)
	}
	if !stored.hasSameSelection(c.saved) {
		return api.Errorf(api.CodeFailedPrecondition, "the cursor in %q is for realm %q, stream prefix %q and types %q; select the same events or use another consumer name",
			c.stream, stored.Realm, stored.StreamPrefix, stored.Types)
	}
	c.saved = stored
	return c.verifyHistory(ctx)
}

// establishSince loads or saves the Since of a consumer without a cursor, because a run can end before
// it has acknowledged an event. Until there is a cursor, another selection or an earlier Since replaces the stored one.
func (c *Consumer) establishSince(ctx context.Context, stored savedCursor) error {
	isEarlier := !c.saved.Since.IsZero() && c.saved.Since.Before(stored.Since)
	if c.version != api.NoStream && stored.hasSameSelection(c.saved) && !isEarlier {
		c.saved.Since = stored.Since
		return nil
	}
	if c.saved.Since.IsZero() {
		return nil
	}
	save := pendingSave{eventID: uuid.NewString(), value: c.saved}
	save.value.Cursor = 0
	err := c.appendSave(ctx, save)
	if api.CodeOf(err) == api.CodeWrongExpectedVersion {
		return c.loadCursor(ctx)
	}
	return err
}

// verifyHistory finds the generation in which the saved cursor is valid. A saved generation
// would not do: a restore of the connected realm assigns merged cursors and generations anew.
// It compares commit times, because a writer that repeats its appends reuses event IDs.
func (c *Consumer) verifyHistory(ctx context.Context) error {
	request := api.ReadEventsRequest{
		Realm: c.saved.Realm, After: max(c.saved.Cursor, 1) - 1, Limit: 1, FoundingID: new(api.CurrentFounding),
		Filter: api.Filter{StreamPrefix: c.saved.StreamPrefix, Types: c.saved.Types},
	}
	for page, err := range api.ReplayPages(ctx, c.store, request) {
		if api.CodeOf(err) == api.CodeFailedPrecondition {
			break
		} else if err != nil {
			return err
		}
		if len(page.Events) == 0 {
			continue
		}
		if event := page.Events[0]; event.Cursor != c.saved.Cursor || !event.Time.Equal(c.saved.EventTime) {
			break
		}
		c.request.Generation, c.request.FoundingID = new(page.Generation), new(page.FoundingID)
		return nil
	}
	return api.Errorf(api.CodeFailedPrecondition, "cursor %d in %q belongs to another history, which a restore or `realmlog fork resolve` has replaced; "+
		"start a consumer with another name before the point of the fork", c.saved.Cursor, c.stream)
}

// ReadPages is api.ReplayPages from the cursor that OpenConsumer loaded. It also
// ends if the cursor can no longer be saved.
func (c *Consumer) ReadPages(ctx context.Context) iter.Seq2[api.EventPage, error] {
	return func(yield func(api.EventPage, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.saving, cancel)()
		for page, err := range api.ReplayPages(ctx, c.store, c.request) {
			if err != nil && c.saving.Err() != nil {
				err = context.Cause(c.saving)
			}
			page.Events = slices.DeleteFunc(page.Events, isCursorEvent)
			if !yield(page, err) {
				return
			}
		}
	}
}

func isCursorEvent(event api.Event) bool {
	_, name := api.SplitStream(event.Stream)
	return event.Type == cursorEventType && strings.HasPrefix(name, api.ConsumerStreamPrefix)
}

// Acknowledge records that event, and every event before it, has been processed. It does not block.
func (c *Consumer) Acknowledge(event api.Event) {
	c.acknowledged.Store(&processedEvent{Cursor: event.Cursor, EventTime: event.Time})
	c.changed.Broadcast()
}

// Close saves the cursor of the last acknowledged event.
func (c *Consumer) Close() error {
	c.stopSaving(nil)
	<-c.saverStopped
	for c.hasUnsavedCursor() {
		if err := c.saveCursor(context.WithoutCancel(c.saving)); err != nil {
			return err
		}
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
	for c.changed.WaitUntil(c.saving, c.hasUnsavedCursor) == nil {
		if err := c.saveCursor(c.saving); err != nil && !api.IsTransient(err) && api.CodeOf(err) != api.CodeOutcomeUnknown {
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
		c.pending = &pendingSave{eventID: uuid.NewString(), value: c.saved}
		c.pending.value.processedEvent = *c.acknowledged.Load()
	}
	err := c.appendSave(ctx, *c.pending)
	for api.CodeOf(err) == api.CodeWrongExpectedVersion {
		if err = c.skipLateSave(ctx); err == nil {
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
	results, err := c.store.Append(ctx, api.StreamAppend{
		Stream: c.stream, ExpectedVersion: c.version,
		Events: []api.NewEvent{{ID: save.eventID, Type: cursorEventType, Data: data}},
	})
	if err == nil {
		c.version = results[0].LastVersion
	}
	return err
}

// skipLateSave advances the expected version past a save that may be a killed predecessor's,
// provided that this consumer delivers every event that follows its cursor.
func (c *Consumer) skipLateSave(ctx context.Context) error {
	if c.version == c.loadedVersion {
		late, version, err := c.readLastSave(ctx)
		if err != nil {
			return err
		}
		if version == c.version+1 && late.hasSameSelection(c.saved) && late.Cursor >= c.saved.Cursor && !late.Since.Before(c.saved.Since) {
			c.version = version
			return nil
		}
	}
	return api.Errorf(api.CodeFailedPrecondition, "another process has saved a cursor in %q; a consumer name serves one process at a time", c.stream)
}
