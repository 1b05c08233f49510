//go:build browser

package browser

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

func TestGridHasTheLastHoursAndMarksAMissingOne(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}})
	hq := local.NewClient("hq")
	failingJob := buildtest.NewShellJob("report/{day}", `seq 3000; printf '\033[31mthe cause\033[0m\n'; exit 1`, t.TempDir())
	failingJob.MaxAttempts = 1
	applyJobs(t, hq, failingJob, buildtest.NewShellJob("rollup/{hour}", `echo 7 > "$REALMLOG_OUTPUT"`, t.TempDir()))
	partitions := []string{"hq/report/1"}
	for hour := range 40 {
		if hour != 38 {
			partitions = append(partitions, time.Date(2027, 1, 1, hour, 0, 0, 0, time.UTC).Format("hq/rollup/2006-01-02T15"))
		}
	}
	for index, partition := range partitions {
		createWant(t, hq, fmt.Sprint(index), partition)
	}
	for index := range partitions {
		_, err := hq.GetWant(t.Context(), api.GetRequest{ID: fmt.Sprint(index), Wait: true})
		require.NoError(t, err)
	}
	failed, err := hq.GetWant(t.Context(), api.GetRequest{ID: "0"})
	require.NoError(t, err)
	for index := range 160 {
		createWant(t, hq, fmt.Sprint("later-", index), partitions[1])
	}

	console := openPage(t, local.Node("hq-1").URL("/#/grid"))
	console.waitForResult(cellLabels, "failed,hq/rollup/2027-01-01T04: built", "02T13: built,hq/rollup/2027-01-02T14: missing,hq/rollup/2027-01-02T15: built")
	console.saveScreenshot("grid")
	phone := openPage(t, local.Node("hq-1").URL("/#/grid"), chromedp.WindowSize(390, 700))
	phone.waitForResult(`((box) => box?.left > 0 && box.right <= innerWidth)(document.querySelector("a[title^='hq/rollup/2027-01-02T15']")?.getBoundingClientRect())`, "true")
	phone.saveScreenshot("phone-grid")
	console.clickLink("hq/rollup/2027-01-02T15: built")
	console.waitForResult(`document.querySelector("a[download]")?.href`, "/v1/outputs/hq%2Frollup%2F2027-01-02T15")

	console.openView("#/run?id=" + failed.RunID)
	console.waitForResult(`document.querySelector(".log")?.innerText.endsWith("3000\nthe cause\n")`, "true")
	console.waitForResult(`((log) => log.firstChild.getBoundingClientRect().bottom <= log.getBoundingClientRect().bottom && log.scrollHeight > innerHeight)(document.querySelector(".log"))`, "true")
}

func TestPayloadsKeepTheirTextAndTheirKeys(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	_, err := local.NewClient("hq").Append(t.Context(), api.StreamAppend{Stream: "hq/a", ExpectedVersion: api.NoStream, Events: []api.NewEvent{
		{ID: "1", Type: "T", Data: []byte(`{"b":1.50,"2":"a,\"}","1":[],"b":{"data":3}}`), Metadata: []byte("zone 4; 21 °C")},
	}})
	require.NoError(t, err)
	console := openPage(t, local.Node("hq-1").URL("/#/event?stream=hq/a&version=0"))
	console.waitForText(`{ "b": 1.50, "2": "a,\"}", "1": [], "b": { "data": 3 } }`, "zone 4; 21 °C")
}

func TestFormsAndFocusSurviveErrorsAndRefreshes(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	appendReadings(t, local, "hq/sensor-2", 1)
	console := openPage(t, local.Node("hq-1").URL("/#/stream?name=hq/sensor-2&after=x"))
	submit := func(name, value string) {
		console.waitForCount("input[name="+name+"]", 1)
		console.waitForResult(fmt.Sprintf(`((input) => { input.value = %q; input.form.requestSubmit(); })(document.querySelector("input[name=%s]"))`, value, name))
	}
	console.waitForText("(invalid_argument)")
	submit("after", "0")
	console.waitForText(`{"index":0}`)

	console.clickLink("Streams")
	submit("prefix", " hq/sensor- ")
	console.waitForCount("td a", 1)
	console.waitForResult(`document.querySelector("td a").focus()`)
	appendReadings(t, local, "hq/sensor-1", 1)
	console.waitForCount("td a", 2)
	console.waitForResult(`document.activeElement.href`, "sensor-2")
}

func TestProblemsAreOnTheFirstScreenOfAPhone(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}})
	local.Cut("site-01")
	local.Kill("hq-5")
	console := openPage(t, local.Node("hq-1").URL("/"), chromedp.WindowSize(390, 700))
	console.waitForResult(`[...document.querySelectorAll(".warning")].filter((item) => item.getBoundingClientRect().bottom < innerHeight).map((item) => item.innerText)`,
		"Unreachable nodes: hq-5", "Disconnected: site-01")
}
