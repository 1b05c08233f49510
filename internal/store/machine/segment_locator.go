package machine

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// mirrorLocator is the indexedlog.Locator of one mirror.
type mirrorLocator struct {
	machine *Machine
	realm   string
	// log is nil while it is being opened.
	log *indexedlog.Log
	// latest never returns to a lower watermark, because a running read may need all of it.
	latest atomic.Pointer[History]
}

// observe requires the mutex of the mirror.
func (l *mirrorLocator) observe(history *History) {
	latest := l.latest.Load()
	if latest != nil && latest != history && latest.Watermark == history.Watermark && latest.Placement.Epoch == history.Placement.Epoch {
		// A relocation or release changes neither, so history may be the older one.
		history = l.findNewest()
	}
	if history.Placement.IsPlaced() && (latest == nil || latest.Watermark.Position <= history.Watermark.Position && latest.Placement.Epoch <= history.Placement.Epoch) {
		l.latest.Store(history)
	}
}

func (l *mirrorLocator) End() api.Position {
	if latest := l.latest.Load(); latest != nil {
		return latest.Watermark.Position
	}
	return 0
}

func (l *mirrorLocator) Locate(position api.Position) (eventlog.Range, indexedlog.SegmentReader, error) {
	if l.log != nil && position <= l.log.Checkpoint().Floor.Position {
		return upstreamPrefix{machine: l.machine, realm: l.realm, floor: l.log.Checkpoint().Floor}.locate()
	}
	history := l.findNewest()
	if history == nil || position > history.Watermark.Position {
		return eventlog.Range{}, nil, fmt.Errorf("%w: the locations of position %d are not applied yet", ErrMirrorBehind, position)
	}
	if position <= history.Placement.Released().Position {
		return l.machine.openArchived(history.LogName()).Locate(position)
	}
	reader := l.machine.locateSegment(history, position)
	return findSegmentRange(reader.Segment), reader, nil
}

func findSegmentRange(segment placement.Segment) eventlog.Range {
	return indexedlog.Segment{After: segment.After, End: segment.End}.Range()
}

func (m *Machine) locateSegment(history *History, position api.Position) peerSegment {
	return peerSegment{Segment: history.Placement.FindSegment(position, history.Watermark), machine: m, logName: history.LogName()}
}

// peerSegment is the indexedlog.SegmentReader that asks the nodes of a segment.
type peerSegment struct {
	placement.Segment
	machine *Machine
	logName string
}

func (s peerSegment) newRequest(kind byte) []byte {
	return event.AppendMark(bincodec.AppendBytes([]byte{kind}, s.logName), s.End)
}

func (s peerSegment) sendRequest(request []byte) ([]byte, error) {
	response, err := s.machine.config.CallPeers(s.Nodes, request)
	if err != nil {
		// The cause is only text, because it must not be taken for a failure of this node.
		return nil, fmt.Errorf("%w: no node has supplied positions %v of log %s: %s", ErrMirrorBehind, findSegmentRange(s.Segment), s.logName, err.Error())
	}
	return response, nil
}

func appendPositions(buffer []byte, positions eventlog.Range, maxBytes int) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(positions.First)), uint64(positions.Last))
	return binary.AppendUvarint(buffer, uint64(max(0, maxBytes)))
}

func (s peerSegment) ReadBlocks(buffer []byte, positions eventlog.Range, maxBytes int) ([]byte, error) {
	blocks, err := s.sendRequest(appendPositions(s.newRequest(requestBlocks), positions, maxBytes))
	if buffer == nil {
		return blocks, err
	}
	return append(buffer, blocks...), err
}

func (s peerSegment) QueryIndex(request index.Request) (index.Response, error) {
	return decodeIndexResponse(s.sendRequest(request.Append(s.newRequest(requestIndexQuery))))
}

func decodeIndexResponse(response []byte, err error) (index.Response, error) {
	if err != nil {
		return index.Response{}, err
	}
	reader := bincodec.NewReader(response)
	return index.ReadResponse(reader), reader.Finish()
}

// forwardStreamRead has a node of the newest segment answer request as of v, in one round trip.
// If it returns false, the caller reads the index and the blocks itself, which also yields any error.
func (v *View) forwardStreamRead(request api.ReadStreamRequest, maxBytes int) (page api.StreamPage, isAnswered bool) {
	realm, _ := api.SplitStream(request.Stream)
	if realm == v.machine.realm || v.pinnedSource != nil {
		return page, false
	}
	historyIndex := v.state.findHistory(realm)
	if historyIndex < 0 {
		return page, false
	}
	// The answer for a resolved fork depends on more of v than the watermark.
	history := v.state.histories[historyIndex]
	if !history.Placement.IsPlaced() || history.Number > 0 || history.IsArchive() {
		return page, false
	}
	found, err := v.openCaughtUpHistory(history)
	if err != nil || found.log.End() >= found.readable {
		return page, false
	}
	segment := v.machine.locateSegment(history, found.readable)
	response, err := segment.sendRequest(appendStreamRequest(segment.newRequest(requestStream), request, maxBytes))
	if err == nil {
		page, err = decodeStreamPage(response)
	}
	return page, err == nil
}

// fetchBlockBoundary returns the block boundary at or before the watermark, without the local copy.
func (m *Machine) fetchBlockBoundary(history *History) (event.Mark, error) {
	position := history.Watermark.Position
	raw, err := m.locateSegment(history, position).ReadBlocks(nil, eventlog.Range{First: position, Last: position}, 1)
	if err != nil {
		return event.Mark{}, err
	}
	header, err := eventlog.ParseHeader(raw)
	if header.IsSealed {
		return header.End, err
	}
	return header.Previous, err
}

// CopyIndexRun extends the index of the mirror of origin with the next run file of
// the primary, and returns its size, or 0 if there is none. That costs far less than indexing.
func (m *Machine) CopyIndexRun(origin string) (byteCount int, _ error) {
	history, err := m.View().findCurrentHistory(origin)
	if err != nil {
		return 0, err
	}
	log, err := m.OpenHistory(history)
	nodes := history.Placement.Target().Nodes
	if err != nil || len(nodes) == 0 || log.CountUnindexed() == 0 {
		return 0, err
	}
	// The import compares the run's chain hash, so the request needs no mark.
	primary := peerSegment{Segment: placement.Segment{Start: placement.Start{Nodes: nodes[:1]}}, machine: m, logName: history.LogName()}
	positions := eventlog.Range{First: log.FindUnindexedStart(log.End()), Last: log.End()}
	run, err := primary.sendRequest(appendPositions(primary.newRequest(requestIndexRun), positions, maxRunBytes))
	if len(run) == 0 {
		return 0, err
	}
	return len(run), log.ImportIndexRun(run)
}
