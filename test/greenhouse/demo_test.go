package greenhouse_test

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/examples/greenhouse"
	"github.com/kolvana/realmlog/test/harness"
)

// waitForReportDay returns the day of the report that the demo's summary suggests.
func waitForReportDay(t *testing.T, dev devFleet) (day string) {
	harness.WaitUntil(t, func(context.Context) error {
		match := regexp.MustCompile(`partition cat hq/report/(\S+)\n`).FindStringSubmatch(dev.ReadOutput().Stdout)
		if match == nil {
			return fmt.Errorf("the summary names no report: %+v", dev.ReadOutput())
		}
		day = match[1]
		return nil
	})
	return day
}

func computeMeanTemperature(t *testing.T, store api.Store, site, day string) float64 {
	var sum, readingCount float64
	for event, err := range api.ReplayEvents(t.Context(), store, api.ReadEventsRequest{Realm: site, Filter: api.Filter{StreamPrefix: site + "/sensor/" + day}}) {
		require.NoError(t, err)
		var reading greenhouse.Reading
		require.NoError(t, json.Unmarshal(event.Data, &reading))
		sum, readingCount = sum+reading.TemperatureC, readingCount+1
	}
	require.EqualValues(t, 4*6*24, readingCount)
	return sum / readingCount
}

// waitForLiveBuild waits until a site has built conditions from readings that were measured after the call.
func waitForLiveBuild(t *testing.T, site api.Builds) {
	start := time.Now()
	harness.WaitUntil(t, func(ctx context.Context) error {
		list, err := site.ListRuns(ctx, api.BuildListRequest{Job: "conditions", State: string(api.RunSucceeded)})
		if err != nil {
			return err
		}
		for _, run := range list.Runs {
			if rollup, _ := waitForOutput[greenhouse.Rollup](t, site, run.Partition); rollup.From.After(start) && rollup.ReadingCount > 0 {
				return nil
			}
		}
		return fmt.Errorf("none of %d runs has summarized a reading after %v", len(list.Runs), start)
	})
}

func TestDemoBuildsFromReadingsResumesAndContinuesWhileCutOff(t *testing.T) {
	t.Parallel()
	directory := createFleetDirectory(t)
	dev := startDevFleet(t, directory, "--demo", "--nodes=1", "--hq-nodes=1", "--workers=1")
	day, headquarters := waitForReportDay(t, dev), dev.openClient(t, "hq")
	report, reportRunID := waitForOutput[greenhouse.Report](t, headquarters, "hq/report/"+day)
	require.InDelta(t, (report.YieldBySite["site-01"]+report.YieldBySite["site-02"])/2, report.MeanYield, 0.01)
	dev.SendSignal(syscall.SIGTERM)
	require.Zero(t, dev.WaitForExit().ExitCode)

	dev = startDevFleet(t, directory, "--demo")
	require.Zero(t, harness.RunCommand(t, "dev", "cut", "site-01", "--control", dev.controlAddress).ExitCode)
	waitForLiveBuild(t, dev.openClient(t, "site-01"))

	headquarters = dev.openClient(t, "hq")
	_, resumedRunID := waitForOutput[greenhouse.Report](t, headquarters, "hq/report/"+day)
	require.Equal(t, reportRunID, resumedRunID)
	for _, site := range []string{"site-01", "site-02"} {
		forecast, _ := waitForOutput[greenhouse.Forecast](t, headquarters, site+"/forecast/"+day)
		require.Positive(t, forecast.Yield)
		require.Equal(t, forecast.Yield, report.YieldBySite[site])
		require.InDelta(t, computeMeanTemperature(t, dev.openClient(t, site), site, day), forecast.MeanTemperatureC, 0.011)
	}
}

func TestDemoRunsWithoutHeadquarters(t *testing.T) {
	t.Parallel()
	dev := startDevFleet(t, createFleetDirectory(t), "--demo", "--sites=1", "--nodes=1", "--hq-nodes=0", "--workers=1")
	hour := time.Now().UTC().Add(-3 * time.Hour).Format("2006-01-02T15")
	rollup, _ := waitForOutput[greenhouse.Rollup](t, dev.openClient(t, "site-01"), "site-01/rollup/"+hour)
	require.Equal(t, 4*6, rollup.ReadingCount)
}
