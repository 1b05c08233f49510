package plan

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
)

// extensible is a structure whose encoding ends with a list of tagged fields.
type extensible interface {
	listFields() []bincodec.Field
	readField(tag bincodec.FieldTag, field *bincodec.Reader)
}

func appendFields(buffer []byte, value extensible) []byte {
	return bincodec.AppendFields(buffer, value.listFields()...)
}

func readFields(reader *bincodec.Reader, value extensible) {
	bincodec.ReadFields(reader, value.readField)
}

const (
	tagGossipIsFull bincodec.FieldTag = iota + 1
	tagGossipUnreachable
	tagGossipUsedPercent
	tagGossipAllowedPercent
	tagGossipOwnEnd
	tagGossipPadding
	tagGossipIsDelta
	tagGossipRemovedLinks
	tagGossipBytesPerCoreSecond
	tagGossipUsedMillicores
	tagGossipAllowedMillicores
	tagGossipFreeBytes
)

// PadGossip returns the result of Gossip.Encode with a field that every reader skips. A path that loses large
// packets then loses the report too, so that its sender is not chosen for a transfer.
func PadGossip(message []byte, paddedBytes int) []byte {
	if len(message) >= paddedBytes {
		return message
	}
	// The last byte ends the fields.
	return bincodec.AppendFields(slices.Clip(message[:len(message)-1]), bincodec.Field{Tag: tagGossipPadding, Value: make([]byte, paddedBytes-len(message))})
}

func (g *Gossip) listFields() []bincodec.Field {
	return []bincodec.Field{
		bincodec.NewBoolField(tagGossipIsFull, g.IsFull),
		bincodec.NewListField(tagGossipUnreachable, g.Unreachable, bincodec.AppendBytes[string]),
		bincodec.NewNumberField(tagGossipUsedPercent, g.Pacing.UsedPercent),
		bincodec.NewNumberField(tagGossipAllowedPercent, g.Pacing.AllowedPercent),
		bincodec.NewNumberField(tagGossipOwnEnd, g.OwnEnd),
		bincodec.NewBoolField(tagGossipIsDelta, g.IsDelta),
		bincodec.NewListField(tagGossipRemovedLinks, g.RemovedLinks, appendLinkID),
		bincodec.NewNumberField(tagGossipBytesPerCoreSecond, g.Load.BytesPerCoreSecond),
		bincodec.NewNumberField(tagGossipUsedMillicores, g.Load.UsedMillicores),
		bincodec.NewNumberField(tagGossipAllowedMillicores, g.Load.AllowedMillicores),
		bincodec.NewNumberField(tagGossipFreeBytes, g.Load.FreeBytes),
	}
}

func (g *Gossip) readField(tag bincodec.FieldTag, field *bincodec.Reader) {
	switch tag {
	case tagGossipIsFull:
		g.IsFull = field.Bool()
	case tagGossipUsedPercent:
		g.Pacing.UsedPercent = field.Uvarint()
	case tagGossipAllowedPercent:
		g.Pacing.AllowedPercent = field.Uvarint()
	case tagGossipBytesPerCoreSecond:
		g.Load.BytesPerCoreSecond = field.Uvarint()
	case tagGossipUsedMillicores:
		g.Load.UsedMillicores = field.Uvarint()
	case tagGossipAllowedMillicores:
		g.Load.AllowedMillicores = field.Uvarint()
	case tagGossipFreeBytes:
		g.Load.FreeBytes = field.Uvarint()
	case tagGossipOwnEnd:
		g.OwnEnd = readPosition(field)
	case tagGossipIsDelta:
		g.IsDelta = field.Bool()
	case tagGossipRemovedLinks:
		g.RemovedLinks = bincodec.ReadList(field, readLinkID)
	case tagGossipUnreachable:
		g.Unreachable = bincodec.ReadList(field, (*bincodec.Reader).Text)
	}
}

const (
	tagMirrorLacksSegments bincodec.FieldTag = iota + 1
	tagMirrorEpoch
	tagMirrorIsPrimary
	tagMirrorIsOutside
	tagMirrorIndexEnd
	tagMirrorConflicts
	tagMirrorBytesPerEvent
	tagMirrorPartialBytes
	tagMirrorPartialAfter
)

