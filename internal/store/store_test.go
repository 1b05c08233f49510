package store

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestOneOfManyWritersWinsAndEveryNodeReadsIt(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	for version := range api.Version(20) {
		var winnerCount atomic.Int32
		var writers sync.WaitGroup
		for writer := range 15 {
			writers.Go(func() {
				appends := machinetest.NewAppend("hq/contended", fmt.Sprintf("%d-%d", version, writer))
				appends[0].ExpectedVersion = version - 1
				if _, err := realm.nodes[writer%5].appendWithRetries(appends); err == nil {
					winnerCount.Add(1)
				} else {
					assert.Equal(t, &version, api.AsError(err, api.CodeInternal).CurrentVersion, err)
				}
				page, err := realm.nodes[(writer+1)%5].readStream(api.ReadStreamRequest{Stream: "hq/contended"})
				assert.NoError(t, err)
				assert.Equal(t, version, page.LastVersion)
			})
		}
		writers.Wait()
		require.EqualValues(t, 1, winnerCount.Load())
	}
}

func TestRetryIsDuplicateAfterPowerLossOfAllNodes(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, useFrequentCheckpoints)
	original := realm.nodes[0].appendEvent("hq/sensor", "first")
	realm.nodes[1].appendBatches("later", 30)
	expected := realm.nodes[2].replay(api.ReadEventsRequest{})
	for index, node := range realm.nodes {
		require.NoError(t, node.shutDown())
		node.disk = node.disk.Crash(rand.New(rand.NewPCG(uint64(index), 0)))
	}
	for _, node := range realm.nodes[:3] {
		node.start()
	}
	original.Duplicate = true
	require.Equal(t, original, realm.nodes[2].appendEvent("hq/sensor", "first"))
	require.Equal(t, expected, realm.nodes[0].replay(api.ReadEventsRequest{}))
}

func TestOnlyStaleReadsWorkWithoutMajorityAndOnlyOnIntactNodes(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	survivor, wiped := realm.nodes[0], realm.nodes[1]
	survivor.appendEvent("hq/sensor", "first")
	for _, node := range realm.nodes[2:] {
		require.NoError(t, node.shutDown())
	}
	_, err := survivor.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/sensor"})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err))
	stale := api.ReadStreamRequest{Stream: "hq/sensor", Stale: true}
	page, err := survivor.ReadStream(t.Context(), stale)
	require.NoError(t, err)
	require.Len(t, page.Events, 1)

	wiped.restart(func() { wiped.disk = vfs.NewMemory() })
	_, err = wiped.ReadStream(t.Context(), stale)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err))
}

func TestEmptyNodeInstallsSnapshotAndIsReadyOnceItsMirrorsAreCaughtUp(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, func(config *Config) {
		useFrequentCheckpoints(config)
		config.ReadTimeout = 50 * time.Millisecond
	})
	site, writer, wiped := machinetest.NewRealm(t, "site", 0), realm.nodes[0], realm.nodes[4]
	for round := range 20 {
		site.AppendEvents("event", 50)
		mirrorOrigin(site, realm.nodes...)
		writer.appendBatches(fmt.Sprint(round), 2)
	}
	wiped.restart(func() { wiped.disk = vfs.NewMemory() })
	writer.appendBatches("during", 10)
	require.True(t, wiped.appendEvent("hq/batch-0", "0-0-0").Duplicate)

	require.False(t, wiped.Status().Ready)
	require.Contains(t, wiped.Status().Detail, "realm site is at position 0 of 1001")
	_, err := wiped.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "site/sensor-1"})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err))
	wiped.receiveMirror(site)
	require.True(t, wiped.Status().Ready)
	require.Equal(t, writer.replay(api.ReadEventsRequest{}), wiped.replay(api.ReadEventsRequest{}))
}

func (w *watchers) countWatches() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.watches)
}

