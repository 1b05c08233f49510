package export

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// subscriber is REALM/ID.
type subscriber string

func (s subscriber) realm() string {
	realm, _ := api.SplitStream(string(s))
	return realm
}

// selection is the data of an event of ORIGIN/$exports/REALM/ID. It selects the streams of
// its scope, those of the subscriber's earlier grants, and the outputs of the partitions among them.
//
// A grant is a stream of its own, so the index answers whether it exists and no memory grows with their count.
// A sealed grant was made for a stream that the subscriber had already.
type selection struct {
	scope
	// UntimedEnd, in a first selection, is the end of the log when a subscriber without a copy asked for it.
	// The placeholders up to there have the time of the previous row, so the sender need not read their events.
	UntimedEnd api.Position `json:"untimed_end,omitempty"`
	// VerbatimEnd, in a first selection, is how much of the log a legacy realm had received.
	VerbatimEnd api.Position `json:"verbatim_end,omitempty"`
	// Backfill is nil if the subscriber has been sent all earlier events of the selected streams.
	Backfill *backfill `json:"backfill,omitempty"`
	// Examined ends the part of the subscriber's own log whose needs the grants cover.
	Examined []byte `json:"examined,omitempty"`

	// redactsRecords is true if the records of partitions are sent without their hidden inputs. It needs format version 3.
	redactsRecords bool
	// sendsGrantedOutput is true if the selection or its backfill sends an output that has a grant of its own. It needs format version 4.
	sendsGrantedOutput bool

	log        *Log
	subscriber subscriber
	version    api.Version
	position   api.Position
}

// encode wraps a selection in an array for redactsRecords, and in a second one if it needs format version 4. Three stand for that version without redactsRecords.
// A node of an earlier format version cannot decode that, so it refuses to send a copy that would differ from that of other nodes. The subscriber gets it unwrapped, and may have any version.
func (s *selection) encode() []byte {
	switch needsV4 := s.OmitsPages || s.Backfill != nil && s.Backfill.Covered.OmitsPages || s.Backfill.dependsOnGap(); {
	case needsV4 && !s.redactsRecords:
		return model.Encode([][][]*selection{{{s}}})
	case needsV4 || s.sendsGrantedOutput:
		return model.Encode([][]*selection{{s}})
	case s.redactsRecords:
		return model.Encode([]*selection{s})
	}
	return model.Encode(s)
}

// unwrapSelection returns the object in a result of selection.encode, and the count of the arrays around it.
func unwrapSelection(data []byte) (_ []byte, depth int) {
	for ; depth < 3; depth++ {
		var wrapped []json.RawMessage
		if json.Unmarshal(data, &wrapped) != nil || len(wrapped) != 1 {
			break
		}
		data = wrapped[0]
	}
	return data, depth
}

// grant is the data of the event of a grant.
type grant struct {
	Stream string `json:"stream"`
}

func (l *Log) formatSelectionStream(name subscriber) string {
	return l.realm + selectionsName + string(name)
}

func (l *Log) formatGrantPrefix(name subscriber) string {
	return l.realm + grantsName + string(name) + "/"
}

func (l *Log) formatGrantStream(name subscriber, stream string) string {
	hash := sha256.Sum256([]byte(stream))
	return l.formatGrantPrefix(name) + hex.EncodeToString(hash[:16])
}

// newSystemScope returns what a subscriber needs to interpret its copy.
func (l *Log) newSystemScope(name subscriber) scope {
	return scope{Prefixes: []string{l.formatGrantPrefix(name)}, Streams: []string{l.realm + realmName, l.formatSelectionStream(name)}}
}

// readSelection returns the selection with the given version, which must exist at limit.
func (l *Log) readSelection(name subscriber, version api.Version, limit api.Position) (*selection, error) {
	stored, _, err := l.newReader(limit).ReadEvent(l.formatSelectionStream(name), version)
	s := &selection{log: l, subscriber: name, version: version, position: stored.Position}
	if err != nil {
		return s, err
	}
	var depth int
	stored.Data, depth = unwrapSelection(stored.Data)
	s.redactsRecords, s.sendsGrantedOutput = depth == 1 || depth == 2, depth == 2
	return s, decodeRecord(stored, s)
}

// readLastSelection returns the last selection up to position limit, or nil. That may be cached, unless it is nil.
func (l *Log) readLastSelection(name subscriber, limit api.Position, cached *selection) (*selection, error) {
	head, err := l.events.Head(l.formatSelectionStream(name), limit)
	if err != nil || head.Version == api.NoStream {
		return nil, err
	}
	if cached != nil && cached.version == head.Version {
		return cached, nil
	}
	return l.readSelection(name, head.Version, limit)
}

func (s *selection) selectsAll() bool { return s.hasPrefix(s.log.realm + "/") }

// selects reports whether events of stream are sent.
func (s *selection) selects(stream string) (bool, error) {
	return s.matchStream(stream, &s.scope, s.position)
}

// covers reports whether stream is selected and needs no backfill.
func (s *selection) covers(stream string) (bool, error) {
	covered, coveredEnd := s.describeCovered()
	return s.matchStream(stream, covered, coveredEnd)
}

// describeCovered returns the scope that needs no backfill, and the position up to which no grant does.
func (s *selection) describeCovered() (*scope, api.Position) {
	if s.Backfill == nil {
		return &s.scope, s.position
	}
	return &s.Backfill.Covered, s.Backfill.CoveredGrantsEnd
}

// isForeignRecord reports whether stream serves other subscribers. No filtered copy has
// it, because it would grow between the selection and the slots of each backfill round.
func (s *selection) isForeignRecord(stream string) bool {
	name := stream[len(s.log.realm):]
	return name == reservedName || strings.HasPrefix(name, selectionsName) && stream != s.log.formatSelectionStream(s.subscriber) ||
		strings.HasPrefix(name, grantsName) && !strings.HasPrefix(stream, s.log.formatGrantPrefix(s.subscriber))
}

// matchStream is selects with another scope, and without the unsealed grants after grantsEnd.
func (s *selection) matchStream(stream string, streams *scope, grantsEnd api.Position) (bool, error) {
	if streams.hasStream(stream) {
		return !s.isForeignRecord(stream), nil
	}
	subject, producer, err := s.log.findGrantSubject(stream)
	if subject == "" || err != nil {
		return false, err
	}
	if streams.hasStream(subject) {
		return true, nil
	}
	position, err := s.findGrantPosition(subject, grantsEnd)
	if position == 0 || producer == nil {
		return position > 0, err
	}
	if isCurrent, err := s.log.isRunCurrentSince(producer, position); isCurrent || err != nil {
		return isCurrent, err
	}
	position, err = s.findGrantPosition(stream, grantsEnd)
	return position > 0, err
}

// findGrantPosition returns 0 if stream has no grant, or an unsealed one after grantsEnd.
func (s *selection) findGrantPosition(stream string, grantsEnd api.Position) (api.Position, error) {
	granted, found, err := s.log.newReader(s.position).ReadEvent(s.log.formatGrantStream(s.subscriber, stream), 0)
	if !found || granted.Position > grantsEnd && !granted.Seal {
		return 0, err
	}
	return granted.Position, nil
}
