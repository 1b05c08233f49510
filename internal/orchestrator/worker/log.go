package worker

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
)

const (
	logHeadBytes = api.MaxRunLogBytes * 3 / 4
	// logTailBytes leaves room for the line that marks the omission.
	logTailBytes = api.MaxRunLogBytes - logHeadBytes - 64
	logReadBytes = 8 << 10
)

// logBuffer keeps the head and the tail of what a job prints. It never blocks
// the job. The head is stored while the job runs, and the tail when it ends.
type logBuffer struct {
	// written receives a value after the head has grown.
	written chan struct{}

	mutex      sync.Mutex
	head, tail []byte
	totalBytes int64
}

func newLogBuffer() *logBuffer { return &logBuffer{written: make(chan struct{}, 1)} }

// captureFile stores source without the values of secrets, and closes it at its end.
func (b *logBuffer) captureFile(source *os.File, secrets map[string]string) {
	defer source.Close()
	filter := &redactor{destination: b, secrets: secrets}
	defer filter.flush()
	// The wrapper hides WriteTo, which would allocate a larger buffer for each live run.
	_, _ = io.CopyBuffer(filter, struct{ io.Reader }{source}, make([]byte, logReadBytes))
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	headCount := int(min(max(logHeadBytes-b.totalBytes, 0), int64(len(data))))
	b.totalBytes += int64(len(data))
	b.head, b.tail = append(b.head, data[:headCount]...), append(b.tail, data[headCount:]...)
	b.tail = b.tail[max(len(b.tail)-logTailBytes, 0):]
	if headCount > 0 && len(b.written) == 0 {
		b.written <- struct{}{}
	}
	return len(data), nil
}

// takeHead removes and returns the part of the head that has not been taken.
func (b *logBuffer) takeHead() (data []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	data, b.head = b.head, nil
	return data
}

// readRemainder returns everything that takeHead has not returned.
func (b *logBuffer) readRemainder() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var marker []byte
	if omittedCount := b.totalBytes - logHeadBytes - logTailBytes; omittedCount > 0 {
		marker = fmt.Appendf(nil, "\n[%d bytes omitted]\n", omittedCount)
	}
	return slices.Concat(b.head, marker, b.tail)
}
