package machine

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// After a role change, the node's Raft log and checkpoint still begin in the earlier role.
// The content of roleFile replaces every manifest that precedes it, and every entry that it covers.

// selectManifest returns the state that stands for manifest in this Machine's role. For a later role it returns ErrRoleChanged.
func (m *Machine) selectManifest(manifest Manifest) (_ Manifest, isReplaced bool, _ error) {
	entered := m.readEnteredRole()
	switch {
	case manifest.state.role.epoch < m.minRoleEpoch:
		return Manifest{}, false, errRoleUnknown
	case manifest.state.role.epoch > entered.epoch:
		if err := m.repairRoleFile(manifest); err != nil {
			return Manifest{}, false, err
		}
		m.nextRole = &manifest
		return Manifest{}, false, m.leaveRole()
	case manifest.state.role.precedes(entered):
		return *m.entered, true, nil
	}
	return manifest, false, nil
}

// RoleEpoch counts the role changes that precede the logs of m. Each of them has started another merge log.
func (m *Machine) RoleEpoch() uint64 { return m.readEnteredRole().epoch }

func (m *Machine) readEnteredRole() roleState {
	if m.entered == nil {
		return roleState{}
	}
	return m.entered.state.role
}

// CompleteRoleChange must precede Apply with the same entries. It fetches what the node lacks of the log that has become its own.
func (m *Machine) CompleteRoleChange(ctx context.Context, entries []core.Entry) error {
	if m.uninstalled == nil || len(entries) == 0 || entries[len(entries)-1].Index < m.uninstalled.state.role.appliedIndex {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.cancelRoleFetch.Store(&cancel)
	if m.hasAcceptedRole.Load() {
		cancel()
	}
	if err := m.installManifest(ctx, m.uninstalled.Encode()); err != nil {
		return m.abandonIfAccepted(entries, err)
	}
	return nil
}

// skipCoveredEntries returns the entries whose effect the state lacks.
func (m *Machine) skipCoveredEntries(entries []core.Entry) ([]core.Entry, error) {
	covered := m.View().state.role.appliedIndex
	if m.uninstalled != nil {
		covered = m.uninstalled.state.role.appliedIndex
	}
	for covered > 0 && len(entries) > 0 && entries[0].Index <= covered {
		failProposals(entries[:1])
		entries = entries[1:]
	}
	if m.uninstalled != nil && len(entries) > 0 {
		return nil, fmt.Errorf("%w: the own log is incomplete after a role change", ErrMirrorBehind)
	}
	return entries, nil
}

// startHistory completes the state after a role change, whose own log must reach OwnMark. It adds the first events of
// the new history, and merges the mirrors after them as a restore without the merged order does. Every node derives the same.
func (m *Machine) startHistory(manifest Manifest) (state, error) {
	next := manifest.state
	start := next.role.start
	if start.id == "" {
		return next, nil
	}
	events, err := m.buildFirstEvents(manifest)
	if err == nil {
		err = m.appendMissing(m.own, events)
	}
	if err != nil {
		return state{}, err
	}
	last := &events[len(events)-1]
	next.ownEnd, next.commitTime, next.role.start = last.Position, last.Time, historyStart{}
	var runs []mergelog.Run
	for index, mirrored := range next.histories {
		if count := mirrored.Watermark.Position - mirrored.Base.Position; count > 0 {
			runs = append(runs, mergelog.Run{Source: firstMirrorIndex + mergelog.Source(index), Count: uint64(count)})
		}
	}
	if len(runs) == 0 {
		return next, nil
	}
	var record api.Event
	record, next.mergeTip = next.mergeTip.Extend(uint64(next.ownEnd), runs)
	return next, m.appendMissing(m.merge, []api.Event{record})
}

func (m *Machine) buildFirstEvents(manifest Manifest) ([]api.Event, error) {
	start, parent := manifest.state.role.start, manifest.OwnMark
	if parent.Position == 0 {
		return []api.Event{newIncarnationEvent(m.realm, Incarnation{ID: start.id}, 0, manifest.CommitTime(), backupExtent{})}, nil
	}
	fence, err := planIncarnation(m.own, m.realm, parent, start.id)
	if err != nil {
		return nil, err
	}
	lineage, err := loadLineage(m.own, m.realm, parent.Position)
	if err != nil {
		return nil, err
	}
	isLossless := start.losslessEnd == parent.Position
	events := []api.Event{newIncarnationEvent(m.realm, fence.Incarnation, api.Version(len(lineage)), fence.Time, backupExtent{IsLossless: isLossless})}
	if !isLossless {
		return events, nil
	}
	// No version has changed its event, so versions without a history stay valid if they were.
	own := source{name: m.realm, realm: m.realm, log: m.own}
	wasAccepted, err := own.hasVersion(formatAcceptanceStream(m.realm, lineage.HistoryID()), 0, parent.Position)
	if id := fence.HistoryID(); wasAccepted || len(lineage) == 1 {
		events = append(events, api.Event{
			NewEvent: newAcceptanceEvent(id), Stream: formatAcceptanceStream(m.realm, id), Position: parent.Position + 2, Time: fence.Time, EndsAppend: true,
		})
	}
	return events, err
}

// DescribeLatestHistory returns the start of the own log's latest history.
func (v *View) DescribeLatestHistory() (api.Promotion, error) {
	lineage, err := v.Lineage(v.machine.realm)
	if len(lineage) == 0 {
		return api.Promotion{}, cmp.Or(err, newUnknownRealmError(v.machine.realm))
	}
	latest := lineage[len(lineage)-1]
	described := api.Promotion{Realm: v.machine.realm, ID: latest.ID, ParentPosition: latest.Parent.Position}
	// The first event has the commit time of its parent.
	described.ParentTime, err = v.ReadCommitTime(v.machine.realm, latest.Parent.Position+1)
	extent, extentErr := readBackupExtent(v.machine.own, v.machine.realm, latest.Parent.Position+1)
	described.IsLossless = extent.IsLossless
	return described, cmp.Or(err, extentErr)
}

// ReadCommitTime returns the time of the committed event of realm at position.
func (v *View) ReadCommitTime(realm string, position api.Position) (_ time.Time, err error) {
	defer v.startRead().finishRead(&err)
	found, err := v.openSource(realm)
	if err == nil && position > found.readable {
		err = found.newBehindError()
	}
	if err != nil {
		return time.Time{}, err
	}
	stored, err := readEvent(found.log, position)
	return stored.Time, err
}

// ListAncestors returns api.Status.Ancestors. It reads the own log once per snapshot, and only after a role change.
func (v *View) ListAncestors() (api.Ancestors, error) {
	if !v.HasChangedRole() {
		return nil, nil
	}
	cache, err := v.loadReadCache()
	if err != nil {
		return nil, err
	}
	if cached := cache.ancestors.Load(); cached != nil {
		return *cached, nil
	}
	lineage, err := v.Lineage(v.machine.realm)
	var ancestors api.Ancestors
	for index, isWhole := len(lineage)-1, true; err == nil && index > 0 && lineage[index].IsPromotion(); index-- {
		var extent backupExtent
		extent, err = readBackupExtent(v.machine.own, v.machine.realm, lineage[index].Parent.Position+1)
		isWhole = isWhole && extent.IsLossless
		ancestors = append(ancestors, api.Ancestor{History: lineage[index-1].HistoryID(), IsWhole: isWhole, IsFirst: index == 1})
	}
	if err != nil {
		return nil, err
	}
	cache.ancestors.Store(&ancestors)
	return ancestors, nil
}

// canBePromoted reports whether realm is the own one, and a promotion that this node has not applied may have given it a later history.
func (v *View) canBePromoted(realm string) bool {
	return realm == v.machine.realm && realm == v.machine.config.StandbyFor
}

func (m *Machine) isStandby() bool {
	return m.config.StandbyFor != "" && m.config.StandbyFor != m.realm
}

// shiftStandbyCursors gives the merged order of a standby an offset that is derived from its realm ID. It serves
// the addresses of a former or future primary, whose order is another one, so each refuses the cursors of the other.
func (v *View) shiftStandbyCursors(merged cursorRanges) (cursorRanges, error) {
	if !v.machine.isStandby() || v.state.ownEnd == 0 {
		return merged, nil
	}
	lineage, err := loadLineage(v.machine.own, v.machine.realm, 1)
	return merged.shiftFrom(1, deriveOffset(history.ExtractHash(lineage.HistoryID()))), err
}
