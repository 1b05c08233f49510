package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestStandbyLagIsTheAgeOfTheLastCommittedOffers(t *testing.T) {
	start := time.Unix(1000, 0)
	lag, ends := StandbyLag{CoveredAt: start}, map[string]api.Position{}
	step := func(second int, offers ...Offer) time.Duration {
		now := start.Add(time.Duration(second) * time.Second)
		lag.Step(now, offers, func(origin string) api.Position { return ends[origin] })
		return now.Sub(lag.CoveredAt)
	}
	for second := 1; second <= 100; second++ {
		// The mirror of the site stays three seconds behind, while that of hq is current.
		ends["hq"], ends["site"] = api.Position(second), api.Position(10*max(second-3, 0))
		age := step(second, Offer{Origin: "hq", End: api.Position(second)}, Offer{Origin: "site", End: api.Position(10 * second)})
		require.Equal(t, time.Duration(min(second, 3))*time.Second, age)
		require.EqualValues(t, 10*min(second, 3), lag.EventCount)
	}

	ends["site"] = 1000
	require.Equal(t, time.Minute, step(160), "the lag grows without a link")
	require.Zero(t, lag.EventCount)

	for second := 161; second <= 1000; second++ {
		require.Equal(t, time.Duration(second-100)*time.Second, step(second, Offer{Origin: "hq", End: api.Position(second)}))
		require.LessOrEqual(t, len(lag.samples), maxLagSamples)
	}
	ends["hq"] = 1000
	require.Equal(t, time.Second, step(1001))
}

func TestEachOfManyOffersOfALinkIsFound(t *testing.T) {
	link := &LinkReport{LinkID: LinkID{Realm: "hq", Dialed: true}, Open: true}
	for number := range 2 * maxUnindexedOffers {
		link.Offers = append(link.Offers, Offer{Origin: fmt.Sprint("site-", number), End: api.Position(number + 1), Distance: 2})
	}
	local := &Report{Node: "standby-1"}
	local.InheritLinks(&Report{}, []*LinkReport{link}, nil)
	view := NewView(local, nil)
	for _, offer := range link.Offers {
		require.Equal(t, offer.End, view.FindOfferedEnd(offer.Origin))
	}
	require.Zero(t, view.FindOfferedEnd("site-other"))
}
