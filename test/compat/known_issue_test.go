package compat_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/test/harness"
)

func TestKnownIssueDiscoveryNeedsCredentials(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, TLS: true})
	anonymous := connectClient(t, local, "hq", "")
	members, err := anonymous.Gossip(anonymous.ctx)
	if err == nil {
		require.Len(t, members, 1)
	}
	knownissue.ExpectFailure(t, err != nil, "KurrentDB discovery reveals the members' addresses without credentials")
}
