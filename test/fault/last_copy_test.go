package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/log/wal/waltest"
	"github.com/kolvana/realmlog/test/harness"
)

const orderStream = "hq/order"

func newOrderAppend(id string, expectedVersion api.Version) api.StreamAppend {
	data := fmt.Appendf(nil, `["%s payload", "%[1]s payload"]`, id)
	return api.StreamAppend{Stream: orderStream, ExpectedVersion: expectedVersion, Events: []api.NewEvent{{ID: id, Type: "Ordered", Data: data}}}
}

func requireOrder(t *testing.T, store api.Store, id string, expectedVersion api.Version) {
	t.Helper()
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := store.Append(ctx, newOrderAppend(id, expectedVersion))
		return err
	})
}

func requireOrderIDs(t *testing.T, local *harness.Fleet, nodeNames []string, expectedIDs ...string) {
	t.Helper()
	for _, name := range nodeNames {
		var page api.StreamPage
		node := local.NewNodeClient(name)
		harness.WaitUntil(t, func(ctx context.Context) (err error) {
			page, err = node.ReadStream(ctx, api.ReadStreamRequest{Stream: orderStream})
			return err
		})
		var ids []string
		for _, stored := range page.Events {
			ids = append(ids, stored.ID)
		}
		require.Equal(t, expectedIDs, ids, "node %s", name)
	}
}

// bareMajority is a killed realm of five nodes. All have the order "first". Only the holders and the victim have "acknowledged".
type bareMajority struct {
	*harness.Fleet
	holders, victimAndLagging []string
	// oldCopy is the victim's dataDirectory before the order "acknowledged".
	dataDirectory, oldCopy string
}

func commitOnBareMajority(t *testing.T) bareMajority {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 5}})
	// The leader will lag, so that the old copy lacks the term of the last order too.
	leader := local.WaitForLeader(fleet.HQ).Name
	names := append(slices.DeleteFunc(local.ListNodeNames(fleet.HQ), func(name string) bool { return name == leader }), leader)
	victim, store := local.Node(names[2]), local.NewNodeClient(names[0])
	m := bareMajority{Fleet: local, holders: names[:2], victimAndLagging: names[2:], dataDirectory: victim.DataDirectory, oldCopy: t.TempDir() + "/old"}
	requireOrder(t, store, "first", api.NoStream)
	requireOrderIDs(t, local, names, "first")
	require.NoError(t, errors.Join(victim.Pause(), harness.CopyDirectory(m.oldCopy, m.dataDirectory)))
	local.Kill(names[3:]...)
	local.Resume(victim.Name)
	requireOrder(t, store, "acknowledged", 0)
	local.Kill(names...)
	return m
}

// changeAcknowledgedRecord calls change with the WAL file from the payload of the order "acknowledged" on.
func changeAcknowledgedRecord(change func(suffix []byte)) func(dataDirectory, _ string) error {
	return func(dataDirectory, _ string) error {
		record, err := waltest.FindLastRecord(new(vfs.OS), filepath.Join(dataDirectory, harness.WALDirectory))
		if err != nil {
			return err
		}
		change(record.File[bytes.LastIndex(record.File, []byte("acknowledged payload")):])
		return os.WriteFile(record.Path, record.File, 0o600)
	}
}

func TestAcknowledgedAppendSurvivesTwoAbsentNodesAndADamagedThird(t *testing.T) {
	for name, damage := range map[string]func(dataDirectory, oldCopy string) error{
		"flipped bit":          changeAcknowledgedRecord(func(suffix []byte) { suffix[0] ^= 1 }),
		"zeroed end":           changeAcknowledgedRecord(func(suffix []byte) { clear(suffix) }),
		"old files":            harness.OverwriteDirectory,
		"old files with times": harness.OverwriteDirectoryWithTimes,
	} {
		t.Run(name, func(t *testing.T) {
			m := commitOnBareMajority(t)
			require.NoError(t, damage(m.dataDirectory, m.oldCopy))
			m.Restart(m.victimAndLagging...)
			ctx, cancel := context.WithTimeout(t.Context(), absenceDuration)
			defer cancel()
			store := m.NewNodeClient(m.victimAndLagging[1])
			require.Error(t, fleet.Poll(ctx, func() error {
				_, err := store.Append(ctx, newOrderAppend("other", 0))
				return err
			}), "another event has replaced the acknowledged one")

			m.Restart(m.holders[0])
			requireOrderIDs(t, m.Fleet, m.victimAndLagging, "first", "acknowledged")
		})
	}
}

func TestMajorityResumesAfterAChmodOfAllDirectories(t *testing.T) {
	m := commitOnBareMajority(t)
	for _, node := range m.Nodes() {
		paths, err := harness.ListFiles(node.DataDirectory)
		for _, path := range paths {
			err = errors.Join(err, os.Chmod(filepath.Join(node.DataDirectory, path), 0o640))
		}
		require.NoError(t, err)
	}
	majority := []string{m.holders[0], m.victimAndLagging[1], m.victimAndLagging[2]}
	m.Restart(majority...)
	requireOrderIDs(t, m.Fleet, majority, "first", "acknowledged")
}

func TestNothingIsAcknowledgedOnceTheDataDirectoriesAreGone(t *testing.T) {
	for name, damage := range map[string]func(dataDirectory string) error{
		"deleted":       os.RemoveAll,
		"store deleted": func(directory string) error { return os.RemoveAll(directory + "/store") },
		"WAL deleted":   func(directory string) error { return os.RemoveAll(directory + "/" + harness.WALDirectory) },
		"replaced": func(directory string) error {
			return errors.Join(harness.CopyDirectory(directory+".copy", directory), replaceDirectory(directory, directory+".copy"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
			names := local.ListNodeNames(fleet.HQ)
			store, err := local.Credentials().NewClient(client.Config{Endpoints: local.Realm(fleet.HQ).Endpoints(), RetryTimeout: -1})
			require.NoError(t, err)
			defer store.Close()
			requireOrder(t, store, "first", api.NoStream)
			local.Pause(names...)
			for _, node := range local.Nodes() {
				require.NoError(t, damage(node.DataDirectory))
			}
			local.Resume(names...)

			if report, err := store.Verify(t.Context()); err == nil {
				require.Contains(t, fmt.Sprint(report.Problems), vfs.ErrReplaced.Error())
			}
			_, err = store.Append(t.Context(), newOrderAppend("second", 0))
			require.Error(t, err)
			for _, node := range local.Nodes() {
				harness.WaitUntil(t, func(context.Context) error {
					if node.CheckCrash() == nil {
						return fmt.Errorf("node %s is still running", node.Name)
					}
					return nil
				})
				require.Contains(t, node.ReadLogExcerpt(10), vfs.ErrReplaced.Error())
			}
		})
	}
}
