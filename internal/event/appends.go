package event

import (
	"encoding/binary"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// skippingVersion is the encoded expected version of a part with events and SkipDuplicates. Format version 2 refuses it as invalid.
const skippingVersion = api.StreamExists - 1

// EncodeAppends appends to buffer the encoding of an append request, as used
// in Raft entries and in forwarding between realms.
func EncodeAppends(buffer []byte, appends []api.StreamAppend) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(appends)))
	for _, part := range appends {
		buffer = bincodec.AppendBytes(buffer, part.Stream)
		if part.SkipDuplicates && len(part.Events) > 0 {
			part.ExpectedVersion = skippingVersion
		}
		buffer = binary.AppendVarint(buffer, int64(part.ExpectedVersion))
		buffer = binary.AppendUvarint(buffer, uint64(len(part.Events)))
		for index := range part.Events {
			event := &part.Events[index]
			buffer = bincodec.AppendBytes(bincodec.AppendBytes(buffer, event.ID), event.Type)
			buffer = bincodec.AppendBytes(bincodec.AppendBytes(buffer, event.Data), event.Metadata)
			buffer = bincodec.AppendBool(bincodec.AppendBool(buffer, event.Binary), event.Seal)
		}
	}
	return buffer
}

// DecodeAppends decodes what EncodeAppends wrote, reusing the memory of scratch,
// which may be nil. The strings and byte slices of the result alias data, so
// data must never be modified, and a string kept for long must be cloned.
func DecodeAppends(data []byte, scratch []api.StreamAppend) ([]api.StreamAppend, error) {
	reader := bincodec.NewReader(data)
	appends := readSlice(reader, scratch)
	for partIndex := range appends {
		part := &appends[partIndex]
		part.Stream, part.ExpectedVersion = reader.SharedText(), api.Version(reader.Varint())
		part.SkipDuplicates = part.ExpectedVersion == skippingVersion
		if part.SkipDuplicates {
			part.ExpectedVersion = api.AnyVersion
		}
		part.Events = readSlice(reader, part.Events)
		for index := range part.Events {
			part.Events[index] = api.NewEvent{
				ID: reader.SharedText(), Type: reader.SharedText(),
				Data: reader.Bytes(), Metadata: reader.Bytes(),
				Binary: reader.Bool(), Seal: reader.Bool(),
			}
		}
	}
	return appends, reader.Finish()
}

// readSlice reads an item count and resizes scratch to it.
func readSlice[T any](reader *bincodec.Reader, scratch []T) []T {
	count := reader.Count()
	if count > api.MaxAppendEvents {
		reader.Fail()
		count = 0
	}
	return slices.Grow(scratch[:0], count)[:count]
}
