package machine_test

import (
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

var segmentPath = filepath.Join(machinetest.Directory, machine.MirrorsDirectory, "site.0", "00000000000000000001.seg")

func failNextSegmentRead(fs *vfs.Memory) {
	fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation != vfs.OperationRead || !strings.HasSuffix(path, ".seg") {
			return nil
		}
		fs.SetHook(nil)
		return syscall.EIO
	})
}

func TestMirrorAboveTheWatermarkIsTruncatedOnlyForPersistentDamage(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 1100)
	for name, fault := range map[string]struct {
		inject        func(*testing.T, *vfs.Memory)
		expectedError error
		expectedEnd   int
	}{
		"one failed read": {func(_ *testing.T, fs *vfs.Memory) { failNextSegmentRead(fs) }, nil, 1100},
		"disk outage": {func(_ *testing.T, fs *vfs.Memory) {
			fs.SetHook(func(vfs.Operation, string) error { return syscall.EIO })
		}, syscall.EIO, 1100},
		"unreadable sector": {func(t *testing.T, fs *vfs.Memory) { require.NoError(t, fs.MarkUnreadable(segmentPath, 100)) }, nil, 0},
		"flipped bit":       {func(t *testing.T, fs *vfs.Memory) { eventlogtest.FlipBit(t, fs, segmentPath, 100) }, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMemory()
			hq := machinetest.Open(t, machine.Config{Realm: ownRealm, FS: fs})
			hq.Receive(site, 1100)
			log, err := hq.MirrorLog("site")
			require.NoError(t, err)
			_, err = log.Sync()
			require.NoError(t, err)

			fault.inject(t, fs)
			_, err = log.Scrub(1, 1)
			require.NoError(t, err)
			require.NotEmpty(t, log.Damaged())
			_, _, err = hq.ReconcileMirror("site")
			require.ErrorIs(t, err, fault.expectedError)

			fs.SetHook(nil)
			_, _, err = hq.ReconcileMirror("site")
			require.NoError(t, err)
			require.EqualValues(t, fault.expectedEnd, log.End())
			require.Empty(t, log.Damaged())
		})
	}
}

func TestDamageAcrossTheWatermarkIsDiscarded(t *testing.T) {
	site := machinetest.NewRealm(t, "site", 1100)
	for name, scenario := range map[string]struct {
		watermark, expectedEnd api.Position
		isVerified             bool
		expectedFirstError     error
	}{
		"range contains the watermark":    {watermark: 11, expectedEnd: 0, expectedFirstError: bincodec.ErrCorrupt},
		"range is below the watermark":    {watermark: 1100, expectedEnd: 1100},
		"range overlaps the verified end": {watermark: 11, isVerified: true, expectedEnd: 0},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMemory()
			uncached := indexedlog.NewResources(indexedlog.ResourceOptions{BlockCacheBytes: 1})
			hq := machinetest.Open(t, machine.Config{Realm: ownRealm, FS: fs, Resources: uncached})
			hq.Receive(site, 1100)
			log, err := hq.MirrorLog("site")
			require.NoError(t, err)
			_, err = log.Sync()
			require.NoError(t, err)
			hq.CommitWatermark(site, scenario.watermark)
			if scenario.isVerified {
				require.True(t, hq.CheckMirror("site").CaughtUp)
			}
			eventlogtest.FlipBit(t, fs, segmentPath, 100)
			require.NotEmpty(t, eventlogtest.FindDamage(t, log.EventLog()))

			_, _, err = hq.ReconcileMirror("site")
			require.ErrorIs(t, err, scenario.expectedFirstError)
			_, _, err = hq.ReconcileMirror("site")
			require.NoError(t, err)
			require.Equal(t, scenario.expectedEnd, log.End())
			if log.End() < scenario.watermark {
				hq.Receive(site, scenario.watermark)
			}
			require.True(t, hq.CheckMirror("site").CaughtUp)
		})
	}
}