func (m *MirrorReport) listFields() []bincodec.Field {
	return []bincodec.Field{
		bincodec.NewBoolField(tagMirrorLacksSegments, m.LacksSegments),
		bincodec.NewNumberField(tagMirrorEpoch, m.Epoch),
		bincodec.NewBoolField(tagMirrorIsPrimary, m.IsPrimary),
		bincodec.NewBoolField(tagMirrorIsOutside, m.IsOutside),
		bincodec.NewNumberField(tagMirrorIndexEnd, m.IndexEnd),
		bincodec.NewListField(tagMirrorConflicts, m.Conflicts, appendLinkID),
		bincodec.NewNumberField(tagMirrorBytesPerEvent, m.BytesPerEvent),
		bincodec.NewNumberField(tagMirrorPartialBytes, m.PartialBytes),
		bincodec.NewNumberField(tagMirrorPartialAfter, m.PartialAfter),
	}
}

func (m *MirrorReport) readField(tag bincodec.FieldTag, field *bincodec.Reader) {
	switch tag {
	case tagMirrorLacksSegments:
		m.LacksSegments = field.Bool()
	case tagMirrorEpoch:
		m.Epoch = field.Uvarint()
	case tagMirrorIsPrimary:
		m.IsPrimary = field.Bool()
	case tagMirrorIsOutside:
		m.IsOutside = field.Bool()
	case tagMirrorIndexEnd:
		m.IndexEnd = readPosition(field)
	case tagMirrorBytesPerEvent:
		m.BytesPerEvent = field.Uvarint()
	case tagMirrorPartialBytes:
		m.PartialBytes = field.Uvarint()
	case tagMirrorPartialAfter:
		m.PartialAfter = readPosition(field)
	case tagMirrorConflicts:
		m.Conflicts = bincodec.ReadList(field, readLinkID)
	}
}

// Encode returns the wire form of id.
func (id LinkID) Encode() []byte { return appendLinkID(nil, id) }

// DecodeLinkID decodes what LinkID.Encode returned. Other data gives the ID of no link.
func DecodeLinkID(data []byte) LinkID { return readLinkID(bincodec.NewReader(data)) }

const (
	tagLinkFormat bincodec.FieldTag = iota + 1
	tagLinkHistory
	tagLinkUnverified
	tagLinkRejectsHistory
	tagLinkFenced
)

func (l *LinkReport) listFields() []bincodec.Field {
	return []bincodec.Field{
		{Tag: tagLinkFormat, Value: []byte{byte(l.Format)}},
		bincodec.NewNumberField(tagLinkHistory, l.History),
		bincodec.NewBoolField(tagLinkUnverified, l.Unverified),
		bincodec.NewBoolField(tagLinkRejectsHistory, l.RejectsHistory),
		bincodec.NewBoolField(tagLinkFenced, l.Fenced),
	}
}

func (l *LinkReport) readField(tag bincodec.FieldTag, field *bincodec.Reader) {
	switch tag {
	case tagLinkFormat:
		l.Format = format.Version(field.Byte())
	case tagLinkHistory:
		l.History = api.HistoryID(field.Uvarint())
	case tagLinkUnverified:
		l.Unverified = field.Bool()
	case tagLinkRejectsHistory:
		l.RejectsHistory = field.Bool()
	case tagLinkFenced:
		l.Fenced = field.Bool()
	}
}

const (
	tagOfferConflicts bincodec.FieldTag = iota + 1
	_                                   // Format version 2 takes this tag for a permit to delete.
)

func (o *Offer) listFields() []bincodec.Field {
	return []bincodec.Field{bincodec.NewBoolField(tagOfferConflicts, o.Conflicts)}
}

func (o *Offer) readField(tag bincodec.FieldTag, field *bincodec.Reader) {
	if tag == tagOfferConflicts {
		o.Conflicts = field.Bool()
	}
}

const (
	tagAdvertisementClock bincodec.FieldTag = iota + 1
	tagAdvertisementMirrorEnd
	tagAdvertisementIsMirrorFiltered
	tagAdvertisementRejectsHistory
	tagAdvertisementArchived
	tagAdvertisementReadsThroughUplink
	tagAdvertisementRelayedMirrors
	tagAdvertisementInterval
	tagAdvertisementIsStandbyLinked
)

// maxAdvertisementMillis bounds the Advertisement.Interval that another realm can request.
const maxAdvertisementMillis = 2000

