package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/replay"
)

const (
	// selectionEvents and selectionBytes bound one read of matching events, which fills one block.
	selectionEvents = 512
	selectionBytes  = 256 << 10
	// maxSelectionReads and maxSelectionBlocks, the blocks that they decode, bound the work for one group to about 10 ms.
	maxSelectionReads  = 16
	maxSelectionBlocks = 96
	// sampleEvents matches decide whether a filter is selective.
	sampleEvents = 64
	// maxStoredDistance is the mean distance between matches up to which stored blocks are sent.
	// They are then about as long as an ordinary page of the matches, and cost the node no decoding.
	maxStoredDistance = 8
	// minRemainingBytes usually keeps the last block within the capacity of the buffer of a fetch.
	minRemainingBytes = replay.MaxGroupBytes / 4
	// maxRemoteRanges bounds the consecutive round trips of a fetch for ranges that other nodes store.
	maxRemoteRanges = 4
)

// ValidateFetchRequest checks the fields of request that do not depend on a View.
func ValidateFetchRequest(request *replay.FetchRequest) error {
	if err := validateFetchRange(request); err != nil {
		return err
	}
	if !request.Accepts(replay.EncodingSelection) {
		return api.Errorf(api.CodeInvalidArgument, "encodings must include %q", replay.EncodingSelection)
	}
	if len(request.Further) > replay.MaxFurtherRanges {
		return api.Errorf(api.CodeInvalidArgument, "further has %d ranges; the limit is %d", len(request.Further), replay.MaxFurtherRanges)
	}
	for index := range request.Further {
		if err := validateFetchRange(&request.Further[index]); err != nil {
			return err
		}
	}
	return nil
}

func validateFetchRange(request *replay.FetchRequest) error {
	if request.Log == "" || request.First == 0 || request.First > request.Last {
		return api.Errorf(api.CodeInvalidArgument, "a group needs a realm and positions from 1, but has realm %.80q and positions %d to %d", request.Log, request.First, request.Last)
	}
	return ResolveEventsRequest(&api.ReadEventsRequest{Realm: request.Log, Filter: request.Filter})
}

// groupReader answers one fetch, whose ranges share the limits of bytes and work.
type groupReader struct {
	view *View
	// blockCount counts the blocks that selections have decoded, and remoteCount the ranges that other nodes store.
	blockCount, remoteCount int
	// refusesRemote is set after a local first range. That reader knows the holders, and asks them faster than this node.
	refusesRemote bool
}

// FetchGroup is replay.Source.FetchGroup for a valid request, without blocking. The data of all groups is in the memory of buffer, which is empty.
// The further groups end before a range that does not fit or fails. Its error recurs once the reader asks for that range first.
func (v *View) FetchGroup(request replay.FetchRequest, buffer []byte) (_ replay.Group, err error) {
	defer v.startRead().finishRead(&err)
	reader := groupReader{view: v}
	first, err := reader.readGroup(request, buffer)
	if err != nil {
		return replay.Group{}, err
	}
	buffer, reader.refusesRemote = first.Data, reader.remoteCount == 0
	for _, further := range request.Further {
		if replay.MaxGroupBytes-len(buffer) < minRemainingBytes || reader.blockCount >= maxSelectionBlocks || reader.remoteCount >= maxRemoteRanges {
			break
		}
		further.Encodings, further.Grants = request.Encodings, request.Grants
		group, err := reader.readGroup(further, buffer)
		if err != nil || group.Last < further.Last {
			break
		}
		buffer, group.Data = group.Data, group.Data[len(buffer):]
		first.Further = append(first.Further, group)
	}
	return first, nil
}

