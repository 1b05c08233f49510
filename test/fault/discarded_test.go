package fault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/log/wal/waltest"
	"github.com/kolvana/realmlog/test/harness"
)

type discardedSet struct {
	Set, Kind string
	Appends   int
}

func runDiscarded(local *harness.Fleet, nodeName string, arguments ...string) harness.CommandResult {
	return local.RunCommand(fleet.HQ, append([]string{"discarded", "--data-dir", local.Node(nodeName).DataDirectory}, arguments...)...)
}

func listDiscardedSets(t *testing.T, local *harness.Fleet, nodeName string) []discardedSet {
	result := runDiscarded(local, nodeName, "list", "--json")
	var listing struct{ Sets []discardedSet }
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &listing), result.Stderr)
	return listing.Sets
}

func requireOneSet(t *testing.T, local *harness.Fleet, nodeName, kind string) string {
	t.Helper()
	sets := listDiscardedSets(t, local, nodeName)
	require.Len(t, sets, 1)
	require.Equal(t, kind, sets[0].Kind)
	return sets[0].Set
}

func waitForDiscardedCount(local *harness.Fleet, nodeName string, expected uint64) {
	local.WaitForStatus(nodeName, func(status api.Status) bool { return status.Ready && status.DiscardedAppends == expected })
}

// loseAcknowledgedOrder exceeds the fault bound: the order "other" replaces "acknowledged" while the holders are down.
func loseAcknowledgedOrder(t *testing.T) bareMajority {
	m := commitOnBareMajority(t)
	require.NoError(t, harness.RollBackWithoutTrace(m.dataDirectory, m.oldCopy))
	m.Restart(m.victimAndLagging...)
	requireOrder(t, m.NewClient(fleet.HQ), "other", 0)
	return m
}

func TestAcknowledgedAppendThatTheRealmLostIsKeptAndCanBeRepeated(t *testing.T) {
	// After 100 MiB, the leader sends a snapshot in place of the conflicting entries.
	for _, fillerMebibytes := range []int{0, 100} {
		t.Run(fmt.Sprintf("filler_mebibytes=%d", fillerMebibytes), func(t *testing.T) {
			m := loseAcknowledgedOrder(t)
			store, holder := m.NewClient(fleet.HQ), m.holders[0]
			for range fillerMebibytes {
				filler := api.NewEvent{ID: uuid.NewString(), Type: "Filler", Data: make([]byte, api.MaxEventBytes), Binary: true}
				harness.WaitUntil(t, func(ctx context.Context) error {
					_, err := store.Append(ctx, api.StreamAppend{Stream: "hq/filler", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{filler}})
					return err
				})
			}
			m.Restart(m.holders...)
			requireOrderIDs(t, m.Fleet, m.holders, "first", "other")
			waitForDiscardedCount(m.Fleet, holder, 1)
			m.Restart(holder)
			waitForDiscardedCount(m.Fleet, holder, 1)
			require.Contains(t, m.RunCommand(fleet.HQ, "status").Stdout, "realmlog discarded list")
			require.Contains(t, fetchMetricsText(t, m.Node(holder)), "\nrealmlog_discarded_appends 1\n")

			set := requireOneSet(t, m.Fleet, holder, "committed")
			require.Contains(t, runDiscarded(m.Fleet, holder, "read", set).Stdout, "acknowledged payload")
			refused := runDiscarded(m.Fleet, holder, "append", set)
			require.Equal(t, "0 appended, 0 already stored, 1 refused\n", refused.Stdout)
			require.Equal(t, 1, refused.ExitCode)
			require.Equal(t, harness.CommandResult{Stdout: "1 appended, 0 already stored, 0 refused\n"}, runDiscarded(m.Fleet, holder, "append", set, "--any-version"))
			requireOrderIDs(t, m.Fleet, m.ListNodeNames(fleet.HQ), "first", "other", "acknowledged")
			for _, name := range m.ListNodeNames(fleet.HQ) {
				waitForDiscardedCount(m.Fleet, name, 0)
			}
		})
	}
}

func fetchMetricsText(t *testing.T, node *fleet.Node) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.HTTPAddress+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(text)
}

func TestOverwrittenEntryWithoutAKnownCommitIsKeptWithoutAnAlarm(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, ProxyPeers: true})
	leader := local.WaitForLeader(fleet.HQ)
	store, followers := local.NewNodeClient(leader.Name), local.ListFollowers(fleet.HQ)
	requireOrder(t, store, "first", api.NoStream)
	// Heartbeats pass, so the leader accepts the large order but cannot replicate it.
	require.NoError(t, local.Realm(fleet.HQ).SetPeerLinks(leader.Name, linkproxy.Settings{MTUBytes: 4000}))
	large := newOrderAppend("unanswered", 0)
	large.Events[0].Metadata = bytes.Repeat([]byte("1"), 16_000)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _, _ = store.Append(ctx, large) }()
	harness.WaitUntil(t, func(context.Context) error {
		record, err := waltest.FindLastRecord(new(vfs.OS), filepath.Join(leader.DataDirectory, harness.WALDirectory))
		if !bytes.Contains(record.File, []byte("unanswered payload")) {
			return errors.Join(err, errors.New("the leader has not written the order"))
		}
		return nil
	})
	cancel()
	names := local.ListNodeNames(fleet.HQ)
	local.Kill(names...)
	require.NoError(t, local.Realm(fleet.HQ).SetPeerLinks(leader.Name, linkproxy.Settings{}))
	local.Restart(followers[0].Name, followers[1].Name)
	requireOrder(t, local.NewClient(fleet.HQ), "other", 0)

	local.Restart(leader.Name)
	requireOrderIDs(t, local, names, "first", "other")
	set := requireOneSet(t, local, leader.Name, "uncommitted")
	require.Contains(t, runDiscarded(local, leader.Name, "read", set).Stdout, "unanswered payload")
	local.Restart(leader.Name)
	waitForDiscardedCount(local, leader.Name, 0)
}

func TestSoleNodeReportsADamagedLastRecordAndResumes(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	node := local.Nodes()[0]
	requireOrder(t, local.NewClient(fleet.HQ), "acknowledged", api.NoStream)
	local.Kill(node.Name)
	require.NoError(t, changeAcknowledgedRecord(func(suffix []byte) { clear(suffix) })(node.DataDirectory, ""))
	local.Restart(node.Name)
	waitForDiscardedCount(local, node.Name, 1)
	set := requireOneSet(t, local, node.Name, "unreadable")
	require.Contains(t, runDiscarded(local, node.Name, "delete", set).Stderr, "pass --yes")
	require.Contains(t, runDiscarded(local, node.Name, "delete", "../raft", "--yes").Stderr, "has no set")
	require.Zero(t, runDiscarded(local, node.Name, "delete", set, "--yes").ExitCode)
	waitForDiscardedCount(local, node.Name, 0)
}
