//go:build browser

package browser

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

// page is a tab of its own browser. An uncaught exception or a violation of the
// content security policy fails the test.
type page struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string, extraOptions ...chromedp.ExecAllocatorOption) page {
	executable, err := exec.LookPath(cmp.Or(os.Getenv("REALMLOG_TEST_BROWSER"), "chromium"))
	require.NoError(t, err, "install chromium or set REALMLOG_TEST_BROWSER")
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(executable), chromedp.StartTimeout(harness.Timeout), chromedp.WindowSize(1280, 900), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		// Chromium refuses to start its sandbox as root.
		chromedp.Flag("no-sandbox", os.Geteuid() == 0),
	}, extraOptions)
	allocator, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocator)
	messages := chromedp.Console(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() || message.Source == "security" {
				t.Errorf("browser console: %s", message)
			}
		}
	})
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		group.Wait()
	})
	opened := page{t, ctx}
	opened.runActions(chromedp.Navigate(url))
	return opened
}

func (p page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, harness.Timeout)
	defer cancel()
	require.NoError(p.t, chromedp.Do(ctx, actions...))
}

// waitForResult evaluates expression until its text contains all of expected. Whitespace is collapsed.
func (p page) waitForResult(expression string, expected ...string) {
	p.t.Helper()
	harness.WaitUntil(p.t, func(context.Context) error {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		text = strings.Join(strings.Fields(text), " ")
		for _, part := range expected {
			if err == nil && !strings.Contains(text, part) {
				err = fmt.Errorf("%s is %q, which lacks %q", expression, text, part)
			}
		}
		return err
	})
}

// waitForText waits until all of expected are in the rendered text of the page.
func (p page) waitForText(expected ...string) {
	p.t.Helper()
	p.waitForResult("document.body.innerText", expected...)
}

func (p page) waitForCount(selector string, expected int) {
	p.t.Helper()
	p.waitForResult(fmt.Sprintf("`[${document.querySelectorAll(%q).length}]`", selector), fmt.Sprintf("[%d]", expected))
}

// clickLink follows the first link whose accessible name is name, once it exists.
func (p page) clickLink(name string) {
	p.t.Helper()
	p.waitForResult(fmt.Sprintf(`(() => {
		const link = [...document.links].find((link) => (link.ariaLabel ?? link.textContent) === %q);
		link?.click();
		return link ? "clicked" : document.body.innerText;
	})()`, name), "clicked")
}

func (p page) openView(fragment string) {
	p.t.Helper()
	p.waitForResult(fmt.Sprintf("location.hash = %q", fragment))
}

// saveScreenshot writes NAME.png to the directory in REALMLOG_TEST_SCREENSHOTS, if that is set.
func (p page) saveScreenshot(name string) {
	p.t.Helper()
	if directory := os.Getenv("REALMLOG_TEST_SCREENSHOTS"); directory != "" {
		image, err := chromedp.Run(p.ctx, chromedp.CaptureScreenshot())
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o600))
	}
}
