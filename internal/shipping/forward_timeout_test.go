package shipping

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

func TestForwardTimeoutOutlastsTheTransferOverASharedSlowLink(t *testing.T) {
	// Four appends share 64 kbit/s.
	const bytesPerSecond = 64_000 / 8 / 4
	synctest.Test(t, func(t *testing.T) {
		for _, byteCount := range []int{150_000, 8 << 20} {
			var err error
			response := newForwarder(&Shipper{config: Config{Budget: budget.New(budget.DefaultCapacity)}}).runAdmitted(t.Context(), "hq", byteCount, func(ctx context.Context) forwardResponse {
				err = notify.Sleep(ctx, time.Duration(byteCount/bytesPerSecond)*time.Second)
				return forwardResponse{}
			})
			require.Nil(t, response.Error)
			require.NoError(t, err, "%d bytes", byteCount)
		}
	})
}

func TestForwardedAppendEndsOnlyIfAWorkingLinkHasReplacedItsLink(t *testing.T) {
	used, later := plan.LinkID{Realm: "site", Serial: 2}, plan.LinkID{Realm: "site", Serial: 3}
	for name, c := range map[string]struct {
		otherLink  plan.LinkReport
		isCanceled bool
	}{
		"later":           {plan.LinkReport{LinkID: later, Open: true}, true},
		"not open":        {plan.LinkReport{LinkID: later}, false},
		"degraded":        {plan.LinkReport{LinkID: later, Open: true, Degraded: true}, false},
		"earlier":         {plan.LinkReport{LinkID: plan.LinkID{Realm: "site", Serial: 1}, Open: true}, false},
		"other direction": {plan.LinkReport{LinkID: plan.LinkID{Realm: "site", Dialed: true, Serial: 3}, Open: true}, false},
		"other realm":     {plan.LinkReport{LinkID: plan.LinkID{Realm: "other", Serial: 3}, Open: true}, false},
	} {
		for _, sender := range []string{"carrier", "peer"} {
			t.Run(name+"/"+sender, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					shipper := &Shipper{config: Config{Node: sender}}
					shipper.view.Store(plan.NewView(&plan.Report{Node: "carrier", HasQuorum: true, Links: []*plan.LinkReport{{LinkID: used, Open: true}}},
						[]*plan.Report{{Node: "peer", HasQuorum: true, Links: []*plan.LinkReport{&c.otherLink}}}))
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					go newForwarder(shipper).cancelWithoutRoute(ctx, cancel, "carrier", used)
					require.NoError(t, notify.Sleep(ctx, lostRouteTimeout-time.Millisecond))
					require.Equal(t, c.isCanceled, notify.Sleep(ctx, time.Minute) != nil)
				})
			})
		}
	}
}
