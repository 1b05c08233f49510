package export_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func TestKnownIssueRetentionFreesOldMessagesAndReplacedOutputsOfAFilteredCopy(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	hq.electLeader("hq/prices/", "hq/build/partition/model")
	site := hq.newReceiver(machine.Config{Realm: "site", Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1})}, "first")
	outbox := model.KindOutbox.Stream("hq", "site")
	for _, runID := range []string{"hq.replaced", "hq.later", "hq.current"} {
		hq.buildPartition("hq/model", runID)
		hq.commitAppends(hq.newAppend(outbox))
	}
	hq.appendEvents("hq/prices/", 3000)
	site.catchUp()
	require.NoError(t, site.RaiseFloors(map[string]api.Position{"hq.0": hq.View().Position() - 1}))
	require.NoError(t, site.DeleteFiles())

	isFreed := func(stream string, version api.Version) bool {
		_, err := site.View().ReadStream(api.ReadStreamRequest{Stream: stream, From: new(version), Limit: 1})
		require.NoError(t, model.IgnoreDeleted(err))
		return err != nil
	}
	require.True(t, isFreed("hq/prices/0", 0))
	knownissue.ExpectFailure(t, isFreed(outbox, 1) || isFreed(model.KindOutput.Stream("hq", "hq.replaced"), 0), "the checkpoint of a mirror keeps every message and output")
}
