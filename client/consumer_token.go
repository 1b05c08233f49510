package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/log/history"
)

// tokenTracker is a history.Tracker for concurrent use.
type tokenTracker struct {
	mutex sync.Mutex
	history.Tracker
	// isIncomplete is true once a node of format version 1, which reports no histories, has answered.
	isIncomplete bool
	// start is the token at which each replay begins.
	start history.Token
	// earlierToken resumes after earlierEvent, which is the last acknowledged event of an earlier replay.
	earlierEvent processedEvent
	earlierToken api.Token
	// longestReplay has the pages of the earlier replay that has delivered the highest cursor, because their acknowledgements may still follow.
	longestReplay history.Tracker
	// lastCursor and longestReplayCursor are those of the last events in Tracker and longestReplay.
	lastCursor, longestReplayCursor api.Cursor
}

// restartReplay removes the pages of the previous replay from Tracker. Its unacknowledged events would otherwise count as predecessors of those of the next one.
func (t *tokenTracker) restartReplay(acknowledged *processedEvent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.earlierEvent, t.earlierToken = *acknowledged, t.findToken(acknowledged)
	if t.lastCursor > t.longestReplayCursor {
		t.longestReplay, t.longestReplayCursor = t.Tracker, t.lastCursor
	}
	t.Tracker, t.lastCursor = history.Tracker{Token: t.start}, 0
	t.Token.Points = slices.Clone(t.start.Points)
}

func (t *tokenTracker) addPage(page *api.EventPage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isIncomplete = t.isIncomplete || page.Token == ""
	if !t.isIncomplete && len(page.Events) > 0 {
		t.AddPage(page)
		t.lastCursor = page.Events[len(page.Events)-1].Cursor
	}
}

// encodeThrough returns the token that resumes after processed, or "" if it is unknown.
func (t *tokenTracker) encodeThrough(processed *processedEvent) api.Token {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findToken(processed)
}

// findToken is encodeThrough for a caller that holds the mutex.
func (t *tokenTracker) findToken(processed *processedEvent) api.Token {
	if *processed == t.earlierEvent && t.earlierToken != "" {
		return t.earlierToken
	}
	if token := t.EncodeThrough(processed.Cursor, processed.history, processed.position); token != "" {
		return token
	}
	return t.longestReplay.EncodeThrough(processed.Cursor, processed.history, processed.position)
}

// checkRestore refuses to continue from a save that precedes a restore of the connected realm, unless
// the caller has passed the new history. The restore may have removed later saves, so the consumer cannot
// know whether it has processed events that this restore, or one of another origin, has lost.
func (c *Consumer) checkRestore(ctx context.Context, last lastSave) error {
	realm, _ := api.SplitStream(c.stream)
	if last.writtenIn == c.history {
		return nil
	}
	if c.request.History == c.history {
		return c.appendSave(ctx, newPendingSave(last.value))
	}
	if err := c.checkLastHistory(ctx, last); err != nil {
		return err
	}
	lost := api.LostRange{Realm: realm}
	for event, err := range api.ReadStreamEvents(ctx, c.store, api.ReadStreamRequest{Stream: realm + "/$realm", Backward: true}) {
		if err == nil && event.Position > last.position {
			lost.First = event.Position
		}
	}
	lost.First = max(lost.First, last.position+1) // The user may have no grant for that stream.
	refusal := api.Errorf(api.CodeFailedPrecondition, "realm %q has another history since the last save in %q, and the consumer may have processed events from position %d on that the restore has lost, "+
		"or lost events of another restored realm; discard what was derived from the events after cursor %d, "+
		"then run it once with history %s (--history) to continue there", realm, c.stream, lost.First, last.value.Cursor, c.history)
	refusal.Lost = &lost
	return refusal
}

// checkLastHistory refuses a consumer whose caller has passed a history that the realm does not know, such as the one between two restores.
// That history can lack events before the save last. With After, the history may be of a mirror.
func (c *Consumer) checkLastHistory(ctx context.Context, last lastSave) error {
	lastRead := c.request.History
	if !history.IsSpecific(lastRead) || lastRead == last.writtenIn || c.request.After > 0 {
		return nil
	}
	first, err := consumergroup.FindFirstLostPosition(ctx, c.store, c.stream, lastRead)
	if err != nil || first > 1 {
		return err
	}
	realm, _ := api.SplitStream(c.stream)
	refusal := api.Errorf(api.CodeFailedPrecondition, "realm %q does not know history %s, so the save in %q may not describe what the consumer has processed; "+
		"discard its output and use another name, or, if both restores used the same backup, discard what was derived from the events after cursor %d and run it once with history %s (--history)",
		realm, lastRead, c.stream, last.value.Cursor, c.history)
	refusal.Lost = &api.LostRange{Realm: realm, First: first}
	return refusal
}

// checkLostSaves is checkRestore for a consumer without a save.
func (c *Consumer) checkLostSaves(ctx context.Context) error {
	isRestored, err := consumergroup.CheckLostSaves(ctx, c.store, c.stream, c.request.History)
	switch {
	case api.CodeOf(err) == api.CodeFailedPrecondition && !isRestored && c.request.After > 0:
		return nil // History belongs to After, which may be of a mirror. The read of the start checks both.
	case err != nil || !isRestored:
		return err
	}
	return c.appendSave(ctx, newPendingSave(c.buildInitialSave()))
}

// loadStartToken checks the start of the replay, and gives its points to the tracker.
func (c *Consumer) loadStartToken(ctx context.Context) error {
	if c.request.After > 0 || c.request.Token != "" {
		// No event is older than 1970, so the points of this page are those of the start.
		request := c.request
		request.Wait, request.MinPosition, request.Filter.Until = false, 0, time.Unix(-1, 0)
		page, err := c.store.ReadEvents(ctx, request)
		if err == nil {
			c.tracker.start, err = history.DecodeToken(page.Token)
		}
		if err != nil {
			return err
		}
		c.tracker.isIncomplete = page.Token == ""
	}
	c.tracker.start.Realm = c.request.Realm
	return nil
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
	if c.saved.Realm != "" && page.Token != "" && page.Events[0].Position == api.Position(c.saved.Cursor) {
		// A restored site refuses the bare position, which may be of another filtered copy.
		c.request.After, c.request.Token = page.Cursor, page.Token
	} else if c.saved.Realm != "" {
		c.request.History = page.Events[0].History
	}
	return nil
}
