package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/codec"
)

var (
	sampleContacts      = []Contact{{Realm: "site", Time: startTime, End: 8, Confirmed: 9}}
	sampleOffers        = []Offer{{Origin: "site", End: 7, Distance: 2}}
	sampleAdvertisement = Advertisement{HasQuorum: true, Incarnation: "i", Confirmed: 3, Offers: sampleOffers, Contacts: sampleContacts}
	sampleGossip        = Gossip{Contacts: ContactLists{Origins: sampleContacts}, Report: Report{
		Node: "a", BootEpoch: 1, AppliedIndex: 2, HasQuorum: true, Eligible: true, Pacing: PacingReport{TransferCount: 3, Congested: true, RealmRate: 1 << 30},
		Removing: []string{"b"}, Excluded: []string{"c"},
		Mirrors: []MirrorReport{{Origin: "site", Generation: 3, End: 6, Durable: makeMark(1, 5), Verified: 4, Receiving: true}},
		Links:   []LinkReport{{LinkID: LinkID{Realm: "hq", Dialed: true, Serial: 10}, Open: true, Suspect: true, Offers: sampleOffers}},
	}}
)

func TestMessagesSurviveEncodingAndNewerOnesAreRefused(t *testing.T) {
	gossip, err := DecodeGossip(sampleGossip.Encode())
	require.NoError(t, err)
	require.Equal(t, sampleGossip, gossip)
	advertisement, err := DecodeAdvertisement(sampleAdvertisement.Encode())
	require.NoError(t, err)
	require.Equal(t, sampleAdvertisement, advertisement)
	_, err = DecodeGossip([]byte{formatVersion + 1})
	require.ErrorIs(t, err, codec.ErrNewerFormat)
}

func requireStableEncoding[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(*T) []byte) {
	if message, err := decode(data); err == nil {
		again, err := decode(encode(&message))
		require.NoError(t, err)
		require.Equal(t, message, again)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(sampleGossip.Encode())
	f.Add(sampleAdvertisement.Encode())
	f.Add(makeRequest("site/x", "hq").Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		requireStableEncoding(t, data, DecodeContactLists, (*ContactLists).Encode)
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
