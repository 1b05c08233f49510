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
	"github.com/kolvana/realmlog/internal/log/history"
)

// cursorSaveInterval bounds the rate of a consumer's cursor events.
const cursorSaveInterval = time.Second

// processedEvent identifies an acknowledged event.
type processedEvent struct {
	Cursor    api.Cursor `json:"cursor"`
	EventTime time.Time  `json:"event_time"`
	history   api.HistoryID
	position  api.Position
}

// savedCursor is the data of a cursor event. A cursor has a meaning only with its selection.
// Without progress, the event records only Since, and in Token how far the consumer has scanned.
type savedCursor struct {
	processedEvent
	Token        api.Token `json:"token,omitempty"`
	Realm        string    `json:"realm,omitempty"`
	StreamPrefix string    `json:"stream_prefix,omitempty"`
	Origins      []string  `json:"origins,omitempty"`
	Types        []string  `json:"types,omitempty"`
	// Since is the earliest of the runs without progress. A later one, as from a relative time, would skip the events in between.
	Since time.Time `json:"since,omitzero"`
	// ScanStart is the After and the Token of the run that has saved Token without progress. A run with another start ignores that token.
	ScanStart string `json:"scan_start,omitempty"`
}

// hasProgress reports whether the application has acknowledged an event, or has stated its progress.
func (s *savedCursor) hasProgress() bool { return s.Cursor > 0 || s.Token != "" && s.ScanStart == "" }

func (s *savedCursor) hasSameSelection(other *savedCursor) bool {
	return s.Realm == other.Realm && s.StreamPrefix == other.StreamPrefix && slices.Equal(s.Origins, other.Origins) && slices.Equal(s.Types, other.Types)
}

// Consumer is a replay that resumes where it stopped. Its cursor is saved in the
// stream REALM/consumer/NAME of the connected realm, at most once a second and
// at Close, so after a crash the last events are delivered again.
//
// Cursor events, of any consumer or group, are not delivered. Otherwise each save would cause another one.
//
// The log orders the processes of one name. Each starts with a claim, which saves the loaded cursor again, and every save is
// conditional on the version of the previous one. So no save of an earlier process commits after a claim, and the attempt ends that process.
type Consumer struct {
	store   api.Store
	stream  string
	request api.ReadEventsRequest
	// scanStart describes the start that the caller has given.
	scanStart string

	isReading    atomic.Bool
	tracker      tokenTracker
	acknowledged atomic.Pointer[processedEvent]
	scanned      atomic.Pointer[scanProgress]
	changed      notify.Broadcaster
	// saving is canceled by Close, or with the error that ends the saves.
	saving       context.Context
	stopSaving   context.CancelCauseFunc
	saverStopped chan struct{}

	// These belong to the goroutine that saves.
	saved savedCursor
	// savedEvent is the last event whose acknowledgement in this run has been saved.
	savedEvent processedEvent
	// version is the one that the next save expects, and history the one in which that is valid.
	version api.Version
	history api.HistoryID
	// pending is the save whose outcome is not known yet.
	pending *pendingSave
}

type pendingSave struct {
	eventID      string
	value        savedCursor
	acknowledged processedEvent
}

// OpenConsumer loads the cursor of the consumer name, and claims that name. A consumer without a cursor starts at request.After
// and at the earliest nonzero Filter.Since of its selection, which it saves. One with a cursor ignores both. It requires
// the same Realm, Origins, StreamPrefix and Types as before, and that no event that it has processed is lost.
//
// A restore of the connected realm also restores the cursor. The consumer then gets api.CodeFailedPrecondition, until it
// is opened once with ResumeConsumer, or with the new history as request.History. So does one without a save.
// The same holds after a promotion, unless that was lossless or the consumer has run throughout.
func OpenConsumer(ctx context.Context, store api.Store, name string, request api.ReadEventsRequest) (*Consumer, error) {
	return ResumeConsumer(ctx, store, name, request, api.Progress{})
}

