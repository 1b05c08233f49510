package machine

import (
	"bytes"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// A segment request is its kind, a log name, a committed mark that bounds it, and a body.
const (
	requestBlocks byte = iota + 1
	requestIndexQuery
	requestIndexRun
	requestStream
	requestLineage
	requestConfirmation
	// requestUplink is followed only by a request for Config.CallUplink.
	requestUplink
	// requestLossCheck is sent only by realms of format version 2, and asks whether they must keep their events.
	requestLossCheck
	// requestPermit is followed only by a PermitRequest in JSON.
	requestPermit
	// requestBatch is followed only by a list of requests about one log each. It needs format version 3, as does requestRange.
	requestBatch
	requestRange
	// requestLimitedBatch is requestBatch with a preceding limit for the bytes of its results. It needs format version 4.
	requestLimitedBatch
)

const maxRunBytes = 32 << 20

// MaxSegmentMessageBytes bounds the requests and responses of Config.CallPeers.
const MaxSegmentMessageBytes = 2 * maxRunBytes

// IsUplinkRequest reports whether a peer passes request on to its Config.CallUplink.
func IsUplinkRequest(request []byte) bool { return bytes.HasPrefix(request, []byte{requestUplink}) }

// ServeSegmentRequest answers a request from Config.CallPeers of another node. The local copy must
// have the request's chain hash, so the answer does not depend on how much this node has applied.
func (m *Machine) ServeSegmentRequest(request []byte) ([]byte, error) {
	if IsUplinkRequest(request) {
		return m.callUplink(request[1:])
	}
	if bytes.HasPrefix(request, []byte{requestBatch}) || bytes.HasPrefix(request, []byte{requestLimitedBatch}) {
		return m.serveBatch(bincodec.NewReader(request))
	}
	return m.serveLogRequest(request)
}

func (m *Machine) serveLogRequest(request []byte) ([]byte, error) {
	view, body := m.View(), bincodec.NewReader(request)
	kind, logName, mark := body.Byte(), body.Text(), event.ReadMark(body)
	historyIndex := view.state.findLogName(logName)
	if historyIndex < 0 {
		return nil, newUnknownRealmError(logName)
	}
	history := view.state.histories[historyIndex]
	log, err := m.openCopyWithMark(history, mark)
	if err != nil {
		return nil, err
	}
	var response []byte
	requested := &source{name: history.Realm, realm: history.Realm, log: log, readable: mark.Position, committed: mark.Position}
	switch kind {
	case requestBlocks, requestIndexRun:
		response, err = serveStoredBytes(log, kind, body)
	case requestConfirmation:
		err = m.serveConfirmation(history, eventlog.Range{First: api.Position(body.Uvarint()), Last: mark.Position})
	case requestIndexQuery:
		response, err = serveIndexQuery(log, body)
	case requestRange:
		response, err = serveRange(requested, body)
	case requestLineage:
		response, err = view.serveLineage(requested, body)
	case requestStream:
		pinned := *view
		pinned.pinnedSource = requested
		response, err = pinned.serveStreamRead(body)
	default:
		err = fmt.Errorf("%w: segment request of kind %d", bincodec.ErrNewerFormat, kind)
	}
	if err == nil {
		// The copy may have been truncated meanwhile.
		_, err = m.openCopyWithMark(history, mark)
	}
	return response, err
}

// openCopyWithMark returns the local copy of history if it has mark.
func (m *Machine) openCopyWithMark(history *History, mark event.Mark) (log *indexedlog.Log, err error) {
	err = m.withMirror(history, func(local *mirror) error {
		log = local.log
		if local.servedMark != mark && (!log.HasLocalMark(mark.Position) || !log.Contains(mark)) {
			return fmt.Errorf("the copy of log %s lacks %v", history.LogName(), mark)
		}
		local.servedMark = mark
		return nil
	})
	return log, err
}

func serveStoredBytes(log *indexedlog.Log, kind byte, body *bincodec.Reader) ([]byte, error) {
	positions := eventlog.Range{First: api.Position(body.Uvarint()), Last: api.Position(body.Uvarint())}
	maxBytes := int(min(body.Uvarint(), maxRunBytes))
	if err := body.Finish(); err != nil {
		return nil, err
	}
	if kind == requestIndexRun {
		return log.ExportIndexRun(positions, maxBytes)
	}
	return log.ReadBlocks(nil, positions, maxBytes)
}

func serveIndexQuery(log *indexedlog.Log, body *bincodec.Reader) ([]byte, error) {
	request := index.ReadRequest(body)
	if err := body.Finish(); err != nil {
		return nil, err
	}
	response, err := log.QueryIndex(request)
	return response.Append(nil), err
}

func (v *View) serveStreamRead(body *bincodec.Reader) ([]byte, error) {
	request, maxBytes, err := decodeStreamRequest(body)
	if err != nil {
		return nil, err
	}
	page, err := v.ReadStreamWithin(request, min(maxBytes, api.MaxPageBytes))
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		return nil, err
	}
	return encodeStreamPage(page), nil
}
