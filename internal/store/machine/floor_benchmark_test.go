package machine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// BenchmarkFingerprintLookup uses a checkpoint that exceeds the caches.
func BenchmarkFingerprintLookup(b *testing.B) {
	node := machinetest.Open(b, machine.Config{Realm: "site", Resources: indexedlog.NewResources(indexedlog.ResourceOptions{BlockCacheBytes: 1 << 20})})
	for range 1000 {
		node.AppendEvents("event", 10_000)
		clear(node.Entries)
	}
	require.NoError(b, node.RaiseFloor(node.View().Position()))
	for number := 0; b.Loop(); number++ {
		if isDeleted, err := node.OwnLog().Checkpoint().MayHaveID(fmt.Sprint("site/sensor-", number%10), fmt.Sprint("new-", number)); isDeleted || err != nil {
			b.Fatal(isDeleted, err)
		}
	}
}
