package chunkstore

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	pb "github.com/kolvana/realmlog/internal/chunkstore/chunkstorepb"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	maintenanceInterval = 30 * time.Second
	repairInterval      = 10 * time.Minute
	// replacedRetention is how long a replaced output stays after its last read, for the readers that are still copying it.
	replacedRetention = time.Minute
	// cacheRetention is that time for a current output of another realm that no job declares.
	cacheRetention = 24 * time.Hour
	logReadTimeout = 30 * time.Second
	hashesPerCall  = 4096
	// maxUsageEntries bounds the table, whose keys readers choose.
	maxUsageEntries = 1 << 16
)

// usageTable has the time of each instance's last read on this node.
type usageTable struct {
	mutex  sync.Mutex
	usedAt map[api.Instance]time.Time
}

func (u *usageTable) recordUse(instance api.Instance) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.usedAt == nil {
		u.usedAt = map[api.Instance]time.Time{}
	}
	if _, isKnown := u.usedAt[instance]; isKnown || len(u.usedAt) < maxUsageEntries {
		u.usedAt[instance] = time.Now()
	}
}

// takeUses returns the reads since its last call.
func (u *usageTable) takeUses() (usedAt map[api.Instance]time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	usedAt, u.usedAt = u.usedAt, nil
	return usedAt
}

// instanceTimes is what the maintenance remembers about an instance on the disk.
type instanceTimes struct {
	// usedAt is the last read or the last round with a reason to keep it. currentAt is the last round in which it was not replaced.
	usedAt, currentAt, repairedAt time.Time
	// repairedMembers has the names of the members at repairedAt. A change of them moves chunks, so it makes the next repair due.
	repairedMembers string
	scrub           scrubProgress
}

func (s *Store) runMaintenance(ctx context.Context) {
	s.disk.removeLeftovers()
	var times map[api.Instance]instanceTimes
	for notify.Sleep(ctx, maintenanceInterval) == nil {
		times = s.maintainInstances(ctx, times, time.Now())
	}
}

// maintainInstances deletes or repairs each instance on the disk. The parameter previous is its last result.
func (s *Store) maintainInstances(ctx context.Context, previous map[api.Instance]instanceTimes, now time.Time) map[api.Instance]instanceTimes {
	next, uses := map[api.Instance]instanceTimes{}, s.usage.takeUses()
	members, scrubBytes := s.formatMemberNames(), maxScrubBytes
	for _, instance := range s.disk.listInstances() {
		times, isKnown := previous[instance]
		if _, isUsed := uses[instance]; isUsed || !isKnown {
			times.usedAt = now
		}
		isCurrent, isNeeded, err := s.classifyInstance(ctx, instance)
		if err != nil {
			slog.Debug("keeping an output whose state is unknown", "partition", instance.Partition, "error", err)
			isCurrent, isNeeded = true, true
		}
		if isNeeded {
			times.usedAt = now
		}
		if isCurrent {
			times.currentAt = now
		}
		if now.Sub(times.usedAt) >= cacheRetention || min(now.Sub(times.usedAt), now.Sub(times.currentAt)) >= replacedRetention && !isCurrent {
			if err := s.disk.deleteInstance(instance); err != nil {
				slog.Warn("could not delete a replaced output", "partition", instance.Partition, "error", err)
			}
			continue
		}
		if err == nil && isNeeded {
			scrubBytes -= s.scrubInstance(ctx, instance, &times.scrub, now, scrubBytes)
		}
		if err == nil && isNeeded && (now.Sub(times.repairedAt) >= repairInterval || times.repairedMembers != members) {
			s.checkFetchedMark(ctx, instance)
			// An incomplete repair, as while a new member starts, is repeated in the next round.
			if s.repairInstance(ctx, instance) {
				times.repairedAt, times.repairedMembers = now, members
			}
		}
		next[instance] = times
	}
	return next
}

