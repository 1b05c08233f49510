//go:build browser

package browser

import (
	"net/url"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

const cellLabels = `[...document.querySelectorAll("a.cell")].map((cell) => cell.ariaLabel)`

func applyJobs(t *testing.T, builds api.Builds, jobs ...api.Job) {
	_, err := builds.ApplyJobs(t.Context(), api.ApplyJobsRequest{Jobs: jobs})
	require.NoError(t, err)
}

func createWant(t *testing.T, builds api.Builds, id, partition string) {
	_, err := builds.CreateWant(t.Context(), api.CreateWantRequest{ID: id, Partition: partition})
	require.NoError(t, err)
}

func TestPartitionGridLeadsToWantsRunsAndLogs(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}})
	hq := local.NewClient("hq")
	failingJob := buildtest.NewShellJob("report/{day}", "echo '<mark>21 °C</mark>' >&2; exit 3", t.TempDir())
	failingJob.MaxAttempts, failingJob.Inputs = 1, []string{"rollup/{day}"}
	applyJobs(t, hq, failingJob, buildtest.NewShellJob("rollup/{day}", "true", t.TempDir()))
	local.Cut("site-01")
	createWant(t, hq, "remote", "site-01/rollup/02")
	for id, partition := range map[string]string{"failing": "hq/report/01", "later": "hq/rollup/ü"} {
		createWant(t, hq, id, partition)
		_, err := hq.GetWant(t.Context(), api.GetRequest{ID: id, Wait: true})
		require.NoError(t, err)
	}

	console := openPage(t, local.Node("hq-1").URL("/#/grid"))
	console.waitForResult(cellLabels, "hq/report/01: failed",
		"hq/rollup/01: built,hq/rollup/02: missing,hq/rollup/ü: built,site-01/rollup/01: unknown,site-01/rollup/02: waiting")
	console.clickLink("site-01/rollup/02: waiting")
	console.clickLink("remote")
	console.waitForText("Want remote", "no answer of realm site-01 has arrived")

	console.clickLink("Partitions")
	console.clickLink("hq/report/01: failed")
	console.clickLink("failing")
	console.waitForText("Want failing failed")
	want, err := hq.GetWant(t.Context(), api.GetRequest{ID: "failing"})
	require.NoError(t, err)
	console.clickLink(want.RunID)
	console.waitForText("exit status 3", "Log <mark>21 °C</mark>")
	console.waitForCount("mark", 0)
	console.clickLink("hq/rollup/01")
	console.waitForText("hq/rollup/01 built", "succeeded")
	console.clickLink("Workers")
	console.waitForText("hq-worker-1 ready")
}

func TestLoginUnderTLSShowsOnlyWhatTheUserMayRead(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, TLS: true})
	viewer := auth.User{Name: "viewer", Grants: []auth.Grant{{Role: auth.RoleRead, Prefix: "site-01/"}}}
	require.NoError(t, viewer.SetPassword("viewer-password"))
	users, err := auth.ReadUsersFile(local.Certificates().UsersPath())
	require.NoError(t, err)
	users.Users = append(users.Users, viewer)
	require.NoError(t, users.Write(local.Certificates().UsersPath()))
	local.Restart("hq-1")
	local.WaitForReady("hq-1")
	for realm, wantID := range map[string]string{"hq": "hidden", "site-01": "visible"} {
		builds := local.NewClient(realm)
		applyJobs(t, builds, buildtest.NewShellJob("rollup/{day}", "true", t.TempDir()))
		createWant(t, builds, wantID, realm+"/rollup/01")
	}
	appendReadings(t, local, "site-01/sensor", 1)
	local.WaitForMirror("hq", "site-01")

	// The browser answers the node's challenge with the URL's credentials, as it does with those of its dialog.
	address, err := url.Parse(local.Node("hq-1").URL("/#/streams"))
	require.NoError(t, err)
	address.User = url.UserPassword("viewer", "viewer-password")
	// The fleet's temporary CA is not in the browser's trust store.
	console := openPage(t, address.String(), chromedp.IgnoreCertErrors)
	console.waitForText("(permission_denied)")
	console.clickLink("Realms")
	console.clickLink("streams")
	console.clickLink("site-01/sensor")
	console.waitForText(`{"index":0}`)
	console.clickLink("Partitions")
	console.waitForCount("a.cell", 1)
	console.runActions(chromedp.Click(chromedp.CSS("a.cell")))
	console.clickLink("visible")
	console.waitForText("Want visible")
}
