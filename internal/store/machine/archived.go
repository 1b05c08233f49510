package machine

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// ArchivedLog is what the archive is known to have of one log.
type ArchivedLog struct {
	// Name is the Log.PeerName.
	Name string
	// Mark is the end of the log in a restore point, which also has its merge records.
	Mark event.Mark
	// Catalog ends before Mark. Only its positions can be read from the archive, and so be deleted locally.
	Catalog archive.Catalog
	// Lineage and IsFiltered are those of the log up to Mark, so that links and reads of local events work while the archive is unreachable.
	Lineage    Lineage
	IsFiltered bool
	// Gaps are the deleted ranges that Catalog lacks. Every other position is on the nodes or in the archive.
	Gaps []archive.Gap
}

// uploadedState describes one restore point.
type uploadedState struct {
	age    time.Duration
	logs   []ArchivedLog
	merged mergeSummary
	// identity is zero, and no log has gaps, before format.V3.
	identity archive.Identity
	// logIndexes has the indexes in logs by name, as of their decoding. It only speeds up findLog.
	logIndexes map[string]int
}

// archiveState has a size that is independent of the count of archived segments.
type archiveState struct {
	uploadedState
	// mergeFloor is for the merge log what placement.Placement.Released is for a mirror.
	mergeFloor event.Mark
	// upstreamMark is how far another realm has archived the own log.
	upstreamMark  event.Mark
	retiredRealms []string
}

func (a uploadedState) findLog(name string) ArchivedLog {
	if index := a.logIndexes[name]; index < len(a.logs) && a.logs[index].Name == name {
		return a.logs[index]
	}
	if index := slices.IndexFunc(a.logs, func(log ArchivedLog) bool { return log.Name == name }); index >= 0 {
		return a.logs[index]
	}
	return ArchivedLog{Name: name}
}

func (a uploadedState) append(buffer []byte) []byte {
	return bincodec.AppendList(binary.AppendVarint(a.merged.append(buffer), int64(a.age)), a.logs, func(buffer []byte, log ArchivedLog) []byte {
		buffer = log.Catalog.Append(event.AppendMark(bincodec.AppendBytes(buffer, log.Name), log.Mark))
		return bincodec.AppendBool(log.Lineage.Append(buffer), log.IsFiltered)
	})
}

func readUploadedState(reader *bincodec.Reader) (a uploadedState) {
	a.merged, a.age = readMergeSummary(reader), time.Duration(reader.Varint())
	a.logs = bincodec.ReadList(reader, func(reader *bincodec.Reader) ArchivedLog {
		return ArchivedLog{Name: reader.Text(), Mark: event.ReadMark(reader), Catalog: archive.ReadCatalog(reader), Lineage: ReadLineage(reader), IsFiltered: reader.Bool()}
	})
	if len(a.logs) > 0 {
		a.logIndexes = make(map[string]int, len(a.logs))
	}
	for index := range a.logs {
		a.logIndexes[a.logs[index].Name] = index
	}
	return a
}

func (a archiveState) encode() []byte {
	if len(a.logs) == 0 && a.upstreamMark.Position == 0 && len(a.retiredRealms) == 0 {
		return nil
	}
	return bincodec.AppendList(event.AppendMark(event.AppendMark(a.append(nil), a.mergeFloor), a.upstreamMark), a.retiredRealms, bincodec.AppendBytes[string])
}

func readArchiveState(reader *bincodec.Reader) (a archiveState) {
	a.uploadedState, a.mergeFloor = readUploadedState(reader), event.ReadMark(reader)
	a.upstreamMark, a.retiredRealms = event.ReadMark(reader), bincodec.ReadList(reader, readRealm)
	return a
}

// ArchivedLog returns what the archive has of the log with the given Log.PeerName.
func (v *View) ArchivedLog(name string) ArchivedLog { return v.state.archive.findLog(name) }

// ArchiveAge is a lower bound of the time from the first upload to the latest. It is a sum of
// readings of monotonic clocks, so no step of a wall clock can make a segment look older than it is.
func (v *View) ArchiveAge() time.Duration { return v.state.archive.age }

// UpstreamArchivedMark returns how far another realm has once archived the own log. It is for the status, and permits no deletion.
func (v *View) UpstreamArchivedMark() event.Mark { return v.state.archive.upstreamMark }

// FindOwnArchivedEnd returns how far this realm or another has archived the own log.
func (v *View) FindOwnArchivedEnd() api.Position {
	return max(v.ArchivedLog(v.machine.realm).Mark.Position, v.UpstreamArchivedMark().Position)
}

