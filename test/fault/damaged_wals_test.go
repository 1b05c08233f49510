package fault

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestRealmResumesWithAnotherDamagedWALRecordOnEveryNode(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	names := local.ListNodeNames(fleet.HQ)
	orderIDs := []string{"first", "second", "third", "fourth"}
	for index, id := range orderIDs {
		requireOrder(t, local.NewClient(fleet.HQ), id, api.AnyVersion)
		// Each order has its own record once it is in every WAL before the next is sent.
		for _, name := range names {
			waitForWALText(t, local.Node(name), id+" payload")
		}
		requireOrderIDs(t, local, names, orderIDs[:index+1]...)
	}
	local.Kill(names...)
	for index, name := range names {
		path, content, offset := findWALText(local.Node(name), orderIDs[index]+" payload")
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	local.Restart(names...)
	requireOrder(t, local.NewClient(fleet.HQ), "later", api.Version(len(orderIDs)-1))
	requireOrderIDs(t, local, names, append(orderIDs, "later")...)
}

// findWALText returns the WAL file of node that contains text. The offset is -1 if there is none.
func findWALText(node *fleet.Node, text string) (path string, content []byte, offset int) {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, harness.WALDirectory, "*.wal"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		if offset := bytes.Index(content, []byte(text)); offset >= 0 {
			return path, content, offset
		}
	}
	return "", nil, -1
}

func waitForWALText(t *testing.T, node *fleet.Node, text string) {
	t.Helper()
	harness.WaitUntil(t, func(context.Context) error {
		if _, _, offset := findWALText(node, text); offset < 0 {
			return fmt.Errorf("the WAL of node %s lacks %q", node.Name, text)
		}
		return nil
	})
}
