//go:build browser

package browser

import (
	"testing"

	"github.com/kolvana/realmlog/test/harness"
)

func TestBacklogOfACutSiteIsUnknownAtHeadquartersAndKnownAtTheSite(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}})
	hq := openPage(t, local.Node("hq-1").URL("/"))
	// One slow sync on the test's host leaves an idle site degraded.
	const textWithReportedHealth = `document.body.innerText.replace(/healthy|degraded/g, "reported")`
	hq.waitForResult(textWithReportedHealth, "Realm hq", "hq-1 leader", "2 connected", "site-02 reported connected now 0")

	local.WaitForMirror("hq", "site-02")
	site := openPage(t, local.Node("site-02-1").URL("/"))
	site.waitForText("Outbound backlog 0 ")
	local.Cut("site-02")
	appendReadings(t, local, "site-02/sensor", 1234)
	site.waitForText("hq unknown disconnected", "Outbound backlog 1,234")
	hq.waitForText("1 disconnected", "plus an unknown count at 1 of 2 realms")
	hq.waitForResult(`document.querySelector("tbody tr").innerText`, "site-02 unknown disconnected", "s ago unknown")
	hq.clickLink("streams")
	hq.waitForText("site-02 is disconnected, so this view may be out of date")
	hq.clickLink("Realms")
	hq.clickLink("site-02")
	hq.waitForText("Mirror of site-02", "Inbound backlog unknown")

	local.Heal("site-02")
	hq.waitForResult(textWithReportedHealth, "site-02 reported connected now 0", "1,235")
	const hasGap = `document.querySelector("figure path").getAttribute("d").lastIndexOf("M") > 0`
	hq.waitForResult(hasGap, "true")
}

func TestConsoleWorksWithoutAMajorityAndRecoversFromAnOutage(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	console := openPage(t, local.Node("hq-1").URL("/"))
	console.waitForText("hq-2", "hq-3", "No other realm is linked")
	local.Kill("hq-2", "hq-3")
	console.clickLink("Streams")
	console.clickLink("hq/$realm")
	console.waitForText("RealmCreated")

	local.Kill("hq-1")
	console.waitForText("does not answer. The data below is out of date", "hq-1 unknown", "RealmCreated")
	local.Restart("hq-1", "hq-2", "hq-3")
	console.waitForCount("#error:empty", 1)
	console.waitForText("hq-1 ready")
}

func TestEmptyViewsAndInvalidLinksAreExplained(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	console := openPage(t, local.Node("hq-1").URL("/"))
	for fragment, expected := range map[string]string{
		"#/grid":                              "No partition has been requested yet",
		"#/grid?prefix=absent":                "No partition path starts with absent",
		"#/grid?realm=absent":                 "(unknown_realm)",
		"#/wants":                             "Realm hq has no matching wants",
		"#/runs?state=active":                 "Realm hq has no matching runs",
		"#/workers?state=lost":                "Realm hq has no matching workers",
		"#/streams?prefix=absent":             "No stream starts with hq/absent",
		"#/stream?name=hq/absent":             "(not_found)",
		"#/stream?name=hq/$realm&after=first": "(invalid_argument)",
		"#/event?stream=hq/$realm&version=9":  "has no version 9",
		"#/run":                               "The link does not name one of the runs",
		"#/absent":                            "The console has no view #/absent",
	} {
		console.openView(fragment)
		console.waitForText(expected)
	}
}