// IsRetired reports whether an operator has retired realm.
func (v *View) IsRetired(realm string) bool {
	return slices.Contains(v.state.archive.retiredRealms, realm)
}

// EncodeRelease returns the command after which no node must hold a mirror or the merge log up to the end of an archived segment.
func EncodeRelease(logName string, segmentEnd event.Mark) []byte {
	return event.AppendMark(bincodec.AppendBytes([]byte{commandRelease}, logName), segmentEnd)
}

// EncodeUpstreamArchived returns the command that sets UpstreamArchivedMark to a mark of the own log.
func EncodeUpstreamArchived(mark event.Mark) []byte {
	return event.AppendMark([]byte{commandUpstreamArchived}, mark)
}

// EncodeRetirement returns the command that sets IsRetired.
func EncodeRetirement(realm string, isRetired bool) []byte {
	return bincodec.AppendBool(bincodec.AppendBytes([]byte{commandRetirement}, realm), isRetired)
}

func (b *batch) applyArchiveCommand(kind byte, reader *bincodec.Reader) {
	current := &b.state.archive
	switch kind {
	case commandArchived:
		// A leader may have proposed this before the realm had format.V3.
		if uploaded := readUploadedState(reader); current.identity.ID == "" {
			current.advance(uploaded)
		}
	case commandIdentifiedArchived:
		b.applyIdentifiedArchived(reader)
	case commandRelease:
		logName, segmentEnd := reader.Text(), event.ReadMark(reader)
		if logName == MergeLogName && current.mergeFloor.Position < segmentEnd.Position && segmentEnd.Position <= current.findLog(logName).Catalog.End.Position {
			current.mergeFloor = segmentEnd
		}
		if index := b.state.findLogName(logName); index >= 0 {
			b.state.releasePrefix(b.editHistoryAt(index), segmentEnd)
		}
	case commandUpstreamArchived:
		if mark := event.ReadMark(reader); mark.Position > current.upstreamMark.Position {
			current.upstreamMark = mark
		}
	case commandRetirement:
		current.retiredRealms = setMembership(current.retiredRealms, readRealm(reader), reader.Bool())
	}
}

// advance ignores uploaded if one of its logs is shorter than before, because nodes may have deleted what the earlier catalog has.
func (a *archiveState) advance(uploaded uploadedState) {
	isOutdated := slices.ContainsFunc(a.logs, func(previous ArchivedLog) bool {
		next := uploaded.findLog(previous.Name)
		return next.Mark.Position < previous.Mark.Position || next.Catalog.End.Position < previous.Catalog.End.Position
	})
	if !isOutdated {
		uploaded.age = max(uploaded.age, a.age)
		a.uploadedState = uploaded
	}
}

func (s *state) releasePrefix(history *History, segmentEnd event.Mark) {
	if history.Placement.Released().Position < segmentEnd.Position && segmentEnd.Position <= s.findReleasableEnd(history).Position {
		history.Placement = history.Placement.Release(segmentEnd)
	}
}

func (s *state) findReleasableEnd(history *History) event.Mark {
	// Until its first own watermark, a history exists only as the prefix of its predecessor.
	if history.Watermark == history.Base {
		return event.Mark{}
	}
	return s.archive.findLog(history.LogName()).Catalog.End
}

// findReleasable returns the positions of log that are in archived segments and not released.
func (s *state) findReleasable(log Log) eventlog.Range {
	switch {
	case log.History != nil:
		return eventlog.Range{First: log.History.Placement.Released().Position + 1, Last: s.findReleasableEnd(log.History).Position}
	case log.PeerName == MergeLogName:
		return eventlog.Range{First: s.archive.mergeFloor.Position + 1, Last: s.archive.findLog(MergeLogName).Catalog.End.Position}
	}
	return eventlog.Range{First: 1}
}

// findDeletedEnd returns the end of the prefix of log that nodes may have deleted because it is archived.
func (s *state) findDeletedEnd(log Log) event.Mark {
	switch {
	case log.History != nil:
		return log.History.Placement.Released()
	case log.PeerName == MergeLogName:
		return s.archive.mergeFloor
	}
	return s.deleted.Floor
}

// WasArchived reports whether the realm had uploaded a restore point to an archive of its own.
func (m Manifest) WasArchived() bool { return len(m.state.archive.logs) > 0 }