func TestWaitingReadsReturnTheAwaitedEvent(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	site, reader := machinetest.NewRealm(t, "site", 10), realm.nodes[4]
	reader.DeclareOrigin("site")
	awaitOwn := startCall(t, func() (api.StreamPage, error) {
		return reader.readStream(api.ReadStreamRequest{Stream: "hq/awaited", Wait: true})
	})
	awaitMirrored := startCall(t, func() (api.EventPage, error) {
		return reader.readEvents(api.ReadEventsRequest{Realm: "site", Filter: api.Filter{StreamPrefix: "site/sensor-3"}, Wait: true})
	})
	awaitPosition := startCall(t, func() (api.StreamPage, error) {
		return reader.readStream(api.ReadStreamRequest{Stream: "site/sensor-9", MinPosition: 11})
	})
	waitUntil(t, "the readers wait", func() bool { return reader.watchers.countWatches() == 3 })

	realm.nodes[0].appendEvent("hq/awaited", "first")
	require.Equal(t, "first", awaitOwn().Events[0].ID)
	mirrorOrigin(site, realm.nodes[:3]...)
	reader.receiveMirror(site)
	require.Equal(t, "event-3", awaitMirrored().Events[0].ID)
	require.Equal(t, "event-9", awaitPosition().Events[0].ID)
	require.Zero(t, reader.watchers.countWatches())

	page, err := reader.readEvents(api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/absent"}, Wait: true})
	require.NoError(t, err)
	require.NotEmpty(t, page.Token)
	require.Equal(t, api.EventPage{Cursor: 13, End: true, History: page.History, Token: page.Token}, page, "a filtered wait reports its progress")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = reader.ReadEvents(ctx, api.ReadEventsRequest{After: page.Cursor, Wait: true})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err))
}

func TestEventsWakeOnlyTheReadersOfTheirStreams(t *testing.T) {
	t.Parallel()
	node := startRealm(t, nil).nodes[0]
	changed := map[watchKey]<-chan struct{}{}
	for _, realm := range []string{"hq", "site"} {
		for number := range 500 {
			for _, isPrefix := range []bool{false, true} {
				key := watchKey{name: fmt.Sprintf("%s/sensor-%d", realm, number), isPrefix: isPrefix}
				changed[key] = node.watchers.add(key).Changed()
			}
		}
	}
	node.appendEvent("hq/sensor-42", "id")
	arrived := node.dataArrived.Changed()
	mirrorOrigin(machinetest.NewRealm(t, "site", 1), node)
	<-arrived
	var woken []watchKey
	for key, channel := range changed {
		select {
		case <-channel:
			woken = append(woken, key)
		default:
		}
	}
	require.ElementsMatch(t, []watchKey{
		{name: "hq/sensor-42"}, {name: "hq/sensor-42", isPrefix: true}, {name: "hq/sensor-4", isPrefix: true}, {name: "site/sensor-0"}, {name: "site/sensor-0", isPrefix: true},
	}, woken)
}

func waitForAppendCode(node *testNode, expected api.Code) {
	waitUntil(node.realm.t, fmt.Sprintf("an append on %s gets code %q", node.name, expected), func() bool {
		_, err := node.tryAppend([]api.StreamAppend{{Stream: "hq/probe", ExpectedVersion: api.AnyVersion}})
		return api.CodeOf(err) == expected
	})
}

func TestRealmOutlivesTheFullDiskOfItsLeader(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, useFrequentCheckpoints)
	full := realm.waitForLeader()
	other := realm.nodes[(slices.Index(realm.nodes, full)+1)%5]
	full.appendEvent("hq/sensor", "first")
	full.disk.SetCapacity(full.disk.UsedBytes())
	waitUntil(t, "the disk is known to be full", full.DiskFull)
	waitForAppendCode(full, api.CodeDiskFull)
	other.appendBatches("during", 30)
	require.NotEmpty(t, full.replay(api.ReadEventsRequest{Stale: true}))

	full.disk.SetCapacity(0)
	waitForAppendCode(full, "")
	require.Equal(t, other.replay(api.ReadEventsRequest{}), full.replay(api.ReadEventsRequest{}))
}

func TestDiskIsFullWhileTheWALGetsENOSPCDespiteFreeBytes(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	full := realm.nodes[0]
	full.disk.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && strings.Contains(path, "raft/wal/") {
			return syscall.ENOSPC
		}
		return nil
	})
	waitForAppendCode(full, api.CodeDiskFull)
	require.True(t, full.DiskFull())
	full.disk.SetHook(nil)
	waitUntil(t, "the disk has space", func() bool { return !full.DiskFull() })
}

