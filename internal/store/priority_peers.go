package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/priority/prioritypb"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/peercall"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	priorityChannel transport.Channel = "store.priority"
	// priorityCopyCount nodes, or a majority of the voters if that is less, sync a batch before its mark is committed.
	priorityCopyCount = 3
	// A response to a peer ends with the batch that reaches priorityPageBytes.
	priorityPageBytes    = 4 << 20
	maxPriorityPeerBytes = priority.MaxMessageBytes + 2*priorityPageBytes
	maxPriorityFetches   = 32
	priorityRefetchDelay = time.Second
)

// priorityFetch is the state of the fetches of one key.
type priorityFetch struct {
	isRunning bool
	// failedHead is the head of the mark of the last fetch, if that has failed at failedAt.
	failedHead priority.BatchID
	failedAt   time.Time
}

func (s *Store) servePriority(ctx context.Context, conn *transport.Conn) {
	peercall.Serve(ctx, conn, maxPriorityPeerBytes, func(encoded []byte) ([]byte, error) {
		var request prioritypb.PeerRequest
		if err := proto.Unmarshal(encoded, &request); err != nil {
			return nil, err
		}
		response := &prioritypb.PeerResponse{Node: s.config.Node}
		var err error
		if len(request.Batches) > 0 {
			err = errors.Join(s.addPriorityBatches(request.Batches), s.priority.cache.Sync())
		} else {
			response.Batches, err = s.listPriorityPage(&request)
		}
		if err != nil {
			return nil, err
		}
		return proto.Marshal(response)
	})
}

func (s *Store) listPriorityPage(request *prioritypb.PeerRequest) (page [][]byte, _ error) {
	batches, _, _ := s.priority.cache.ListBatches(request.Key, priority.ParseBatchID(request.Id), api.Position(request.After))
	if len(batches) == 0 {
		return nil, fmt.Errorf("node %s lacks priority batch %x of realm %q", s.config.Node, request.Id, request.Key)
	}
	for byteCount := 0; len(page) < len(batches) && byteCount < priorityPageBytes; byteCount += len(page[len(page)-1]) {
		page = append(page, batches[len(page)].Encoded)
	}
	return page, nil
}

func (s *Store) addPriorityBatches(batches [][]byte) error {
	for _, encoded := range batches {
		batch, err := priority.DecodeBatch(encoded)
		if err != nil {
			return err
		}
		s.priority.cache.Add(batch)
	}
	return nil
}

func (s *Store) callPriorityPeers(peers []api.Member, request *prioritypb.PeerRequest) (*prioritypb.PeerResponse, error) {
	encoded, err := proto.Marshal(request)
	if err == nil {
		encoded, err = s.priority.client.CallAny(peers, encoded)
	}
	if err != nil {
		return nil, err
	}
	response := &prioritypb.PeerResponse{}
	return response, proto.Unmarshal(encoded, response)
}

// StorePriorityBatch returns once priorityCopyCount nodes have synced batches.
func (s *Store) StorePriorityBatch(batches ...*priority.Batch) error {
	var page [][]byte
	byteCount := 0
	for index, batch := range batches {
		s.priority.cache.Add(batch)
		page, byteCount = append(page, batch.Encoded), byteCount+len(batch.Encoded)
		if byteCount >= priorityPageBytes || index == len(batches)-1 {
			if err := s.syncPriorityPage(page); err != nil {
				return err
			}
			page, byteCount = nil, 0
		}
	}
	return nil
}

// syncPriorityPage requires the batches of page in the local cache.
func (s *Store) syncPriorityPage(page [][]byte) error {
	voters := slices.DeleteFunc(slices.Clone(s.consensus.Status().Members), func(member api.Member) bool { return member.Learner })
	missingCount := min(priorityCopyCount, len(voters)/2+1)
	localErr := s.priority.cache.Sync()
	if localErr == nil {
		missingCount--
	}
	for peers := s.listPeers(); missingCount > 0; missingCount-- {
		response, err := s.callPriorityPeers(peers, &prioritypb.PeerRequest{Batches: page})
		if err != nil {
			return errors.Join(localErr, err)
		}
		peers = slices.DeleteFunc(peers, func(peer api.Member) bool { return peer.Name == response.Node })
	}
	return nil
}

// FetchPriorityChain returns once this node has the batches of mark that end above after.
func (s *Store) FetchPriorityChain(mark priority.Mark, after api.Position) error {
	peers := s.listPeers()
	if index := slices.IndexFunc(peers, func(peer api.Member) bool { return peer.Name == mark.Node }); index > 0 {
		peers[0], peers[index] = peers[index], peers[0]
	}
	// Usually only the newest batches are missing.
	requestedAfter := max(after, s.priority.cache.FindLastPosition(mark.Key))
	for requested := (priority.BatchID{}); ; requestedAfter = after {
		_, missing, isComplete := s.priority.cache.ListBatches(mark.Key, mark.Head, after)
		if isComplete {
			return nil
		}
		if missing == requested || missing == (priority.BatchID{}) {
			return fmt.Errorf("the priority batches of realm %q do not reach position %d", mark.Key, after)
		}
		requested = missing
		response, err := s.callPriorityPeers(peers, &prioritypb.PeerRequest{Key: mark.Key, Id: missing[:], After: uint64(requestedAfter)})
		if err == nil {
			err = s.addPriorityBatches(response.Batches)
		}
		if err != nil {
			return err
		}
	}
}

// loadPriorityChain implements machine.ChainLoader.
func (s *Store) loadPriorityChain(mark priority.Mark, after api.Position) (priority.Chain, error) {
	if chain, isComplete := s.priority.cache.LoadChain(mark, after); isComplete {
		return chain, nil
	}
	s.priority.fetchMutex.Lock()
	defer s.priority.fetchMutex.Unlock()
	fetch := s.priority.fetches[mark.Key]
	hasFailed := fetch.failedHead == mark.Head
	if !fetch.isRunning && (!hasFailed || time.Since(fetch.failedAt) >= priorityRefetchDelay) {
		fetch.isRunning = true
		s.priority.fetches[mark.Key] = fetch
		go s.runPriorityFetch(mark, after)
	}
	cause := machine.ErrMirrorBehind
	if hasFailed {
		cause = machine.ErrPriorityUnreachable
	}
	return priority.Chain{}, fmt.Errorf("%w: realm %s has priority events up to position %d", cause, priority.ExtractOrigin(mark.Key), mark.End.Position)
}

func (s *Store) runPriorityFetch(mark priority.Mark, after api.Position) {
	if s.priority.fetchSlots.Acquire(s.lifetime, 1) != nil {
		return
	}
	err := s.FetchPriorityChain(mark, after)
	s.priority.fetchSlots.Release(1)
	s.priority.fetchMutex.Lock()
	delete(s.priority.fetches, mark.Key)
	if err != nil {
		slog.Debug("cannot fetch priority events", "key", mark.Key, "error", err)
		s.priority.fetches[mark.Key] = priorityFetch{failedHead: mark.Head, failedAt: time.Now()}
	}
	s.priority.fetchMutex.Unlock()
	s.dataArrived.Broadcast()
	if err == nil {
		s.watchers.notifyRealm(priority.ExtractOrigin(mark.Key))
	}
}
