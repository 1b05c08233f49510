package machine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/priority"
)

// Handover is what a primary serves, as a planned switch compares it with the standby. It needs format.V4.
type Handover struct {
	// Logs starts with the own log of the primary.
	Logs          []HandoverLog
	RetiredRealms []string
	PriorityMarks *priority.Marks
	// RealmTime is the primary's clock when it answered. DescribeHandover leaves it zero.
	RealmTime time.Time
}

// HandoverLog describes the own log, a mirror or an archive. The fields are as in History.
type HandoverLog struct {
	Realm, Name string
	Watermark   event.Mark
	Fences      []Fence
}

func (l HandoverLog) isArchive() bool { return l.Name != l.Realm }

// DescribeHandover returns the Handover of this realm.
func (v *View) DescribeHandover() (Handover, error) {
	ownMark, err := v.machine.own.MarkAt(v.state.ownEnd)
	logs := []HandoverLog{{Realm: v.machine.realm, Name: v.machine.realm, Watermark: ownMark}}
	for _, history := range v.state.histories {
		log := HandoverLog{Realm: history.Realm, Name: history.Name, Watermark: history.Watermark}
		if !history.IsArchive() && !history.HasPendingFence() {
			log.Fences = history.Fences
		}
		if log.Watermark.Position > 0 {
			logs = append(logs, log)
		}
	}
	return Handover{Logs: logs, RetiredRealms: v.ListRetiredRealms(), PriorityMarks: v.state.priorityMarks}, err
}

// ListRetiredRealms returns the realms for which IsRetired is true. The result must not be modified.
func (v *View) ListRetiredRealms() []string { return v.state.archive.retiredRealms }

// Append appends the encoding of h to buffer.
func (h Handover) Append(buffer []byte) []byte {
	buffer = bincodec.AppendList(buffer, h.Logs, func(buffer []byte, log HandoverLog) []byte {
		buffer = bincodec.AppendBytes(bincodec.AppendBytes(buffer, log.Realm), log.Name)
		return bincodec.AppendList(event.AppendMark(buffer, log.Watermark), log.Fences, appendFence)
	})
	buffer = bincodec.AppendList(buffer, h.RetiredRealms, bincodec.AppendBytes[string])
	buffer = binary.AppendVarint(buffer, h.RealmTime.UnixMicro())
	return append(bincodec.AppendBool(buffer, h.PriorityMarks != nil), h.PriorityMarks.Encode()...)
}

// ReadRealms reads a list of valid realm names.
func ReadRealms(reader *bincodec.Reader) []string { return bincodec.ReadList(reader, readRealm) }

// ReadHandover reads what Handover.Append wrote.
func ReadHandover(reader *bincodec.Reader) (handover Handover) {
	handover.Logs = bincodec.ReadList(reader, func(reader *bincodec.Reader) HandoverLog {
		return HandoverLog{Realm: readRealm(reader), Name: readRealm(reader), Watermark: event.ReadMark(reader), Fences: bincodec.ReadList(reader, readFence)}
	})
	handover.RetiredRealms, handover.RealmTime = ReadRealms(reader), readTime(reader)
	if reader.Bool() {
		handover.PriorityMarks = priority.ReadMarks(reader)
	}
	if len(handover.Logs) == 0 {
		reader.Fail()
	}
	return handover
}

// CheckHandoverLog returns nil if log is an archive, or if the current mirror of its realm has its events.
func (v *View) CheckHandoverLog(log HandoverLog) error {
	if log.isArchive() {
		return nil
	}
	index := v.state.findHistory(log.Realm)
	if index < 0 || v.state.histories[index].Watermark.Position < log.Watermark.Position {
		return fmt.Errorf("this standby lacks events of realm %q up to position %d", log.Realm, log.Watermark.Position)
	}
	hasEvents, err := v.hasMark(v.state.histories[index], log.Watermark)
	if err == nil && !hasEvents {
		err = fmt.Errorf("this standby has other events of realm %q at position %d than its primary; see `realmlog status`", log.Realm, log.Watermark.Position)
	}
	return err
}

// ListMissingArchives returns the archives in handover whose events no log of this standby has.
func (v *View) ListMissingArchives(handover Handover) (missing []api.RestoredLog, err error) {
	for _, log := range handover.Logs {
		isMissing := log.isArchive()
		for index := 0; isMissing && index < len(v.state.histories); index++ {
			if history := v.state.histories[index]; history.Realm == log.Realm {
				hasEvents, err := v.hasMark(history, log.Watermark)
				if err != nil {
					return nil, err
				}
				isMissing = !hasEvents
			}
		}
		if isMissing {
			missing = append(missing, api.RestoredLog{Name: log.Name, Position: log.Watermark.Position, Source: "realm " + handover.Logs[0].Realm})
		}
	}
	return missing, nil
}

// hasMark reports whether mark is in the committed prefix of history.
func (v *View) hasMark(history *History, mark event.Mark) (_ bool, err error) {
	if mark.Position >= history.Watermark.Position {
		return mark == history.Watermark, nil
	}
	defer v.startRead().finishRead(&err)
	found, err := v.openCaughtUpHistory(history)
	if err != nil {
		return false, err
	}
	local, err := found.log.MarkAt(mark.Position)
	return local == mark, err
}

// checkHandover refuses a planned switch unless the mirror of the primary ends exactly where its own log does.
func (s *state) checkHandover(handover *Handover) error {
	final := handover.Logs[0]
	if index := s.findHistory(final.Realm); index < 0 || s.histories[index].Watermark != final.Watermark {
		return api.Errorf(api.CodeFailedPrecondition, "nothing is promoted, because the mirror of realm %q does not end with the event at position %d that it has handed over; "+
			"see `realmlog status`, or pass --force to accept the loss of its latest events", final.Realm, final.Watermark.Position)
	}
	return nil
}

// adoptHandover gives the state after a promotion what only the primary had.
func (s *state) adoptHandover(handover *Handover) {
	s.archive.retiredRealms, s.priorityMarks = handover.RetiredRealms, handover.PriorityMarks
	for _, log := range handover.Logs {
		if len(log.Fences) == 0 {
			continue
		}
		if index := s.findHistory(log.Name); index >= 0 && s.histories[index].Watermark == log.Watermark {
			fenced := *s.histories[index]
			fenced.Fences = slices.Clone(log.Fences)
			s.histories[index] = &fenced
		}
	}
}
