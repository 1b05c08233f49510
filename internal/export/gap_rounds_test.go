package export_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func readVersion(node *machinetest.Node, stream string, version api.Version) ([]api.Event, api.Code) {
	page, err := node.View().ReadStream(api.ReadStreamRequest{Stream: stream, From: &version, Limit: 1})
	return page.Events, api.CodeOf(err)
}

// replayAcrossGaps returns the IDs of the exported events that request gets if it resumes as each error says, and the count of errors.
func replayAcrossGaps(t *testing.T, node *machinetest.Node, request api.ReadEventsRequest) (ids []string, gapCount int) {
	for request.History = api.CurrentHistory; ; {
		page, err := node.View().ReadEvents(request)
		if err != nil {
			require.Equal(t, api.CodeEventsLost, api.CodeOf(err), err)
			page.Cursor, gapCount = api.AsError(err, "").Gap.ResumeAfter, gapCount+1
			require.Greater(t, page.Cursor, request.After, err)
		}
		for _, stored := range page.Events {
			if strings.HasPrefix(stored.Stream, "hq/prices/") {
				ids = append(ids, stored.ID)
			}
		}
		if request.After = page.Cursor; page.End {
			return ids, gapCount
		}
	}
}

func TestNewSiteGetsLaterExportsAfterAGapInAnExportedStream(t *testing.T) {
	hq := startOriginWithGap(t, "hq/prices/old", true)
	site := hq.newReceiver(siteConfig, "first")
	site.catchUp()
	site.requireExported("hq/prices/today")
	jobs, code := readStream(site.Node, "hq/build/job/plan")
	require.Len(t, jobs, 1, code)
	_, code = readStream(site.Node, "hq/prices/old")
	require.Equal(t, api.CodeEventsLost, code)
	_, err := site.View().ReadLatestWithin(api.ReadLatestRequest{StreamPrefix: "hq/prices/"}, api.MaxPageBytes)
	require.Equal(t, api.CodeEventsLost, api.CodeOf(err))
	_, err = site.View().FetchGroup(replay.FetchRequest{
		Log: "hq", First: 1, Last: site.ReadablePosition("hq"), History: jobs[0].History, Encodings: []replay.Encoding{replay.EncodingSelection, replay.EncodingBlocks},
	}, nil)
	require.Equal(t, api.CodeEventsLost, api.CodeOf(err), err)

	hq.commitAppends(hq.newAppend("hq/prices/old"))
	site.catchUp()
	expected, _ := readVersion(hq.Node, "hq/prices/old", 1)
	actual, code := readVersion(site.Node, "hq/prices/old", 1)
	require.Len(t, actual, 1, code)
	require.Equal(t, expected, actual)
}

func TestRestoredSiteKeepsItsEventsOfAGapInAnExportedStream(t *testing.T) {
	hq, site, loseArchive := startSiteBeyondGap(t, "hq/prices/old")
	expected, _ := readStream(site.Node, "hq/prices/old")
	require.Len(t, expected, 1)
	loseArchive()
	restored := hq.restoreReceiver(t, site.takeBackup(""))
	restored.catchUp()
	restored.requireExported("hq/prices/today")
	actual, code := readStream(restored.Node, "hq/prices/old")
	require.Equal(t, expected, actual, code)
}

func TestSiteWithoutFormatVersion4GetsNoTombstoneAndCatchesUpAfterItsUpgrade(t *testing.T) {
	hq := startOriginWithGap(t, "hq/prices/old", true)
	hq.hasOutdatedSites = true
	site := hq.newReceiver(siteConfig, "first")
	hq.commitPlans()
	require.ErrorContains(t, site.transferLog(), "has yet to record")
	hq.commitAppends(hq.planAppend())
	_, err := hq.planner.Plan(hq.openSnapshot("hq"), nil, true)
	require.ErrorContains(t, err, "hq/prices/old")
	require.NoError(t, site.transferLog())
	_, code := readStream(site.Node, "hq/prices/today")
	require.Equal(t, api.CodeUnavailable, code)
	require.Zero(t, site.countStored("hq/prices/old"))

	hq.hasOutdatedSites = false
	site.catchUp()
	site.requireExported("hq/prices/today")
}

func TestNewSiteGetsExportsAfterAGapInTheInvalidations(t *testing.T) {
	objects := new(objectstoretest.Memory)
	config := newArchivingConfig(t, vfs.NewMemory(), objects)
	hq := newOrigin(t, config)
	hq.electLeader("hq/prices/")
	hq.commitPlans()
	for range 3 { // The checkpoint keeps the first and the last.
		hq.commitAppends(hq.newAppend(model.InvalidationStream("hq")))
	}
	hq.appendEvents("hq/private/", 3700)
	hq.deleteEventsAndRestart(t, config, objects, true)
	hq.commitAppends(hq.newAppend(model.InvalidationStream("hq"), "hq/prices/today"))
	site := hq.newReceiver(siteConfig, "id")
	site.catchUp()
	site.requireExported("hq/prices/today")
	invalidations, code := readStream(site.Node, model.InvalidationStream("hq"))
	require.Len(t, invalidations, 4, code)
	for version, stored := range invalidations {
		require.Equal(t, version == 1, stored.Type == event.TombstoneType, version)
	}
}

