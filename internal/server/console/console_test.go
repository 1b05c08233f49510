package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/server/httpapi"
)

func TestAssetsAreServedWithTheirTypesAndThePolicy(t *testing.T) {
	handler := httpapi.NewHandler(httpapi.Config{Routes: ListRoutes(nil, nil)})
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
	}}, arrangeGrid([]string{"site-02/rollup/02", "hq/summary", "site-01/rollup/01", "site-01/rollup/02"}))
}

func TestGridKeepsTheLastColumnsAndBoundsItsCells(t *testing.T) {
	var partitions []string
	for index := range 60_000 {
		partitions = append(partitions, fmt.Sprintf("hq/job-%d/%02d", index/100, index%100))
	}
	result := arrangeGrid(partitions)
	require.True(t, result.Truncated)
	require.Len(t, result.Datasets, maxGridCells/maxGridColumns)
	require.Len(t, result.Datasets[0].Columns, maxGridColumns)
	require.Equal(t, "99", result.Datasets[0].Columns[maxGridColumns-1])
}
