package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

func TestPeerThatDoesNotHearThisNodeIsItsLastSource(t *testing.T) {
	reports, id := makeReports(3, 9, 9, 5), LinkID{Realm: "site", Serial: 1}
	addLink(reports[0], id)
	reports[1].Unreachable, reports[2].Unreachable = []string{"a", "d"}, []string{"a", "d"}
	require.Equal(t, Source{Peer: "d"}, makeView(reports, 0).ChooseSource(site, Source{Peer: "b"}, nil))
	reports[0].Mirrors[0].End = 5
	require.Equal(t, Source{Link: id}, makeView(reports, 0).ChooseSource(site, Source{Peer: "b"}, nil))

	// A node that accepts no connection can still open one.
	reports[0].Links = nil
	require.Equal(t, Source{Peer: "b"}, makeView(reports, 3).ChooseSource(site, Source{}, nil))
}

func TestNodeNeedsToExchangeReportsWithAMajority(t *testing.T) {
	state := NodeState{Confirmed: true, HasLeader: true, Writable: true}
	for _, name := range voters {
		state.Members = append(state.Members, api.Member{Name: name})
	}
	deriveFlags := func(heardCount, deafCount int) Report {
		local, peers := Report{Node: "a"}, makeReports(0, 0, 0, 0, 0)[1:1+heardCount]
		for _, peer := range peers[:deafCount] {
			peer.Unreachable = []string{"a"}
		}
		new(Health).Update(startTime, state, &local, peers)
		return local
	}
	require.True(t, deriveFlags(4, 2).Eligible)
	require.False(t, deriveFlags(4, 3).Eligible)
	require.False(t, deriveFlags(1, 0).Eligible)
	require.True(t, deriveFlags(1, 0).HasQuorum, "its link may be the only route")
}

func TestLinkOfANodeThatHearsNoMajorityDisplacesNoOther(t *testing.T) {
	healthy := makeView(makeReports(0, 0, 0), 0)
	isolated := NewView(&Report{Node: "e", HasQuorum: true, Unreachable: voters[:4]}, nil)
	require.Less(t, isolated.NextSerial("hq", startTime.Add(time.Hour)), healthy.NextSerial("hq", startTime))
	require.False(t, isolated.AcceptsLinks())
}

func TestPaddedGossipExceedsAnEthernetFrameAndDecodesUnchanged(t *testing.T) {
	for _, version := range []format.Version{format.Oldest, format.Newest} {
		message := sampleGossip.Encode(version)
		expected, err := DecodeGossip(message)
		require.NoError(t, err)
		padded := PadGossip(message, minPaddedBytes)
		require.GreaterOrEqual(t, len(padded), 2000)
		require.Equal(t, sampleGossip.Encode(version), message)
		actual, err := DecodeGossip(padded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
