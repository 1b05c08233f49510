package machine

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/history"
)

// lineageResponse has the fields of a recordedLineage.
type lineageResponse struct {
	Lineage    history.Lineage
	IsFiltered bool
}

// serveLineage answers requestLineage, whose body is the position before the segment.
// It requires the whole segment, so that any further request is about an earlier one.
func (v *View) serveLineage(requested *source, body *bincodec.Reader) ([]byte, error) {
	if position := requested.findLastRemotePosition(requested.readable); uint64(position) > body.Uvarint() {
		return nil, fmt.Errorf("realm %s, position %d: %w", requested.realm, position, eventlog.ErrNotLocal)
	}
	lineage, err := v.loadRecordedLineage(requested, requested.readable)
	if err != nil {
		return nil, err
	}
	isFiltered, err := v.isFilteredUpTo(requested, requested.readable)
	if err != nil {
		return nil, err
	}
	return json.Marshal(lineageResponse{lineage, isFiltered})
}

func (r *recordedLineage) readEnd() api.Position {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.end
}

// findLastRemotePosition returns the last position up to end that this node does not store, or 0.
func (s *source) findLastRemotePosition(end api.Position) (last api.Position) {
	if end > s.log.End() {
		return end
	}
	for _, absent := range s.log.ListAbsent() {
		if absent.First <= end {
			last = max(last, min(absent.Last, end))
		}
	}
	return last
}

// copyRemoteLineage extends recorded over the positions up to end that are on other nodes, in one round trip.
// After a failure, recorded.load queries their index instead, which takes several and makes them index a backlog first.
//
// It does not hold the mutex during the call, because the other node may ask this one about an earlier segment.
func (v *View) copyRemoteLineage(found *source, recorded *recordedLineage, end api.Position) {
	if segment, isRemote := v.locateRemoteLineage(found, recorded, end); isRemote {
		if response, err := segment.sendRequest(segment.newLineageRequest()); err == nil {
			recorded.takeResponse(response, segment.End.Position)
		}
	}
}

// locateRemoteLineage returns the segment with the last position up to end that recorded lacks and that is on other nodes.
func (v *View) locateRemoteLineage(found *source, recorded *recordedLineage, end api.Position) (_ peerSegment, isRemote bool) {
	position := found.findLastRemotePosition(end)
	if position <= found.log.Checkpoint().Floor.Position || position <= recorded.readEnd() {
		return peerSegment{}, false
	}
	index := v.state.findHistory(found.name)
	if index < 0 {
		return peerSegment{}, false
	}
	// A source that another node has pinned can be ahead of v, or be an archive here.
	mirrored := v.state.histories[index]
	if log, _ := v.machine.OpenHistory(mirrored); log != found.log || position > mirrored.Watermark.Position || position <= mirrored.Placement.Released().Position {
		return peerSegment{}, false
	}
	return v.machine.locateSegment(mirrored, position), true
}

func (s peerSegment) newLineageRequest() []byte {
	return binary.AppendUvarint(s.newRequest(requestLineage), uint64(s.After.Position))
}

// takeResponse extends r to position end with the response to requestLineage.
func (r *recordedLineage) takeResponse(response []byte, end api.Position) {
	var remote lineageResponse
	if json.Unmarshal(response, &remote) != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.end < end {
		r.lineage, r.isFiltered, r.end = remote.Lineage, r.isFiltered || remote.IsFiltered, end
	}
}

// copyRemoteLineages is copyRemoteLineage for prefixes, in one request for each node.
func (v *View) copyRemoteLineages(cache *readCache, prefixes []logPrefix) {
	calls, segments := make([]holderCall, len(prefixes)), make([]peerSegment, len(prefixes))
	for index := range prefixes {
		found := &prefixes[index].found
		if segment, isRemote := v.locateRemoteLineage(found, cache.findLineage(found), min(prefixes[index].end, found.readable)); isRemote {
			calls[index], segments[index] = holderCall{nodes: segment.Nodes, request: segment.newLineageRequest()}, segment
		}
	}
	v.callHolders(calls, math.MaxInt)
	for index, call := range calls {
		if call.isAnswered {
			cache.findLineage(&prefixes[index].found).takeResponse(call.response, segments[index].End.Position)
		}
	}
}

// logPrefix is a log up to position end.
type logPrefix struct {
	found source
	end   api.Position
}

// preloadLineages loads the lineages that are not cached, all at once. It overwrites prefixes. A later load reports any error.
func (v *View) preloadLineages(prefixes []logPrefix) {
	cache, err := v.loadReadCache()
	if err != nil {
		return
	}
	isCached := func(prefix logPrefix) bool {
		end := min(prefix.end, prefix.found.readable)
		return end == 0 || prefix.found.name == v.machine.realm || cache.findLineage(&prefix.found).readEnd() >= end
	}
	missing := slices.DeleteFunc(prefixes, isCached)
	if len(missing) > 1 && v.state.format >= format.V3 {
		v.copyRemoteLineages(cache, missing)
		missing = slices.DeleteFunc(missing, isCached)
	}
	v.machine.config.Resources.RunRemoteReads(len(missing), func(index int) {
		_, _ = v.loadRecordedLineage(&missing[index].found, min(missing[index].end, missing[index].found.readable))
	})
}
