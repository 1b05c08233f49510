package machine

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/archive"
)

var errNoArchive = errors.New("the configuration of this node has no archive.url")

// CheckArchive returns archive.ErrMissing unless the store has the ID and the manifest that the realm has recorded.
// It must succeed before a deletion that relies on the archive.
func (v *View) CheckArchive(ctx context.Context) error {
	if v.machine.config.Archive == nil {
		return errNoArchive
	}
	record, err := v.readArchiveRecord()
	if err != nil {
		return err
	}
	return v.machine.config.Archive.CheckRecord(ctx, v.machine.realm, record)
}

func (v *View) readArchiveRecord() (record archive.Record, err error) {
	recorded := &v.state.archive
	if len(recorded.logs) == 0 {
		record.IsUnknown, err = v.isRestoredFromPartialBackup()
		return record, err
	}
	record = archive.Record{Identity: recorded.identity, History: recorded.findHistory()}
	if record.ID == "" {
		record.Marks = map[string]event.Mark{}
		for _, log := range recorded.logs {
			record.Marks[log.Name] = log.Mark
		}
	}
	return record, nil
}

// findHistory returns the history that has written the restore point, whose first log is the own one, or 0.
func (a uploadedState) findHistory() api.HistoryID {
	if len(a.logs) == 0 {
		return 0
	}
	return a.logs[0].Lineage.HistoryID()
}

// HasGaps reports whether the archive has lost deleted events.
func (v *View) HasGaps() bool {
	return slices.ContainsFunc(v.state.archive.logs, func(log ArchivedLog) bool { return len(log.Gaps) > 0 })
}

// encodeArchived returns the command that records uploaded, unless the archive's ID has changed since v.
func (v *View) encodeArchived(uploaded uploadedState) []byte {
	if v.state.format < format.V3 {
		return uploaded.append([]byte{commandArchived})
	}
	command := bincodec.AppendBytes([]byte{commandIdentifiedArchived}, v.state.archive.identity.ID)
	return uploaded.appendWithIdentity(command)
}

func (a uploadedState) appendWithIdentity(buffer []byte) []byte {
	return append(a.append(buffer), a.encodeIdentity()...)
}

func (b *batch) applyIdentifiedArchived(reader *bincodec.Reader) {
	previousID := reader.Text()
	uploaded := readUploadedState(reader)
	uploaded.readIdentity(reader)
	current := &b.state.archive
	isEarlier := uploaded.identity.ID == current.identity.ID && uploaded.findHistory() == current.findHistory() &&
		uploaded.identity.Sequence < current.identity.Sequence
	if previousID == current.identity.ID && !isEarlier {
		current.advance(uploaded)
	}
}

// encodeIdentity returns what format.V3 adds to a: its identity, and the gaps of each log.
func (a uploadedState) encodeIdentity() []byte {
	if a.identity.ID == "" {
		return nil
	}
	buffer := binary.AppendUvarint(bincodec.AppendBytes(nil, a.identity.ID), a.identity.Sequence)
	for _, log := range a.logs {
		buffer = bincodec.AppendList(buffer, log.Gaps, func(buffer []byte, gap archive.Gap) []byte {
			return event.AppendMark(event.AppendMark(buffer, gap.After), gap.End)
		})
	}
	return buffer
}

// readIdentity completes a, which has its logs.
func (a *uploadedState) readIdentity(reader *bincodec.Reader) {
	a.identity = archive.Identity{ID: reader.Text(), Sequence: reader.Uvarint()}
	for index := range a.logs {
		a.logs[index].Gaps = bincodec.ReadList(reader, func(reader *bincodec.Reader) archive.Gap {
			return archive.Gap{After: event.ReadMark(reader), End: event.ReadMark(reader)}
		})
	}
}
