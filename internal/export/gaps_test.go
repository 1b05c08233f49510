package export

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// The mirror of a relay can have a gap and no checkpoint, which then is no evidence that the gap lacks selected events.
func TestGapBeyondTheCheckpointIsNotPassed(t *testing.T) {
	events, err := indexedlog.Open(vfs.NewMemory(), "/log", indexedlog.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, events.Close()) })
	current := &selection{log: NewLog("hq", events), scope: scope{Prefixes: []string{"hq/prices/"}}, subscriber: "site/id"}
	gap := eventlog.Range{First: 513, Last: 1024}

	_, err = current.loadKeptPrefix("hq/prices/", gap, current.selects)
	require.Equal(t, api.CodeEventsLost, api.CodeOf(err))
	_, err = current.loadKeptEvents("hq/prices/old", gap, current.selects)
	require.Equal(t, api.CodeEventsLost, api.CodeOf(err))
}
