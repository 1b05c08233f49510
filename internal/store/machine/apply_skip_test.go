package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestSkippingAppendWithADeletedEventIsRefusedAndStoresNothing(t *testing.T) {
	node := openSmallFiles(t, nil, nil)
	require.Empty(t, tryAppend(node, "site/a", "old", false))
	page, err := node.View().ReadStream(api.ReadStreamRequest{Stream: "site/a"})
	require.NoError(t, err)
	events := []api.NewEvent{page.Events[0].NewEvent, {ID: "new", Type: "Reading"}}
	command := machine.EncodeAppend([]api.StreamAppend{{Stream: "site/a", ExpectedVersion: api.AnyVersion, SkipDuplicates: true, Events: events}})
	deleteEverything(t, node)
	require.Equal(t, api.CodeEventIDExpired, api.CodeOf(node.Commit(command)[0].Err))
	require.Empty(t, tryAppend(node, "site/a", "new", false))
}

func TestRetryOfASkippingAppendReportsTheOriginalVersionOfACheckedStream(t *testing.T) {
	node := machinetest.NewRealm(t, "site", 0)
	node.Commit(machine.EncodeAppend(machinetest.NewAppend("site/checked", "first")))
	appends := append(machinetest.NewAppend("site/a", "skipping"), api.StreamAppend{Stream: "site/checked", ExpectedVersion: 0})
	appends[0].SkipDuplicates = true
	require.NoError(t, node.Commit(machine.EncodeAppend(appends))[0].Err)
	node.Commit(machine.EncodeAppend(machinetest.NewAppend("site/checked", "second")))

	retry := node.Commit(machine.EncodeAppend(appends))[0]
	require.NoError(t, retry.Err)
	require.EqualValues(t, 0, retry.Results[1].LastVersion)
}
