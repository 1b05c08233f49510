package machine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

const (
	maxRecentMarks   = 32
	firstMirrorIndex = mergelog.OwnSource + 1
)

// History is one mirrored log. An origin has one current history, and one
// archived history for each fork that an operator has resolved.
type History struct {
	Origin
	// Name is what readers call the history: Realm, or the name of the archive.
	Name string
	// Base ends the prefix shared with the previous history, which is not merged a second time.
	Base event.Mark

	// recentMarks samples the committed watermarks, more sparsely the older they
	// are, so that a node that lags can verify and read a prefix. It is not replicated.
	recentMarks []event.Mark
}

// IsArchive reports whether a later history has replaced this one.
func (h *History) IsArchive() bool { return h.Name != h.Realm }

// HasPendingFence reports whether the watermark has yet to pass the last fence.
func (h *History) HasPendingFence() bool {
	return len(h.Fences) > 0 && h.Fences[len(h.Fences)-1].Parent == h.Watermark
}

func (h *History) advance(mark event.Mark) {
	if mark.Position <= h.Watermark.Position {
		panic(fmt.Sprintf("machine: the watermark of %q does not advance from position %d to %d", h.Name, h.Watermark.Position, mark.Position))
	}
	if len(h.recentMarks) >= maxRecentMarks {
		thinned := make([]event.Mark, 0, maxRecentMarks)
		for index := 0; index < len(h.recentMarks); index += 2 {
			thinned = append(thinned, h.recentMarks[index])
		}
		h.recentMarks = thinned
	}
	h.recentMarks, h.Watermark = append(h.recentMarks, h.Watermark), mark
}

// state is the replicated state besides the content of the logs. A published
// state is never modified: its slices are copied on write.
type state struct {
	// format is the realm's format version. State that only a later version encodes is empty.
	format format.Version
	ownEnd api.Position
	// commitTime is the time of the event at ownEnd.
	commitTime time.Time
	mergeTip   mergelog.Tip
	// deleted has the floor of the own log.
	deleted checkpoint.Root
	role    roleState
	// histories[i] is source firstMirrorIndex+i of the merged order.
	histories []*History
	// historyIndexes has, by Name, the indexes of the first len(historyIndexes) histories. It is nil in a Manifest.
	historyIndexes map[string]int
	// fullNodes names the nodes that have reported a nearly full disk.
	fullNodes []string
	// drainingNodes names the members that must give up their segments.
	drainingNodes []string
	archive       archiveState
	// deletionEpoch rises before a node deletes a copy, which voids the relocations that count on it.
	deletionEpoch uint64
	priorityMarks *priority.Marks
	// supersession is nil unless the realm is fenced.
	supersession *Supersession
}

func newEmptyState() state { return state{format: format.V1, commitTime: time.UnixMicro(0).UTC()} }

// Manifest is the state of a Machine, with the marks that identify the content
// of its own log and merge log. It is the payload of checkpoints and snapshots.
type Manifest struct {
	Realm              string
	OwnMark, MergeMark event.Mark
	state              state
}

// NewManifest returns the manifest of a realm without mirrors, whose own log
// ends at mark with an event committed at commitTime.
func NewManifest(realm string, mark event.Mark, commitTime time.Time) Manifest {
	return Manifest{Realm: realm, OwnMark: mark, state: state{format: format.V1, ownEnd: mark.Position, commitTime: commitTime}}
}

// FormatVersion returns the version that a node must support to read the manifest.
func (m Manifest) FormatVersion() format.Version { return m.state.format }

// CommitTime returns the commit time of the last own event.
func (m Manifest) CommitTime() time.Time { return m.state.commitTime }

// Marks returns the committed end of each log, in the order of View.OpenLogs.
func (m Manifest) Marks() []event.Mark {
	marks := []event.Mark{m.OwnMark, m.MergeMark}
	for index := range m.state.histories {
		marks = append(marks, m.state.histories[index].Watermark)
	}
	return marks
}

// ListOrigins returns the mirrored realms that are not retired.
func (m Manifest) ListOrigins() (origins []string) {
	for index := range m.state.histories {
		if history := m.state.histories[index]; !history.IsArchive() && !slices.Contains(m.state.archive.retiredRealms, history.Realm) {
			origins = append(origins, history.Realm)
		}
	}
	return origins
}

