package machine

import (
	"errors"

	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// firstMirrorLogIndex is the index of the first mirror in Manifest.Marks.
const firstMirrorLogIndex = 2

// mirrorExtension is a mirror of a salvage that is longer than in the staged restore point. Its origin may be unable to resend the difference.
type mirrorExtension struct {
	salvaged *History
	// logIndex is the index in Staging.logs.
	logIndex int
}

// openMirrorExtensions returns the extensions by their index in backup.Marks. It adds an empty mirror for each origin that the point lacks.
func (s *Staging) openMirrorExtensions(backup Manifest) (map[int]mirrorExtension, error) {
	state, extensions, pointLogCount := &s.manifest.state, map[int]mirrorExtension{}, len(s.logs)
	for backupIndex := range backup.state.histories {
		salvaged := &backup.state.histories[backupIndex]
		index := state.findLogName(salvaged.LogName())
		if index < 0 && salvaged.Number == 0 && salvaged.Watermark.Position > 0 && len(state.histories) < maxHistoryCount {
			index, state.histories = len(state.histories), append(state.histories, History{Origin: Origin{Realm: salvaged.Realm}, Name: salvaged.Realm})
		}
		if index < 0 {
			continue
		}
		// A fence or a resolved fork has ended the staged mirror for good.
		if staged := &state.histories[index]; !staged.IsArchive() && !staged.HasPendingFence() && staged.Watermark.Position < salvaged.Watermark.Position {
			extensions[firstMirrorLogIndex+backupIndex] = mirrorExtension{salvaged: salvaged, logIndex: firstMirrorLogIndex + index}
		}
	}
	return extensions, s.runStep(func() (err error) {
		if s.logs, err = s.machine.openLogs(state); err != nil {
			return err
		}
		for _, added := range s.logs[pointLogCount:] {
			err = errors.Join(err, added.Writable().Truncate(0))
		}
		return err
	})
}

// extendMirror adds a block of the salvage if it continues the staged log beyond the point.
func (s *Staging) extendMirror(extension mirrorExtension, raw []byte, header eventlog.Header) error {
	if log := s.logs[extension.logIndex]; header.End.Position <= log.Committed || !log.Events.Contains(header.Previous) {
		return nil
	}
	return s.AddBlock(extension.logIndex, raw, header)
}

// finishMirrorExtension raises the watermark to that of the salvage. If the salvage conflicts with point, it stages the log of point again.
func (s *Staging) finishMirrorExtension(point RestorePoint, extension mirrorExtension) error {
	log, salvaged := &s.logs[extension.logIndex], extension.salvaged
	history := log.History
	if !log.Events.Contains(history.Watermark) || !log.Events.Contains(salvaged.Watermark) {
		return s.downloadLog(point, *log, history.Placement.Released(), history.Watermark)
	}
	// Base can move only while none of the history's events is merged.
	if history.Base == history.Watermark && salvaged.Base.Position > history.Base.Position {
		history.Base = salvaged.Base
	}
	if len(salvaged.Fences) > len(history.Fences) {
		history.Fences, history.Generation = salvaged.Fences, max(history.Generation, salvaged.Generation)
	}
	s.extendedAfter[history.LogName()] = history.Watermark.Position
	history.Watermark, log.Committed = salvaged.Watermark, salvaged.Watermark.Position
	return nil
}
