package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// An event that was exported late has its original position, but is stored at a later one.
func TestTrackerPassesTheLateEventsOfProcessedPages(t *testing.T) {
	id, tracker := DeriveID("hq"), Tracker{}
	addPage := func(storedEnd api.Position, cursors ...api.Cursor) {
		page := api.EventPage{Token: (&Token{Points: []Point{{Realm: "hq", History: id, Position: storedEnd, Holder: DeriveID("site")}}}).Encode()}
		for _, cursor := range cursors {
			page.Events = append(page.Events, api.Event{Stream: "hq/late", History: id, Position: api.Position(cursor), Cursor: cursor})
		}
		tracker.AddPage(&page)
	}
	findPosition := func(cursor api.Cursor) api.Position {
		token, err := DecodeToken(tracker.EncodeThrough(cursor, id, api.Position(cursor)))
		require.NoError(t, err)
		return token.FindPoint("hq").Position
	}
	addPage(102, 1, 2)
	addPage(104, 3, 4)
	require.Less(t, findPosition(1), api.Position(102))
	require.EqualValues(t, 102, findPosition(3))
	require.EqualValues(t, 104, findPosition(4))
}
