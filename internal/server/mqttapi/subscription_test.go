package mqttapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestSubscriptionResumesAtTheFirstReadableEvent(t *testing.T) {
	for expected, cause := range map[api.Cursor]*api.Error{
		0:  {Code: api.CodeFailedPrecondition, Lost: &api.LostRange{First: 1}},
		6:  {Code: api.CodeFailedPrecondition, Lost: &api.LostRange{First: 7, Last: 10}},
		20: {Code: api.CodeEventsLost, Gap: &api.Gap{First: 11, Last: 20, ResumeAfter: 20}},
	} {
		cursor, found := new(connection).findResumeCursor(t.Context(), "hq", 10, cause)
		require.True(t, found)
		require.Equal(t, expected, cursor)
	}
}
