package fault

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

func TestSitesGetExactlyTheExportedStreamsUnderFaults(t *testing.T) {
	t.Parallel()
	p := newShortPlan(12, harness.Shape{Sites: 2, Nodes: 3, HQNodes: 3}, classKill, classDisk, classLink)
	p.exportsHalf = true
	requireCoverage(t, p, "remote_append/ok", "remote_read/ok", "remote_read/permission_denied", "remote_replay/ok", "merged_replay/ok")
}

// configureExports makes headquarters export the groups whose number starts with an odd digit.
func configureExports(options *harness.Options, config *traffic.Config) {
	config.Scope = "exports"
	for _, digit := range "13579" {
		options.HQExports = append(options.HQExports, fleet.HQ+"/"+config.Scope+"/"+string(digit))
	}
	config.Exports = map[string][]string{fleet.HQ: options.HQExports}
}

// requireOnlyExportsStored checks every row on the disks of the stopped sites.
func (i *injector) requireOnlyExportsStored(configured []string) {
	for _, site := range i.local.Sites() {
		prefixes := checker.ListExportedPrefixes(fleet.HQ, site.Name, configured)
		for _, node := range site.Nodes {
			placeholderCount := 0
			for _, stored := range i.local.ReadStoredMirrors(node.Name, fleet.HQ) {
				if !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(stored.Stream, prefix) }) {
					require.Equal(i.t, "$hidden", stored.Stream, "node %s", node.Name)
					require.Equal(i.t, api.NewEvent{Type: "$hidden"}, stored.NewEvent, "node %s", node.Name)
					placeholderCount++
				}
			}
			require.Positive(i.t, placeholderCount, "node %s", node.Name)
		}
	}
}
