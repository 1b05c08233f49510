package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/format"
)

var (
	sampleContacts      = []Contact{{Realm: "site", Time: startTime, End: 8, Confirmed: 9}}
	sampleOffers        = []Offer{{Origin: "site", End: 7, Distance: 2}}
	sampleAdvertisement = Advertisement{HasQuorum: true, Incarnation: "i", Confirmed: 3, Offers: sampleOffers, Contacts: sampleContacts}
	sampleGossip        = Gossip{Contacts: ContactLists{Origins: sampleContacts}, Report: Report{
		Node: "a", BootEpoch: 1, AppliedIndex: 2, HasQuorum: true, Eligible: true,
		AnnouncedChanges: []string{"b"}, AdoptedChanges: []string{"c"},
		Mirrors: []*MirrorReport{{Origin: "site", Generation: 3, End: 6, Durable: makeMark(1, 5), Verified: 4, Receiving: true, BytesPerEvent: 11}},
		Links:   []*LinkReport{{LinkID: LinkID{Realm: "hq", Dialed: true, Serial: 10}, Open: true, Suspect: true, Offers: sampleOffers}},
	}}
)

func TestMessagesSurviveEncodingAndNewerOnesAreRefused(t *testing.T) {
	for version := format.Oldest; version <= format.Newest; version++ {
		expected := sampleGossip
		expected.Links = []*LinkReport{new(*expected.Links[0])}
		expected.Links[0].Format = version
		expectedAdvertisement := sampleAdvertisement
		expected.Pacing = PacingReport{UsedPercent: 30, AllowedPercent: 40}
		expected.Load = LoadReport{BytesPerCoreSecond: 1, UsedMillicores: 2, AllowedMillicores: 3, FreeBytes: 4}
		link := expected.Links[0]
		link.History, link.Unverified, link.RejectsHistory, link.Offers = 1<<63, true, true, []Offer{{Origin: "site", Conflicts: true}}
		expectedAdvertisement.MirrorEnd, expectedAdvertisement.IsMirrorFiltered, expectedAdvertisement.RejectsHistory = 4, true, true
		gossip, err := DecodeGossip(expected.Encode(version))
		require.NoError(t, err)
		require.Equal(t, expected, gossip)
		advertisement, err := DecodeAdvertisement(expectedAdvertisement.Encode(version))
		require.NoError(t, err)
		require.Equal(t, expectedAdvertisement, advertisement)
	}
	_, err := DecodeGossip([]byte{byte(format.Newest) + 1})
	require.ErrorIs(t, err, bincodec.ErrNewerFormat)
}

func requireStableEncoding[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(*T, format.Version) []byte) {
	if message, err := decode(data); err == nil {
		again, err := decode(encode(&message, format.Newest))
		require.NoError(t, err)
		require.Equal(t, message, again)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(sampleGossip.Encode(format.Newest))
	f.Add(sampleAdvertisement.Encode(format.Newest))
	f.Add(makeRequest("site/x", "hq").Encode(format.Newest))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireStableEncoding(t, data, DecodeContactLists, func(lists *ContactLists, _ format.Version) []byte { return lists.Encode() })
		requireStableEncoding(t, data, DecodeGossip, (*Gossip).Encode)
		requireStableEncoding(t, data, DecodeAdvertisement, (*Advertisement).Encode)
		requireStableEncoding(t, data, DecodeForwardRequest, (*ForwardRequest).Encode)
	})
}

func TestContactsKeepTheLatestAndRecoverFromAWrongClock(t *testing.T) {
	contacts, nextYear := Contacts{}, startTime.AddDate(1, 0, 0)
	contacts.Merge(nextYear, Contact{Realm: "site", Time: nextYear, End: 1})
	contacts.Merge(startTime, Contact{Realm: "site", Time: startTime, End: 2})
	contacts.Merge(startTime, Contact{Realm: "site", Time: nextYear, End: 3})
	contacts.Merge(startTime, Contact{Realm: "site", Time: startTime.Add(-time.Second), End: 4})
	require.Equal(t, []Contact{{Realm: "site", Time: startTime, End: 2}}, contacts.List())
}

func TestRateMeterForgetsOldSamples(t *testing.T) {
	var meter RateMeter
	for second := range 30 {
		meter.Record(startTime.Add(time.Duration(second)*time.Second), float64(100*min(second, 20)))
		if second == 20 {
			require.InDelta(t, 100, meter.Rate(), 1e-9)
		}
	}
	require.Zero(t, meter.Rate())
}
