package machine

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// editHistory returns the batch's copy of the current history of origin and its
// source in the merged order. It returns nil if generation is not current, or
// if origin cannot be mirrored. The first command about an origin adds it.
func (b *batch) editHistory(origin string, generation uint64) (*History, mergelog.Source) {
	index := b.state.findHistory(origin)
	if index < 0 {
		if generation != 0 || origin == b.realm || api.ValidateRealm(origin) != nil || b.state.checkHistoryLimit(b.realm) != nil {
			return nil, 0
		}
	} else if history := b.state.histories[index]; history.IsArchive() || history.Generation != generation {
		return nil, 0
	}
	if index < 0 {
		b.editHistoryList()
		index = len(b.state.histories)
		b.state.histories = append(b.state.histories, &History{Origin: Origin{Realm: origin}, Name: origin})
	}
	return b.editHistoryAt(index), firstMirrorIndex + mergelog.Source(index)
}

func (b *batch) applyWatermarks(watermarks []Watermark) {
	var runs []mergelog.Run
	for _, watermark := range watermarks {
		history, source := b.editHistory(watermark.Origin, watermark.Generation)
		if history == nil || history.Watermark != watermark.Previous || history.Placement.Epoch != watermark.Epoch {
			continue
		}
		if history.Placement.Next != nil {
			history.Placement = history.Placement.OpenNext()
		}
		if history.Fork != "" || watermark.Mark.Position <= watermark.Previous.Position {
			continue
		}
		// Base can move only while none of the history's events is merged.
		if history.Base == history.Watermark && watermark.shared.Position > history.Base.Position {
			history.Base = watermark.shared
		}
		if count := watermark.Mark.Position - max(history.Watermark.Position, history.Base.Position); count > 0 {
			runs = append(runs, mergelog.Run{Source: source, Count: uint64(count)})
		}
		history.unwatchedCount = history.extendUnwatchedCount(&watermark)
		history.advance(watermark.Mark)
	}
	if len(runs) > 0 {
		record, tip := b.state.mergeTip.Extend(uint64(b.state.ownEnd), runs)
		b.mergeRecords, b.state.mergeTip = append(b.mergeRecords, record), tip
	}
}

func (b *batch) applyFork(origin string, generation uint64, description string, remote Lineage) {
	history, _ := b.editHistory(origin, generation)
	if history == nil || history.IsFenced(remote) {
		return
	}
	// A resolution continues with the source that conflicted last.
	replacesFork := b.state.format >= format.V2 && history.CanResume() && len(remote) > 0
	if history.Fork == "" || replacesFork {
		history.Fork, history.ForkLineage = cmp.Or(description, "the source has a conflicting history"), remote
	}
}

// applyFence also clears a fork: restoring the origin from this mirror chooses the mirror's history.
func (b *batch) applyFence(origin string, generation uint64, fence Fence) error {
	history, _ := b.editHistory(origin, generation)
	if history == nil || history.Watermark != fence.Parent {
		return newMirrorChangedError(origin)
	}
	fences := history.Fences
	if history.HasPendingFence() {
		// No restore can have used a fence that the watermark has not passed.
		fences = fences[:len(fences)-1]
	}
	history.Fences = append(slices.Clip(fences), fence)
	history.Fork, history.ForkLineage = "", nil
	history.Generation++
	return nil
}

// applyResolveFork renames the forked history to archive and starts a new
// history of origin that shares the prefix up to base.
func (b *batch) applyResolveFork(origin string, generation uint64, archive string, base event.Mark) error {
	if err := b.state.checkArchiveName(b.realm, archive); err != nil {
		return err
	}
	history, _ := b.editHistory(origin, generation)
	if history == nil || history.Fork == "" || base.Position > history.Watermark.Position {
		return newMirrorChangedError(origin)
	}
	if base.Position <= history.Deleted.Floor.Position {
		// No node can copy a deleted prefix.
		base = event.Mark{}
	}
	sharedFences := slices.DeleteFunc(slices.Clone(history.Fences), func(fence Fence) bool { return fence.Parent.Position >= base.Position })
	history.Name, history.Placement.Next = archive, nil
	b.state.historyIndexes = nil
	var deleted checkpoint.Root
	if base.Position > history.Deleted.Floor.Position {
		deleted = history.Deleted
	}
	b.state.histories = append(b.state.histories, &History{
		Origin: Origin{Realm: origin, Number: history.Number + 1, Watermark: base, Generation: generation + 1, Fences: sharedFences, Promotion: history.Promotion, Deleted: deleted},
		Name:   origin, Base: base,
	})
	return nil
}

func (s *state) checkArchiveName(realm, archive string) error {
	if archive == realm || s.findHistory(archive) >= 0 {
		return api.Errorf(api.CodeFailedPrecondition, "archive name %q is already the name of a realm or an archive", archive)
	}
	if err := s.checkHistoryLimit(realm); err != nil {
		return err
	}
	return api.ValidateRealm(archive)
}

func newMirrorChangedError(origin string) error {
	return api.Errorf(api.CodeFailedPrecondition, "the mirror of realm %q changed while the request was in progress; check `realmlog status` and repeat the request", origin)
}

func (b *batch) applyDiskState(node string, isFull bool) {
	b.state.fullNodes = setMembership(b.state.fullNodes, node, isFull)
}

// setMembership returns a copy of names that has name only if isMember is true.
func setMembership(names []string, name string, isMember bool) []string {
	names = slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == name })
	if isMember {
		names = append(names, name)
	}
	return names
}
