package backup

import (
	"encoding/binary"
	"io"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

// End returns the position and the commit time of the last own event in the backup.
func (h Header) End() (api.Position, time.Time) {
	if count := len(h.Uncommitted); count > 0 {
		return h.Uncommitted[count-1].Position, h.Uncommitted[count-1].Time
	}
	return h.Manifest.OwnMark.Position, h.Manifest.CommitTime()
}

func writeUncommitted(output io.Writer, events []api.Event) error {
	for _, stored := range events {
		part := api.StreamAppend{Stream: stored.Stream, ExpectedVersion: stored.Version - 1, Events: []api.NewEvent{stored.NewEvent}}
		payload := bincodec.AppendBool(binary.AppendVarint(nil, stored.Time.UnixMicro()), stored.EndsAppend)
		payload = bincodec.AppendBytes(payload, event.EncodeAppends(nil, []api.StreamAppend{part}))
		if _, err := output.Write(appendFrame(nil, payload)); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) readUncommitted(count uint64) error {
	for range count {
		reader, err := r.readFrame()
		if err != nil {
			return err
		}
		end, _ := r.End()
		stored := api.Event{Position: end + 1, Time: time.UnixMicro(reader.Varint()).UTC(), EndsAppend: reader.Bool()}
		parts, err := event.DecodeAppends(reader.Bytes(), nil)
		if err != nil || len(parts) != 1 || len(parts[0].Events) != 1 {
			reader.Fail()
		}
		if err := reader.Finish(); err != nil {
			return err
		}
		stored.NewEvent, stored.Stream, stored.Version = parts[0].Events[0], parts[0].Stream, parts[0].ExpectedVersion+1
		r.Uncommitted = append(r.Uncommitted, stored)
	}
	return nil
}
