package plan

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/event"
)

const formatVersion = 1

// Gossip is one message from a node to its peers.
type Gossip struct {
	Report
	// Contacts is empty in most messages.
	Contacts ContactLists
}

// Encode returns the wire form of g.
func (g *Gossip) Encode() []byte {
	buffer := append(make([]byte, 0, 256+64*len(g.Mirrors)), formatVersion)
	buffer = appendNumbers(codec.AppendBytes(buffer, g.Node), g.BootEpoch, g.AppliedIndex)
	buffer = appendFlags(buffer, g.HasQuorum, g.Whole, g.Eligible, g.Pacing.Saturated, g.Pacing.Congested)
	buffer = appendNumbers(buffer, g.Pacing.TransferCount, g.Pacing.RealmRate, uint64(g.Pacing.CommitBaseline))
	buffer = codec.AppendList(buffer, g.Removing, codec.AppendBytes)
	buffer = codec.AppendList(buffer, g.Excluded, codec.AppendBytes)
	buffer = codec.AppendList(buffer, g.Mirrors, appendMirror)
	buffer = codec.AppendList(buffer, g.Links, appendLink)
	return appendContactLists(buffer, &g.Contacts)
}

// DecodeGossip decodes what Gossip.Encode returned.
func DecodeGossip(data []byte) (Gossip, error) {
	return decodeMessage(data, func(reader *codec.Reader) Gossip {
		return Gossip{
			Report: Report{
				Node: reader.Text(), BootEpoch: reader.Uvarint(), AppliedIndex: reader.Uvarint(),
				HasQuorum: reader.Bool(), Whole: reader.Bool(), Eligible: reader.Bool(),
				Pacing: PacingReport{
					Saturated: reader.Bool(), Congested: reader.Bool(), TransferCount: reader.Uvarint(),
					RealmRate: reader.Uvarint(), CommitBaseline: time.Duration(reader.Uvarint()),
				},
				Removing: codec.ReadList(reader, (*codec.Reader).Text), Excluded: codec.ReadList(reader, (*codec.Reader).Text),
				Mirrors: codec.ReadList(reader, readMirror), Links: codec.ReadList(reader, readLink),
			},
			Contacts: readContactLists(reader),
		}
	})
}

// Encode returns the wire form of a.
func (a *Advertisement) Encode() []byte {
	buffer := codec.AppendBool([]byte{formatVersion}, a.HasQuorum)
	buffer = binary.AppendUvarint(codec.AppendBytes(buffer, a.Incarnation), uint64(a.Confirmed))
	return codec.AppendList(codec.AppendList(buffer, a.Offers, appendOffer), a.Contacts, appendContact)
}

// DecodeAdvertisement decodes what Advertisement.Encode returned.
func DecodeAdvertisement(data []byte) (Advertisement, error) {
	return decodeMessage(data, func(reader *codec.Reader) Advertisement {
		return Advertisement{
			HasQuorum: reader.Bool(), Incarnation: reader.Text(), Confirmed: readPosition(reader),
			Offers: codec.ReadList(reader, readOffer), Contacts: codec.ReadList(reader, readContact),
		}
	})
}

// Encode returns the wire form of f.
func (f *ForwardRequest) Encode() []byte {
	buffer := codec.AppendList([]byte{formatVersion}, f.Path, codec.AppendBytes)
	return event.EncodeAppends(appendLinkID(buffer, f.Link), f.Appends)
}

// DecodeForwardRequest decodes what ForwardRequest.Encode returned. The result aliases data.
func DecodeForwardRequest(data []byte) (ForwardRequest, error) {
	return decodeMessage(data, func(reader *codec.Reader) ForwardRequest {
		request := ForwardRequest{Path: codec.ReadList(reader, (*codec.Reader).Text), Link: readLinkID(reader)}
		var err error
		if request.Appends, err = event.DecodeAppends(reader.Raw(reader.Len()), nil); err != nil {
			reader.Fail()
		}
		return request
	})
}

