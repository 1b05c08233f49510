package cli

import (
	"fmt"
	"io"
	"os"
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
	_, err = readable.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}
