// Package bincodec has the primitives of the binary disk and peer formats.
package bincodec

import (
	"encoding/binary"
	"errors"
	"unsafe"
)

// ErrMalformed reports input that is truncated, has trailing bytes or has a value out of range.
var ErrMalformed = errors.New("malformed binary encoding")

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Reader decodes a byte slice. After the first failure every method returns a
// zero value and Err returns ErrMalformed. Returned slices alias the input.
type Reader struct {
	data   []byte
	failed bool
}

// NewReader returns a Reader over data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.failed = nil, true }

// Len returns the count of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Err returns ErrMalformed if a read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Finish is Err, except that unread bytes are also a failure.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Uvarint reads what binary.AppendUvarint wrote.
func (r *Reader) Uvarint() uint64 {
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[length:]
	return value
}

// Varint reads what binary.AppendVarint wrote.
func (r *Reader) Varint() int64 {
	value := r.Uvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// Count reads a uvarint count of items that each take at least one byte, which
// bounds the caller's allocation by the input size.
func (r *Reader) Count() int {
	count := r.Uvarint()
	if count > uint64(len(r.data)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// Raw reads length bytes, or returns nil on failure.
func (r *Reader) Raw(length int) []byte {
	if length < 0 || length > len(r.data) {
		r.Fail()
		return nil
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if value := r.Raw(1); len(value) == 1 {
		return value[0]
	}
	return 0
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte {
	length, start := binary.Uvarint(r.data)
	if start <= 0 || length > uint64(len(r.data)-start) {
		r.Fail()
		return nil
	}
	end := start + int(length)
	value := r.data[start:end:end]
	r.data = r.data[end:]
	return value
}

// Text reads what AppendBytes wrote, as a copy.
func (r *Reader) Text() string { return string(r.Bytes()) }

// SharedText is Text without the copy. The input must never be modified
// afterwards, and stays allocated while the result is referenced.
func (r *Reader) SharedText() string {
	value := r.Bytes()
	return unsafe.String(unsafe.SliceData(value), len(value))
}
