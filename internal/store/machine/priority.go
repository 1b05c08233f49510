package machine

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/priority"
)

// EncodePriorityUpdates returns the command that applies each of updates whose condition holds.
func EncodePriorityUpdates(updates []priority.Update) []byte {
	return priority.AppendUpdates([]byte{commandPriority}, updates)
}

// PriorityMarks returns the replicated marks. Two views have the same pointer unless a mark may have changed.
func (v *View) PriorityMarks() *priority.Marks { return v.state.priorityMarks }

// DescribePriorityMirror returns ErrMirrorBehind unless this node can read the mirror of the chain key up to its watermark.
func (v *View) DescribePriorityMirror(key string) (mirror priority.Mirror, err error) {
	origin := priority.ExtractOrigin(key)
	defer v.startRead().finishRead(&err)
	state, _ := v.Origin(origin)
	mirror = priority.Mirror{Key: key, Generation: state.Generation, Watermark: state.Watermark, Stored: v.state.priorityMarks.Find(key)}
	if !v.HasReplacedArchive(origin) {
		return mirror, nil
	}
	found, err := v.openSource(origin)
	if err == nil {
		_, err = found.resolveLimit(false)
	}
	if err == nil {
		mirror.History, err = v.findHistoryAt(&found, found.committed, 0)
	}
	return mirror, err
}

// FindPriorityEnd returns the position of the last event of the chain key beyond its watermark, or 0. It reads no log.
func (v *View) FindPriorityEnd(key string) api.Position {
	mark := v.state.priorityMarks.Find(key)
	if mark.End.Position == 0 {
		return 0
	}
	if state, _ := v.Origin(priority.ExtractOrigin(key)); state.Generation != mark.Generation || state.Watermark.Position >= mark.End.Position {
		return 0
	}
	return mark.End.Position
}

// ChainLoader returns the batches of mark that end above after. Its error is ErrMirrorBehind while they
// are being fetched, and also ErrPriorityUnreachable once no reachable node has had them.
type ChainLoader func(mark priority.Mark, after api.Position) (priority.Chain, error)

// ErrPriorityUnreachable is described at ChainLoader.
var ErrPriorityUnreachable = fmt.Errorf("%w, and no reachable node has its priority events; a stale read omits them", ErrMirrorBehind)

// verifyChain is priority.Chain.Verify with the mirror of the chain key.
func (v *View) verifyChain(key string, chain priority.Chain, end api.Position) (_ bool, err error) {
	defer v.startRead().finishRead(&err)
	found, err := v.openSource(priority.ExtractOrigin(key))
	if err != nil {
		return false, err
	}
	return chain.Verify(found.log, end)
}

// openReadableChain returns the events of the chain key that continue the mirror and that readers may see. It can be empty.
func (v *View) openReadableChain(key string, loadChain ChainLoader) (_ priority.Chain, _ api.HistoryID, err error) {
	mirror, err := v.DescribePriorityMirror(key)
	mark, isActive := mirror.FindMark()
	if err != nil || !isActive {
		return priority.Chain{}, 0, err
	}
	chain, err := loadChain(mark, mirror.Watermark.Position)
	if err != nil {
		return priority.Chain{}, 0, err
	}
	if isVerified, err := v.verifyChain(key, chain, mirror.Watermark.Position); !isVerified {
		return priority.Chain{}, 0, err
	}
	return chain.CutAtInvalidation(mirror.Watermark.Position), mark.History, nil
}

// ListStreamsWithEarlyResults is ListStreams that heeds request.ReadsEarlyResults.
func (v *View) ListStreamsWithEarlyResults(request api.ListStreamsRequest, loadChain ChainLoader) (api.StreamList, error) {
	list, err := v.ListStreams(request)
	origin, _ := api.SplitStream(request.Prefix)
	if err != nil || !request.ReadsEarlyResults || v.FindPriorityEnd(priority.BuildKey(origin)) == 0 {
		return list, err
	}
	chain, _, err := v.openReadableChain(priority.BuildKey(origin), loadChain)
	streams := chain.ListStreams(request.Prefix)
	maps.DeleteFunc(streams, func(stream string, _ api.StreamInfo) bool {
		return stream <= request.After || !list.End && stream > list.Streams[len(list.Streams)-1].Stream
	})
	for _, mirrored := range list.Streams {
		if early, isFound := streams[mirrored.Stream]; !isFound || early.LastVersion < mirrored.LastVersion {
			streams[mirrored.Stream] = mirrored
		}
	}
	list.Streams = slices.SortedFunc(maps.Values(streams), func(a, b api.StreamInfo) int { return strings.Compare(a.Stream, b.Stream) })
	return list, err
}

// ReadPriorityStream is ReadStreamWithin that continues a priority stream beyond the mirror.
func (v *View) ReadPriorityStream(request api.ReadStreamRequest, maxBytes int, loadChain ChainLoader) (api.StreamPage, error) {
	origin, _ := api.SplitStream(request.Stream)
	losses := v.state.priorityMarks.FindLosses(origin)
	var laterLosses priority.Losses
	request.History, laterLosses = losses.ResolveAlias(request.History)
	if request.OmitsPriority {
		return v.readExtendedStream(request, maxBytes, loadChain)
	}
	if err := v.checkPriorityStart(request, laterLosses, loadChain); err != nil {
		return api.StreamPage{LastVersion: api.NoStream}, err
	}
	page, err := v.readExtendedStream(request, maxBytes, loadChain)
	if len(losses) > 0 {
		page.History = losses.FindAlias(request.Stream, page.History)
		page.Events = slices.Clone(page.Events)
		for index := range page.Events {
			page.Events[index].History = losses.FindAlias(request.Stream, page.Events[index].History)
		}
	}
	return page, err
}

