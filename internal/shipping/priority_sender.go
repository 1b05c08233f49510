package shipping

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/priority/prioritypb"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

const (
	maxPriorityRequestBytes = 256 << 10
	// priorityScanPause bounds the rate of searches and of batches, each of which costs the receiver three syncs and a commit.
	priorityScanPause  = 100 * time.Millisecond
	priorityChunkBytes = 8 << 10
	prioritySharePause = 20 * time.Millisecond
)

// ServePriority implements link.PriorityHandler.
func (h *linkHandler) ServePriority(ctx context.Context, carried *link.Link, stream *mux.Stream) {
	// Only an uplink may read the whole log.
	if carried.ID.Dialed {
		err := h.sendPriorityEvents(ctx, carried, stream, &h.priorityShare)
		slog.Debug("priority transfer to another realm ended", "remote_realm", carried.ID.Realm, "error", err)
	}
}

func (s *Shipper) sendPriorityEvents(ctx context.Context, carried *link.Link, stream *mux.Stream, share *priority.Share) error {
	request := &prioritypb.Request{}
	if err := readProtoMessage(stream, maxPriorityRequestBytes, request); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_, _ = stream.ReadMessage(0) // It returns when either end closes the stream.
	}()
	sender, err := s.startPrioritySender(request, false)
	if errors.Is(err, priority.ErrBehind) && s.awaitCommittedEvents(ctx) == nil {
		sender, err = s.startPrioritySender(request, true)
	}
	for err == nil {
		var end api.Position
		var response *prioritypb.Response
		if end, err = s.findHistoryEnd(api.HistoryID(request.History)); err == nil {
			response, err = sender.BuildResponse(end)
		}
		if err == nil && response != nil {
			err = writeWithinShare(ctx, carried, stream, share, response)
		}
		if err == nil && (response == nil || response.IsAtEnd) {
			err = notify.Sleep(ctx, priorityScanPause)
		}
	}
	return err
}

func (s *Shipper) startPrioritySender(request *prioritypb.Request, isEndCurrent bool) (*priority.Sender, error) {
	end, err := s.findHistoryEnd(api.HistoryID(request.History))
	if err != nil {
		return nil, err
	}
	return priority.NewSender(priority.Source{Realm: s.config.Realm, Log: s.store.OwnLog(), End: end, IsEndCurrent: isEndCurrent}, request)
}

// findHistoryEnd returns the last applied position of the own log that belongs to history id.
func (s *Shipper) findHistoryEnd(id api.HistoryID) (api.Position, error) {
	if !s.store.Consensus().Status().Confirmed {
		return 0, fmt.Errorf("node %q is recovering", s.config.Node)
	}
	return s.store.View().FindOwnHistoryEnd(id)
}

func writeWithinShare(ctx context.Context, carried *link.Link, stream *mux.Stream, share *priority.Share, response *prioritypb.Response) error {
	encoded, err := proto.Marshal(response)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(bincodec.AppendBytes(nil, encoded), priorityChunkBytes) {
		for !share.TryTake(time.Now(), carried.CountBulkBytes(), len(chunk)) {
			if err := notify.Sleep(ctx, prioritySharePause); err != nil {
				return err
			}
		}
		if err := carried.WaitForBandwidth(ctx, len(chunk)); err != nil {
			return err
		}
		if _, err := stream.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func readProtoMessage(stream *mux.Stream, maxBytes int, message proto.Message) error {
	encoded, err := stream.ReadMessage(maxBytes)
	if err != nil {
		return err
	}
	return proto.Unmarshal(encoded, message)
}
