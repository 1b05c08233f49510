//go:build browser

package browser

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/console"
	"github.com/kolvana/realmlog/test/harness"
)

// fixedStatusStore has only a status.
type fixedStatusStore struct {
	api.Store
	status api.Status
}

func (s fixedStatusStore) Status(context.Context) (api.Status, error) { return s.status, nil }

// newLargeFleetStatus has 3,000 sites: the last 50 are disconnected, one is degraded, and two are catching up.
func newLargeFleetStatus() api.Status {
	status := api.Status{Realm: "hq"}
	for index := range 3000 {
		realm := fmt.Sprintf("site-%04d", index)
		mirror := api.MirrorStatus{Realm: realm, Position: 1, SourcePosition: 3, EventsPerSecond: 50, LastContact: new(time.Now().Add(-time.Hour))}
		if index < 2950 {
			mirror.LastContact = new(time.Now())
			mirror.Health = &api.RealmHealth{State: api.HealthHealthy, Nodes: []api.NodeHealth{{Release: fmt.Sprintf("v1.%d.0", 4+index/2000)}}}
		}
		status.Mirrors = append(status.Mirrors, mirror)
		status.Links = append(status.Links, api.LinkStatus{Realm: realm, Connected: index < 2950})
	}
	status.Mirrors[2500].Health.State = api.HealthDegraded
	status.Mirrors[2500].Health.Problems = []api.HealthProblem{{Kind: "worker_lost", Message: "lost workers: 1"}}
	status.Mirrors[1000].SourcePosition, status.Mirrors[2000].SourcePosition = 6_001, 30_001
	return status
}

func TestRealmsOfALargeFleetArePagedWithTheirProblemsFirst(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	nodeURL, err := url.Parse(local.Node("hq-1").URL("/"))
	require.NoError(t, err)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(nodeURL))
	routes.Handle("/console/realms", console.ListRoutes(console.Config{
		Store: fixedStatusStore{status: newLargeFleetStatus()}, ReadLocalHealth: func(context.Context) api.RealmHealth { return api.RealmHealth{} },
	})["GET /console/realms"])
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)

	const realmNames = `[...document.querySelectorAll("tbody tr td:first-child")].map(cell => cell.textContent)`
	const pageBounds = realmNames + `.filter((_, index) => index % 99 === 0).join()`
	tab := openPage(t, server.URL+"/#/realms")
	tab.waitForText("50 disconnected", "2950 connected", "site-2959, and 40 more", "41,896", "site-2500: lost workers: 1",
		"2 realms are catching up. The slowest is site-2000. Backlog: 30,000 events. Remaining time: 10 min.", "v1.4.0 at 2,000")
	tab.waitForText("site-2500 degraded connected", "site-0000 healthy connected")
	tab.saveScreenshot("overview")
	tab.waitForResult(realmNames, "site-2999,site-2500,site-2000,site-1000,site-0000")
	tab.waitForResult(pageBounds, "site-2950,site-0046")
	for _, step := range [][2]string{{"Next page", "site-0047,"}, {"Next page", "site-0147,"}, {"Previous page", "site-0047,"}, {"Previous page", "site-2950,"}} {
		tab.clickLink(step[0])
		tab.waitForResult(pageBounds, step[1])
	}
	tab.clickLink("v1.5.0 at 950")
	tab.waitForResult(realmNames, "site-2500,site-2000,site-2001")
	tab.saveScreenshot("release")
	tab.openView("#/realms?realm=site-1000")
	tab.waitForText("Mirror of site-1000", "catching up", "2 min", "v1.4.0")

	phone := openPage(t, server.URL+"/#/realms?realm=site-2000", chromedp.WindowSize(390, 700))
	phone.waitForText("10 min")
	phone.waitForResult(`[...document.querySelectorAll("td")].every((cell) => cell.getBoundingClientRect().right <= innerWidth)`, "true")
	phone.waitForResult(`document.querySelector("table").scrollIntoView()`)
	phone.saveScreenshot("phone-realm")
}
