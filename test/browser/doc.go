// Package browser tests the console in headless Chromium against real nodes.
// Its tests need the build tag browser, which `make test-browser` sets.
package browser
