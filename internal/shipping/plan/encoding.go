package plan

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
)

// Gossip is one message from a node to its peers.
type Gossip struct {
	Report
	// IsDelta is true if Mirrors, Links and RemovedLinks have only the changes since the previous message. It needs format.V3.
	IsDelta      bool
	RemovedLinks []LinkID
	// Contacts is empty in most messages.
	Contacts ContactLists
}

// retiredGossipFields is a count of unused varints, which are zero.
const retiredGossipFields = 5

// Encode returns the wire form of g.
func (g *Gossip) Encode(version format.Version) []byte {
	buffer := append(make([]byte, 0, 256+64*len(g.Mirrors)), byte(version))
	buffer = appendNumbers(bincodec.AppendBytes(buffer, g.Node), g.BootEpoch, g.AppliedIndex)
	buffer = appendFlags(buffer, g.HasQuorum, g.CaughtUp, g.Eligible)
	buffer = append(buffer, make([]byte, retiredGossipFields)...)
	buffer = bincodec.AppendList(buffer, g.AnnouncedChanges, bincodec.AppendBytes)
	buffer = bincodec.AppendList(buffer, g.AdoptedChanges, bincodec.AppendBytes)
	buffer = bincodec.AppendList(buffer, g.Mirrors, appendMirror)
	buffer = bincodec.AppendList(buffer, g.Links, appendLink)
	return appendFields(appendContactLists(buffer, &g.Contacts), g)
}

// DecodeGossip decodes what Gossip.Encode returned.
func DecodeGossip(data []byte) (Gossip, error) {
	return decodeMessage(data, func(reader *bincodec.Reader) Gossip {
		gossip := Gossip{
			Report: Report{
				Node: reader.Text(), BootEpoch: reader.Uvarint(), AppliedIndex: reader.Uvarint(),
				HasQuorum: reader.Bool(), CaughtUp: reader.Bool(), Eligible: reader.Bool(),
			},
		}
		for range retiredGossipFields {
			reader.Uvarint()
		}
		gossip.AnnouncedChanges, gossip.AdoptedChanges = bincodec.ReadList(reader, (*bincodec.Reader).Text), bincodec.ReadList(reader, (*bincodec.Reader).Text)
		gossip.Mirrors, gossip.Links, gossip.Contacts = bincodec.ReadList(reader, readMirror), bincodec.ReadList(reader, readLink), readContactLists(reader)
		readFields(reader, &gossip)
		return gossip
	})
}

// Encode returns the wire form of a.
func (a *Advertisement) Encode(version format.Version) []byte {
	buffer := bincodec.AppendBool([]byte{byte(version)}, a.HasQuorum)
	buffer = binary.AppendUvarint(bincodec.AppendBytes(buffer, a.Incarnation), uint64(a.Confirmed))
	buffer = bincodec.AppendList(bincodec.AppendList(buffer, a.Offers, appendOffer), a.Contacts, appendContact)
	return appendFields(buffer, a)
}

// DecodeAdvertisement decodes what Advertisement.Encode returned.
func DecodeAdvertisement(data []byte) (Advertisement, error) {
	return decodeMessage(data, func(reader *bincodec.Reader) Advertisement {
		advertisement := Advertisement{
			HasQuorum: reader.Bool(), Incarnation: reader.Text(), Confirmed: readPosition(reader),
			Offers: bincodec.ReadList(reader, readOffer), Contacts: bincodec.ReadList(reader, readContact),
		}
		readFields(reader, &advertisement)
		return advertisement
	})
}

// Encode returns the wire form of f.
func (f *ForwardRequest) Encode(version format.Version) []byte {
	buffer := bincodec.AppendList([]byte{byte(version)}, f.Path, bincodec.AppendBytes)
	buffer = appendFields(appendLinkID(buffer, f.Link), f)
	return event.EncodeAppends(buffer, f.Appends)
}

// DecodeForwardRequest decodes what ForwardRequest.Encode returned. The result aliases data.
func DecodeForwardRequest(data []byte) (ForwardRequest, error) {
	return decodeMessage(data, func(reader *bincodec.Reader) ForwardRequest {
		request := ForwardRequest{Path: bincodec.ReadList(reader, (*bincodec.Reader).Text), Link: readLinkID(reader)}
		readFields(reader, &request)
		appends, err := event.DecodeAppends(reader.Raw(reader.Len()), nil)
		if err != nil || request.Appends != nil && len(request.Appends) != len(appends) {
			reader.Fail()
			return request
		}
		for index, part := range request.Appends {
			appends[index].ExpectedHistory = part.ExpectedHistory
		}
		request.Appends = appends
		return request
	})
}

