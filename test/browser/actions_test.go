//go:build browser

package browser

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

const actionLabels = "`[${[...document.querySelectorAll('main [data-action]')].map((button) => button.textContent)}]`"

// clickButton clicks the first enabled button with label, in the dialog if one is open.
func (p page) clickButton(label string) {
	p.t.Helper()
	p.waitForResult(fmt.Sprintf(`(() => {
		const buttons = (document.querySelector("dialog") ?? document).querySelectorAll("button:enabled");
		const button = [...buttons].find((button) => button.textContent === %q);
		button?.click();
		return button ? "clicked" : document.body.innerText;
	})()`, label), "clicked")
}

// confirmAction confirms the open dialog until the node has accepted the request. A repetition has the same ID.
func (p page) confirmAction() {
	p.t.Helper()
	p.waitForResult(`((dialog) => {
		[...dialog?.querySelectorAll("button:enabled") ?? []].find((button) => button.textContent === "Confirm")?.click();
		return dialog?.innerText ?? "accepted";
	})(document.querySelector("dialog"))`, "accepted")
}

func (p page) enterText(name, text string) {
	p.t.Helper()
	p.waitForResult(fmt.Sprintf(`((input) => {
		input.value = %q;
		return input.dispatchEvent(new Event("input", { bubbles: true }));
	})(document.querySelector("dialog [name=%s]"))`, text, name), "true")
}

func startSites(t *testing.T, siteCount int, script, directory string) (*harness.Fleet, api.Builds) {
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: siteCount, Nodes: 1, HQNodes: 1, Workers: 1}})
	hq, job := local.NewClient("hq"), buildtest.NewShellJob("rollup/{day}", script, directory)
	job.Realms, job.Sources = []string{"site-*"}, []api.JobSource{{StreamPrefix: "sensor/{day}/"}}
	for index := range siteCount {
		local.WaitForMirror("hq", fmt.Sprintf("site-%02d", index+1))
	}
	applyJobs(t, hq, job)
	return local, hq
}

func TestBackfillAndTaintOfAllSitesNeedAPreviewAndAConfirmation(t *testing.T) {
	t.Parallel()
	local, hq := startSites(t, 2, "true", t.TempDir())
	local.Cut("site-02")
	console := openPage(t, local.Node("hq-1").URL("/#/operations"))
	console.clickButton("Backfill")
	console.enterText("partition", "shop-*/rollup/{1..3}")
	console.clickButton("Preview")
	console.waitForText("matches no realm")
	console.enterText("partition", "site-*/rollup/{1..9}")
	console.clickButton("Preview")
	console.waitForText("This requests 18 partitions in 2 realms")
	console.enterText("partition", "site-*/rollup/{1..3}")
	console.clickButton("Preview")
	console.waitForText("This requests 6 partitions in 2 realms")
	console.saveScreenshot("backfill")
	list, err := hq.ListOperations(t.Context(), api.BuildListRequest{})
	require.NoError(t, err)
	require.Empty(t, list.Operations)
	console.confirmAction()
	console.waitForText("1 of 2 realms", "site-01 succeeded", "3 of 3 built", "site-02 pending")
	console.saveScreenshot("operation")
	local.Heal("site-02")
	console.waitForText("2 of 2 realms")

	console.openView("#/partition?name=site-01/rollup/2")
	console.clickButton("Taint")
	console.enterText("partition", "site-*/rollup/2")
	console.enterText("reason", "<b>miscalibrated</b>")
	console.runActions(chromedp.Click(chromedp.CSS("dialog [name=no_rebuild]")))
	console.clickButton("Preview")
	console.waitForText("This taints 2 partitions in 2 realms", "site-01/rollup/2 site-02/rollup/2")
	console.saveScreenshot("taint")
	console.confirmAction()
	console.waitForText("Kind taint", "2 of 2 realms")
	console.clickLink("Taints")
	console.waitForText("applied site-02/rollup/2 <b>miscalibrated</b>")
	console.clickLink("Partitions")
	console.clickLink("site-02/rollup/2: tainted")
	console.clickButton("Build")
	console.confirmAction()
	console.waitForText("satisfied")
	console.clickLink("Jobs")
	console.waitForText("rollup/{day} site-*")

	local.Cut("site-02")
	createWant(t, hq, "all", "site-*/rollup/7")
	console.openView("#/operation?id=all")
	console.clickButton("Cancel operation")
	console.waitForText("Cancel operation all in every realm")
	console.confirmAction()
	console.waitForText("site-02 pending all:1 the realm has not confirmed the cancel")
}

