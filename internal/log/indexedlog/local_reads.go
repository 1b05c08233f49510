package indexedlog

import (
	"cmp"

	"github.com/kolvana/realmlog/api"
)

// LocateRead reports whether a log that stores all events above its floor answers request without the Locator.
// If it does not, lastVersion is the head of the stream at limit, or api.NoStream if the checkpoint has omitted it.
func (l *Log) LocateRead(request api.ReadStreamRequest, limit api.Position) (isLocal bool, lastVersion api.Version) {
	deleted := l.Checkpoint()
	if deleted.Floor.Position == 0 {
		return true, api.NoStream
	}
	// After an error, the read itself reports it.
	summary, err := deleted.FindSummary(request.Stream)
	if err != nil || summary.Version == api.NoStream {
		isOmitted, _ := l.IsOmitted(deleted, request.Stream, l.End())
		return !isOmitted, api.NoStream
	}
	head, _ := l.FindRetainedHead(deleted, request.Stream, max(limit, deleted.Floor.Position))
	count, lowest := api.Version(cmp.Or(request.Limit, api.MaxPageEvents)), request.ResolveFrom()
	if request.Backward {
		lowest = max(0, min(lowest, head.Version)-count+1)
	}
	// A checkpoint keeps the first event of a stream and a suffix.
	isAvailable := func(version api.Version) bool {
		if version > summary.Version {
			return true
		}
		_, found, _ := deleted.FindEvent(request.Stream, version)
		return found
	}
	return isAvailable(lowest) && (count == 1 || isAvailable(lowest+1)), head.Version
}
