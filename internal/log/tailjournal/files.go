package tailjournal

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	fileSuffix    = ".journal"
	formatVersion = 1
)

type record struct {
	logName string
	// isFirst voids the earlier records of the log.
	isFirst bool
	data    []byte
}

func appendRecord(buffer []byte, source record) []byte {
	buffer = bincodec.AppendBytes(buffer, source.logName)
	buffer = bincodec.AppendBool(buffer, source.isFirst)
	return bincodec.AppendBytes(buffer, source.data)
}

func readRecord(reader *bincodec.Reader) record {
	return record{logName: reader.Text(), isFirst: reader.Bool(), data: reader.Bytes()}
}

// activeFile has size bytes of synced frames. The buffers are reused by each frame.
type activeFile struct {
	vfs.File
	path              string
	size              int64
	plain, compressed []byte
}

// writeFrame appends one frame and syncs it. It requires fileMutex.
func (j *Journal) writeFrame(records []record) error {
	if j.active == nil {
		if err := j.createActiveFile(); err != nil {
			return err
		}
	}
	file := j.active
	file.plain = bincodec.AppendList(file.plain[:0], records, appendRecord)
	file.compressed = s2.EncodeSnappy(file.compressed[:cap(file.compressed)], file.plain)
	frame := bincodec.AppendBytes(nil, bincodec.EncodeEnvelope(formatVersion, file.compressed))
	if _, err := file.WriteAt(frame, file.size); err != nil {
		// A shorter frame would leave a part of this one, where the next is expected.
		if failure := j.recordFailure(file.Truncate(file.size)); failure != nil {
			return failure
		}
		return err
	}
	if err := j.recordFailure(file.Sync()); err != nil {
		return err
	}
	file.size += int64(len(frame))
	return nil
}

func (j *Journal) createActiveFile() error {
	if err := j.fs.MkdirAll(j.directory); err != nil {
		return err
	}
	path := filepath.Join(j.directory, fmt.Sprintf("%020d%s", j.nextNumber, fileSuffix))
	file, err := j.fs.Create(path)
	if err != nil {
		return err
	}
	j.active = &activeFile{File: file, path: path}
	j.nextNumber++
	return j.recordFailure(j.fs.SyncDir(j.directory))
}

// closeActiveFile requires fileMutex.
func (j *Journal) closeActiveFile() error {
	file := j.active
	if file == nil {
		return nil
	}
	j.active = nil
	return file.Close()
}

func (j *Journal) recoverFiles() error {
	names, err := j.fs.List(j.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		digits, isJournal := strings.CutSuffix(name, fileSuffix)
		number, err := strconv.ParseUint(digits, 10, 63)
		if !isJournal || err != nil {
			continue
		}
		path := filepath.Join(j.directory, name)
		j.retiredPaths = append(j.retiredPaths, path)
		j.nextNumber = max(j.nextNumber, number+1)
		if err := j.recoverFile(path); err != nil {
			return fmt.Errorf("file %s: %w", name, err)
		}
	}
	// The previous process may have ended between a deletion and its sync. That file must not return after a truncation of a log.
	return j.fs.SyncDir(j.directory)
}

func (j *Journal) recoverFile(path string) error {
	data, err := vfs.SalvageFile(j.fs, path)
	if err != nil && !errors.Is(err, vfs.ErrUnreadable) {
		return err
	}
	for frames := bincodec.NewReader(data); frames.Len() > 0; {
		remainingBytes := frames.Len()
		records, err := decodeFrame(frames.Bytes())
		if errors.Is(err, bincodec.ErrNewerFormat) {
			return err
		}
		if err != nil {
			slog.Warn("ignoring the torn or damaged end of a tail journal; its mirrors are completed from their sources", "path", path, "bytes", remainingBytes)
			return nil
		}
		for _, found := range records {
			j.retiredLogs[found.logName] = true
			if found.isFirst {
				delete(j.recovered, found.logName)
			}
			j.recovered[found.logName] = append(j.recovered[found.logName], found.data)
		}
	}
	return nil
}

func decodeFrame(envelope []byte) ([]record, error) {
	compressed, err := bincodec.DecodeEnvelope(envelope, formatVersion)
	if err != nil {
		return nil, err
	}
	plain, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	reader := bincodec.NewReader(plain)
	records := bincodec.ReadList(reader, readRecord)
	return records, reader.Finish()
}