// Encode returns the stored form of c.
func (c *ContactLists) Encode() []byte { return appendContactLists([]byte{formatVersion}, c) }

// DecodeContactLists decodes what ContactLists.Encode returned.
func DecodeContactLists(data []byte) (ContactLists, error) {
	return decodeMessage(data, readContactLists)
}

func appendContactLists(buffer []byte, lists *ContactLists) []byte {
	return codec.AppendList(codec.AppendList(buffer, lists.Origins, appendContact), lists.Links, appendContact)
}

func readContactLists(reader *codec.Reader) ContactLists {
	return ContactLists{Origins: codec.ReadList(reader, readContact), Links: codec.ReadList(reader, readContact)}
}

func decodeMessage[T any](data []byte, readBody func(*codec.Reader) T) (message T, err error) {
	reader := codec.NewReader(data)
	if version := reader.Byte(); version > formatVersion {
		return message, fmt.Errorf("%w: message version %d, supported %d", codec.ErrNewerFormat, version, formatVersion)
	}
	message = readBody(reader)
	return message, reader.Finish()
}

func readPosition(reader *codec.Reader) api.Position { return api.Position(reader.Uvarint()) }

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func appendFlags(buffer []byte, flags ...bool) []byte {
	for _, flag := range flags {
		buffer = codec.AppendBool(buffer, flag)
	}
	return buffer
}

func appendMirror(buffer []byte, mirror MirrorReport) []byte {
	buffer = appendNumbers(codec.AppendBytes(buffer, mirror.Origin), mirror.Generation, uint64(mirror.End), uint64(mirror.Verified))
	return appendFlags(event.AppendMark(buffer, mirror.Durable), mirror.Receiving, mirror.Damaged)
}

func readMirror(reader *codec.Reader) MirrorReport {
	return MirrorReport{
		Origin: reader.Text(), Generation: reader.Uvarint(), End: readPosition(reader), Verified: readPosition(reader),
		Durable: event.ReadMark(reader), Receiving: reader.Bool(), Damaged: reader.Bool(),
	}
}

func appendLinkID(buffer []byte, id LinkID) []byte {
	return binary.AppendUvarint(codec.AppendBool(codec.AppendBytes(buffer, id.Realm), id.Dialed), id.Serial)
}

func readLinkID(reader *codec.Reader) LinkID {
	return LinkID{Realm: reader.Text(), Dialed: reader.Bool(), Serial: reader.Uvarint()}
}

func appendLink(buffer []byte, link LinkReport) []byte {
	buffer = codec.AppendBytes(appendLinkID(buffer, link.LinkID), link.RemoteNode)
	buffer = appendFlags(buffer, link.Open, link.Degraded, link.Suspect)
	return codec.AppendList(buffer, link.Offers, appendOffer)
}

func readLink(reader *codec.Reader) LinkReport {
	return LinkReport{
		LinkID: readLinkID(reader), RemoteNode: reader.Text(),
		Open: reader.Bool(), Degraded: reader.Bool(), Suspect: reader.Bool(), Offers: codec.ReadList(reader, readOffer),
	}
}

func appendOffer(buffer []byte, offer Offer) []byte {
	return append(appendNumbers(codec.AppendBytes(buffer, offer.Origin), uint64(offer.End)), byte(offer.Distance))
}

func readOffer(reader *codec.Reader) Offer {
	return Offer{Origin: reader.Text(), End: readPosition(reader), Distance: int(reader.Byte())}
}

func appendContact(buffer []byte, contact Contact) []byte {
	buffer = binary.AppendVarint(codec.AppendBytes(buffer, contact.Realm), contact.Time.UnixMilli())
	return appendNumbers(buffer, uint64(contact.End), uint64(contact.Confirmed))
}

func readContact(reader *codec.Reader) Contact {
	return Contact{Realm: reader.Text(), Time: time.UnixMilli(reader.Varint()).UTC(), End: readPosition(reader), Confirmed: readPosition(reader)}
}
