package e2e

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
	"github.com/kolvana/realmlog/test/s3test"
)

// startFleetWithDeletedOrder returns a site and an append whose event is in the archive alone, and in no cache.
func startFleetWithDeletedOrder(t *testing.T, server *s3test.Server) (archiveFleet, api.StreamAppend) {
	local := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1}, ArchiveURL: "s3://" + s3test.Bucket + "/fleet", Environment: server.Environment, RetentionBytes: store.MinRetentionBytes,
	})}}
	// A starting node reads the first block.
	writer, order := newRecordingWriter(t, local.Fleet, placedSite), newNumberedAppend(placedSite+"/orders", 1)
	writer.appendEvents(520)
	results, err := appendUntilAnswered(t.Context(), local.NewClient(placedSite), order)
	require.NoError(t, err)
	local.deleteCurrentEvents(placedSite)
	local.waitUntilWithinBudget()
	local.WaitForStatus("hq-1", func(status api.Status) bool {
		return findStoredLog(status, placedSite).FirstLocalPosition > results[0].Position
	})
	names := append(local.ListNodeNames(placedSite), "hq-1")
	local.Kill(names...)
	local.Restart(names...)
	local.WaitForReady(names...)
	local.appendEvents("hq", 1)
	local.WaitForMirror(placedSite, "hq")
	return local, order
}

func (f archiveFleet) readOnEachSiteNode(stream string, check func(api.StreamPage, error)) {
	var readers sync.WaitGroup
	for _, name := range f.ListNodeNames(placedSite) {
		reader := newSingleAttemptClient(f.t, f.Fleet, name)
		readers.Go(func() { check(reader.ReadStream(f.t.Context(), api.ReadStreamRequest{Stream: stream})) })
	}
	readers.Wait()
}

// requireDeletedOrder retries only transient errors.
func (f archiveFleet) requireDeletedOrder(order api.StreamAppend) {
	harness.WaitUntil(f.t, func(context.Context) error {
		failures := make(chan error, len(f.ListNodeNames(placedSite)))
		f.readOnEachSiteNode(order.Stream, func(page api.StreamPage, err error) {
			if api.IsTransient(err) {
				failures <- err
			} else if assert.NoError(f.t, err) {
				assert.Equal(f.t, order.Events[0].ID, page.Events[0].ID)
			}
		})
		close(failures)
		return <-failures
	})
}

func TestSlowOrFailingArchiveIsNotReportedAsDeletedEventsAtASite(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	local, order := startFleetWithDeletedOrder(t, server)
	server.SetFault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	local.readOnEachSiteNode(order.Stream, func(_ api.StreamPage, err error) { assert.Equal(t, api.CodeUnavailable, api.CodeOf(err), err) })

	resumeTime := time.Now().Add(9 * time.Second)
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		time.Sleep(time.Until(resumeTime))
		forward.ServeHTTP(writer, request)
	})
	local.requireDeletedOrder(order)
}

func TestSlowUplinkSuppliesDeletedEvents(t *testing.T) {
	t.Parallel()
	local, order := startFleetWithDeletedOrder(t, s3test.Start(t))
	// Each node fetches the event's block of 256 KiB. Together they take 13 s, as 13 such reads do at 2 Mbit/s.
	local.SetLink(placedSite, linkproxy.Settings{DownloadMbitPerSecond: 0.48})
	local.requireDeletedOrder(order)
}

func TestReadsOfDeletedEventsDoNotBlockShippingOrLocalReads(t *testing.T) {
	t.Parallel()
	const readCount = 60
	local, _ := startFleetWithDeletedOrder(t, s3test.Start(t))
	local.SetLink(placedSite, linkproxy.Settings{DownloadMbitPerSecond: 2})
	leader := local.WaitForLeader(placedSite).Name
	reader, firstLocal := local.NewNodeClient(leader), findStoredLog(local.FetchStatus(leader), placedSite).FirstLocalPosition
	var answerCount atomic.Int64
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	for index := range readCount {
		readers.Go(func() {
			_, err := reader.ReadEvents(t.Context(), api.ReadEventsRequest{Realm: placedSite, After: api.Cursor(index * int(firstLocal) / readCount), Limit: 1})
			if err == nil {
				answerCount.Add(1)
			}
		})
	}
	require.Eventually(t, func() bool { return answerCount.Load() >= readCount/10 }, harness.Timeout, 10*time.Millisecond)

	recent := newNumberedAppend(placedSite+"/recent", 1)
	_, err := appendUntilAnswered(t.Context(), reader, recent)
	require.NoError(t, err)
	require.Len(t, requireAnswer(t, reader.ReadStream, api.ReadStreamRequest{Stream: recent.Stream}).Events, 1)
	local.appendEvents("hq", 1)
	local.WaitForMirror(placedSite, "hq")
	local.WaitForMirror("hq", placedSite)
	require.Less(t, answerCount.Load(), int64(readCount*3/4), "the transfers have waited for the reads")
}

func TestReadsOfDeletedEventsBeyondASlowUplinkAreRefusedInsteadOfHoldingMemory(t *testing.T) {
	t.Parallel()
	const readCount = 100
	local, _ := startFleetWithDeletedOrder(t, s3test.Start(t))
	local.SetLink(placedSite, linkproxy.Settings{DownloadMbitPerSecond: 2})
	leader := local.WaitForLeader(placedSite).Name
	firstLocal := findStoredLog(local.FetchStatus(leader), placedSite).FirstLocalPosition
	outcomes := make(chan error, readCount)
	for index := range readCount {
		reader := newSingleAttemptClient(t, local.Fleet, leader)
		go func() {
			_, err := reader.ReadEvents(t.Context(), api.ReadEventsRequest{Realm: placedSite, After: api.Cursor(index * int(firstLocal) / readCount), Limit: 1})
			outcomes <- err
		}()
	}
	var refusal error
	for count := 0; count < readCount && refusal == nil; count++ {
		refusal = <-outcomes
	}
	require.Error(t, refusal, "every read has waited for the uplink with the memory of its page")
	require.ErrorContains(t, refusal, "requests for deleted events are pending")
	require.Equal(t, api.CodeUnavailable, api.CodeOf(refusal))
	page := requireAnswer(t, local.NewNodeClient(leader).ReadEvents, api.ReadEventsRequest{Realm: placedSite, Backward: true, Limit: 1})
	require.Len(t, page.Events, 1)
}
