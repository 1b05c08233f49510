package console

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kolvana/realmlog/api"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/server/httpapi"
)

var testTime = time.Date(2030, 6, 1, 12, 0, 0, 0, time.UTC)

func TestAssetsAreServedWithTheirTypesAndThePolicy(t *testing.T) {
	handler := httpapi.NewHandler(httpapi.Config{Routes: ListRoutes(Config{})})
	for path, contentType := range map[string]string{"/": "text/html", "/console/views/grid.js": "text/javascript", "/console/style.css": "text/css"} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Type"), contentType)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
	}
	require.HTTPStatusCode(t, handler.ServeHTTP, http.MethodGet, "/console/absent.js", nil, http.StatusNotFound)
}

func TestGridGroupsPartitionsByDataset(t *testing.T) {
	require.Equal(t, grid{Datasets: []*dataset{
		{Prefix: "", Realms: []string{"hq"}, Columns: []string{"summary"}},
		{Prefix: "rollup/", Realms: []string{"site-01", "site-02"}, Columns: []string{"01", "02"}},
	}}, arrangeGrid([]string{"site-02/rollup/02", "hq/summary", "site-01/rollup/01", "site-01/rollup/02"}, testTime))
}

func TestGridKeepsTheLastColumnsAndBoundsItsCells(t *testing.T) {
	var partitions []string
	for index := range 60_000 {
		partitions = append(partitions, fmt.Sprintf("hq/job-%d/%02d", index/100, index%100))
	}
	result := arrangeGrid(partitions, testTime)
	require.True(t, result.Truncated)
	require.Len(t, result.Datasets, maxGridCells/maxGridColumns)
	require.Len(t, result.Datasets[0].Columns, maxGridColumns)
	require.Equal(t, "99", result.Datasets[0].Columns[maxGridColumns-1])
}

func TestFuturePartitionDoesNotDisplaceThePresentFromTheGrid(t *testing.T) {
	partitions := []string{"site-01/rollup/2030-06-01T08", "site-01/rollup/2030-06-01T10", "site-01/rollup/2030-06-01T11", "site-02/rollup/2030-10-01T00"}
	expected := []string{"2030-06-01T08", "2030-06-01T09", "2030-06-01T10", "2030-06-01T11", "2030-10-01T00"}
	require.Equal(t, expected, arrangeGrid(partitions, testTime).Datasets[0].Columns)
}

// listedStore lists sorted names and counts its calls.
type listedStore struct {
	api.Store
	names     []string
	callCount int
}

func (s *listedStore) ListStreams(_ context.Context, request api.ListStreamsRequest) (list api.StreamList, _ error) {
	s.callCount++
	for _, name := range s.names {
		if name > request.After && strings.HasPrefix(name, request.Prefix) && len(list.Streams) < request.Limit {
			list.Streams = append(list.Streams, api.StreamInfo{Stream: name})
		}
	}
	return list, nil
}

func TestSearchFindsTheLastPartitionsOfEachDatasetWithoutListingAll(t *testing.T) {
	store := &listedStore{names: []string{"hq/a", "hq/größe/1", "hq/z"}}
	for hour := range 3 * 8760 {
		for _, dataset := range []string{"hq/rollup/", "hq/zone/ä/", "hq/zone/ö/"} {
			store.names = append(store.names, dataset+time.Date(2027, 1, 1, hour+7, 0, 0, 0, time.UTC).Format("2006-01-02T15"))
		}
	}
	slices.Sort(store.names)
	search := partitionSearch{store: store, streamPrefix: "hq/"}
	require.NoError(t, search.searchRoots(t.Context(), ""))
	for index := range search.paths {
		search.paths[index] = "hq/" + search.paths[index]
	}
	require.Equal(t, arrangeGrid(store.names, testTime), arrangeGrid(search.paths, testTime))
	require.False(t, search.isTruncated)
	require.Less(t, store.callCount, len(store.names)/listingLimit)
}