// startOriginWithTwoGaps returns an hq whose archive has lost two ranges of its exported events. With outlastsIndex, a file of its index covers them.
func startOriginWithTwoGaps(t *testing.T, streamCount int, outlastsIndex bool) (_ *origin, refill func()) {
	objects, lost := new(objectstoretest.Memory), map[string][]byte{}
	config := newArchivingConfig(t, vfs.NewMemory(), objects)
	if outlastsIndex {
		config.Resources = indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1, Index: index.ResourceOptions{MemtableEvents: 30_000}})
	}
	hq := newOrigin(t, config)
	hq.electLeader("hq/prices/")
	hq.commitPlans()
	for first := 0; first < 15_000; first += 500 {
		var appends [][]api.StreamAppend
		for number := first; number < first+500; number++ {
			// The count of streams shrinks, so that some end before, in and between the gaps.
			appends = append(appends, hq.newAppend(fmt.Sprint("hq/prices/", number%(1+streamCount*(15_000-first)/15_000))))
		}
		appends[0] = hq.newAppend(model.InvalidationStream("hq"))
		hq.commitAppends(appends...)
	}
	hq.uploadToArchive(t.Context(), config.Archive)
	hq.OwnLog().SetStable(hq.View().Position())
	for hasWorked := outlastsIndex; hasWorked; {
		var err error
		hasWorked, err = hq.OwnLog().Maintain()
		require.NoError(t, err)
	}
	require.NoError(t, hq.RaiseFloor(28*512))
	require.NoError(t, hq.DeleteFiles())
	for object, err := range objects.List(t.Context(), "hq/", "") {
		require.NoError(t, err)
		for block := range 27 {
			if (block >= 2 && block < 24 || block == 26) && strings.Contains(object.Key, fmt.Sprintf("-hq-%d-%d-", block*512+1, block*512+512)) && strings.Contains(object.Key, ".events") {
				lost[object.Key], err = objects.Read(t.Context(), object.Key)
				require.NoError(t, err)
			}
		}
	}
	for key := range lost {
		require.NoError(t, objects.Delete(t.Context(), key))
	}
	repair := func() {
		writer := hq.newArchiveWriter(newArchivingConfig(t, config.FS, objects).Archive)
		_, err := hq.View().RepairArchive(t.Context(), writer, 0, archive.RepairOptions{AcceptsStore: true, DeclaresLoss: true})
		require.NoError(t, err)
		command, err := hq.View().UploadToArchive(t.Context(), writer, 0)
		require.NoError(t, err)
		hq.Commit(command)
		hq.restartWithArchive(t, config, objects, false)
	}
	repair()
	require.Len(t, hq.View().ListGaps(), 2)
	return hq, func() {
		for key, content := range lost {
			require.NoError(t, objects.Replace(t.Context(), key, content))
		}
		repair()
		require.False(t, hq.View().HasGaps())
	}
}

func TestGapsWithholdOnlyTheirOwnEventsFromASite(t *testing.T) {
	for _, streamCount := range []int{1, 700} {
		for _, isAddedExport := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d streams, added export %t", streamCount, isAddedExport), func(t *testing.T) {
				t.Parallel()
				hq, refill := startOriginWithTwoGaps(t, streamCount, isAddedExport)
				site := hq.newReceiver(siteConfig, "id")
				if isAddedExport {
					hq.electLeader("hq/stock/")
					site.catchUp()
					hq.electLeader("hq/prices/")
				}
				site.catchUp()
				intact, _ := replayAcrossGaps(t, hq.Node, api.ReadEventsRequest{Realm: "hq"})
				require.NotEmpty(t, intact)
				for _, request := range []api.ReadEventsRequest{{Realm: "hq"}, {Limit: 7}, {Realm: "hq", Filter: readingFilter}} {
					ids, gapCount := replayAcrossGaps(t, site.Node, request)
					require.Equal(t, intact, ids)
					require.True(t, gapCount > 0 && gapCount < 10, gapCount)
				}
				require.Equal(t, 30, site.countStored(model.InvalidationStream("hq")))

				// The rows depend only on the log.
				refill()
				second := hq.newReceiver(siteConfig, "id")
				second.catchUp()
				site.exchange = nil
				site.catchUp()
				require.Equal(t, site.readBoundary(), second.readBoundary())
				slices.Sort(intact)
				for _, stream := range []string{"hq/prices/0", "hq/prices/1", "hq/prices/100", "hq/prices/400"} {
					requireIntactVersions(t, hq, site, stream, intact)
				}
			})
		}
	}
}

// requireIntactVersions checks that site has the events of stream with one of the sorted intactIDs, and reports each other as lost.
func requireIntactVersions(t *testing.T, hq *origin, site *receiver, stream string, intactIDs []string) {
	events, _ := readStream(hq.Node, stream)
	for _, expected := range events {
		actual, code := readVersion(site.Node, stream, expected.Version)
		if _, isIntact := slices.BinarySearch(intactIDs, expected.ID); isIntact {
			require.Equal(t, []api.Event{expected}, actual, code)
		} else {
			require.Equal(t, api.CodeEventsLost, code, expected)
		}
	}
}
