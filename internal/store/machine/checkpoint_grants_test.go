package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestPlannedReplayOmitsCheckpointPagesWithoutAGrantForTheWholeRealm(t *testing.T) {
	site := openSmallFiles(t, nil, nil)
	require.Empty(t, tryAppend(site, "site/salary", "first", false))
	deleteEverything(t, site)
	stream := "site" + replay.CheckpointPagesSuffix
	pages, err := site.View().ReadStream(api.ReadStreamRequest{Stream: stream})
	require.NoError(t, err)
	page := pages.Events[0]
	fetchGroup := func(prefix string) replay.Group {
		group, err := machinetest.Source{View: site.View(), Grants: replay.Grants{prefix}}.FetchGroup(t.Context(), replay.FetchRequest{
			Log: "site", First: page.Position, Last: page.Position, History: page.History, Encodings: []replay.Encoding{replay.EncodingSelection},
		})
		require.NoError(t, err)
		return group
	}
	empty := fetchGroup("site/other")
	require.Equal(t, empty, fetchGroup("site/$"))
	require.NotEqual(t, empty, fetchGroup("site/"))
}
