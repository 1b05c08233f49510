package export_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// requirePackedCopyIsEqual returns the bytes of a packed transfer, relative to one that is not packed.
func requirePackedCopyIsEqual(t *testing.T, hq *origin) float64 {
	plain, packed := hq.newReceiver(siteConfig, "id"), hq.newReceiver(siteConfig, "id")
	packed.packedShare = transfer.FullShare
	plain.catchUp()
	packed.catchUp()
	require.Equal(t, plain.readBoundary(), packed.readBoundary())
	t.Logf("received %d bytes, and %d packed", plain.receivedBytes, packed.receivedBytes)
	return float64(packed.receivedBytes) / float64(plain.receivedBytes)
}

func TestPackingShrinksAFilteredTransfer(t *testing.T) {
	hq, random := newOrigin(t, machine.Config{}), rand.New(rand.NewPCG(1, 1))
	hq.electLeader("hq/public/")
	appends := make([][]api.StreamAppend, 4000)
	for index := range appends {
		sensorIndex := random.IntN(20)
		appends[index] = hq.newAppend(fmt.Sprint([]string{"hq/public/", "hq/hidden/"}[sensorIndex%2], sensorIndex))
		added := &appends[index][0].Events[0]
		added.Data = workload.NewVariedEvent(random, sensorIndex, hq.now).Data
	}
	hq.commitAppends(appends...)
	require.Less(t, requirePackedCopyIsEqual(t, hq), 0.7)
}

func TestGapAtTheSizeLimitOfABatchIsPacked(t *testing.T) {
	const batchLimitBytes = 256 << 10
	hq := newOrigin(t, machine.Config{})
	hq.electLeader("hq/public")
	// The steps are smaller than the row of a gap, and the third event always ends the batch.
	for slackBytes := 40; slackBytes <= 100; slackBytes += 15 {
		appends := [][]api.StreamAppend{hq.newAppend("hq/public"), hq.newAppend("hq/hidden"), hq.newAppend("hq/public")}
		appends[0][0].Events[0].Data = bytes.Repeat([]byte("1"), batchLimitBytes-slackBytes)
		appends[2][0].Events[0].Data = bytes.Repeat([]byte("2"), batchLimitBytes)
		hq.commitAppends(appends...)
	}
	requirePackedCopyIsEqual(t, hq)
}
