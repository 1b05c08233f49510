package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// Applications store these numbers.
func TestCursorsOfARestoreAreTheSameInEveryRelease(t *testing.T) {
	ranges := newCursorRanges(appendStarts(nil, []Incarnation{{ID: "first", Parent: event.Mark{Position: 10}}, {ID: "second", Parent: event.Mark{Position: 20}}}))
	require.Equal(t, []api.Cursor{10, 34205500222046, 54069812769442}, []api.Cursor{ranges.encodeIndex(10), ranges.encodeIndex(11), ranges.encodeIndex(21)})
	require.EqualValues(t, 10, ranges.findRestartCursor(15))
	require.Equal(t, ranges.encodeIndex(20), ranges.findRestartCursor(ranges.encodeIndex(20)+5))
	require.Zero(t, ranges.findRestartCursor(minOffsetStep))
}
