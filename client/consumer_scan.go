package client

import (
	"cmp"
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

func (c *Consumer) findUnsavedScan() api.Token { return c.findScanAfter(c.saved.Cursor) }

// findScanAfter returns the token of the last page if it is worth a save and covers no event after the cursor processed. Otherwise it returns "".
func (c *Consumer) findScanAfter(processed api.Cursor) api.Token {
	scanned := c.scanned.Load()
	if scanned.delivered != 0 && scanned.delivered != processed || !c.request.Filter.Until.IsZero() {
		return ""
	}
	saved, _ := history.DecodeToken(c.saved.Token) // The start of the replay has checked it.
	if isBare := c.hasStoredCursor && c.saved.Token == ""; !isBare && scanned.cursor < saved.Cursor+minUnsavedSkips {
		return ""
	}
	return scanned.token
}

// buildSave returns the next save, which has the last acknowledged event or else a later token.
func (c *Consumer) buildSave() savedCursor {
	save := c.saved
	save.ScanStart, save.ReadPrefixes = "", c.granted.Load().ReadPrefixes
	switch token := c.findUnsavedScan(); {
	case c.hasUnsavedCursor():
		save.processedEvent = *c.acknowledged.Load()
		save.Token = c.tracker.encodeThrough(&save.processedEvent)
		if c.saving.Err() != nil {
			// A successor that is already running tolerates only one late save, so Close includes the scan in it.
			save.Token = cmp.Or(c.findScanAfter(save.Cursor), save.Token)
		}
	case token != "":
		save.Token = token
	}
	if !c.hasStoredCursor && c.acknowledged.Load().Cursor == 0 {
		save.Cursor, save.ScanStart = 0, c.scanStart // The cursor was request.After.
	}
	return save
}
