// Package monitoring tests the metrics of real nodes.
package monitoring

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

// scrapeNode returns the samples of a node by series, such as name{label="value"}.
func scrapeNode(t *testing.T, local *harness.Fleet, nodeName string) map[string]float64 {
	response, err := local.Credentials().NewHTTPClient(&http.Transport{DisableKeepAlives: true}).Get(local.Node(nodeName).URL("/metrics"))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, string(body))
	samples := map[string]float64{}
	for _, match := range regexp.MustCompile(`(?m)^(\w.*) (\S+)$`).FindAllStringSubmatch(string(body), -1) {
		samples[match[1]], err = strconv.ParseFloat(match[2], 64)
		require.NoError(t, err)
	}
	return samples
}

func waitForSamples(t *testing.T, local *harness.Fleet, nodeName string, expected map[string]float64) {
	t.Helper()
	harness.WaitUntil(t, func(context.Context) error {
		samples := scrapeNode(t, local, nodeName)
		for series, value := range expected {
			if actual, found := samples[series]; !found || actual != value {
				return fmt.Errorf("%s is %v (found: %t), expected %v", series, actual, found, value)
			}
		}
		return nil
	})
}

func readMetricNames(t *testing.T, path string) []string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	names := regexp.MustCompile(`realmlog_\w+`).FindAllString(string(content), -1)
	require.NotEmpty(t, names)
	return names
}

func TestAlertRulesAndManualMatchTheExportedMetrics(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HasStandby: true}, TLS: true})
	require.Zero(t, local.RunCommand("hq", "replay", "--group=stock").ExitCode)
	waitForSamples(t, local, "hq-1", map[string]float64{`realmlog_remote_health{remote_realm="site-01",state="unknown"}`: 0})
	samples := scrapeNode(t, local, "hq-1")
	maps.Copy(samples, scrapeNode(t, local, "standby-1"))
	documented := readMetricNames(t, "../../deploy/prometheus/README.md")
	histogramSuffix := regexp.MustCompile(`_(bucket|sum|count)$`)
	var exported []string
	for series := range samples {
		name, _, _ := strings.Cut(series, "{")
		family := histogramSuffix.ReplaceAllString(name, "")
		exported = append(exported, name, family)
		if strings.HasPrefix(family, "realmlog_") {
			require.Contains(t, documented, family)
		}
	}
	require.Subset(t, exported, documented)
	require.Subset(t, exported, readMetricNames(t, "../../deploy/prometheus/alerts.yaml"))
	require.Subset(t, exported, []string{"process_cpu_seconds_total", "process_resident_memory_bytes", "go_goroutines"})
	require.Greater(t, samples["realmlog_certificate_expiry_timestamp_seconds"], float64(time.Now().Unix()))
	require.Positive(t, samples["realmlog_disk_free_bytes"])
}

func TestMetricsFollowAppendsAndAnOutage(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	const backlog, connected = `realmlog_link_backlog_events{remote_realm="hq"}`, `realmlog_link_connected{remote_realm="hq"}`
	waitForSamples(t, local, "site-01-1", map[string]float64{backlog: 0, connected: 1, `realmlog_node_state{state="leader"}`: 1})
	local.Cut("site-01")

	site := local.NewClient("site-01")
	appendEvent := func(id string) error {
		_, err := site.Append(t.Context(), api.StreamAppend{Stream: "site-01/a", ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: id, Type: "Reading"}}})
		return err
	}
	require.NoError(t, appendEvent("first"))
	require.NoError(t, appendEvent("first"))
	require.Error(t, appendEvent("second"))
	waitForSamples(t, local, "site-01-1", map[string]float64{
		backlog: 1, connected: 0, "realmlog_node_ready": 1, "realmlog_append_duration_seconds_count": 1,
		`realmlog_appends_total{outcome="ok"}`: 1, `realmlog_appends_total{outcome="duplicate"}`: 1,
		`realmlog_appends_total{outcome="wrong_expected_version"}`: 1,
	})
	_, err := local.NewClient("hq").CreateWant(t.Context(), api.CreateWantRequest{Partition: "site-01/item/1"})
	require.NoError(t, err)
	waitForSamples(t, local, "hq-1", map[string]float64{"realmlog_build_active_wants": 1})

	local.Heal("site-01")
	waitForSamples(t, local, "site-01-1", map[string]float64{backlog: 0, connected: 1})
}

func TestANodeWithoutAMajorityAnswersScrapes(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	local.Kill("hq-2", "hq-3")
	local.Wipe("hq-1")
	local.Restart("hq-1")
	local.FetchStatus("hq-1")
	waitForSamples(t, local, "hq-1", map[string]float64{"realmlog_node_ready": 0, "realmlog_has_leader": 0})
}
