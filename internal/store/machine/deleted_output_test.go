package machine_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	buildmodel "github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func TestCopyOfADeletedOutputIsKeptWhileRunsReadIt(t *testing.T) {
	node, data, digest := openSmallFiles(t, nil, nil), make([]byte, 2*buildmodel.OutputChunkBytes+1), buildmodel.NewOutputDigest()
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	_, _ = digest.Write(data)
	input := buildmodel.Input{Instance: api.Instance{Partition: "site/calibration", RunID: "site.nonce-1"}, Output: digest.Describe()}
	require.Empty(t, tryAppend(node, "site/build/output/site.nonce-1", "chunk", false))
	require.Empty(t, tryAppend(node, "site/build/run/site.nonce-1", "end", true))
	require.Empty(t, tryAppend(node, "site/build/run/site.nonce-2", "scheduled", false))
	deleteEverything(t, node)

	readOutput := func() (buildmodel.StoredOutput, error) {
		return buildmodel.Reader(node.View().ReadStream).ReadStoredOutput(input)
	}
	// appendCopy stands in for a worker that has read data through the uplink, and ends after maxAppendCount appends.
	appendCopy := func(data []byte, maxAppendCount int) {
		stored, _ := readOutput()
		stored.Data = data
		_ = stored.AppendCopy("site.nonce-2", func(batch *buildmodel.Batch) error {
			if maxAppendCount--; maxAppendCount < 0 {
				return io.EOF
			}
			err := node.Commit(machine.EncodeAppend(batch.Appends()))[0].Err
			require.NoError(t, err)
			return err
		})
	}
	requireReadable := func(expected bool) {
		stored, err := readOutput()
		require.NoError(t, buildmodel.IgnoreDeleted(err))
		require.Equal(t, expected, err == nil && bytes.Equal(data, stored.Data))
	}
	deleteUpToConsumer := func() {
		end := node.View().Position()
		node.AppendEvents(fmt.Sprint("event-", end), 2000)
		floor := node.View().Position()
		require.Empty(t, tryAppend(node, "site/build/consumer/site.nonce-1", fmt.Sprint("consumer-", end), false))
		require.NoError(t, node.RaiseFloor(floor))
		require.NoError(t, node.DeleteFiles())
		require.Greater(t, node.View().Floor().Position, end)
	}
	for range 2 {
		requireReadable(false)
		appendCopy(make([]byte, len(data)), 4)
		requireReadable(false)
		appendCopy(data, 2)
		requireReadable(false)
		appendCopy(data, 4)
		for range 2 {
			deleteUpToConsumer()
			requireReadable(true)
			require.Less(t, node.View().CheckpointBytes(), uint64(len(data)+buildmodel.OutputChunkBytes/2), "it has one copy")
		}
		deleteEverything(t, node)
	}
}