func (a *Advertisement) listFields() []bincodec.Field {
	return []bincodec.Field{
		{Tag: tagAdvertisementClock, Value: encodeOptionalTime(a.Clock)},
		bincodec.NewNumberField(tagAdvertisementMirrorEnd, a.MirrorEnd),
		bincodec.NewBoolField(tagAdvertisementIsMirrorFiltered, a.IsMirrorFiltered),
		bincodec.NewBoolField(tagAdvertisementRejectsHistory, a.RejectsHistory),
		{Tag: tagAdvertisementArchived, Value: encodeOptionalMark(a.Archived)},
		bincodec.NewBoolField(tagAdvertisementReadsThroughUplink, a.ReadsThroughUplink),
		{Tag: tagAdvertisementRelayedMirrors, Value: encodeMirrorEnds(a.RelayedMirrors)},
		bincodec.NewNumberField(tagAdvertisementInterval, uint64(a.Interval.Milliseconds())),
		bincodec.NewBoolField(tagAdvertisementIsStandbyLinked, a.IsStandbyLinked),
	}
}

func (a *Advertisement) readField(tag bincodec.FieldTag, field *bincodec.Reader) {
	switch tag {
	case tagAdvertisementClock:
		a.Clock = time.UnixMilli(field.Varint()).UTC()
	case tagAdvertisementInterval:
		a.Interval = time.Duration(min(field.Uvarint(), maxAdvertisementMillis)) * time.Millisecond
	case tagAdvertisementIsStandbyLinked:
		a.IsStandbyLinked = field.Bool()
	case tagAdvertisementMirrorEnd:
		a.MirrorEnd = readPosition(field)
	case tagAdvertisementIsMirrorFiltered:
		a.IsMirrorFiltered = field.Bool()
	case tagAdvertisementRejectsHistory:
		a.RejectsHistory = field.Bool()
	case tagAdvertisementArchived:
		a.Archived = event.ReadMark(field)
	case tagAdvertisementReadsThroughUplink:
		a.ReadsThroughUplink = field.Bool()
	case tagAdvertisementRelayedMirrors:
		a.RelayedMirrors = bincodec.ReadList(field, func(reader *bincodec.Reader) MirrorEnd {
			return MirrorEnd{Name: reader.Text(), Origin: reader.Text(), End: event.ReadMark(reader), IsServed: reader.Bool()}
		})
	}
}

func encodeMirrorEnds(mirrors []MirrorEnd) []byte {
	if len(mirrors) == 0 {
		return nil
	}
	return bincodec.AppendList(nil, mirrors, func(buffer []byte, mirror MirrorEnd) []byte {
		buffer = bincodec.AppendBytes(bincodec.AppendBytes(buffer, mirror.Name), mirror.Origin)
		return bincodec.AppendBool(event.AppendMark(buffer, mirror.End), mirror.IsServed)
	})
}

func encodeOptionalMark(mark event.Mark) []byte {
	if mark.Position == 0 {
		return nil
	}
	return event.AppendMark(nil, mark)
}

func encodeOptionalTime(value time.Time) []byte {
	if value.IsZero() {
		return nil
	}
	return binary.AppendVarint(nil, value.UnixMilli())
}

const tagForwardExpectedHistories bincodec.FieldTag = iota + 1

func (f *ForwardRequest) listFields() []bincodec.Field {
	if !slices.ContainsFunc(f.Appends, func(part api.StreamAppend) bool { return part.ExpectedHistory != 0 }) {
		return nil
	}
	histories := bincodec.AppendList(nil, f.Appends, func(buffer []byte, part api.StreamAppend) []byte {
		return binary.AppendUvarint(buffer, uint64(part.ExpectedHistory))
	})
	return []bincodec.Field{{Tag: tagForwardExpectedHistories, Value: histories}}
}

// readField gives Appends only their ExpectedHistory, because their other fields are encoded later.
func (f *ForwardRequest) readField(tag bincodec.FieldTag, field *bincodec.Reader) {
	if tag == tagForwardExpectedHistories {
		f.Appends = bincodec.ReadList(field, func(reader *bincodec.Reader) api.StreamAppend {
			return api.StreamAppend{ExpectedHistory: api.HistoryID(reader.Uvarint())}
		})
	}
}
