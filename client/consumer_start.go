package client

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/log/history"
)

// lastSave is the last event of a consumer's stream.
type lastSave struct {
	savedCursor
	// writtenIn is the history of the event, or 0 if there is none.
	writtenIn api.HistoryID
}

// claimName decides where the replay of request starts, checks that start, and only then saves it, so that a refused process stops no other.
func (c *Consumer) claimName(ctx context.Context, request api.ReadEventsRequest, progress api.Progress) error {
	last, err := c.readLastSave(ctx)
	if err != nil {
		return err
	}
	c.request = request
	c.saved = savedCursor{
		Realm: request.Realm, StreamPrefix: request.Filter.StreamPrefix, Since: request.Filter.Since,
		Types: slices.Sorted(slices.Values(request.Filter.Types)), Origins: slices.Sorted(slices.Values(request.Filter.Origins)),
	}
	if !progress.IsStated() {
		err = c.checkRestore(ctx, &last)
	}
	if err == nil && !progress.HasNoResults {
		err = c.selectStart(ctx, &last.savedCursor, progress.Processed)
	}
	if err != nil {
		return err
	}
	c.request.Filter.Since = c.saved.Since
	if err := c.loadStartToken(ctx); err != nil {
		return err
	}
	return c.appendSave(ctx, api.NewID(), &c.saved)
}

// readLastSave also sets the version and the history that the claim expects.
func (c *Consumer) readLastSave(ctx context.Context) (last lastSave, _ error) {
	page, err := c.store.ReadStream(ctx, api.ReadStreamRequest{Stream: c.stream, Backward: true, Limit: 1})
	c.version, c.history = page.LastVersion, page.History
	if api.CodeOf(err) == api.CodeNotFound {
		c.version = api.NoStream
		return last, nil
	}
	if err != nil {
		return last, err
	}
	event := page.Events[0]
	last.writtenIn = event.History
	if event.Type != consumergroup.CursorEventType || json.Unmarshal(event.Data, &last.savedCursor) != nil {
		return last, api.Errorf(api.CodeFailedPrecondition, "version %d of stream %q is not a valid %s event", event.Version, c.stream, consumergroup.CursorEventType)
	}
	return last, nil
}

// checkRestore refuses to continue from saves that a restore of the connected realm may have changed, unless the caller has passed the new history.
// Another init leaves no trace in the realm, so it shows only if the caller passes an earlier history.
func (c *Consumer) checkRestore(ctx context.Context, last *lastSave) error {
	realm, _ := api.SplitStream(c.stream)
	confirmed, latest := c.request.History, c.history
	cause := fmt.Sprintf("realm %q has another history since the last save in %q", realm, c.stream)
	repair := "discard its output"
	if last.writtenIn == 0 {
		var isRestored bool
		var err error
		latest, isRestored, err = consumergroup.ReadOwnHistory(ctx, c.store, c.stream)
		// With After, History may be that of a mirror. The read of the start checks both.
		if err != nil || confirmed == api.CurrentHistory || !isRestored && (confirmed == 0 || c.request.After > 0) {
			return err
		}
		cause = fmt.Sprintf("realm %q was restored or founded again and has no save in %q", realm, c.stream)
	}
	if last.writtenIn == latest || confirmed == latest {
		return nil
	}
	ancestors, err := readAncestors(ctx, c.store)
	if err != nil || ancestors.IsWhole(last.writtenIn) || ancestors.AreAllWhole() && (confirmed == 0 || ancestors.IsWhole(confirmed)) {
		return err
	}
	if last.Cursor > 0 {
		repair = fmt.Sprintf("check that its output has every event up to cursor %d, committed at %s, discard the rest", last.Cursor, last.EventTime.Format(time.RFC3339Nano))
	}
	return consumergroup.NewUnknownProgressError(realm, cause, fmt.Sprintf("%s, and run it once with history %s (--history)", repair, latest))
}

// selectStart moves the start of c.request and c.saved to processed or, if that is empty, to the save stored.
func (c *Consumer) selectStart(ctx context.Context, stored *savedCursor, processed api.Token) error {
	isSameSelection := stored.hasSameSelection(&c.saved)
	isEarlier := !c.saved.Since.IsZero() && (stored.Since.IsZero() || c.saved.Since.Before(stored.Since))
	switch {
	case stored.hasProgress() && !isSameSelection:
		return api.Errorf(api.CodeFailedPrecondition, "the cursor in %q is for realm %q, origins %q, stream prefix %q and types %q; select the same events or use another consumer name",
			c.stream, stored.Realm, stored.Origins, stored.StreamPrefix, stored.Types)
	case stored.hasProgress():
		c.saved = *stored
	case isSameSelection && !isEarlier:
		// A run can end before it has acknowledged an event. Until one has, another selection or an earlier Since replaces the stored one.
		c.saved.Since = stored.Since
		c.saved.Token, c.saved.ScanStart = stored.Token, stored.ScanStart
	}
	if processed != "" {
		token, _ := history.DecodeToken(processed) // loadStartToken reports the error.
		c.saved.processedEvent = processedEvent{Cursor: token.Cursor}
		c.saved.Token, c.saved.ScanStart = processed, ""
	}
	if c.saved.Token != "" && (c.saved.hasProgress() || c.saved.ScanStart == c.scanStart) {
		c.request.After, c.request.History, c.request.Token = 0, 0, c.saved.Token
	} else if c.saved.Cursor > 0 {
		c.request.After, c.request.History, c.request.Token = c.saved.Cursor, 0, ""
		return c.verifyBareCursor(ctx)
	}
	return nil
}

// loadStartToken checks the start of the replay, and gives its points to the tracker.
func (c *Consumer) loadStartToken(ctx context.Context) error {
	c.tracker.Token = history.Token{Realm: c.request.Realm}
	if c.request.After == 0 && c.request.Token == "" {
		return nil
	}
	// No event is older than 1970, so the points of this page are those of the start.
	request := c.request
	request.Wait, request.MinPosition, request.Filter.Until = false, 0, time.Unix(-1, 0)
	page, err := c.store.ReadEvents(ctx, request)
	if api.CodeOf(err) == api.CodeFailedPrecondition {
		if refusal := consumergroup.CheckProcessed(ctx, c.store, request.Filter, request.Token); api.CodeOf(refusal) == api.CodeFailedPrecondition {
			return refusal // It has the token that continues before the loss.
		}
	}
	if err == nil {
		c.tracker.Token, err = history.DecodeToken(page.Token)
	}
	return err
}

// verifyBareCursor checks a save without a token, as from format version 1, by the commit time of its event.
func (c *Consumer) verifyBareCursor(ctx context.Context) error {
	request := api.ReadEventsRequest{Realm: c.saved.Realm, After: c.saved.Cursor - 1, History: api.CurrentHistory, Limit: 1}
	page, err := c.store.ReadEvents(ctx, request)
	if err != nil && api.CodeOf(err) != api.CodeFailedPrecondition {
		return err
	}
	if len(page.Events) == 0 || !page.Events[0].Time.Equal(c.saved.EventTime) {
		return api.Errorf(api.CodeFailedPrecondition, "cursor %d in %q belongs to another history, which a restore or `realmlog fork resolve` has replaced; "+
			"start a consumer with another name before the point of the fork", c.saved.Cursor, c.stream)
	}
	if c.saved.Realm != "" && page.Events[0].Position == api.Position(c.saved.Cursor) {
		// A restored site refuses the bare position, which may be of another filtered copy.
		c.request.After, c.request.Token = page.Cursor, page.Token
	} else if c.saved.Realm != "" {
		c.request.History = page.Events[0].History
	}
	return nil
}