// readGroup appends the data of the first range of request to buffer.
func (r *groupReader) readGroup(request replay.FetchRequest, buffer []byte) (replay.Group, error) {
	v := r.view
	found, err := v.openPlannedSource(&request)
	if err != nil {
		return replay.Group{}, err
	}
	if !found.log.IsLocal(eventlog.Range{First: request.First, Last: request.Last}) {
		if r.refusesRemote {
			return replay.Group{}, eventlog.ErrNotLocal
		}
		r.remoteCount++
	}
	request.Filter.StreamPrefix = replaceRealm(request.Filter.StreamPrefix, found.name, found.realm)
	if !request.Filter.SelectsRealm(found.realm) {
		return replay.Group{Encoding: replay.EncodingSelection, Last: request.Last, Data: buffer}, nil
	}
	selection := &api.ReadEventsRequest{Filter: request.Filter.ResolveFor(found.realm)}
	allowsStored := request.Grants.AllowsAll(found.realm+"/") && request.Accepts(replay.EncodingBlocks)
	if allowsStored {
		hasTombstone, err := v.mayHaveTombstone(&found, eventlog.Range{First: request.First, Last: request.Last})
		if err != nil {
			return replay.Group{}, err
		}
		allowsStored = !hasTombstone
	}
	if allowsStored && selection.Filter.IsZero() {
		return v.exportStored(&found, &request, buffer)
	}
	selection.Filter.Grants = request.Grants
	// The background scheduler has admitted this call for one core.
	input := scan{view: v, source: found, request: selection, first: request.First, last: request.Last, concurrency: 1}
	for readCount, maxEvents := 0, sampleEvents; readCount < maxSelectionReads && r.blockCount < maxSelectionBlocks && len(buffer) < replay.MaxGroupBytes && !input.isDone(); readCount++ {
		events, err := input.read(maxEvents, selectionBytes)
		if err != nil {
			return replay.Group{}, err
		}
		if readCount == 0 && allowsStored && !input.isDone() && len(events) > 0 && input.first-events[0].Position <= maxStoredDistance*api.Position(len(events)) {
			request.First = events[0].Position
			return v.exportStored(&found, &request, buffer)
		}
		readBlockCount := estimateBlockCount(events)
		// A selection from the tail decodes nothing.
		if request.First <= found.log.SealedEnd() || !found.log.IsLocal(eventlog.Range{First: request.First, Last: request.Last}) {
			r.blockCount += readBlockCount
		}
		maxEvents = min(selectionEvents, 1+(maxSelectionBlocks-r.blockCount)*len(events)/readBlockCount)
		events = slices.DeleteFunc(events, func(event api.Event) bool { return !request.Grants.AllowsAll(replay.FindRequiredPrefix(event.Stream)) })
		buffer, err = replay.AppendSelection(buffer, events)
		if err != nil {
			return replay.Group{}, err
		}
	}
	return replay.Group{Encoding: replay.EncodingSelection, Last: input.first - 1, Data: buffer}, nil
}

// estimateBlockCount returns the count of blocks that hold events if they are small, and at least 1.
func estimateBlockCount(events []api.Event) int {
	blockCount := 1
	for index := 1; index < len(events); index++ {
		if events[index].Position/selectionEvents != events[index-1].Position/selectionEvents {
			blockCount++
		}
	}
	return blockCount
}

// openPlannedSource returns the log of request if it has the events that the planning node has.
func (v *View) openPlannedSource(request *replay.FetchRequest) (source, error) {
	found, err := v.openSource(request.Log)
	if err != nil {
		return found, err
	}
	if found.name != found.realm && !request.Grants.AllowsAll(found.name+"/") {
		return found, api.Errorf(api.CodePermissionDenied, "the blocks of archive %q need a grant for all of it", found.name)
	}
	if found.name != found.realm {
		request.Grants = nil // The events of an archive have the name of their origin, which need not be granted.
	}
	if request.Last > found.readable {
		return found, api.Errorf(api.CodeUnavailable, "this node has realm %q up to position %d, not %d", found.name, found.readable, request.Last)
	}
	actual, err := v.findHistoryAt(&found, request.Last, 0)
	if err == nil && actual != request.History {
		err = api.Errorf(api.CodeFailedPrecondition, "position %d of realm %q is of history %s, not %s; request a new plan", request.Last, found.name, actual, request.History)
	}
	return found, err
}

// exportStored returns the stored blocks at the start of the requested range. The reader must be granted all of found.
func (v *View) exportStored(found *source, request *replay.FetchRequest, buffer []byte) (_ replay.Group, err error) {
	positions := found.log.AlignToBlocks(eventlog.Range{First: request.First, Last: request.Last}, found.readable)
	group := replay.Group{Encoding: replay.EncodingBlocks, Data: buffer}
	for err == nil && positions.First <= positions.Last && replay.MaxGroupBytes-len(group.Data) >= minRemainingBytes {
		group.Data, group.Last, err = found.log.ExportUnchained(group.Data, positions, replay.MaxGroupBytes-len(group.Data))
		positions.First = group.Last + 1
	}
	if err == nil && group.Last > request.Last {
		// The reader can use the rest of the block for a later plan.
		group.History, err = v.findHistoryAt(found, group.Last, 0)
	}
	return group, err
}
