package export_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func TestRelayWithoutAPolicyDoesNotSendANewSiteTheWholeLog(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	hq.electLeader("hq/public")
	hq.commitPlans()
	hq.appendEvents("hq/employee/", 1)
	site := hq.newReceiver(siteConfig, "")
	site.usesRelayWithoutPolicy = true
	site.openTransfer()
	require.ErrorContains(t, site.exchange(), export.ErrFilterRequired.Error())
	require.Zero(t, site.countStored("hq/employee/0"))
}

func TestRequestThatARelayKeptAcrossARollbackOfTheOriginEndsInABackfillOrAFork(t *testing.T) {
	for _, countBeforeRequest := range []int{0, 20} {
		hq, rolledBack := newOrigin(t, machine.Config{}), newOrigin(t, machine.Config{})
		for _, history := range []*origin{rolledBack, hq} {
			history.electLeader("hq/public")
			history.commitPlans()
			history.appendEvents("hq/public", 1)
		}
		hq.appendEvents("hq/employee/", 15)
		site, end := hq.newReceiver(siteConfig, "id"), hq.View().Position()
		site.subscribe()
		site.transferUntil(end)

		site.origin, rolledBack.now = rolledBack, hq.now.Add(time.Second)
		rolledBack.appendEvents("hq/public", countBeforeRequest)
		rolledBack.commitAppends(site.lastRequest)
		rolledBack.commitPlans()
		rolledBack.appendEvents("hq/public", 20)
		if countBeforeRequest == 0 {
			require.ErrorAs(t, site.transferLog(), new(*transfer.ForkError))
			continue
		}
		site.catchUp()
		for index := range 20 {
			site.requireExported(fmt.Sprint("hq/public", index))
		}
	}
}
