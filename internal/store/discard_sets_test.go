package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/store/discarded"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestLaterUncommittedSetsDoNotEvictEarlierOnes(t *testing.T) {
	t.Parallel()
	const setCount = 100
	node := startNodes(t, 1, nil).nodes[0]
	for index := range setCount {
		command := machine.EncodeAppend(machinetest.NewAppend("hq/orders", fmt.Sprint("order-", index)))
		set := discarded.Set(fmt.Sprintf("%s-%03d", discarded.KindUncommitted, index))
		require.NoError(t, node.discarded.WriteSet(set, decodeAppendCommands([][]byte{command})))
	}
	require.NoError(t, node.countDiscarded(map[discarded.Set]int{}))
	sets, err := node.discarded.ListSets()
	require.NoError(t, err)
	require.Len(t, sets, setCount)
}
