//go:build browser

package browser

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func appendEvents(t *testing.T, local *harness.Fleet, stream string, events ...api.NewEvent) {
	realm, _ := api.SplitStream(stream)
	_, err := local.NewClient(realm).Append(t.Context(), api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: events})
	require.NoError(t, err)
}

func appendReadings(t *testing.T, local *harness.Fleet, stream string, count int) {
	events := make([]api.NewEvent, count)
	for index := range events {
		events[index] = api.NewEvent{ID: uuid.NewString(), Type: "Reading", Data: fmt.Appendf(nil, `{"index":%d}`, index)}
	}
	appendEvents(t, local, stream, events...)
}

func TestStreamBrowserFiltersPagesAndKeepsItsStateInTheURL(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	console := openPage(t, local.Node("hq-1").URL("/#/streams"))
	const prefixInput = chromedp.CSS("input[name=prefix]")
	console.runActions(chromedp.SendKeys(prefixInput, "sen"))

	// The refresh that shows the new stream must keep the typed text and the focus.
	appendReadings(t, local, "hq/sensor", 51)
	console.waitForText("hq/$realm", "hq/sensor 51")
	console.runActions(chromedp.KeyEvent("sor" + kb.Enter))
	console.waitForResult("location.hash", "prefix=sensor")
	console.waitForCount("tbody tr", 1)

	console.clickLink("hq/sensor")
	console.waitForCount("tbody tr", 50)
	console.clickLink("Next page")
	console.waitForCount("tbody tr", 1)
	console.runActions(chromedp.Reload())
	console.waitForText(`{"index":0}`, "First page")
	console.waitForResult("history.back()")
	console.waitForText(`{"index":50}`, `{"index":1}`)
}

func TestNamesAndPayloadsAreShownLiterally(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	const stream = `hq/<mark>a</mark>/../b//ü "c"?d=1&e+f#100%`
	appendEvents(t, local, stream,
		api.NewEvent{ID: "<mark>id</mark>", Type: "<mark>Type</mark>", Data: []byte(`{"text":"<mark>&amp;</mark>","serial":9007199254740993,"price":1.50,"city":"Z\u00fcrich \\u00fc\u202e"}`)},
		api.NewEvent{ID: "binary", Type: "Image", Data: []byte{0xff, 0x00}})
	console := openPage(t, local.Node("hq-1").URL("/#/streams"))
	console.clickLink(stream)
	console.waitForText(stream, "base64: /wA=")
	console.waitForCount("mark", 0)
	console.clickLink("<mark>Type</mark>")
	console.waitForText(stream, "<mark>id</mark>", `"text": "<mark>&amp;</mark>"`, `"serial": 9007199254740993`, `"price": 1.50`)
	console.waitForText(`"city": "Zürich \\u00fc\u202e"`)
	console.waitForCount("mark", 0)
}
