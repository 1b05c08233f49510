package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

func TestRestoreAndRecoveryReadRevocationsThatRetentionHasDeleted(t *testing.T) {
	t.Parallel()
	options := harness.Options{Shape: harness.Shape{Nodes: 1, HQNodes: 3}, TLS: true, ArchiveURL: "file://" + t.TempDir(), ConfigureNode: func(config *node.Config) {
		config.Retention.MaxBytes = store.MinRetentionBytes
	}}
	local := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, options)}, url: options.ArchiveURL}
	callBuilds(t, local.NewClient("hq").RevokeCertificates, api.RevokeRequest{Realm: "hq", Name: "former"})
	local.deleteCurrentEvents("hq")
	path := filepath.Join(t.TempDir(), "hq.backup")
	local.requireSuccess("hq", "backup", path)
	requireRevocation := func() {
		local.WaitForReady(local.ListNodeNames("hq")...)
		require.Len(t, callBuilds(t, local.NewClient("hq").ListRevocations, api.PageRequest{}).Revocations, 1)
		local.WaitForStatus(local.WaitForLeader("hq").Name, func(status api.Status) bool { return findStoredLog(status, "hq").ArchivedPosition == status.Position })
	}
	for _, source := range [][]string{{path}, {"--from-archive", local.url}} {
		local.replaceAllDisks("hq")
		local.runRestore("hq", append(source, "--yes")...)
		requireRevocation()
	}
	recovered := exportFleet{local.restoreFleet}
	recovered.wipeMajority([]string{"hq-2", "hq-3"}, []string{"hq-1"})
	local.Restart("hq-2", "hq-3")
	recovered.recoverRealm("hq-1", "--yes")
	requireRevocation()
}
