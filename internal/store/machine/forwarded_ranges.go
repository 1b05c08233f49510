package machine

import (
	"encoding/binary"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// Near the head, a page of the merged order has a few events of each of many origins. Fetching their blocks would
// take a call per origin, which encodes its whole tail. So each node reads all the ranges that it holds in one call.

// maxForwardedPositions is the length of a range from which its stored blocks are cheaper than its events.
const maxForwardedPositions = 1024

// maxConcurrentChunks bounds the reads of remote blocks for one page. The size of each is unknown until it has arrived.
const maxConcurrentChunks = 8

// appendRangeRequest appends the body of requestRange.
func appendRangeRequest(buffer []byte, request *indexedlog.RangeRequest) []byte {
	buffer = appendPositions(buffer, eventlog.Range{First: request.First, Last: request.Last}, request.MaxBytes)
	buffer = bincodec.AppendBytes(binary.AppendUvarint(buffer, uint64(request.MaxEvents)), request.Filter.StreamPrefix)
	return bincodec.AppendList(buffer, request.Filter.Types, bincodec.AppendBytes[string])
}

// serveRange answers requestRange with the last examined position and the events. The response is empty for a range that the reader must read
// itself, which also yields any error. That includes a range with a placeholder or a new incarnation, so an answer proves that the lineage is unchanged.
func serveRange(requested *source, body *bincodec.Reader) ([]byte, error) {
	request := indexedlog.RangeRequest{
		First: api.Position(body.Uvarint()), Last: api.Position(body.Uvarint()),
		MaxBytes: int(min(body.Uvarint(), api.MaxPageBytes)), MaxEvents: int(min(body.Uvarint(), maxForwardedPositions)),
		Filter: api.Filter{StreamPrefix: body.Text(), Types: bincodec.ReadList(body, (*bincodec.Reader).Text)},
	}
	if err := body.Finish(); err != nil || request.First == 0 || request.Last-request.First >= maxForwardedPositions || request.Last > requested.readable {
		return nil, err
	}
	if !requested.log.IsLocal(eventlog.Range{First: request.First, Last: request.Last}) {
		return nil, eventlog.ErrNotLocal
	}
	page, err := requested.log.ReadRange(request)
	last := page.Next - 1
	if page.Done {
		last = request.Last
	}
	if err != nil || last < request.First {
		return nil, err
	}
	starts, hasPlaceholder, err := requested.log.ScanStream(requested.realm+realmStreamSuffix, event.PlaceholderStream, request.First, last)
	if err != nil || hasPlaceholder || len(starts) > 0 {
		return nil, err
	}
	return encodeRangeResponse(last, page.Events), nil
}

func encodeRangeResponse(last api.Position, events []api.Event) []byte {
	const maxFixedBytes = 64
	byteCount := maxFixedBytes
	for index := range events {
		byteCount += maxFixedBytes + event.CountBytes(&events[index])
	}
	return bincodec.AppendList(binary.AppendUvarint(make([]byte, 0, byteCount), uint64(last)), events, appendPageEvent)
}

// readRemoteChunks reads the first chunk of the inputs that are on other nodes, at once, up to about one and a half pages.
// The earliest inputs have precedence. For the others, and after an error, fillPage reads the chunk if the page needs it.
func (m *merger) readRemoteChunks() {
	inputs := slices.DeleteFunc(slices.Clone(m.inputs), func(input *mergeInput) bool {
		return input.log.IsLocal(eventlog.Range{First: input.findNext(), Last: input.findNext()})
	})
	if len(inputs) == 0 {
		return
	}
	slices.SortFunc(inputs, m.compareInputs)
	calls := make([]holderCall, len(inputs))
	var prefixes []logPrefix
	for index, input := range inputs {
		if calls[index] = m.newRangeCall(input); len(calls[index].nodes) > 0 {
			prefixes = append(prefixes, logPrefix{input.source, input.first - 1})
		}
	}
	maxBytes := m.maxBytes + m.maxBytes/2
	m.view.preloadLineages(prefixes)
	m.view.callHolders(calls, maxBytes)
	var declined []*mergeInput
	for index, input := range inputs {
		if call := &calls[index]; len(call.nodes) == 0 || call.isAnswered && !m.takeRangeResponse(input, call.response) {
			declined = append(declined, input)
		}
	}
	m.view.machine.runWorkers(len(declined), maxConcurrentChunks, func(index int) {
		if attempt := *declined[index]; m.bufferedBytes.Load() < int64(maxBytes) && m.readChunk(&attempt) == nil {
			*declined[index] = attempt
		}
	})
}

// newRangeCall returns a call without nodes unless requestRange can read the next chunk of input.
func (m *merger) newRangeCall(input *mergeInput) holderCall {
	filter, prefixes, isReadable := input.resolveFilter()
	if m.view.state.format < format.V3 || input.id < firstMirrorIndex || m.request.Backward || !isReadable || len(prefixes) > 0 || !filter.Since.IsZero() || !filter.Until.IsZero() {
		return holderCall{}
	}
	history := m.view.state.histories[input.id-firstMirrorIndex]
	storedAfter := max(history.Placement.Released().Position, history.Deleted.Floor.Position)
	if !history.Placement.IsPlaced() || input.first <= storedAfter || input.last > input.readable || input.last-input.first >= maxForwardedPositions {
		return holderCall{}
	}
	segment := m.view.machine.locateSegment(history, input.first)
	request := indexedlog.RangeRequest{First: input.first, Last: min(input.last, segment.End.Position), Filter: filter}
	request.MaxEvents, request.MaxBytes = m.computeChunkLimits(input)
	return holderCall{nodes: segment.Nodes, request: appendRangeRequest(segment.newRequest(requestRange), &request)}
}

// takeRangeResponse returns false if input still needs a read of its own.
func (m *merger) takeRangeResponse(input *mergeInput, response []byte) bool {
	reader := bincodec.NewReader(response)
	examined := eventlog.Range{First: input.first, Last: api.Position(reader.Uvarint())}
	events := bincodec.ReadList(reader, readPageEvent)
	isAnswered := reader.Finish() == nil && examined.First <= examined.Last && examined.Last <= input.last
	if !isAnswered || m.view.observeEvents(&input.source, examined, nil, false) != nil || m.view.assignHistories(&input.source, events) != nil {
		return false
	}
	input.chunkEvents, _ = m.computeChunkLimits(input)
	input.matches, input.first = events, examined.Last+1
	m.bufferedBytes.Add(countEventBytes(events))
	return true
}
