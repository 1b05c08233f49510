//go:build browser

package browser

import (
	"context"
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// waitForRun returns the ID of the live run of the want with wantID.
func waitForRun(t *testing.T, builds api.Builds, wantID string) (runID string) {
	harness.WaitUntil(t, func(ctx context.Context) error {
		want, err := builds.GetWant(ctx, api.GetRequest{ID: wantID})
		if runID = want.RunID; err == nil && runID == "" {
			err = fmt.Errorf("want %s is %s", wantID, want.State)
		}
		return err
	})
	return runID
}

// repeatUntilText calls act until the page has the text expected. A run that loses its lease is replaced, so one attempt can miss it.
func (p page) repeatUntilText(expected string, act func()) {
	p.t.Helper()
	harness.WaitUntil(p.t, func(context.Context) error {
		act()
		hasText, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](fmt.Sprintf(`document.body.innerText.replace(/\s+/g, " ").includes(%q)`, expected)))
		if err == nil && !hasText {
			err = fmt.Errorf("the page lacks %q", expected)
		}
		return err
	})
}

func TestConfirmationsNameTheRunsAndWantsThatTheyEnd(t *testing.T) {
	t.Parallel()
	local, hq := startSites(t, 1, "sleep 3600", t.TempDir())
	createWant(t, hq, "first", "site-01/rollup/1")
	waitForRun(t, hq, "first")
	createWant(t, hq, "second", "site-01/rollup/1")
	waitForRun(t, hq, "second")
	_, err := hq.CancelWant(t.Context(), api.CancelRequest{ID: "first"})
	require.NoError(t, err)

	console := openPage(t, local.Node("hq-1").URL("/#/taints"))
	openLiveRun := func() {
		runID := waitForRun(t, hq, "second")
		console.openView("#/run?id=" + runID)
		console.waitForText("Run " + runID)
	}
	console.repeatUntilText("Wants @from:hq:second Job", openLiveRun)
	console.repeatUntilText("This cancels 1 want. @from:hq:second It also fails every want for a partition that waits for this one as an input.", func() {
		openLiveRun()
		console.waitForResult(`(document.querySelector("dialog")?.close(), document.querySelector("[data-action=cancel_run]")?.click())`)
		console.waitForCount("dialog[open] button:disabled", 0)
	})

	// A dialog ends with its view.
	console.openView("#/taints")
	console.waitForCount("dialog", 0)
	console.clickButton("Taint")
	console.repeatUntilText("It kills 1 run, whose wants stay open. site-01/rollup/1", func() {
		console.enterText("partition", "site-01/rollup/{1..3}")
		console.clickButton("Preview")
		console.waitForCount("dialog button:disabled", 0)
	})
	console.clickButton("Close")
	console.waitForResult("document.activeElement.dataset.action", "taint")
}

func TestBackfillShowsItsFailuresAndAPendingCancel(t *testing.T) {
	t.Parallel()
	local, hq := startSites(t, 1, "true", t.TempDir())
	createBackfill := func(id, partitions string) {
		harness.WaitUntil(t, func(ctx context.Context) error {
			_, err := hq.CreateBackfill(ctx, api.CreateBackfillRequest{ID: id, Partition: partitions})
			return err
		})
	}
	createBackfill("typo", "site-01/rolup/{1..3}")
	console := openPage(t, local.Node("hq-1").URL("/#/backfill?id=typo"))
	console.waitForText("3 failed", `no job matches partition "site-01/rolup/3"`, "All failed wants")

	local.Cut("site-01")
	createBackfill("undelivered", "site-01/rollup/{1..3}")
	console.openView("#/backfill?id=undelivered")
	console.clickButton("Cancel backfill")
	console.confirmAction()
	console.waitForText("the realm has not confirmed the cancel")
}

func TestFocusDoesNotMoveToTheActionOfAnotherWorker(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 2}})
	hq := local.NewClient("hq")
	applyJobs(t, hq, buildtest.NewShellJob("rollup/{day}", "true", t.TempDir()))
	console := openPage(t, local.Node("hq-1").URL("/#/workers?state=ready"))
	const focusFirst = `((button) => (button?.focus(), button?.dataset.target))(document.querySelector("[data-action=drain]"))`
	console.waitForCount("[data-action=drain]", 2)
	console.waitForResult(focusFirst, "hq/hq-worker-1")
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := hq.DrainWorker(ctx, api.DrainWorkerRequest{Name: "hq-worker-1"})
		return err
	})
	console.waitForResult("`[${[...document.querySelectorAll('[data-action=drain]')].map((button) => button.dataset.target)}]`", "[hq/hq-worker-2]")
	target, err := chromedp.Run(console.ctx, chromedp.Evaluate[string](`document.activeElement.dataset.target ?? ""`))
	require.NoError(t, err)
	require.Empty(t, target)
}

func TestStalledViewShowsItsAgeAndIsRefreshedSoonAfter(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	console := openPage(t, local.Node("hq-1").URL("/"), chromedp.WindowSize(390, 700))
	console.waitForText("Realm hq")
	console.waitForResult(`[...document.querySelectorAll("nav a")].every((link) => link.getBoundingClientRect().right <= innerWidth)`, "true")
	// The next request of the view stalls for an hour of the page's clock, until resumeView is called.
	console.waitForResult(`((realFetch, realNow, realSetTimeout) => {
		let offsetMs = 0;
		performance.now = () => realNow() + offsetMs;
		window.setTimeout = (callback, delayMs) => ((window.maxDelayMs = Math.max(window.maxDelayMs ?? 0, delayMs)), realSetTimeout(callback, delayMs));
		window.fetch = async (url, options) => {
			if (url.includes("/console/realms") && (window.viewCount = (window.viewCount ?? 0) + 1) === 1) {
				offsetMs = 3_600_000;
				await new Promise((resolve) => (window.resumeView = resolve));
				return realFetch(url);
			}
			return realFetch(url, options);
		};
	})(fetch, performance.now.bind(performance), setTimeout)`)
	console.waitForText("The data below is 1 h")
	console.waitForResult("resumeView()")
	console.waitForResult(`window.viewCount > 1 && window.maxDelayMs <= 30_000`, "true")
	console.waitForCount("#age:empty", 1)
}
