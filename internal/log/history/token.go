package history

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

const (
	// The version of the envelope tells a token with IsCompact from a full one.
	fullTokenVersion, compactTokenVersion = 1, 2
	// minPointBytes is the length of the shortest encoding of a point.
	minPointBytes = 12
	// holderMarker and checksumMarker precede those fields of a point that has them. They exceed the length of a realm name.
	holderMarker, checksumMarker = 0xff, 0xfe
	// bareMarker ends a token with IsBare, and offsetMarker precedes its Offset.
	bareMarker, offsetMarker = 1, 2
	// MinOffsetStep is the least difference between two offsets of cursors in one replay. It exceeds the count of events of any order.
	MinOffsetStep = 1 << 44
)

// Point is one event of an origin, which stands for that event and all before it.
type Point struct {
	Realm    string
	History  api.HistoryID
	Position api.Position
	// Holder is set if Position is in a filtered copy. It is the history of the realm that has that copy.
	Holder api.HistoryID
	// Checksum, unless it is 0, identifies the event if History is a branch. Only the realm that has resolved that fork knows
	// the ID, and a restore can lose it. The ID of the origin cannot replace it, because its disks may be rolled back again.
	Checksum uint64
}

// NewPoint returns the point of event. Its Realm shares the memory of event.Stream.
func NewPoint(event *api.Event) Point {
	realm, _ := api.SplitStream(event.Stream)
	point := Point{Realm: realm, History: event.History, Position: event.Position}
	if isBranch(event.History) {
		point.Checksum = ComputeChecksum(event)
	}
	return point
}

// ComputeChecksum hashes the ID and the commit time of event. An append that is repeated after a rollback of all disks has a later time.
func ComputeChecksum(event *api.Event) uint64 {
	return xxh3.HashStringSeed(event.ID, uint64(event.Time.UnixMicro()))
}

// Token is the decoded form of an api.Token. The zero value starts a replay at its beginning.
//
// Points alone decide which events a reader still needs, and whether it has received a lost one.
// They omit the events that a filter skipped, whose loss does not concern the reader. The other
// fields let a node pass those events without examining them again, and it ignores them once they
// are invalid: every matching event up to Cursor of the replay of Realm, in History, has been received.
type Token struct {
	// Points has the last received event of each origin, sorted by Realm.
	Points []Point
	// Realm is empty for the merged order.
	Realm   string
	History api.HistoryID
	Cursor  api.Cursor
	// Offset is the difference between a cursor that a node has returned and the index of its event. Unless it is 0,
	// it applies to Cursor too, if that is less than MinOffsetStep above it.
	Offset api.Cursor
	// IsBare says that only Cursor decides. The replay began at a bare cursor, on a node that lacked the events from which Points are derived.
	IsBare bool
	// IsCompact says that the reader has received every matching event up to Cursor of the merged order,
	// and that Points may omit any origin of which it has received no later one. So an invalid Cursor ends the replay.
	IsCompact bool
}

func (t *Token) hasOffset() bool { return t.Offset != 0 && t.Cursor-t.Offset < MinOffsetStep }

// AllowsIndex reports whether Cursor can stand for index. Offsets are random, so another
// realm or history can have one near Offset, with which Cursor would name another event.
func (t *Token) AllowsIndex(index api.Cursor) bool {
	return !t.hasOffset() || index == t.Cursor-t.Offset
}

// FindCursorIndex returns Cursor without its offset. Only such indexes compare across a resolved fork, which raises the offsets of later cursors.
func (t *Token) FindCursorIndex() (index api.Cursor, isKnown bool) {
	if t.hasOffset() {
		return t.Cursor - t.Offset, true
	}
	return t.Cursor, t.Cursor < MinOffsetStep
}

// FindIndex returns the index in Points that the point of realm has, or would have.
func (t *Token) FindIndex(realm string) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.Points, realm, func(point Point, realm string) int { return strings.Compare(point.Realm, realm) })
}

// FindPoint returns the point of realm. Its Position is 0 if t has none.
func (t *Token) FindPoint(realm string) Point {
	if index, isFound := t.FindIndex(realm); isFound {
		return t.Points[index]
	}
	return Point{Realm: realm}
}

// SetPoint replaces the point of point.Realm. It does not keep the memory of that name.
func (t *Token) SetPoint(point Point) {
	index, isFound := t.FindIndex(point.Realm)
	if !isFound {
		t.Points = slices.Insert(t.Points, index, Point{Realm: strings.Clone(point.Realm)})
	}
	if stored := &t.Points[index]; stored.History != point.History || stored.Position != point.Position {
		stored.History, stored.Position, stored.Checksum = point.History, point.Position, 0
	}
	t.Points[index].Checksum = cmp.Or(point.Checksum, t.Points[index].Checksum)
}

// SetHolder sets the Holder of the point of realm, if t has one. SetPoint keeps it.
func (t *Token) SetHolder(realm string, holder api.HistoryID) {
	if index, isFound := t.FindIndex(realm); isFound {
		t.Points[index].Holder = holder
	}
}

// AdvanceTo is SetPoint, unless t is already beyond point. An event that was exported late has an earlier position than its predecessor.
func (t *Token) AdvanceTo(point Point) {
	if point.Position > t.FindPoint(point.Realm).Position {
		t.SetPoint(point)
	}
}

// Advance moves the points past events, which are consecutive events of a forward replay.
func (t *Token) Advance(events []api.Event) {
	for run := range SplitRuns(events) {
		t.AdvanceTo(NewPoint(&run[len(run)-1]))
	}
}

