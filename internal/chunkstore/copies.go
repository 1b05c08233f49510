package chunkstore

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/internal/chunkstore/chunkstorepb"
	"github.com/kolvana/realmlog/internal/chunktree"
)

const maxCopies = 3

// countCopies returns on how many of memberCount nodes a chunk is stored. That many are up whenever a majority is.
func countCopies(memberCount int) int { return min(memberCount/2+1, maxCopies) }

// rankMembers returns members in the order of rendezvous hashing. The first countCopies of them should have the chunk.
func rankMembers(members []api.Member, hash string) []api.Member {
	scores := make(map[string]string, len(members))
	for _, member := range members {
		scores[member.Name] = chunktree.Hash([]byte(hash + member.Name))
	}
	return slices.SortedFunc(slices.Values(members), func(a, b api.Member) int { return cmp.Compare(scores[a.Name], scores[b.Name]) })
}

// listCandidates is rankMembers with the suspects last. It also returns the result of countCopies.
func (s *Store) listCandidates(hash string) (candidates []api.Member, copyCount int) {
	var suspects []api.Member
	members, voterCount := s.config.ListMembers(), 0
	for _, member := range rankMembers(members, hash) {
		if !member.Storage {
			voterCount++
		}
		if s.isSuspect(member) {
			suspects = append(suspects, member)
		} else {
			candidates = append(candidates, member)
		}
	}
	return append(candidates, suspects...), countCopies(voterCount)
}

// storeCopies succeeds only once countCopies nodes have synced data.
func (s *Store) storeCopies(ctx context.Context, instance api.Instance, data []byte) (int, error) {
	return runLimited(ctx, s.transfers, func() (storedCount int, _ error) {
		request := newRequest(pb.Operation_OPERATION_STORE, instance)
		request.Data = data
		candidates, copyCount := s.listCandidates(chunktree.Hash(data))
		memberCount, fullCount := len(candidates), 0
		var failure error
		for storedCount < copyCount && len(candidates) > 0 {
			results := make([]error, min(copyCount-storedCount, len(candidates)))
			var calls sync.WaitGroup
			for index := range results {
				calls.Go(func() { _, results[index] = s.callMember(candidates[index], request) })
			}
			calls.Wait()
			candidates = candidates[len(results):]
			for _, err := range results {
				if failure = cmp.Or(err, failure); err == nil {
					storedCount++
				} else if api.CodeOf(err) == api.CodeDiskFull {
					fullCount++
				}
			}
		}
		switch {
		case storedCount >= copyCount:
			return storedCount, nil
		case fullCount > 0 && memberCount-fullCount < copyCount:
			return 0, api.Errorf(api.CodeDiskFull, "a chunk of an output needs %d nodes, but %d of the %d nodes of realm %q have less than %d bytes above their disk reserve", copyCount, fullCount, memberCount, s.config.Realm, minSpareBytes)
		}
		return 0, api.Errorf(api.CodeUnavailable, "a chunk of an output needs %d nodes, but only %d have stored it: %v", copyCount, storedCount, failure)
	})
}

// loadFromRealm returns the chunk from any node, or else the result of describeAbsence.
func (s *Store) loadFromRealm(ctx context.Context, instance api.Instance, hash string) ([]byte, error) {
	return runLimited(ctx, s.transfers, func() ([]byte, error) {
		request := newRequest(pb.Operation_OPERATION_LOAD, instance, hash)
		response, localErr := s.answerPeer(request)
		if localErr == nil {
			return response.Data, nil
		}
		candidates, copyCount := s.listCandidates(hash)
		var failures []error
		for _, member := range candidates {
			err := localErr
			// The owner of another realm's chunk has it too, so a fetch does not wait for each suspect.
			if _, isLinked := s.findLinkMember(instance); isLinked && s.isSuspect(member) {
				err = api.Errorf(api.CodeUnavailable, "node %q has not answered recently", member.Name)
			} else if member.Name != s.config.Node {
				response, err = s.callMember(member, request)
			}
			if err == nil && chunktree.Hash(response.Data) == hash {
				return response.Data, nil
			} else if api.CodeOf(err) != api.CodeNotFound {
				failures = append(failures, err)
			}
		}
		return nil, s.describeAbsence(instance, hash, failures, len(candidates), copyCount)
	})
}

// describeAbsence returns api.CodeNotFound only if the nodes that have answered with failures cannot have all copies of the chunk.
func (s *Store) describeAbsence(instance api.Instance, hash string, failures []error, memberCount, copyCount int) error {
	if len(failures) >= copyCount || memberCount == 0 {
		return api.Errorf(api.CodeUnavailable, "no reachable node of realm %q has chunk %s of the output of %s: %v", s.config.Realm, hash, instance.Partition, failures)
	}
	return api.Errorf(api.CodeNotFound, "the output that run %.100s wrote for %s is lost or replaced: realm %q lacks its chunk %s; if it is current, taint it to build it again", instance.RunID, instance.Partition, s.config.Realm, hash)
}
