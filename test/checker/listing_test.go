package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestListingMayOmitOnlyRunsThatEndedBeforeAnEarlierCheckpoint(t *testing.T) {
	for name, test := range map[string]struct {
		endsFirst       bool
		checkpointDelay time.Duration
		isValid         bool
	}{
		"deleted run":                  {endsFirst: true, isValid: true},
		"run ends after checkpoint":    {},
		"checkpoint after the listing": {endsFirst: true, checkpointDelay: 2 * DefaultLimits.MaxClockError},
	} {
		h := newTestHistory()
		h.manifest.HasRetention = true
		h.storeRun("run-1", "p", "w", typeRunScheduled)
		if test.endsFirst {
			h.storeRun("run-1", "p", "w", typeRunCanceled)
		}
		page := h.storeEvent("site/$checkpoint/pages", api.NewEvent{ID: "page"})
		page.EndsAppend, page.Time = true, page.Time.Add(test.checkpointDelay)
		if !test.endsFirst {
			h.storeRun("run-1", "p", "w", typeRunCanceled)
		}
		h.addReplay(site, Replay{Origin: site}, 1, 2, 3, 4, 5)
		h.addListing().Listing.Prefix = "site/build/run/"
		_, isRejected := h.checkHistory(t).Violations[PromiseListing]
		require.Equal(t, test.isValid, !isRejected, name)
	}
}
