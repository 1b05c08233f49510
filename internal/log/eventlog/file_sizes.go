package eventlog

import "github.com/kolvana/realmlog/internal/base/vfs"

// FileSize describes one segment file.
type FileSize struct {
	Range
	Bytes int64
}

// ListSealedFiles returns the segment files that Drop can delete, oldest first. It omits one that is unreadable.
func (l *Log) ListSealedFiles() (files []FileSize) {
	starts := l.state.Load().segmentStarts
	for index := 0; index+1 < len(starts); index++ {
		next := FileSize{Range: Range{starts[index], starts[index+1] - 1}}
		err := l.useExistingFile(l.formatSegmentPath(next.First), func(file vfs.File) (err error) {
			next.Bytes, err = file.Size()
			return err
		})
		if err == nil {
			files = append(files, next)
		}
	}
	return files
}
