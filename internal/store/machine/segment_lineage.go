package machine

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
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
	position := found.findLastRemotePosition(end)
	if position <= found.log.Checkpoint().Floor.Position || position <= recorded.readEnd() {
		return
	}
	index := v.state.findHistory(found.name)
	if index < 0 {
		return
	}
	// A source that another node has pinned can be ahead of v, or be an archive here.
	mirrored := &v.state.histories[index]
	if log, _ := v.machine.OpenHistory(mirrored); log != found.log || position > mirrored.Watermark.Position || position <= mirrored.Placement.Released().Position {
		return
	}
	segment := v.machine.locateSegment(mirrored, position)
	response, err := segment.sendRequest(binary.AppendUvarint(segment.newRequest(requestLineage), uint64(segment.After.Position)))
	var remote lineageResponse
	if err != nil || json.Unmarshal(response, &remote) != nil {
		return
	}
	recorded.mutex.Lock()
	defer recorded.mutex.Unlock()
	if recorded.end < segment.End.Position {
		recorded.lineage, recorded.isFiltered, recorded.end = remote.Lineage, recorded.isFiltered || remote.IsFiltered, segment.End.Position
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
	missing := slices.DeleteFunc(prefixes, func(prefix logPrefix) bool {
		end := min(prefix.end, prefix.found.readable)
		return end == 0 || prefix.found.name == v.machine.realm || cache.findLineage(&prefix.found).readEnd() >= end
	})
	v.machine.config.Resources.RunRemoteReads(len(missing), func(index int) {
		_, _ = v.loadRecordedLineage(&missing[index].found, min(missing[index].end, missing[index].found.readable))
	})
}
