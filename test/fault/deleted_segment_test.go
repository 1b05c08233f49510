package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestNodeEndsOnceItsSegmentsAreDeletedAndRecoversFromItsPeers(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	store, victim := local.NewClient(fleet.HQ), local.ListFollowers(fleet.HQ)[0]
	requireOrder(t, store, "first", api.NoStream)
	filler := api.StreamAppend{Stream: "hq/filler", ExpectedVersion: api.AnyVersion}
	for index := range 2000 {
		filler.Events = append(filler.Events, api.NewEvent{ID: fmt.Sprint(index), Type: "Filler"})
	}
	_, err := store.Append(t.Context(), filler)
	require.NoError(t, err)
	var paths []string
	harness.WaitUntil(t, func(context.Context) (err error) {
		paths, err = filepath.Glob(filepath.Join(victim.DataDirectory, "store", "own", "*.seg"))
		if len(paths) == 0 {
			return errors.Join(err, errors.New("the node has written no segment"))
		}
		return nil
	})
	// A verification also checks the files, so the node has seen the segment afterwards.
	require.NoError(t, harness.WaitUntilIntact(t.Context(), victim))
	require.NoError(t, os.Remove(paths[0]))
	harness.WaitUntil(t, func(context.Context) error {
		if victim.CheckCrash() == nil {
			return fmt.Errorf("node %s is still running", victim.Name)
		}
		return nil
	})
	require.Contains(t, victim.ReadLogExcerpt(10), vfs.ErrReplaced.Error())
	local.Restart(victim.Name)
	harness.WaitUntil(t, func(ctx context.Context) error { return harness.WaitUntilIntact(ctx, victim) })
	requireOrderIDs(t, local, []string{victim.Name}, "first")
}