func TestRunOfASiteIsCanceledAndRetriedAndItsWorkerDrained(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	releasePath := filepath.Join(directory, "release")
	local, hq := startSites(t, 1, fmt.Sprintf("until [ -e %q ]; do sleep 0.1; done", releasePath), directory)
	createWant(t, hq, "slow", "site-01/rollup/1")
	console := openPage(t, local.Node("hq-1").URL("/#/runs?realm=*&state=active"))
	console.waitForText("site-01/rollup/1")
	console.waitForResult(`document.querySelector("td a").click()`)
	console.waitForText("Sources sensor/{day}/")
	console.clickButton("Cancel run")
	console.clickButton("Close")
	console.waitForCount("dialog", 0)
	// A run that loses its lease is replaced, so each attempt cancels the current one.
	harness.WaitUntil(t, func(ctx context.Context) error {
		want, err := hq.GetWant(ctx, api.GetRequest{ID: "slow"})
		if err != nil || want.State == api.WantCanceled {
			return err
		}
		if want.RunID != "" {
			console.openView("#/run?id=" + want.RunID)
			console.waitForText("Run " + want.RunID)
			console.waitForResult(`document.querySelector("[data-action=cancel_run]")?.click()`)
			console.waitForResult(`((input) => input && (input.value = "wrong day"))(document.querySelector("[name=reason]"))`)
			console.confirmAction()
		}
		return fmt.Errorf("want slow is %s", want.State)
	})
	console.waitForText("canceled", "Message wrong day")
	console.saveScreenshot("run")
	console.clickButton("Retry")
	console.confirmAction()
	console.clickButton("Cancel want")
	console.confirmAction()
	console.waitForText("canceled by request")
	require.NoError(t, os.WriteFile(releasePath, nil, 0o600))
	console.clickButton("Retry")
	console.confirmAction()
	console.waitForText("satisfied")

	console.openView("#/workers?realm=site-01")
	local.Cut("site-01")
	console.clickButton("Drain")
	console.confirmAction()
	console.waitForText("pending delivery", "site-01 has not confirmed the drain")
	console.saveScreenshot("workers")
	local.Heal("site-01")
	console.waitForText("site-01-worker-1 drained site-01")
	console.openView("#/backfills")
	console.clickButton("Backfill")
	console.enterText("partition", "site-01/rollup/{5..9}")
	console.clickButton("Preview")
	console.confirmAction()
	console.clickButton("Cancel backfill")
	console.confirmAction()
	console.waitForText("canceled", "0 of 5 built")
	console.openView("#/workers?realm=site-01")
	console.clickButton("Resume")
	console.confirmAction()
	console.waitForText("site-01-worker-1 ready site-01")
}

func TestActionsAreLimitedToTheGrantsOfTheUser(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, TLS: true})
	planner := auth.User{Name: "planner", Grants: []auth.Grant{{Role: auth.RoleRead}, {Role: auth.RoleAppend, Prefix: "hq/build/want/"}}}
	require.NoError(t, planner.SetPassword("planner-password"))
	users, err := auth.ReadUsersFile(local.Certificates().UsersPath())
	require.NoError(t, err)
	users.Users = append(users.Users, planner)
	require.NoError(t, users.Write(local.Certificates().UsersPath()))
	local.Restart("hq-1")
	local.WaitForReady("hq-1")
	hq := local.NewClient("hq")
	applyJobs(t, hq, buildtest.NewShellJob("rollup/{day}", "true", t.TempDir()))

	address, err := url.Parse(local.Node("hq-1").URL("/#/partition?name=hq/rollup/1"))
	require.NoError(t, err)
	address.User = url.UserPassword("planner", "planner-password")
	// The fleet's temporary CA is not in the browser's trust store.
	console := openPage(t, address.String(), chromedp.IgnoreCertErrors)
	console.waitForResult(actionLabels, "[Build]")
	console.clickButton("Build")
	console.confirmAction()
	console.waitForResult(actionLabels, "[Cancel want]")
	// The node refuses the request of a button that the page would not show.
	console.waitForResult(`((button) => {
		Object.assign(button.dataset, { action: "taint", target: "hq/rollup/1" });
		button.click();
	})(document.querySelector("[data-action]"))`)
	console.clickButton("Preview")
	console.waitForText(`user "planner" lacks the grant "admin:hq/build/taint/"`)
}

func TestPageOfAnotherOriginCannotActOrFrameTheConsole(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	hq := local.NewClient("hq")
	applyJobs(t, hq, buildtest.NewShellJob("rollup/{day}", "true", t.TempDir()))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(writer, `<!doctype html><form method="post" enctype="text/plain" action=%q>
			<input name='{"partition":"hq/rollup/1","id":"form' value='"}'></form>`, local.Node("hq-1").URL("/v1/wants"))
	}))
	t.Cleanup(server.Close)
	other := openPage(t, server.URL)
	other.waitForResult(`document.forms[0].submit()`)
	other.waitForText("cross-origin request", "permission_denied")
	list, err := hq.ListWants(t.Context(), api.BuildListRequest{})
	require.NoError(t, err)
	require.Empty(t, list.Wants)

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, local.Node("hq-1").URL("/"), nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Contains(t, response.Header.Get("Content-Security-Policy"), "frame-ancestors 'none'")
}