// ResumeConsumer is OpenConsumer with the application's own progress, which replaces the saved cursor if it is stated.
// Its Processed is the Token of the last processed page. With HasNoResults the consumer starts as a new one.
func ResumeConsumer(ctx context.Context, store api.Store, name string, request api.ReadEventsRequest, progress api.Progress) (*Consumer, error) {
	if name == "" || request.Backward {
		return nil, api.Errorf(api.CodeInvalidArgument, "a consumer needs a name and reads forward")
	}
	if request.Realm == "" && !request.Filter.Until.IsZero() {
		return nil, api.Errorf(api.CodeInvalidArgument, "consumer %q needs a realm to use until: commit times do not follow the merged order, so its cursor would skip later events permanently", name)
	}
	if err := progress.Validate(); err != nil {
		return nil, err
	}
	status, err := api.ReadStatus(ctx, store, api.StatusRequest{Brief: true})
	if err != nil {
		return nil, err
	}
	request.Filter.Strict = true
	c := &Consumer{
		store: store, stream: status.Realm + "/" + api.ConsumerStreamPrefix + name,
		scanStart: fmt.Sprint(request.After, " ", request.Token), saverStopped: make(chan struct{}),
	}
	// A save of a predecessor can commit between the load and the claim.
	for err = c.claimName(ctx, request, progress); api.CodeOf(err) == api.CodeWrongExpectedVersion; {
		err = c.claimName(ctx, request, progress)
	}
	if err != nil {
		return nil, err
	}
	c.acknowledged.Store(&processedEvent{})
	c.scanned.Store(&scanProgress{})
	c.saving, c.stopSaving = context.WithCancelCause(context.WithoutCancel(ctx))
	go c.saveContinuously()
	return c, nil
}

// ReadPages is api.ReplayPages from the cursor that OpenConsumer loaded. It may be called once. A page can be empty. It also
// ends if the cursor can no longer be saved, and before the first event at or after Filter.Until.
func (c *Consumer) ReadPages(ctx context.Context) iter.Seq2[api.EventPage, error] {
	return func(yield func(api.EventPage, error) bool) {
		if c.isReading.Swap(true) {
			yield(api.EventPage{}, api.Errorf(api.CodeInvalidArgument, "the consumer in %q has already called ReadPages; close it and open it again", c.stream))
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.saving, cancel)()
		// In a filtered copy, a newly exported event can follow later ones. The node would skip those, and so would the cursor.
		request, until := c.request, c.request.Filter.Until
		request.Filter.Until = time.Time{}
		start := c.tracker.Token.Encode()
		for page, err := range c.replayWithoutProgress(ctx, request) {
			if err != nil {
				if c.saving.Err() != nil {
					err = context.Cause(c.saving)
				}
				yield(api.EventPage{}, err)
				return
			}
			c.tracker.addPage(&page)
			c.recordScan(&page)
			if end := slices.IndexFunc(page.Events, func(event api.Event) bool { return !until.IsZero() && !event.Time.Before(until) }); end >= 0 {
				if end > 0 {
					page = history.TruncatePage(page, start, end)
					page.Cursor, page.History, page.End = page.Events[end-1].Cursor, page.Events[end-1].History, true
					yield(page, nil)
				}
				return
			}
			start = page.Token
			if !yield(page, nil) {
				return
			}
		}
	}
}

// Acknowledge records that event, and every event before it, has been processed. Calls must be in the order of delivery. It does not block.
func (c *Consumer) Acknowledge(event api.Event) {
	c.acknowledged.Store(&processedEvent{Cursor: event.Cursor, EventTime: event.Time, history: event.History, position: event.Position})
	c.changed.Broadcast()
}

// Processed returns, after Close, the api.Progress.Processed of the last acknowledged event, or of the start. It is empty if that is unknown.
func (c *Consumer) Processed() api.Token {
	if acknowledged := c.acknowledged.Load(); c.hasUnsavedCursor() {
		return c.tracker.encodeThrough(acknowledged)
	}
	return c.saved.Token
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
	if c.findUnsavedScan() != "" {
		_ = c.saveCursor(context.WithoutCancel(c.saving)) // Without it, the next run only scans further back.
	}
	return nil
}

func (c *Consumer) hasUnsavedCursor() bool { return *c.acknowledged.Load() != c.savedEvent }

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
func (c *Consumer) saveCursor(ctx context.Context) (err error) {
	if c.pending == nil {
		if c.pending, err = c.buildSave(); err != nil {
			return err
		}
	}
	isFollowed, err := c.followPromotion(ctx, c.appendSave(ctx, c.pending.eventID, &c.pending.value))
	if isFollowed {
		err = c.appendSave(ctx, c.pending.eventID, &c.pending.value)
	}
	if api.CodeOf(err) == api.CodeWrongExpectedVersion {
		return api.Errorf(api.CodeFailedPrecondition, "another process has saved a cursor in %q; a consumer name serves one process at a time", c.stream)
	}
	if err == nil {
		c.saved = c.pending.value
		c.savedEvent = c.pending.acknowledged
		c.pending = nil
	}
	return err
}

func (c *Consumer) appendSave(ctx context.Context, eventID string, value *savedCursor) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	results, err := c.store.Append(ctx, api.StreamAppend{
		Stream: c.stream, ExpectedVersion: c.version, ExpectedHistory: c.history,
		Events: []api.NewEvent{{ID: eventID, Type: consumergroup.CursorEventType, Data: data}},
	})
	if err == nil {
		c.version, c.history = results[0].LastVersion, results[0].History
	}
	return err
}
