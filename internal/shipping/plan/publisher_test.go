package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// subscription is both ends of one connection for reports.
type subscription struct {
	Publisher
	received *Report
}

// deliver returns the message that publication causes, or nil.
func (s *subscription) deliver(t *testing.T, publication Publication) (_ *Gossip, isFlush bool) {
	t.Helper()
	sent, isFlush := s.Step(&publication)
	if sent == nil {
		return nil, false
	}
	gossip, err := DecodeGossip(sent.Encode(publication.Version))
	require.NoError(t, err)
	s.received, err = gossip.BuildReport(s.received)
	require.NoError(t, err)
	return &gossip, isFlush
}

func updateReport(previous *Report, mirrors []*MirrorReport, links []*LinkReport, removed ...LinkID) *Report {
	report := *previous
	report.InheritMirrors(previous, mirrors)
	report.InheritLinks(previous, links, removed)
	return &report
}

func TestProgressGoesAtOnceOnlyToTheCopysetAndTheLeader(t *testing.T) {
	requireProgressRecipients(t, maxSmallFleetOrigins, map[string]bool{"b": true, "c": true, "d": true, "e": false})
}

func TestProgressInALargeFleetGoesAtOnceOnlyToThePrimary(t *testing.T) {
	requireProgressRecipients(t, 1000, map[string]bool{"b": true, "c": false, "d": false, "e": false})
}

// requireProgressRecipients checks what the follower "a" of the primary "b" sends to each peer, with the leader "d".
func requireProgressRecipients(t *testing.T, originCount int, isUrgentByPeer map[string]bool) {
	var mirrors []*MirrorReport
	for index := range originCount {
		mirrors = append(mirrors, &MirrorReport{Origin: fmt.Sprint("site-", index), Epoch: 1, Copyset: placement.Copyset{"b", "a", "c"}})
	}
	initial, advanced := updateReport(&Report{Node: "a"}, mirrors, nil), *mirrors[7]
	advanced.End, advanced.Durable = 5, makeMark(0, 5)
	for peer, isUrgent := range isUrgentByPeer {
		connection := subscription{Publisher: Publisher{Peer: peer}}
		publication := Publication{Report: initial, Version: format.V3, Leader: "d"}
		connection.deliver(t, publication)

		publication.Report = updateReport(initial, []*MirrorReport{&advanced}, nil)
		gossip, _ := connection.deliver(t, publication)
		require.Equal(t, isUrgent, gossip != nil, peer)
		if !isUrgent {
			publication.FlushCount++
			gossip, _ = connection.deliver(t, publication)
		}
		require.Len(t, gossip.Mirrors, 1)
		require.Equal(t, advanced.Durable, connection.received.FindMirror(advanced.Origin).Durable)

		verified := advanced
		verified.Verified = 5
		publication.Report = updateReport(publication.Report, []*MirrorReport{&verified}, nil)
		publication.Report.AppliedIndex++
		gossip, _ = connection.deliver(t, publication)
		require.Nil(t, gossip)
	}
}

func TestDeltaWithoutAReportIsRefused(t *testing.T) {
	_, err := (&Gossip{IsDelta: true}).BuildReport(nil)
	require.ErrorIs(t, err, errMissingReport)
}

// changeRandomly returns the successor of report, and whether more than a position has risen.
func changeRandomly(random *rand.Rand, report *Report) (_ *Report, hasNewState bool) {
	origin := fmt.Sprint("site-", random.IntN(12))
	mirror := MirrorReport{Origin: origin, Copyset: placement.Copyset{"a", "c", voters[random.IntN(2)*2+1]}}
	known := report.FindMirror(origin)
	if known != nil {
		mirror = *known
	}
	id := LinkID{Realm: origin, Serial: random.Uint64N(2)}
	index := slices.IndexFunc(report.Links, func(link *LinkReport) bool { return link.LinkID == id })
	switch choice := random.IntN(100); {
	case choice == 0:
		return &Report{Node: report.Node, Eligible: !report.Eligible}, true
	case choice < 5:
		changed := *report
		changed.AdoptedChanges = []string{fmt.Sprint(random.Uint64())}
		return &changed, true
	case choice < 10:
		mirror.End, mirror.Durable = 0, makeMark(0, 0)
		mirror.Generation++
		return updateReport(report, []*MirrorReport{&mirror}, nil), true
	case choice < 15:
		return updateReport(report, nil, nil, id), index >= 0
	case choice < 40:
		link := LinkReport{LinkID: id, Format: format.V2, Offers: []Offer{{Origin: origin, End: 1}}}
		if index >= 0 {
			link.Offers[0].End += report.Links[index].Offers[0].End
		}
		return updateReport(report, nil, []*LinkReport{&link}), index < 0
	}
	mirror.End++
	mirror.Durable = makeMark(0, mirror.End)
	return updateReport(report, []*MirrorReport{&mirror}, nil), known == nil
}

func TestPeerHasTheWholeReportAfterEachChangeOfState(t *testing.T) {
	for _, version := range []format.Version{format.V2, format.V3} {
		random, connection := rand.New(rand.NewPCG(1, uint64(version))), subscription{Publisher: Publisher{Peer: "b"}}
		publication := Publication{Report: &Report{Node: "a"}, Version: version}
		for range 3000 {
			var hasNewState bool
			publication.Report, hasNewState = changeRandomly(random, publication.Report)
			gossip, isFlush := connection.deliver(t, publication)
			require.True(t, isFlush || !hasNewState)
			require.False(t, gossip != nil && gossip.IsDelta && version < format.V3)
			if isFlush {
				require.Equal(t, (&Gossip{Report: *publication.Report}).Encode(version), (&Gossip{Report: *connection.received}).Encode(version))
			}
			for _, mirror := range publication.Report.Mirrors {
				if mirror.Copyset.Includes("b") {
					require.Equal(t, mirror.Durable, connection.received.FindMirror(mirror.Origin).Durable)
				}
			}
			for _, link := range publication.Report.Links {
				require.Len(t, connection.received.ListLinks(link.Realm), len(publication.Report.ListLinks(link.Realm)))
			}
		}
	}
}
