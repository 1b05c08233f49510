package importer

import (
	"errors"
	"hash/maphash"
	"io"

	"github.com/kolvana/realmlog/api"
)

// checksumBlockBytes is the unit in which the second pass over a file is compared with the first.
const checksumBlockBytes = 256 << 10

var errFileChanged = api.Errorf(api.CodeFailedPrecondition, "the file was truncated or rewritten during its import; "+
	"to complete the import, repeat it with the earlier content, such as the rotated copy, and the same --source")

// checksumWriter records the checksum of each block of the first pass.
type checksumWriter struct {
	hash      maphash.Hash
	checksums []uint64
	byteCount int64
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		offset := int(w.byteCount % checksumBlockBytes)
		if offset == 0 {
			w.hash.Reset()
			w.checksums = append(w.checksums, 0)
		}
		count, _ := w.hash.Write(remaining[:min(len(remaining), checksumBlockBytes-offset)]) // It cannot fail.
		w.checksums[len(w.checksums)-1] = w.hash.Sum64()
		w.byteCount, remaining = w.byteCount+int64(count), remaining[count:]
	}
	return len(data), nil
}

// newVerifyingReader reads the recorded bytes from input again. It returns no byte of a block that has
// changed, and none that was added since, because only the recorded content has been checked.
func (w *checksumWriter) newVerifyingReader(input io.Reader) io.Reader {
	block, checksums, remainingBytes := make([]byte, min(w.byteCount, checksumBlockBytes)), w.checksums, w.byteCount
	var unread []byte
	return readerFunc(func(buffer []byte) (int, error) {
		if len(unread) == 0 {
			if remainingBytes == 0 {
				return 0, io.EOF
			}
			block = block[:min(remainingBytes, checksumBlockBytes)]
			_, err := io.ReadFull(input, block)
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && maphash.Bytes(w.hash.Seed(), block) != checksums[0] {
				err = errFileChanged
			}
			if err != nil {
				return 0, err
			}
			unread, checksums, remainingBytes = block, checksums[1:], remainingBytes-int64(len(block))
		}
		count := copy(buffer, unread)
		unread = unread[count:]
		return count, nil
	})
}
