package chunkstore

import (
	"cmp"
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/internal/chunkstore/chunkstorepb"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// selectSource returns the realm from which the chunks of instance are fetched: a relay if its owner has no link, and otherwise that.
func (s *Store) selectSource(instance api.Instance) string {
	owner := partition.Realm(instance.Partition)
	if _, isLinked := s.config.Links.FindLinkNode(owner); !isLinked {
		if relay, found := s.config.Links.FindRelay(owner); found {
			return relay
		}
	}
	return owner
}

// findLinkMember returns the node that carries the link to the result of selectSource.
func (s *Store) findLinkMember(instance api.Instance) (api.Member, bool) {
	if node, found := s.config.Links.FindLinkNode(s.selectSource(instance)); found {
		for _, member := range s.config.ListMembers() {
			if member.Name == node {
				return member, true
			}
		}
	}
	return api.Member{}, false
}

// fetchFromOwner returns a chunk of another realm once this realm has stored it.
func (s *Store) fetchFromOwner(ctx context.Context, instance api.Instance, path []string) ([]byte, error) {
	return runLimited(ctx, s.fetches, func() ([]byte, error) {
		member, found := s.findLinkMember(instance)
		if !found {
			return nil, s.describeMissingLink(instance)
		}
		response, err := s.callMember(member, newRequest(pb.Operation_OPERATION_FETCH, instance, path...))
		return response.GetData(), err
	})
}

func (s *Store) describeMissingLink(instance api.Instance) error {
	return api.Errorf(api.CodeOwnerUnreachable, "realm %q lacks a part of the output of %s, and has no link to realm %q now", s.config.Realm, instance.Partition, partition.Realm(instance.Partition))
}

// loadForLink returns the last chunk of path for another realm. A relay fetches it only over a link to the owner, so no request can loop.
func (s *Store) loadForLink(ctx context.Context, instance api.Instance, path []string) ([]byte, error) {
	data, err := s.loadFromRealm(ctx, instance, path[len(path)-1])
	if err == nil || s.isLocal(instance) {
		return data, err
	}
	owner := partition.Realm(instance.Partition)
	if _, isLinked := s.config.Links.FindLinkNode(owner); isLinked {
		return s.fetchFromOwner(ctx, instance, path)
	} else if s.config.Links.IsRelayed(owner) {
		return nil, api.Errorf(api.CodeFailedPrecondition, "the output of %s is stored as chunks, which cross only a relay with a direct link to realm %q", instance.Partition, owner)
	}
	return nil, s.describeMissingLink(instance)
}

// fetchOverLink runs on the node that carries the link. It outlasts its caller, so that no received chunk is discarded.
func (s *Store) fetchOverLink(instance api.Instance, path []string) ([]byte, error) {
	source, hash := s.selectSource(instance), path[len(path)-1]
	data, err, _ := s.fetchGroup.Do(s.disk.resolveInstance(instance, hash), func() (any, error) {
		request, prefix := newRequest(pb.Operation_OPERATION_UNSPECIFIED, instance, path...), s.partialChunks.takePrefix(source, hash)
		request.Offset = uint32(len(prefix))
		response, err := exchangeMessages(request, func(message []byte) ([]byte, error) {
			response, err := s.config.Links.FetchChunk(s.lifetime, source, message)
			if err != nil {
				s.partialChunks.storePrefix(source, hash, extendPrefix(prefix, response))
				return nil, api.AsError(err, api.CodeOwnerUnreachable)
			}
			return response, nil
		})
		if len(response.Remainder) > 0 {
			response.Data = append(prefix, response.Remainder...)
		}
		if err == nil && (len(response.Data) > api.MaxChunkBytes || chunktree.Hash(response.Data) != hash) {
			err = api.Errorf(api.CodeInternal, "realm %q has sent chunk %s with another SHA-256 or above %d bytes", source, hash, api.MaxChunkBytes)
		}
		if err == nil {
			_, err = s.storeCopies(s.lifetime, instance, response.Data)
		}
		return response.Data, err
	})
	return data.([]byte), err
}

// ServeLink answers the realm remote. It returns a chunk only through a path from the root of an instance whose record remote may read.
func (s *Store) ServeLink(ctx context.Context, remote string, message []byte) []byte {
	return answerMessage(message, func(request *pb.Request) (*pb.Response, error) {
		instance := api.Instance{Partition: request.Partition, RunID: request.RunId}
		if err := validatePath(instance, request.Hashes); err != nil {
			return nil, err
		}
		root, err := s.findExportedRoot(ctx, remote, instance)
		if err != nil {
			return nil, err
		}
		var data []byte
		for index, hash := range request.Hashes {
			if index == 0 && hash != root || index > 0 && !slices.Contains(chunktree.ListChildren(data), hash) {
				return nil, api.Errorf(api.CodePermissionDenied, "chunk %s is not a part of that output of %s", hash, instance.Partition)
			}
			if data, err = s.loadForLink(ctx, instance, request.Hashes[:index+1]); err != nil {
				return nil, s.explainReplacement(ctx, instance, err)
			}
		}
		if offset := int(request.Offset); 0 < offset && offset < len(data) {
			return &pb.Response{Remainder: data[offset:]}, nil
		}
		return &pb.Response{Data: data}, nil
	})
}

// explainReplacement returns failure, unless a later success has caused it. The other realm then waits for that record, and starts no run that would fail.
func (s *Store) explainReplacement(ctx context.Context, instance api.Instance, failure error) error {
	if api.CodeOf(failure) != api.CodeNotFound {
		return failure
	}
	last, err := readLastSuccess(s.newReader(ctx), instance.Partition)
	if err == nil && last.RunID != instance.RunID {
		err = api.Errorf(api.CodeOwnerUnreachable, "realm %q has replaced that output of %s, and the new record has not arrived yet", s.config.Realm, instance.Partition)
	}
	return cmp.Or(err, failure)
}

// findExportedRoot returns "" for an instance without chunks.
func (s *Store) findExportedRoot(ctx context.Context, remote string, instance api.Instance) (string, error) {
	isExported, err := s.config.Links.MayReadPartition(remote, instance.Partition)
	if err != nil {
		return "", err
	}
	if !isExported {
		return "", api.Errorf(api.CodePermissionDenied, "realm %q does not export %s to realm %q", s.config.Realm, instance.Partition, remote)
	}
	record, err := s.newReader(ctx).FindBuiltRecord(instance)
	tree, _ := record.Output.FindChunkTree()
	return tree.Root, err
}