func TestReadDuringTheDiscardOfVerifiedEventsIsCompleteOrBlocked(t *testing.T) {
	const watermark = 1000
	site := machinetest.NewRealm(t, "site", 100)
	acrossBlocks := api.StreamAppend{Stream: "site/damaged", ExpectedVersion: api.NoStream}
	for index := range watermark - 101 {
		acrossBlocks.Events = append(acrossBlocks.Events, api.NewEvent{ID: strconv.Itoa(index), Type: "Reading"})
	}
	site.Commit(machine.EncodeAppend([]api.StreamAppend{acrossBlocks}))
	site.AppendEvents("uncommitted", 100)
	for range 20 {
		fs := vfs.NewMemory()
		hq := machinetest.Open(t, machine.Config{Realm: ownRealm, FS: fs})
		hq.Receive(site, 1100)
		hq.CommitWatermark(site, watermark)
		log, err := hq.MirrorLog("site")
		require.NoError(t, err)
		_, err = log.Sync()
		require.NoError(t, err)
		view := hq.View()
		ctx, stopReaders := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		for _, read := range []func() (any, error){
			func() (any, error) { return view.ReadStream(api.ReadStreamRequest{Stream: "site/damaged", Limit: 1}) },
			func() (any, error) {
				return view.ReadEvents(api.ReadEventsRequest{Realm: "site", After: watermark - 1})
			},
			func() (any, error) { return view.ReadEvents(api.ReadEventsRequest{After: watermark - 1}) },
			func() (any, error) { return view.ListStreams(api.ListStreamsRequest{}) },
		} {
			expected, err := read()
			require.NoError(t, err)
			readers.Go(func() {
				for isCorrect := true; isCorrect && ctx.Err() == nil; {
					actual, err := read()
					isCorrect = machine.IsBlocked(err) || assert.NoError(t, err) && assert.Equal(t, expected, actual)
				}
			})
		}
		segment, err := vfs.ReadFile(fs, segmentPath)
		require.NoError(t, err)
		eventlogtest.FlipBit(t, fs, segmentPath, len(segment)-1)
		require.NotEmpty(t, eventlogtest.FindDamage(t, log.EventLog()))
		_, _, err = hq.ReconcileMirror("site")
		stopReaders()
		readers.Wait()
		require.NoError(t, err)
		require.EqualValues(t, 512, log.End())
		require.EqualValues(t, 101, hq.ReadablePosition("site"), "a stale read ends with a whole append")
	}
}

func TestDamageAcrossTheEndOfAnArchiveIsFetchedAgain(t *testing.T) {
	site, fs := machinetest.NewRealm(t, "site", 1100), vfs.NewMemory()
	hq := machinetest.Open(t, machine.Config{Realm: ownRealm, FS: fs, Fetch: func(_ context.Context, _ string, sink transfer.Sink, until event.Mark) error {
		return machinetest.CopyLog(site.OwnLog().EventLog(), sink, until.Position)
	}})
	hq.Receive(site, 1100)
	hq.CommitWatermark(site, 11)
	log, err := hq.MirrorLog("site")
	require.NoError(t, err)
	_, err = log.Sync()
	require.NoError(t, err)
	hq.Commit(machine.EncodeFork("site", 0, "conflict", nil))
	resolution, _, err := hq.View().PlanForkResolution("site", "")
	require.NoError(t, err)
	hq.Commit(resolution)
	eventlogtest.FlipBit(t, fs, segmentPath, 100)
	require.NotEmpty(t, eventlogtest.FindDamage(t, log.EventLog()))

	require.NoError(t, hq.FillArchive(t.Context(), hq.View().Histories()[0]))
	require.NoError(t, hq.View().CheckMirrorsCaughtUp())
}

func TestInstallKeepsTheOwnLogAfterOneFailedRead(t *testing.T) {
	fs := vfs.NewMemory()
	uncached := indexedlog.NewResources(indexedlog.ResourceOptions{BlockCacheBytes: 1})
	node := machinetest.Open(t, machine.Config{Realm: ownRealm, FS: fs, Resources: uncached, Fetch: func(context.Context, string, transfer.Sink, event.Mark) error {
		return errors.New("no peer is reachable")
	}})
	source := machinetest.NewRealm(t, ownRealm, 100)
	manifest := source.SaveCheckpoint()
	source.AppendEvents("later", 1000)
	require.NoError(t, machinetest.CopyLog(source.OwnLog().EventLog(), node.OwnLog(), 1100))

	failNextSegmentRead(fs)
	require.NoError(t, node.Install(t.Context(), manifest))
	require.EqualValues(t, 1100, node.OwnLog().End())
}
