package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueDeletedOutputIsKeptAgainOnceARunHasReadIt(t *testing.T) {
	const output = "site/build/output/site.nonce-1"
	node := openSmallFiles(t, nil, nil)
	require.Empty(t, tryAppend(node, output, "chunk", false))
	require.Empty(t, tryAppend(node, "site/build/run/site.nonce-1", "end", true))
	deleteEverything(t, node)
	require.Empty(t, tryAppend(node, "site/build/consumer/site.nonce-1", "earlier", false))
	node.AppendEvents("event", 2000)
	floor := node.View().Position()
	require.Empty(t, tryAppend(node, "site/build/consumer/site.nonce-1", "recent", false))
	require.NoError(t, node.RaiseFloor(floor))
	page, _ := node.View().ReadStream(api.ReadStreamRequest{Stream: output})
	knownissue.ExpectFailure(t, len(page.Events) == 1, "a checkpoint keeps only what the previous one or the deleted files have")
}
