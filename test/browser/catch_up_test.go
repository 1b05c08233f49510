//go:build browser

package browser

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

func TestSiteThatIsCatchingUpShowsItsBacklogAndNoPartitionAsMissing(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}})
	site := local.NewClient("site-01")
	applyJobs(t, site, buildtest.NewShellJob("rollup/{day}", "true", t.TempDir()))
	buildDay := func(day string) {
		createWant(t, site, day, "site-01/rollup/"+day)
		_, err := site.GetWant(t.Context(), api.GetRequest{ID: day, Wait: true})
		require.NoError(t, err)
	}
	for _, day := range []string{"2025-01-01", "2025-01-02", "2025-01-04"} {
		buildDay(day)
	}
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	for index := range 1000 {
		data := make([]byte, 16<<10)
		_, _ = rand.Read(data)
		appendEvents(t, local, "site-01/camera", api.NewEvent{ID: fmt.Sprint(index), Type: "Image", Data: data, Binary: true})
	}
	buildDay("2025-01-03")
	local.SetLink("site-01", linkproxy.Settings{State: linkproxy.StateUp, UploadMbitPerSecond: 1})

	console := openPage(t, local.Node("hq-1").URL("/#/grid"))
	console.waitForText("site-01 is catching up, so this view may be out of date. Backlog: ", "Remaining time: ", " min.")
	console.waitForResult(cellLabels, "site-01/rollup/2025-01-03: unknown")
	console.openView("#/streams?realm=site-01")
	console.waitForText("Streams", "site-01 is catching up")

	local.SetLink("site-01", linkproxy.Settings{State: linkproxy.StateUp})
	console.openView("#/grid")
	console.waitForResult(cellLabels, "site-01/rollup/2025-01-03: built")
}
