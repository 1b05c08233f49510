package bincodec

import (
	"encoding/binary"
)

// FieldTag identifies a Field within its list. Tags start at 1.
type FieldTag byte

// endOfFields follows the last field of a list.
const endOfFields FieldTag = 0

// Field is an optional part of an encoding.
type Field struct {
	Tag   FieldTag
	Value []byte
}

// NewNumberField returns a field with number as a uvarint, which is omitted if it is 0.
func NewNumberField[Number ~uint64](tag FieldTag, number Number) Field {
	if number == 0 {
		return Field{Tag: tag}
	}
	return Field{Tag: tag, Value: binary.AppendUvarint(nil, uint64(number))}
}

// NewBoolField returns a field that is omitted unless value is true.
func NewBoolField(tag FieldTag, value bool) Field {
	if !value {
		return Field{Tag: tag}
	}
	return Field{Tag: tag, Value: AppendBool(nil, value)}
}

// AppendFields appends a list of the fields whose Value is not empty.
func AppendFields(buffer []byte, fields ...Field) []byte {
	for _, field := range fields {
		if len(field.Value) > 0 {
			buffer = AppendBytes(append(buffer, byte(field.Tag)), field.Value)
		}
	}
	return append(buffer, byte(endOfFields))
}

// ReadFields calls readField for each field that AppendFields wrote. It skips the bytes
// that readField leaves unread, such as those of an unknown tag. A failed read fails reader.
func ReadFields(reader *Reader, readField func(tag FieldTag, field *Reader)) {
	for tag := FieldTag(reader.Byte()); tag != endOfFields; tag = FieldTag(reader.Byte()) {
		field := NewReader(reader.Bytes())
		readField(tag, field)
		if field.Err() != nil {
			reader.Fail()
		}
	}
}

// NewListField returns a field that is empty if items is.
func NewListField[Item any](tag FieldTag, items []Item, appendItem func([]byte, Item) []byte) Field {
	if len(items) == 0 {
		return Field{Tag: tag}
	}
	return Field{Tag: tag, Value: AppendList(nil, items, appendItem)}
}
