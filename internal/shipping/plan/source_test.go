package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReceiverCopiesFromPeersBeforeItUsesTheLink(t *testing.T) {
	reports, id := makeReports(3, 8, 5), LinkID{Realm: "site", Serial: 1}
	addLink(reports[0], id)
	require.Equal(t, Source{Peer: "b"}, makeView(reports, 0).ChooseSource(site, Source{}, nil))
	require.Equal(t, Source{Link: id}, makeView(reports, 0).ChooseSource(site, Source{}, []Source{{Peer: "b"}, {Peer: "c"}}))

	reports[0].Mirrors[0].End = 8
	require.Equal(t, Source{Link: id}, makeView(reports, 0).ChooseSource(site, Source{Peer: "b"}, nil))
	reports[0].Mirrors[0].Receiving = true
	require.Equal(t, Source{Peer: "a"}, makeView(reports, 1).ChooseSource(site, Source{}, nil))
	require.Equal(t, Source{Peer: "a"}, makeView(reports, 2).ChooseSource(site, Source{Peer: "b"}, nil))
}

func TestOnlyTheNewestLinkOfANodeWithQuorumIsUsed(t *testing.T) {
	reports := makeReports(0, 0, 0)
	for index, report := range reports {
		addLink(report, LinkID{Realm: "site", Serial: uint64(index + 1)}).Degraded = index == 2
	}
	for index := range reports {
		require.Equal(t, index == 1, makeView(reports, index).ChooseSource(site, Source{}, nil).IsLink())
	}
}

func TestShortestWorkingRouteWinsAndThenTheLongestCopy(t *testing.T) {
	reports := makeReports(0)
	chooseRealm := func() string { return makeView(reports, 0).ChooseSource(site, Source{}, nil).Link.Realm }
	addLink(reports[0], LinkID{Realm: "longer", Serial: 1}, Offer{Origin: "site", End: 9})
	addLink(reports[0], LinkID{Realm: "shorter", Serial: 2}, Offer{Origin: "site", End: 5})
	require.Equal(t, "longer", chooseRealm())
	require.Zero(t, makeView(reports, 0).RelayDistance("site"))
	addLink(reports[0], LinkID{Realm: "hq", Serial: 9}, Offer{Origin: "site", End: 1, Distance: MaxDistance})
	require.Equal(t, "hq", chooseRealm())
	require.Zero(t, makeView(reports, 0).RelayDistance("site"), "a route around a cycle must expire")
	addLink(reports[0], LinkID{Realm: "site", Serial: 1})
	require.Equal(t, "site", chooseRealm())
	require.Equal(t, 2, makeView(reports, 0).RelayDistance("site"))
}

func TestEmptyNodePrefersACopyThatMatchesTheWatermark(t *testing.T) {
	reports := makeReports(0, 9, 5)
	reports[2].Mirrors[0].Verified = 5
	require.Equal(t, Source{Peer: "c"}, makeView(reports, 0).ChooseSource(site, Source{Peer: "b"}, nil))
}

func TestForkDiscardsOnlyWhatContradictsAWatermark(t *testing.T) {
	origin := Origin{Realm: site.Realm, Watermark: makeMark(0, 5)}
	reports, link := makeReports(3, 5, 8, 9), Source{Link: LinkID{Realm: "site"}}
	for _, report := range reports[1:] {
		report.Mirrors[0].Verified = 5
	}
	require.Equal(t, ForkTruncate, makeView(reports, 0).ClassifyFork(origin, Source{Peer: "b"}, 3, 1))
	require.Equal(t, ForkRetry, makeView(reports, 0).ClassifyFork(origin, link, 3, 99), "an unverified copy cannot accuse the origin")
	require.Equal(t, ForkRetry, makeView(reports, 1).ClassifyFork(origin, Source{Peer: "a"}, 3, 99))
	require.Equal(t, ForkCommit, makeView(reports, 1).ClassifyFork(origin, link, 5, 1))
	for _, source := range []Source{link, {Peer: "d"}} {
		require.Equal(t, ForkRetry, makeView(reports, 2).ClassifyFork(origin, source, 8, 1))
		require.Equal(t, ForkCommit, makeView(reports, 2).ClassifyFork(origin, source, 8, forkAttempts))
	}
}