// SplitRuns yields each sequence of events that have the same history, and so the
// same origin. It costs one integer comparison per event.
func SplitRuns(events []api.Event) iter.Seq[[]api.Event] {
	return func(yield func([]api.Event) bool) {
		start := 0
		for end := 1; end <= len(events); end++ {
			if end < len(events) && events[end].History == events[start].History {
				continue
			}
			if !yield(events[start:end]) {
				return
			}
			start = end
		}
	}
}

// Encode returns the text of t. Each realm name omits the prefix that it shares with the previous one.
func (t *Token) Encode() api.Token {
	const usualPointBytes = 16
	buffer := bincodec.AppendBytes(make([]byte, 0, (len(t.Points)+4)*usualPointBytes), t.Realm)
	buffer = binary.AppendUvarint(appendID(buffer, t.History), uint64(t.Cursor))
	buffer = binary.AppendUvarint(buffer, uint64(len(t.Points)))
	previous := ""
	for _, point := range t.Points {
		sharedLength := 0
		for sharedLength < min(len(previous), len(point.Realm)) && previous[sharedLength] == point.Realm[sharedLength] {
			sharedLength++
		}
		if point.Holder != 0 {
			buffer = appendID(append(buffer, holderMarker), point.Holder)
		}
		if point.Checksum != 0 {
			buffer = appendID(append(buffer, checksumMarker), api.HistoryID(point.Checksum))
		}
		buffer = bincodec.AppendBytes(append(buffer, byte(sharedLength)), point.Realm[sharedLength:])
		buffer = binary.AppendUvarint(appendID(buffer, point.History), uint64(point.Position))
		previous = point.Realm
	}
	if t.hasOffset() {
		buffer = binary.AppendUvarint(append(buffer, offsetMarker), uint64(t.Cursor-t.Offset))
	}
	if t.IsBare {
		buffer = append(buffer, bareMarker)
	}
	version := byte(fullTokenVersion)
	if t.IsCompact {
		version = compactTokenVersion
	}
	return api.Token(base64.RawURLEncoding.EncodeToString(bincodec.EncodeEnvelope(version, buffer)))
}

// DecodeToken is DecodeAnyToken for a caller that needs the point of every origin.
func DecodeToken(text api.Token) (Token, error) {
	token, err := DecodeAnyToken(text)
	if token.IsCompact {
		return Token{}, api.Errorf(api.CodeInvalidArgument, "token %.40q is compact, so it resumes only the merged order; a replay from it with token_format=full returns a full one", text)
	}
	return token, err
}

// DecodeAnyToken decodes what Token.Encode returned. An empty text is the zero Token.
func DecodeAnyToken(text api.Token) (Token, error) {
	if text == "" {
		return Token{}, nil
	}
	token, err := decodeToken(string(text))
	if err != nil {
		return Token{}, api.Errorf(api.CodeInvalidArgument, "token %.40q of %d bytes is not the unchanged token of a page: %v", text, len(text), err)
	}
	return token, nil
}

func decodeToken(text string) (Token, error) {
	envelope, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil {
		return Token{}, err
	}
	payload, err := bincodec.DecodeEnvelope(envelope, compactTokenVersion)
	if err != nil {
		return Token{}, err
	}
	reader := bincodec.NewReader(payload)
	token := Token{Realm: reader.Text(), History: readID(reader), Cursor: api.Cursor(reader.Uvarint())}
	token.IsCompact = bincodec.EnvelopeVersion(envelope) == compactTokenVersion
	pointCount := reader.Count()
	if pointCount > reader.Len()/minPointBytes {
		return Token{}, bincodec.ErrMalformed
	}
	token.Points = make([]Point, pointCount)
	previous := ""
	for index := range token.Points {
		var holder api.HistoryID
		var checksum uint64
		sharedLength := int(reader.Byte())
		if sharedLength == holderMarker {
			holder = readID(reader)
			sharedLength = int(reader.Byte())
		}
		if sharedLength == checksumMarker {
			checksum = uint64(readID(reader))
			sharedLength = int(reader.Byte())
		}
		if sharedLength > len(previous) {
			return Token{}, bincodec.ErrMalformed
		}
		realm := previous[:sharedLength] + reader.SharedText()
		if realm <= previous || api.ValidateRealm(realm) != nil {
			return Token{}, bincodec.ErrMalformed
		}
		token.Points[index] = Point{Realm: realm, History: readID(reader), Position: api.Position(reader.Uvarint()), Holder: holder, Checksum: checksum}
		if token.Points[index].Position > math.MaxInt64 {
			return Token{}, bincodec.ErrMalformed
		}
		previous = realm
	}
	for reader.Len() > 0 && !token.IsBare {
		switch marker := reader.Byte(); {
		case marker == bareMarker:
			token.IsBare = true
		case marker == offsetMarker && token.Offset == 0:
			token.Offset = token.Cursor - api.Cursor(reader.Uvarint())
			if !token.hasOffset() {
				return Token{}, bincodec.ErrMalformed
			}
		default:
			return Token{}, bincodec.ErrMalformed
		}
	}
	if token.IsCompact && (token.IsBare || token.Realm != "") {
		return Token{}, bincodec.ErrMalformed
	}
	return token, reader.Finish()
}

func appendID(buffer []byte, id api.HistoryID) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(id))
}

func readID(reader *bincodec.Reader) api.HistoryID {
	var bytes [8]byte
	copy(bytes[:], reader.Raw(len(bytes)))
	return api.HistoryID(binary.BigEndian.Uint64(bytes[:]))
}