// Encode returns the stored form of c.
func (c *ContactLists) Encode() []byte { return appendContactLists([]byte{byte(format.V1)}, c) }

// DecodeContactLists decodes what ContactLists.Encode returned.
func DecodeContactLists(data []byte) (ContactLists, error) {
	return decodeMessage(data, readContactLists)
}

func appendContactLists(buffer []byte, lists *ContactLists) []byte {
	return bincodec.AppendList(bincodec.AppendList(buffer, lists.Origins, appendContact), lists.Links, appendContact)
}

func readContactLists(reader *bincodec.Reader) ContactLists {
	return ContactLists{Origins: bincodec.ReadList(reader, readContact), Links: bincodec.ReadList(reader, readContact)}
}

// decodeMessage decodes a message whose first byte is its format version.
func decodeMessage[T any](data []byte, readBody func(*bincodec.Reader) T) (message T, err error) {
	reader := bincodec.NewReader(data)
	version := format.Version(reader.Byte())
	if version > format.Newest {
		return message, fmt.Errorf("%w: message version %d, supported %d", bincodec.ErrNewerFormat, version, format.Newest)
	}
	message = readBody(reader)
	return message, reader.Finish()
}

func readPosition(reader *bincodec.Reader) api.Position { return api.Position(reader.Uvarint()) }

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func appendFlags(buffer []byte, flags ...bool) []byte {
	for _, flag := range flags {
		buffer = bincodec.AppendBool(buffer, flag)
	}
	return buffer
}

func appendMirror(buffer []byte, mirror *MirrorReport) []byte {
	buffer = appendNumbers(bincodec.AppendBytes(buffer, mirror.Origin), mirror.Generation, uint64(mirror.End), uint64(mirror.Verified))
	buffer = appendFlags(event.AppendMark(buffer, mirror.Durable), mirror.Receiving, mirror.Damaged)
	return appendFields(buffer, mirror)
}

func readMirror(reader *bincodec.Reader) *MirrorReport {
	mirror := &MirrorReport{
		Origin: reader.Text(), Generation: reader.Uvarint(), End: readPosition(reader), Verified: readPosition(reader),
		Durable: event.ReadMark(reader), Receiving: reader.Bool(), Damaged: reader.Bool(),
	}
	readFields(reader, mirror)
	return mirror
}

func appendLinkID(buffer []byte, id LinkID) []byte {
	return binary.AppendUvarint(bincodec.AppendBool(bincodec.AppendBytes(buffer, id.Realm), id.Dialed), id.Serial)
}

func readLinkID(reader *bincodec.Reader) LinkID {
	return LinkID{Realm: reader.Text(), Dialed: reader.Bool(), Serial: reader.Uvarint()}
}

func appendLink(buffer []byte, link *LinkReport) []byte {
	buffer = bincodec.AppendBytes(appendLinkID(buffer, link.LinkID), link.RemoteNode)
	buffer = appendFlags(buffer, link.Open, link.Degraded, link.Suspect)
	return appendFields(bincodec.AppendList(buffer, link.Offers, appendOffer), link)
}

func readLink(reader *bincodec.Reader) *LinkReport {
	link := &LinkReport{
		LinkID: readLinkID(reader), RemoteNode: reader.Text(),
		Open: reader.Bool(), Degraded: reader.Bool(), Suspect: reader.Bool(), Offers: bincodec.ReadList(reader, readOffer),
	}
	readFields(reader, link)
	return link
}

func appendOffer(buffer []byte, offer Offer) []byte {
	buffer = append(appendNumbers(bincodec.AppendBytes(buffer, offer.Origin), uint64(offer.End)), byte(offer.Distance))
	return appendFields(buffer, &offer)
}

func readOffer(reader *bincodec.Reader) Offer {
	offer := Offer{Origin: reader.Text(), End: readPosition(reader), Distance: int(reader.Byte())}
	readFields(reader, &offer)
	return offer
}

func appendContact(buffer []byte, contact Contact) []byte {
	buffer = binary.AppendVarint(bincodec.AppendBytes(buffer, contact.Realm), contact.Time.UnixMilli())
	return appendNumbers(buffer, uint64(contact.End), uint64(contact.Confirmed))
}

func readContact(reader *bincodec.Reader) Contact {
	return Contact{Realm: reader.Text(), Time: time.UnixMilli(reader.Varint()).UTC(), End: readPosition(reader), Confirmed: readPosition(reader)}
}