func TestAppendsAreRefusedAndReadsContinueWhileNoMajorityHasSpace(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	for _, node := range realm.nodes[:3] {
		node.disk.SetCapacity(node.disk.UsedBytes() + 200<<20)
	}
	realm.nodes[0].restart(func() {})
	for _, node := range realm.nodes {
		waitForAppendCode(node, api.CodeDiskFull)
		require.Len(t, node.replay(api.ReadEventsRequest{}), 1)
	}
	realm.nodes[0].disk.SetCapacity(0)
	waitForAppendCode(realm.nodes[4], "")
}

func TestDirectoryBelongsToOneProcessAndOneRealm(t *testing.T) {
	t.Parallel()
	node := startRealm(t, nil).nodes[0]
	config, _ := node.newConfig()
	_, err := Open(config)
	require.ErrorContains(t, err, "lock the data directory")
	node.restart(func() {
		config.Realm = "other"
		_, err = Open(config)
		require.ErrorContains(t, err, `"hq"`)
	})
	require.Len(t, node.replay(api.ReadEventsRequest{}), 1)
}

// runInChildProcess runs test, which must be the whole body of t, in a new process of the test binary.
func runInChildProcess(t *testing.T, test func(*testing.T)) {
	const childVariable = "REALMLOG_TEST_CHILD"
	if os.Getenv(childVariable) == t.Name() {
		test(t)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"="+t.Name())
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
}

// This test is not parallel: with the race detector, its five nodes need seconds of CPU within one proposal timeout.
// It has its own process, because the gigabytes of shadow memory that it leaves make later tests stall for seconds.
func TestLargestAppendIsAtomicAndItsRetryIsDuplicate(t *testing.T) {
	runInChildProcess(t, checkLargestAppend)
}

func checkLargestAppend(t *testing.T) {
	realm := startRealm(t, nil)
	appends := make([]api.StreamAppend, api.MaxAppendEvents)
	for index := range appends {
		appends[index] = api.StreamAppend{Stream: fmt.Sprintf("hq/%0252d", index), ExpectedVersion: api.NoStream, Events: []api.NewEvent{{
			ID: fmt.Sprintf("%0128d", index), Type: fmt.Sprintf("%0255d", 0), Data: make([]byte, api.MaxAppendBytes/api.MaxAppendEvents),
		}}}
	}
	awaitPage := startCall(t, func() (api.EventPage, error) {
		return realm.nodes[2].readEvents(api.ReadEventsRequest{After: 1, Limit: api.MaxPageEvents, Wait: true})
	})
	_, err := realm.nodes[0].appendWithRetries(appends)
	require.NoError(t, err)
	page := awaitPage()
	require.Len(t, page.Events, api.MaxAppendEvents)
	results, err := realm.nodes[1].appendWithRetries(appends)
	require.NoError(t, err)
	for index, result := range results {
		require.Equal(t, api.AppendResult{Stream: appends[index].Stream, Position: api.Position(index + 2), History: page.History, Duplicate: true}, result)
	}
}

func TestRequestsOfOneCallHaveIndependentOutcomes(t *testing.T) {
	t.Parallel()
	node := startRealm(t, nil).nodes[0]
	node.appendEvent("hq/a", "first")
	var requests []event.AppendRequest
	for index, stream := range []string{"hq/$reserved", "hq/a", "other/a", "hq/b", "hq/c"} {
		requests = append(requests, event.AppendRequest{Tag: uint64(index), Appends: machinetest.NewAppend(stream, "second")})
	}
	requests[3].Appends[0].ExpectedVersion = 5
	outcomes := make([]string, len(requests))
	require.NoError(t, retryCommand(t, func(context.Context) error {
		failures := make([]error, len(requests))
		var unanswered sync.WaitGroup
		unanswered.Add(len(requests))
		node.AppendAll(slices.Clone(requests), func(tag uint64, results []api.AppendResult, err error) {
			defer unanswered.Done()
			outcomes[tag] = string(api.CodeOf(err))
			if err == nil {
				outcomes[tag] = fmt.Sprint(results[0].Stream, "@", results[0].LastVersion)
			} else if isRetriable(err) {
				failures[tag] = err
			}
		})
		unanswered.Wait()
		return cmp.Or(failures...)
	}))
	require.Equal(t, []string{"invalid_argument", "hq/a@1", "unknown_realm", "wrong_expected_version", "hq/c@0"}, outcomes)
}
