package client

import (
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// A consumer whose filter rarely matches also saves how far it has scanned, because retention may delete the
// events that it has skipped. Such a save keeps the cursor of the last processed event, and advances only the token.
const (
	// minUnsavedSkips keeps the saves of idle consumers from causing each other.
	minUnsavedSkips  = 16
	scanSaveInterval = time.Minute
)

// scanProgress is the end of the last page.
type scanProgress struct {
	cursor api.Cursor
	token  api.Token
	// delivered is the cursor of the last event that any page had.
	delivered api.Cursor
}

func (c *Consumer) recordScan(page *api.EventPage) {
	scanned := scanProgress{cursor: page.Cursor, token: page.Token, delivered: c.scanned.Load().delivered}
	if len(page.Events) > 0 {
		scanned.delivered = page.Events[len(page.Events)-1].Cursor
	}
	c.scanned.Store(&scanned)
	c.changed.Broadcast()
}

// findUnsavedScan returns the token of the last page if it is worth a save and covers no event whose acknowledgement is unsaved. Otherwise it returns "".
func (c *Consumer) findUnsavedScan() api.Token {
	scanned := c.scanned.Load()
	if scanned.delivered != c.savedEvent.Cursor || !c.request.Filter.Until.IsZero() {
		return ""
	}
	saved, _ := history.DecodeToken(c.saved.Token) // The start of the replay has checked it.
	if isBare := c.saved.Cursor > 0 && c.saved.Token == ""; !isBare && scanned.cursor < saved.Cursor+minUnsavedSkips {
		return ""
	}
	return scanned.token
}

// buildSave returns the next save, which has the last acknowledged event, or else only a later token. Every such save has a token.
func (c *Consumer) buildSave() (*pendingSave, error) {
	save := &pendingSave{eventID: api.NewID(), value: c.saved, acknowledged: *c.acknowledged.Load()}
	value := &save.value
	if save.acknowledged == c.savedEvent {
		if token := c.findUnsavedScan(); token != "" {
			if !value.hasProgress() {
				value.ScanStart = c.scanStart
			}
			value.Token = token
		}
		return save, nil
	}
	value.processedEvent, value.ScanStart = save.acknowledged, ""
	if value.Token = c.tracker.encodeThrough(&save.acknowledged); value.Token == "" {
		return nil, api.Errorf(api.CodeInvalidArgument, "the consumer in %q has not delivered the acknowledged event with cursor %d, or has saved a later one", c.stream, value.Cursor)
	}
	return save, nil
}

// tokenTracker is a history.Tracker for concurrent use.
type tokenTracker struct {
	mutex sync.Mutex
	history.Tracker
}

func (t *tokenTracker) addPage(page *api.EventPage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.AddPage(page)
}

// encodeThrough returns the token that resumes after processed, or "" if it is unknown.
func (t *tokenTracker) encodeThrough(processed *processedEvent) api.Token {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.EncodeThrough(processed.Cursor, processed.history, processed.position)
}
