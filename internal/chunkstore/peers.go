package chunkstore

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/internal/chunkstore/chunkstorepb"
	"github.com/kolvana/realmlog/internal/store/peercall"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	peerChannel transport.Channel = "outputs.chunk"
	// MaxMessageBytes bounds a request or response between nodes.
	MaxMessageBytes = 2 * api.MaxChunkBytes
	dialTimeout     = 10 * time.Second
	// suspicionTime is how long a peer that did not answer is tried last.
	suspicionTime = 30 * time.Second
)

func (s *Store) connectPeers() {
	s.peers = peercall.NewClient(s.lifetime, MaxMessageBytes, func(ctx context.Context, peer api.Member) (*transport.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return s.config.Peers.Dial(ctx, peer.PeerAddress, transport.Identity{Realm: s.config.Realm, Node: peer.Name}, peerChannel)
	})
	s.config.Peers.Handle(peerChannel, func(ctx context.Context, conn *transport.Conn) {
		peercall.Serve(ctx, conn, MaxMessageBytes, func(message []byte) ([]byte, error) { return answerMessage(message, s.answerPeer), nil })
	})
}

func newRequest(operation pb.Operation, instance api.Instance, hashes ...string) *pb.Request {
	return &pb.Request{Operation: operation, Partition: instance.Partition, RunId: instance.RunID, Hashes: hashes}
}

func answerMessage(message []byte, answer func(*pb.Request) (*pb.Response, error)) []byte {
	var response *pb.Response
	request := new(pb.Request)
	err := proto.Unmarshal(message, request)
	if err == nil {
		response, err = answer(request)
	}
	if err != nil {
		failure := api.AsError(err, api.CodeUnavailable)
		response = &pb.Response{ErrorCode: string(failure.Code), ErrorMessage: failure.Message}
	}
	encoded, err := proto.Marshal(response)
	if err != nil {
		encoded, _ = proto.Marshal(&pb.Response{ErrorCode: string(api.CodeInternal), ErrorMessage: "the response is not valid UTF-8"})
	}
	return encoded
}

// exchangeMessages returns the error of send unchanged, and that of the other end as an api.Error.
func exchangeMessages(request *pb.Request, send func([]byte) ([]byte, error)) (*pb.Response, error) {
	message, err := proto.Marshal(request)
	if err == nil {
		message, err = send(message)
	}
	response := new(pb.Response)
	if err == nil {
		err = proto.Unmarshal(message, response)
	}
	if err == nil && response.ErrorCode != "" {
		err = api.Errorf(api.Code(response.ErrorCode), "%s", response.ErrorMessage)
	}
	return response, err
}

// callMember passes request to answerPeer on member, which may be this node.
func (s *Store) callMember(member api.Member, request *pb.Request) (*pb.Response, error) {
	if member.Name == s.config.Node {
		return s.answerPeer(request)
	}
	return exchangeMessages(request, func(message []byte) ([]byte, error) {
		response, err := s.peers.CallRelays([]api.Member{member}, message, func(string) bool { return request.Operation == pb.Operation_OPERATION_FETCH })
		if err != nil {
			s.silentAt.Store(member.Name, time.Now())
			return nil, api.Errorf(api.CodeUnavailable, "%v", err)
		}
		s.silentAt.Delete(member.Name)
		return response, nil
	})
}

func (s *Store) isSuspect(member api.Member) bool {
	silentAt, found := s.silentAt.Load(member.Name)
	return found && time.Since(silentAt.(time.Time)) < suspicionTime
}

func (s *Store) answerPeer(request *pb.Request) (response *pb.Response, err error) {
	instance, response := api.Instance{Partition: request.Partition, RunID: request.RunId}, new(pb.Response)
	if err := validateChunks(instance, request.Hashes); err != nil {
		return response, err
	}
	switch operation := request.Operation; {
	case operation == pb.Operation_OPERATION_LOAD && len(request.Hashes) == 1:
		if response.Data, err = s.disk.loadChunk(instance, request.Hashes[0]); err == nil {
			s.usage.recordUse(instance)
		}
	case operation == pb.Operation_OPERATION_STORE:
		s.usage.recordUse(instance)
		err = s.disk.storeChunk(instance, request.Data)
	case operation == pb.Operation_OPERATION_FETCH && len(request.Hashes) > 0:
		response.Data, err = s.fetchOverLink(instance, request.Hashes)
	case operation == pb.Operation_OPERATION_LIST_MISSING:
		for _, hash := range request.Hashes {
			if !s.disk.hasFile(instance, hash) {
				response.Hashes = append(response.Hashes, hash)
			}
		}
	case operation == pb.Operation_OPERATION_MARK_FETCHED:
		err = s.disk.markFetched(instance)
	case operation == pb.Operation_OPERATION_EVICT && !s.isLocal(instance):
		err = s.disk.deleteInstance(instance)
	default:
		err = errors.New("malformed request for a chunk")
	}
	return response, err
}
