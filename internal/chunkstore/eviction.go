package chunkstore

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	pb "github.com/kolvana/realmlog/internal/chunkstore/chunkstorepb"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// An input such as @hq/model/{day} declares ever more outputs. While space is short, the leader deletes the earliest
// of them on every node, and fetches no earlier one ahead. A run that needs one fetches it again.

// headroomBytes is the space above minSpareBytes that the declared outputs leave to the realm's own. It also bounds one eviction.
const headroomBytes = 256 << 20

// spacePlan is the result of planSpace.
type spacePlan struct {
	// prefetched are the lacking outputs that may be fetched ahead, and evicted the held ones to delete.
	prefetched, evicted []declaredPartition
}

// planSpace treats an output as essential if it is a constant input, or if no later one is held. A standby needs every output.
func (s *Store) planSpace(declared map[string]declaredPartition, now time.Time) (plan spacePlan) {
	var held, lacked []declaredPartition
	for _, known := range declared {
		if s.LacksOutput(known.input) {
			lacked = append(lacked, known)
		} else if known.input.Output.IsChunked() {
			held = append(held, known)
		}
	}
	if s.config.IsStandby || len(held) == 0 {
		return spacePlan{prefetched: lacked}
	}
	compareRanks := func(first, second declaredPartition) int { return cmp.Compare(first.rank, second.rank) }
	slices.SortFunc(held, compareRanks)
	slices.SortFunc(lacked, compareRanks)
	freeBytes := int64(min(s.config.CountSpareBytes(), 1<<62)) - minSpareBytes - headroomBytes - s.prefetcher.countDemandedBytes(now)
	for _, known := range slices.Backward(lacked) {
		// The further headroom keeps an evicted output from fitting again at once.
		if known.isConstant || known.rank > held[len(held)-1].rank || known.input.Output.SizeBytes+2*headroomBytes <= freeBytes {
			plan.prefetched = append(plan.prefetched, known)
			freeBytes -= known.input.Output.SizeBytes
		}
	}
	excessBytes := min(-freeBytes, headroomBytes)
	for _, known := range held[:len(held)-1] {
		if _, isLinked := s.config.Links.FindLinkNode(partition.Realm(known.input.Partition)); excessBytes <= 0 || !isLinked {
			break
		}
		if !known.isConstant && !s.prefetcher.isRecentlyUsed(known.input, now) {
			plan.evicted = append(plan.evicted, known)
			excessBytes -= known.input.Output.SizeBytes
		}
	}
	return plan
}

// evictOutputs leaves an output on a node that does not answer. That node's repair finds it incomplete once it leads.
func (s *Store) evictOutputs(ctx context.Context, evicted []declaredPartition) {
	for _, known := range evicted {
		slog.Info("deleting a fetched output for lack of space", "partition", known.input.Partition, "size_bytes", known.input.Output.SizeBytes)
		for _, member := range s.config.ListMembers() {
			if ctx.Err() == nil && !s.isSuspect(member) {
				_, _ = s.callMember(member, newRequest(pb.Operation_OPERATION_EVICT, known.input.Instance))
			}
		}
	}
}

// countDemandedBytes returns the size of the outputs that runs wait for and that are not fetched ahead.
func (p *prefetcher) countDemandedBytes(now time.Time) (byteCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, state := range p.states {
		if !state.isDeclared && now.Sub(state.demandedAt) < demandTimeout {
			byteCount += state.input.Output.SizeBytes
		}
	}
	return byteCount
}

// recordUse notes that a run is about to read input.
func (p *prefetcher) recordUse(input model.Input, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usedAt == nil || len(p.usedAt) >= maxUsageEntries {
		if p.usedAt != nil {
			p.unobservedAt = now
		}
		p.usedAt = map[string]time.Time{}
	}
	p.usedAt[input.Partition] = now
}

func (p *prefetcher) isRecentlyUsed(input model.Input, now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.usedAt[input.Partition]) < cacheRetention || now.Sub(p.unobservedAt) < cacheRetention
}

// recordUnobservedUses notes that another scheduler may have read any input until now.
func (p *prefetcher) recordUnobservedUses(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unobservedAt = now
}
