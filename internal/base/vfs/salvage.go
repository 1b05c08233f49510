package vfs

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

// pageBytes is the unit in which Linux fails a buffered read.
const pageBytes = 4096

// readRetryDelays precede the repetitions of a read that returned EIO.
var readRetryDelays = []time.Duration{0, 50 * time.Millisecond, 250 * time.Millisecond}

// ErrUnreadable means that a working disk cannot read a part of a file.
var ErrUnreadable = errors.New("the file has an unreadable sector")

// SalvageFile is ReadFile for a disk that may have bad sectors.
//
// EIO counts as persistent only if it recurs in every repetition of the read
// although the disk completes a synced write before each. The error is then
// ErrUnreadable, and the content has zeroes for each unreadable page. So a disk
// that fails as a whole, as during a controller reset, is not taken for lost data.
func SalvageFile(fs FS, path string) ([]byte, error) {
	for attempt := 0; ; attempt++ {
		data, err := ReadFile(fs, path)
		if !errors.Is(err, syscall.EIO) {
			return data, err
		}
		if attempt == len(readRetryDelays) {
			return readIntactPages(fs, path)
		}
		time.Sleep(readRetryDelays[attempt])
		if probeError := probeDisk(fs, path+".probe"); probeError != nil {
			return nil, errors.Join(err, probeError)
		}
	}
}

// probeDisk writes, syncs and removes a file at path.
func probeDisk(fs FS, path string) error {
	return errors.Join(writeSyncedFile(fs, path, []byte{0}), fs.Remove(path))
}

func readIntactPages(fs FS, path string) ([]byte, error) {
	return readFileWith(fs, path, func(file File, data []byte) (unreadable error) {
		for offset := 0; offset < len(data); offset += pageBytes {
			page := data[offset:min(offset+pageBytes, len(data))]
			if _, err := file.ReadAt(page, int64(offset)); errors.Is(err, syscall.EIO) {
				clear(page)
				unreadable = fmt.Errorf("%w: %s, offset %d", ErrUnreadable, path, offset)
			} else if err != nil {
				return err
			}
		}
		return unreadable
	})
}