// MirrorCount returns the count of mirrors and archives.
func (m Manifest) MirrorCount() int { return len(m.state.histories) }

// Encode returns the durable form of the manifest.
func (m Manifest) Encode() []byte {
	buffer := event.AppendMark(event.AppendMark(bincodec.AppendBytes(nil, m.Realm), m.OwnMark), m.MergeMark)
	buffer = binary.AppendVarint(buffer, m.state.commitTime.UnixMicro())
	buffer = mergelog.AppendTip(buffer, m.state.mergeTip)
	buffer = bincodec.AppendList(buffer, m.state.histories, appendHistory)
	buffer = bincodec.AppendList(buffer, m.state.fullNodes, bincodec.AppendBytes[string])
	if m.state.format >= format.V2 {
		buffer = m.state.appendFields(buffer)
	}
	return bincodec.EncodeEnvelope(byte(m.state.format), buffer)
}

// DecodeManifest decodes what Manifest.Encode returned.
func DecodeManifest(data []byte) (Manifest, error) {
	payload, err := bincodec.DecodeEnvelope(data, byte(format.Newest))
	if err != nil {
		return Manifest{}, fmt.Errorf("store manifest: %w", err)
	}
	reader := bincodec.NewReader(payload)
	manifest := Manifest{Realm: readRealm(reader), OwnMark: event.ReadMark(reader), MergeMark: event.ReadMark(reader)}
	manifest.state = state{
		format:     format.Version(bincodec.EnvelopeVersion(data)),
		ownEnd:     manifest.OwnMark.Position,
		commitTime: readTime(reader),
		mergeTip:   mergelog.ReadTip(reader),
		histories:  bincodec.ReadList(reader, readHistory),
		fullNodes:  bincodec.ReadList(reader, (*bincodec.Reader).Text),
	}
	if manifest.state.format >= format.V2 {
		manifest.state.readFields(reader)
	}
	if manifest.state.mergeTip.End != manifest.MergeMark.Position || len(manifest.state.histories) > maxHistoryCount {
		reader.Fail()
	}
	if err := reader.Finish(); err != nil {
		return Manifest{}, fmt.Errorf("store manifest: %w", err)
	}
	return manifest, nil
}

// readRealm reads a realm name. Realm names become directory names, so an invalid one is malformed.
func readRealm(reader *bincodec.Reader) string {
	realm := reader.Text()
	if api.ValidateRealm(realm) != nil {
		reader.Fail()
	}
	return realm
}

func readTime(reader *bincodec.Reader) time.Time { return time.UnixMicro(reader.Varint()).UTC() }

func appendHistory(buffer []byte, history *History) []byte {
	buffer = bincodec.AppendBytes(bincodec.AppendBytes(buffer, history.Realm), history.Name)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, history.Number), history.Generation)
	buffer = event.AppendMark(event.AppendMark(buffer, history.Base), history.Watermark)
	buffer = history.ForkLineage.Append(bincodec.AppendBytes(buffer, history.Fork))
	return bincodec.AppendList(buffer, history.Fences, appendFence)
}

func readHistory(reader *bincodec.Reader) *History {
	history := new(History)
	history.Realm, history.Name = readRealm(reader), readRealm(reader)
	history.Number, history.Generation = reader.Uvarint(), reader.Uvarint()
	history.Base, history.Watermark = event.ReadMark(reader), event.ReadMark(reader)
	history.Fork, history.ForkLineage = reader.Text(), ReadLineage(reader)
	history.Fences = bincodec.ReadList(reader, readFence)
	if history.Base.Position > history.Watermark.Position {
		reader.Fail()
	}
	return history
}

func appendFence(buffer []byte, fence Fence) []byte {
	return binary.AppendVarint(appendIncarnation(buffer, fence.Incarnation), fence.Time.UnixMicro())
}

func readFence(reader *bincodec.Reader) Fence {
	return Fence{Incarnation: readIncarnation(reader), Time: readTime(reader)}
}
