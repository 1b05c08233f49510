package machine

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// UploadTail uploads the own events that follow the last recorded restore point. It reads no mirror.
func (v *View) UploadTail(ctx context.Context, writer *archive.TailWriter) error {
	record, err := v.readArchiveRecord()
	if err != nil {
		return err
	}
	own := v.machine.own
	mark, err := own.MarkAt(v.state.ownEnd)
	if err != nil {
		return err
	}
	manifest := NewManifest(v.machine.realm, mark, v.state.commitTime)
	manifest.state.format = v.state.format
	manifest.state.deleted = v.state.deleted
	after := max(v.ArchivedLog(v.machine.realm).Mark.Position, v.Floor().Position)
	return writer.Upload(ctx, record, own.EventLog(), after, mark.Position, manifest.Encode())
}

// ArchivedTail has the own events that one history has uploaded after its latest restore point, or without one.
// It is like an incremental backup of the own log.
type ArchivedTail struct {
	// Manifest has no mirrors.
	Manifest
	History api.HistoryID
	// After is the block boundary before the first event.
	After event.Mark
	tail  archive.Tail
}

// ListArchivedTails returns the tail of each history of realm that has one.
func ListArchivedTails(reader *archive.Reader, realm string) ([]ArchivedTail, error) {
	listed, err := reader.ListTails(realm)
	tails := make([]ArchivedTail, len(listed))
	for index := 0; err == nil && index < len(listed); index++ {
		tail := listed[index]
		tails[index] = ArchivedTail{History: tail.History, After: tail.After, tail: tail}
		tails[index].Manifest, err = DecodeManifest(tail.State)
	}
	if err != nil {
		return nil, err
	}
	return tails, nil
}

// ReadBlocks passes the blocks of the tail to add, with the index of the own log.
func (t ArchivedTail) ReadBlocks(add func(logIndex int, raw []byte, header eventlog.Header) error) error {
	return t.tail.VisitBlocks(func(raw []byte, header eventlog.Header) error { return add(0, raw, header) })
}
