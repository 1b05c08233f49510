package protoconv

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
)

// ToPlanRequest converts request.
func ToPlanRequest(request replay.PlanRequest) *pb.PlanReplayRequest {
	return &pb.PlanReplayRequest{Replay: ToReadEventsRequest(request.Replay), MinEvents: request.MinEvents, MaxEvents: request.MaxEvents, MinHead: request.MinHead}
}

// FromPlanRequest converts message.
func FromPlanRequest(message *pb.PlanReplayRequest) replay.PlanRequest {
	return replay.PlanRequest{Replay: fromOptionalRequest(message.Replay), MinEvents: message.MinEvents, MaxEvents: message.MaxEvents, MinHead: message.MinHead}
}

func fromOptionalRequest(message *pb.ReadEventsRequest) api.ReadEventsRequest {
	if message == nil {
		return api.ReadEventsRequest{}
	}
	return FromReadEventsRequest(message)
}

// EncodePlan returns plan as a ReplayPlan in wire format.
func EncodePlan(plan replay.Plan) event.Chunks {
	message := &pb.ReplayPlan{
		Cursor: uint64(plan.Cursor), History: uint64(plan.History), Mirror: toMirror(plan.Mirror), Token: string(plan.Token), Head: plan.Head,
		RunLogs: make([]uint32, len(plan.Runs)), RunLengths: make([]uint64, len(plan.Runs)), RunGaps: make([]uint64, len(plan.Runs)),
	}
	for _, log := range plan.Logs {
		converted := &pb.PlannedLog{Name: log.Name, Realm: log.Realm, Nodes: log.Nodes}
		for _, start := range log.Lineage {
			converted.Lineage = append(converted.Lineage, &pb.HistoryStart{History: uint64(start.ID), FirstPosition: uint64(start.First)})
		}
		for _, later := range log.LaterHolders {
			converted.LaterHolders = append(converted.LaterHolders, &pb.PlannedHolders{FirstPosition: uint64(later.First), Nodes: later.Nodes})
		}
		message.Logs = append(message.Logs, converted)
	}
	var lastCursor api.Cursor
	for index, run := range plan.Runs {
		if log := message.Logs[run.LogIndex]; log.FirstPosition == 0 {
			log.FirstPosition = uint64(run.First)
		}
		message.RunLogs[index], message.RunLengths[index] = uint32(run.LogIndex), uint64(run.Last-run.First+1)
		message.RunGaps[index] = uint64(run.FirstCursor - lastCursor - 1)
		lastCursor = run.FindCursor(run.Last)
	}
	return encodePage(nil, message)
}

// FromPlan converts message.
func FromPlan(message *pb.ReplayPlan) (replay.Plan, error) {
	plan := replay.Plan{
		Cursor: api.Cursor(message.Cursor), History: api.HistoryID(message.History), Mirror: fromMirror(message.Mirror),
		Token: api.Token(message.Token), Head: message.Head, Runs: make([]replay.Run, len(message.RunLogs)),
	}
	var nextPositions []api.Position
	for _, log := range message.Logs {
		converted := replay.Log{Name: log.Name, Realm: log.Realm, Nodes: log.Nodes}
		for _, start := range log.Lineage {
			converted.Lineage = append(converted.Lineage, history.Start{ID: api.HistoryID(start.History), First: api.Position(start.FirstPosition)})
		}
		for _, later := range log.LaterHolders {
			converted.LaterHolders = append(converted.LaterHolders, replay.Holders{First: api.Position(later.FirstPosition), Nodes: later.Nodes})
		}
		plan.Logs, nextPositions = append(plan.Logs, converted), append(nextPositions, api.Position(log.FirstPosition))
	}
	var lastCursor api.Cursor
	for index, logIndex := range message.RunLogs {
		if logIndex >= uint32(len(plan.Logs)) || index >= min(len(message.RunLengths), len(message.RunGaps)) || message.RunLengths[index]-1 >= replay.MaxPlanEvents {
			return replay.Plan{}, api.Errorf(api.CodeInternal, "run %d of a plan with %d logs is malformed", index, len(plan.Logs))
		}
		run := replay.Run{LogIndex: int(logIndex), First: nextPositions[logIndex], FirstCursor: lastCursor + api.Cursor(message.RunGaps[index]) + 1}
		run.Last = run.First + api.Position(message.RunLengths[index]) - 1
		plan.Runs[index], nextPositions[logIndex], lastCursor = run, run.Last+1, run.FindCursor(run.Last)
	}
	return plan, nil
}

// ToFetchRequest converts request.
func ToFetchRequest(request replay.FetchRequest) *pb.FetchGroupRequest {
	first := toRange(&request)
	message := &pb.FetchGroupRequest{
		Selection: first.Selection, FirstPosition: first.FirstPosition, LastPosition: first.LastPosition, History: first.History,
		Encodings: convertStrings[string](request.Encodings),
	}
	for index := range request.Further {
		message.Further = append(message.Further, toRange(&request.Further[index]))
	}
	return message
}

func toRange(request *replay.FetchRequest) *pb.FurtherRange {
	return &pb.FurtherRange{
		Selection:     ToReadEventsRequest(api.ReadEventsRequest{Realm: request.Log, Filter: request.Filter}),
		FirstPosition: uint64(request.First), LastPosition: uint64(request.Last), History: uint64(request.History),
	}
}

// FromFetchRequest converts message.
func FromFetchRequest(message *pb.FetchGroupRequest) replay.FetchRequest {
	request := fromRange(&pb.FurtherRange{Selection: message.Selection, FirstPosition: message.FirstPosition, LastPosition: message.LastPosition, History: message.History})
	request.Encodings, request.Further = convertStrings[replay.Encoding](message.Encodings), slices.Grow(request.Further, len(message.Further))
	for _, further := range message.Further {
		request.Further = append(request.Further, fromRange(further))
	}
	return request
}

func fromRange(message *pb.FurtherRange) replay.FetchRequest {
	selection := fromOptionalRequest(message.Selection)
	return replay.FetchRequest{
		Log: selection.Realm, Filter: selection.Filter,
		First: api.Position(message.FirstPosition), Last: api.Position(message.LastPosition), History: api.HistoryID(message.History),
	}
}

func convertStrings[To, From ~string](items []From) (converted []To) {
	for _, item := range items {
		converted = append(converted, To(item))
	}
	return converted
}

// EncodeGroup returns group as a BlockGroup in wire format. It takes over group.Data, which must be from package bufferpool.
func EncodeGroup(group replay.Group) event.Chunks {
	const dataField = 3
	message := &pb.BlockGroup{Encoding: string(group.Encoding), LastPosition: uint64(group.Last), History: uint64(group.History)}
	for _, further := range group.Further {
		message.Further = append(message.Further, &pb.BlockGroup{Encoding: string(further.Encoding), LastPosition: uint64(further.Last), History: uint64(further.History), Data: further.Data})
	}
	chunks := encodePage(nil, message)
	*chunks[0] = protowire.AppendVarint(protowire.AppendTag(*chunks[0], dataField, protowire.BytesType), uint64(len(group.Data)))
	return append(chunks, &group.Data)
}

// FromGroup converts message and takes its data.
func FromGroup(message *pb.BlockGroup) replay.Group {
	group := replay.Group{Encoding: replay.Encoding(message.Encoding), Last: api.Position(message.LastPosition), History: api.HistoryID(message.History), Data: message.Data}
	for _, further := range message.Further {
		group.Further = append(group.Further, FromGroup(further))
	}
	return group
}
