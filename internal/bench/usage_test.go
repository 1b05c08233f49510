package bench

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"
)

func TestUsageOfARemoteNodeComesFromItsProcessMetrics(t *testing.T) {
	server := httptest.NewServer(promhttp.Handler())
	defer server.Close()
	earlierCPUSeconds := readOwnCPUSeconds()
	usage, err := scrapeProcessUsage(t.Context(), server.Client(), server.URL)
	require.NoError(t, err)
	require.GreaterOrEqual(t, usage.CPUSeconds, earlierCPUSeconds)
	require.Positive(t, usage.MaxRSSBytes)
	require.Positive(t, usage.MaxOpenFiles)

	withoutMetrics := httptest.NewServer(http.NotFoundHandler())
	defer withoutMetrics.Close()
	_, err = scrapeProcessUsage(t.Context(), server.Client(), withoutMetrics.URL)
	require.ErrorContains(t, err, "has no metric")
}
