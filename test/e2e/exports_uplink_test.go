package e2e

import (
	"fmt"
	"testing"

	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func TestFilteredCopyContinuesAfterItsRealmBecomesAnUplink(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/prices"}})
	local.appendIDs("hq", "hq/plans", "plan-1")
	local.appendIDs("hq", "hq/prices", "price-1")
	local.requireExported("site-01", "hq/prices")

	address := fmt.Sprintf("127.0.0.1:%d", harness.ReservePorts(t, 1))
	local.EditConfig(func(config *node.Config) { config.Listen.Link = address }, "site-01-1")
	local.EditConfig(func(config *node.Config) {
		config.Uplinks = []node.Uplink{{Realm: "site-01", Addresses: []string{address}}}
	}, "hq-1")
	for _, name := range []string{"site-01-1", "hq-1"} {
		local.Stop(name)
		local.Restart(name)
		local.WaitForReady(name)
	}
	local.appendIDs("hq", "hq/prices", "price-2")
	local.requireExported("site-01", "hq/prices")
	local.requireExported("site-01", "hq/plans")
}