func (v *View) readExtendedStream(request api.ReadStreamRequest, maxBytes int, loadChain ChainLoader) (api.StreamPage, error) {
	key, _ := api.SplitStream(request.Stream)
	if request.ReadsEarlyResults {
		key = priority.BuildKey(key)
	}
	isOmitted := request.OmitsPriority && !request.ReadsEarlyResults
	if isOmitted || !v.state.priorityMarks.Find(key).Prefixes.Selects(request.Stream) || v.FindPriorityEnd(key) == 0 {
		return v.ReadStreamWithin(request, maxBytes)
	}
	read := priorityStreamRead{view: v, request: request, remainingBytes: maxBytes}
	isExtended, err := read.findExtension(key, loadChain)
	switch {
	// The stale reads of one answer about builds must not move backwards.
	case err != nil && (!request.Stale || request.ReadsEarlyResults):
		return api.StreamPage{LastVersion: api.NoStream}, err
	case !isExtended:
		return v.ReadStreamWithin(request, maxBytes)
	case request.Backward:
		err = read.readBackward()
	default:
		err = read.readForward()
	}
	return read.page, err
}

// priorityStreamRead builds a page of a stream whose versions above mirroredVersion are in chain.
type priorityStreamRead struct {
	view            *View
	request         api.ReadStreamRequest
	chain           priority.Chain
	mirroredVersion api.Version
	page            api.StreamPage
	remainingBytes  int
}

// findExtension checks the start of the request, and reports whether the chain has events of the stream that its reader may see.
func (r *priorityStreamRead) findExtension(key string, loadChain ChainLoader) (isExtended bool, err error) {
	if err := ResolveStreamRequest(&r.request); err != nil {
		return false, err
	}
	var chainHistory api.HistoryID
	r.chain, chainHistory, err = r.view.openReadableChain(key, loadChain)
	span, hasEvents := r.chain.FindSpan(r.request.Stream)
	if !hasEvents {
		return false, err
	}
	head, err := r.view.ReadStreamWithin(api.ReadStreamRequest{Stream: r.request.Stream, From: new(api.StreamEnd), Limit: 1, Wait: true}, 1)
	if err != nil || head.Sealed || head.LastVersion >= span.Last || head.LastVersion+1 < span.First {
		return false, err
	}
	// The mirror alone answers a reader that relies on a version which the chain cannot confirm.
	required := findRequiredVersion(&r.request)
	isOtherHistory := r.request.History > api.CurrentHistory && r.request.History != chainHistory
	if isOtherHistory && required > head.LastVersion || r.request.Backward && r.request.History == chainHistory && required > span.Last {
		return false, nil
	}
	r.mirroredVersion = head.LastVersion
	r.page = api.StreamPage{LastVersion: span.Last, Sealed: span.IsSealed, History: chainHistory}
	if !r.request.Backward && required > span.Last && r.request.History != api.CurrentHistory {
		r.page.History = r.request.History
	}
	err = r.view.CheckStreamStart(r.request)
	return err == nil, err
}

func (r *priorityStreamRead) isFull() bool {
	return len(r.page.Events) >= r.request.Limit || r.remainingBytes <= 0
}

func (r *priorityStreamRead) addEvents(events iter.Seq[api.Event]) {
	for added := range events {
		r.page.Events = append(r.page.Events, added)
		r.remainingBytes -= len(added.Data) + len(added.Metadata)
		if r.isFull() {
			return
		}
	}
}

// addMirroredEvents continues the page at version from.
func (r *priorityStreamRead) addMirroredEvents(from api.Version) error {
	request := r.request
	request.From = &from
	request.Limit -= len(r.page.Events)
	request.History = api.CurrentHistory // findExtension has checked the start.
	mirrored, err := r.view.ReadStreamWithin(request, r.remainingBytes)
	r.addEvents(slices.Values(mirrored.Events))
	return err
}

func (r *priorityStreamRead) readForward() error {
	from := r.request.ResolveFrom()
	if from <= r.mirroredVersion {
		if err := r.addMirroredEvents(from); err != nil {
			return err
		}
		from += api.Version(len(r.page.Events))
	}
	if from > r.mirroredVersion && !r.isFull() {
		r.addEvents(r.chain.ReadStream(r.request.Stream, from, r.page.LastVersion, false))
	}
	return nil
}

func (r *priorityStreamRead) readBackward() error {
	from := r.request.ResolveFrom()
	if from > r.mirroredVersion {
		r.addEvents(r.chain.ReadStream(r.request.Stream, r.mirroredVersion+1, from, true))
	}
	if r.isFull() || r.mirroredVersion == api.NoStream {
		return nil
	}
	err := r.addMirroredEvents(min(from, r.mirroredVersion))
	if len(r.page.Events) > 0 {
		return nil // The next page reports the error.
	}
	return err
}

// FindOwnHistoryEnd returns the last position of the own log that it shares with history id, or 0.
func (v *View) FindOwnHistoryEnd(id api.HistoryID) (_ api.Position, err error) {
	defer v.startRead().finishRead(&err)
	own, _ := v.openSource(v.machine.realm) // The own log is always open.
	lineage, err := v.loadRecordedLineage(&own, own.readable)
	return min(lineage.FindEnd(id), own.readable), err
}
