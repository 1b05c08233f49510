package machine

import (
	"context"
	"errors"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// Release is a command that lets all nodes delete one archived segment.
type Release struct {
	Command []byte
	// LocalBytes estimates the space that it frees on this node.
	LocalBytes int64
}

// ReleaseRequest selects the segments that may be released.
type ReleaseRequest struct {
	// NeedsSpace selects those of the logs of which this node stores an archived part.
	NeedsSpace bool
	// ExpiredAge selects those that were uploaded before this ArchiveAge.
	ExpiredAge time.Duration
	// Failures has the errors of the logs to leave out. PlanRelease adds to it.
	Failures map[string]error
}

// PlanRelease returns the release of the oldest selected segment, once it has read and verified that in the archive.
// It requires Config.Archive.
func (v *View) PlanRelease(ctx context.Context, request ReleaseRequest) (_ Release, found bool) {
	for ctx.Err() == nil {
		log, segment := v.findOldestSegment(request)
		if log.PeerName == "" {
			break
		}
		catalog := v.ArchivedLog(log.PeerName).Catalog
		err := v.CheckArchive(ctx)
		if err == nil {
			segment, err = v.machine.config.Archive.VerifyPosition(ctx, catalog, segment.End.Position, log.Events, log.Indexed != nil)
		}
		if err != nil {
			request.Failures[log.PeerName] = err
			continue
		}
		release := Release{Command: EncodeRelease(log.PeerName, segment.End)}
		if log.Events.IsLocal(segment.Range()) {
			release.LocalBytes = segment.Bytes
		}
		return release, true
	}
	return Release{}, false
}

func (v *View) findOldestSegment(request ReleaseRequest) (oldestLog Log, oldest archive.Entry) {
	logs, _ := v.OpenLogs() // The repair loop reports a log that cannot be opened.
	for _, log := range logs {
		releasable := v.state.findReleasable(log)
		if releasable.First > releasable.Last || request.Failures[log.PeerName] != nil {
			continue
		}
		catalog, first := v.ArchivedLog(log.PeerName).Catalog, releasable.First
		segment, err := v.machine.config.Archive.FindSegment(catalog, first)
		if err != nil {
			request.Failures[log.PeerName] = err
			continue
		}
		extentEnd, isAbsent := log.Events.FindExtentEnd(first)
		storesPart := first <= log.Events.End() && (!isAbsent || extentEnd < catalog.End.Position)
		if (request.NeedsSpace && storesPart || segment.Age < request.ExpiredAge) && (oldestLog.PeerName == "" || segment.Age < oldest.Age) {
			oldestLog, oldest = log, segment
		}
	}
	return oldestLog, oldest
}

// DropReleased deletes this node's files of the released prefixes of mirrors.
func (m *Machine) DropReleased() error {
	logs, err := m.View().OpenLogs()
	for _, log := range logs {
		if log.History == nil {
			continue
		}
		_, check, _ := m.CheckHistory(log.History)
		err = errors.Join(err, dropPrefix(log.Indexed, check, log.History.Placement.Released().Position))
	}
	return err
}

// dropPrefix deletes the files of a mirror up to position last. A copy that is not verified that far
// is first truncated by its writer, which then skips the rest of the prefix. What precedes a skip is verified.
func dropPrefix(log *indexedlog.Log, check MirrorCheck, last api.Position) error {
	prefix := eventlog.Range{First: 1}
	for _, absent := range log.ListAbsent() {
		if absent.First <= last {
			prefix.Last = min(absent.Last, last)
		}
	}
	if check.Readable > last {
		prefix.Last = last
	}
	if !log.CanDrop(prefix) {
		return nil
	}
	return log.Drop(prefix)
}
