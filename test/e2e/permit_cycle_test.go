package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

func TestRequestForAPermitEndsBetweenCutOffSitesThatDialEachOther(t *testing.T) {
	t.Parallel()
	const siteNode = "site-01-1"
	setMaxAge := func(config *node.Config, maxAge time.Duration) {
		config.Retention = store.RetentionConfig{MaxBytes: store.MinRetentionBytes, MaxAge: maxAge}
	}
	local := harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(),
		DirectLinks: []fleet.DirectLink{{From: "site-01", To: "site-02", Mirrors: []string{fleet.HQ}}, {From: "site-02", To: "site-01", Mirrors: []string{fleet.HQ}}},
		ConfigureNode: func(config *node.Config) {
			if setMaxAge(config, 0); config.Realm == fleet.HQ {
				setMaxAge(config, time.Millisecond)
			}
		},
	})
	writer := newRecordingWriter(t, local, fleet.HQ)
	writer.newEvent = newIncompressibleEvent
	harness.WaitUntil(t, func(context.Context) error {
		writer.appendEvents(budgetEvents / 64)
		if findStoredLog(local.FetchStatus("hq-1"), fleet.HQ).FirstLocalPosition < budgetEvents/16 {
			return errors.New("headquarters has deleted too little for a whole file of a mirror")
		}
		return nil
	})
	local.WaitForMirror("site-01", fleet.HQ)
	local.WaitForMirror("site-02", fleet.HQ)
	setUplinks := func(state linkproxy.State) {
		for _, site := range local.Sites() {
			local.SetLink(site.Name, linkproxy.Settings{State: state})
		}
	}

	setUplinks(linkproxy.StateCut)
	local.Kill(siteNode)
	local.EditConfig(func(config *node.Config) { setMaxAge(config, time.Millisecond) }, siteNode)
	local.Restart(siteNode)
	// The error of each realm that has forwarded the request is part of the blocker.
	local.WaitForStatus(siteNode, func(status api.Status) bool {
		return strings.Contains(status.Storage.Blocker, `realm "site-01" does not archive`)
	})

	setUplinks(linkproxy.StateUp)
	local.WaitForStatus(siteNode, func(status api.Status) bool { return findStoredLog(status, fleet.HQ).FirstLocalPosition > 1 })
}
