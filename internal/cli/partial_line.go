package cli

import (
	"fmt"
	"io"
	"os"
	"time"
)

// A file grows during one write, so a line counts as partial only if the size is constant in sizeCheckCount checks.
const (
	sizeCheckCount    = 100
	sizeCheckInterval = 10 * time.Millisecond
)

// endPartialLine writes a line feed if output is a regular file that ends within a line, as after a failed write.
// The first event would otherwise continue that line. A file that the process cannot read stays unchanged.
func endPartialLine(output io.Writer) error {
	if !isRegularFile(output) || !hasPartialLine(output.(*os.File)) {
		return nil
	}
	_, err := io.WriteString(output, "\n")
	return err
}

func hasPartialLine(file *os.File) bool {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return false
	}
	// A shell opens the target of a redirection only for writing.
	readable, err := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if err != nil {
		return false
	}
	defer readable.Close()
	var last [1]byte
	if _, err = readable.ReadAt(last[:], info.Size()-1); err != nil || last[0] == '\n' {
		return false
	}
	for range sizeCheckCount {
		time.Sleep(sizeCheckInterval)
		if current, err := file.Stat(); err != nil || current.Size() != info.Size() {
			return false
		}
	}
	return true
}
