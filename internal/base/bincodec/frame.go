package bincodec

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// ReadFrame reads one value written by AppendBytes from a stream, into buffer
// if it has the capacity. A frame longer than maxBytes is ErrMalformed.
func ReadFrame(reader *bufio.Reader, buffer []byte, maxBytes int) ([]byte, error) {
	length, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if length > uint64(maxBytes) {
		return nil, fmt.Errorf("%w: frame has %d bytes; the limit is %d", ErrMalformed, length, maxBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(reader, buffer)
	return buffer, err
}