// classifyInstance reports whether instance is a live run or the last success of its partition, and whether it must stay although nobody reads it.
func (s *Store) classifyInstance(ctx context.Context, instance api.Instance) (isCurrent, isNeeded bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, logReadTimeout)
	defer cancel()
	reader := s.newReader(ctx)
	last, err := readLastSuccess(reader, instance.Partition)
	if err == nil && last.RunID != instance.RunID && s.isLocal(instance) {
		// One append seals the run and records its success, so the partition is read again after the seal.
		var run api.StreamPage
		run, err = reader.ReadPage(api.ReadStreamRequest{Stream: model.KindRun.Stream(s.config.Realm, instance.RunID), From: new(api.StreamEnd), Backward: true, Limit: 1})
		if err = model.IgnoreDeleted(err); err != nil || len(run.Events) > 0 && !run.Sealed {
			return true, true, err
		}
		last, err = readLastSuccess(reader, instance.Partition)
	}
	isCurrent = last.RunID == instance.RunID
	if err != nil || s.isLocal(instance) {
		return isCurrent, isCurrent, err
	}
	jobs, err := s.config.ReadActiveJobs(ctx)
	isDeclared := s.isDeclared(jobs, instance.Partition)
	// The last complete output stays until its successor is complete, which may share most of its chunks, unless it takes the successor's space.
	isShared := s.disk.hasFile(instance, fetchedFileName) && last.Output.IsChunked() && !s.disk.hasFile(last.Instance, fetchedFileName) && s.config.CountSpareBytes() > minSpareBytes+api.MaxChunkBytes
	return isCurrent, isDeclared && (isCurrent || isShared), err
}

func readLastSuccess(reader model.Reader, name string) (model.Input, error) {
	record, _, err := model.ReadLatest[model.PartitionRecord](reader, model.PartitionStream(name), model.TypePartitionBuilt)
	return model.Input{Instance: api.Instance{Partition: name, RunID: record.RunID}, Output: record.Output}, err
}

func (s *Store) formatMemberNames() string {
	var names []string
	for _, member := range s.config.ListMembers() {
		names = append(names, member.Name)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

// checkFetchedMark makes the leader fetch another realm's instance again if this realm has lost one of its chunks.
func (s *Store) checkFetchedMark(ctx context.Context, instance api.Instance) {
	if s.isLocal(instance) || !s.disk.hasFile(instance, fetchedFileName) || !s.config.IsLeader() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, logReadTimeout)
	defer cancel()
	record, err := s.newReader(ctx).FindBuiltRecord(instance)
	if err != nil || !record.Output.IsChunked() || api.CodeOf(s.VerifyOutput(ctx, model.Input{Instance: instance, Output: record.Output})) != api.CodeNotFound {
		return
	}
	slog.Warn("a fetched output has lost a chunk, and is fetched again", "partition", instance.Partition, "run", instance.RunID)
	_ = os.Remove(s.disk.resolveInstance(instance, fetchedFileName)) // The next repair tries again.
}

// repairInstance sends this node's chunks of instance to the nodes that should have them and do not.
// It reports whether each of those nodes has answered.
func (s *Store) repairInstance(ctx context.Context, instance api.Instance) (isComplete bool) {
	isComplete = true
	for hashes := range slices.Chunk(s.disk.listChunks(instance), hashesPerCall) {
		expected := map[api.Member][]string{}
		for _, hash := range hashes {
			candidates, copyCount := s.listCandidates(hash)
			for _, member := range candidates[:min(copyCount, len(candidates))] {
				expected[member] = append(expected[member], hash)
			}
		}
		for member, hashes := range expected {
			missing, err := s.callMember(member, newRequest(pb.Operation_OPERATION_LIST_MISSING, instance, hashes...))
			for _, hash := range missing.GetHashes() {
				if err != nil || ctx.Err() != nil || !slices.Contains(hashes, hash) {
					break
				}
				request := newRequest(pb.Operation_OPERATION_STORE, instance)
				if data, loadErr := s.disk.loadChunk(instance, hash); loadErr == nil {
					request.Data = data
					_, err = s.callMember(member, request)
				}
			}
			isComplete = isComplete && api.CodeOf(err) != api.CodeUnavailable
		}
	}
	return isComplete
}
