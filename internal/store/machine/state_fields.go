package machine

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/priority"
)

// appendFields appends the tagged fields that end a manifest from format.V2 on: one list for the state, and one for each history.
func (s *state) appendFields(buffer []byte) []byte {
	buffer = bincodec.AppendFields(buffer, s.listFields()...)
	for index := range s.histories {
		buffer = bincodec.AppendFields(buffer, s.histories[index].listFields()...)
	}
	return buffer
}

func (s *state) readFields(reader *bincodec.Reader) {
	bincodec.ReadFields(reader, s.readField)
	for index := range s.histories {
		bincodec.ReadFields(reader, s.histories[index].readField)
	}
}

const (
	tagDrainingNodes bincodec.FieldTag = iota + 1
	tagDeletionEpoch
	tagArchive
	tagDeleted
	tagArchiveIdentity
	tagPriorityMarks
	tagSupersession
	tagRole
	tagDroppedLogs
)

func (s *state) listFields() []bincodec.Field {
	return []bincodec.Field{
		bincodec.NewListField(tagDrainingNodes, s.drainingNodes, bincodec.AppendBytes[string]),
		bincodec.NewNumberField(tagDeletionEpoch, s.deletionEpoch),
		{Tag: tagArchive, Value: s.archive.encode()},
		{Tag: tagDeleted, Value: s.deleted.Encode()},
		{Tag: tagArchiveIdentity, Value: s.archive.encodeIdentity()},
		{Tag: tagPriorityMarks, Value: s.priorityMarks.Encode()},
		{Tag: tagSupersession, Value: s.supersession.encode()},
		{Tag: tagRole, Value: s.role.encode()},
		bincodec.NewListField(tagDroppedLogs, s.role.droppedLogs, appendDroppedLog),
	}
}

func (s *state) readField(tag bincodec.FieldTag, field *bincodec.Reader) {
	switch tag {
	case tagRole:
		s.role = readRoleState(field)
	case tagDroppedLogs:
		s.role.droppedLogs = bincodec.ReadList(field, readDroppedLog)
	case tagDeleted:
		s.deleted = checkpoint.ReadRoot(field)
	case tagArchive:
		s.archive = readArchiveState(field)
	case tagArchiveIdentity:
		s.archive.readIdentity(field)
	case tagPriorityMarks:
		s.priorityMarks = priority.ReadMarks(field)
	case tagSupersession:
		s.supersession = readSupersession(field)
	case tagDeletionEpoch:
		s.deletionEpoch = field.Uvarint()
	case tagDrainingNodes:
		s.drainingNodes = bincodec.ReadList(field, (*bincodec.Reader).Text)
	}
}

const (
	tagSourceHistory bincodec.FieldTag = iota + 1
	tagPlacement
	tagMirrorDeleted
	tagUnwatchedCount
	tagPromotion
)

func (h *History) listFields() []bincodec.Field {
	return []bincodec.Field{
		bincodec.NewNumberField(tagSourceHistory, h.SourceHistory),
		{Tag: tagPlacement, Value: h.Placement.Encode()},
		{Tag: tagMirrorDeleted, Value: h.Deleted.Encode()},
		bincodec.NewNumberField(tagUnwatchedCount, h.unwatchedCount),
		{Tag: tagPromotion, Value: h.Promotion.encode()},
	}
}

func (h *History) readField(tag bincodec.FieldTag, field *bincodec.Reader) {
	switch tag {
	case tagSourceHistory:
		h.SourceHistory = api.HistoryID(field.Uvarint())
	case tagUnwatchedCount:
		h.unwatchedCount = api.Position(field.Uvarint())
	case tagPromotion:
		h.Promotion = readPromotion(field)
	case tagMirrorDeleted:
		h.Deleted = checkpoint.ReadRoot(field)
	case tagPlacement:
		h.Placement = placement.Read(field)
	}
}
