package bincodec

import "encoding/binary"

// maxListItems bounds the allocation of ReadList.
const maxListItems = 1 << 16

// AppendList appends the count of items and then each item.
func AppendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(items)))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

// ReadList reads what AppendList wrote. An empty list is nil, and one of more than 65,536 items is malformed.
func ReadList[T any](reader *Reader, readItem func(*Reader) T) []T {
	count := reader.Count()
	if count > maxListItems {
		reader.Fail()
	}
	if count == 0 || reader.Err() != nil {
		return nil
	}
	items := make([]T, count)
	for index := range items {
		items[index] = readItem(reader)
	}
	return items
}
