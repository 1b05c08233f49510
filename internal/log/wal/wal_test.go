package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

var smallFiles = Options{MinFileBytes: 2048, MaxFileBytes: 4096}

// buildRecord returns a record whose size, sometimes above a file's, depends on sequence.
func buildRecord(sequence Sequence) []byte {
	sizes := []int{10, 700, 0, 1500, 90, 300, 5000, 40, 40}
	return bytes.Repeat([]byte{byte(sequence)}, sizes[int(sequence)%len(sizes)])
}

func openAndVerify(t testing.TB, fs vfs.FS) (log *Log, first, last Sequence) {
	log, err := Open(fs, "wal", smallFiles, func(sequence Sequence, record []byte) error {
		require.Equal(t, buildRecord(sequence), record)
		if first == 0 {
			first = sequence
		}
		last = sequence
		return nil
	})
	require.NoError(t, err)
	return log, first, last
}

func writeRecords(t testing.TB, log *Log, first, last Sequence) {
	for expected := first; expected <= last; expected++ {
		sequence, err := log.Write(Record{Data: buildRecord(expected)})
		require.NoError(t, err)
		require.Equal(t, expected, sequence)
	}
}

func ignoreRecord(Sequence, []byte) error { return nil }

// injectError makes every later call of failedOperation return err.
func injectError(fs *vfs.Memory, failedOperation vfs.Operation, err error) {
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == failedOperation {
			return err
		}
		return nil
	})
}

func TestPowerLossAtEveryOperationKeepsSyncedRecords(t *testing.T) {
	fs, random := vfs.NewMemory(), rand.New(rand.NewPCG(1, 2))
	var synced Sequence
	released := Sequence(1)
	fs.SetHook(func(vfs.Operation, string) error {
		for range 4 {
			crashed := fs.Crash(random)
			log, first, last := openAndVerify(t, crashed)
			require.False(t, log.Loss().IsPossible(), "%+v", log.Loss())
			require.LessOrEqual(t, first, released)
			require.Contains(t, []Sequence{synced, synced + 1}, last)
			writeRecords(t, log, last+1, last+9)
			_, _, resumedLast := openAndVerify(t, crashed.Crash(random))
			require.Equal(t, last+9, resumedLast)
		}
		return nil
	})
	log, _, _ := openAndVerify(t, fs)
	for synced < 80 {
		writeRecords(t, log, synced+1, synced+1)
		synced++
		if synced%11 == 0 {
			released = synced + 1
			require.NoError(t, log.Release(released))
		}
		if synced%2 == 0 && log.NeedsPrepare() {
			require.NoError(t, log.Prepare())
		}
	}
	require.Less(t, fs.UsedBytes(), int64(40_000), "released files are recycled")
}

func TestDamageToSyncedRecordsIsCorruption(t *testing.T) {
	overwriteAt := func(offset int64) func(vfs.FS, vfs.File, string) error {
		return func(_ vfs.FS, file vfs.File, _ string) error {
			_, err := file.WriteAt([]byte("damage"), offset)
			return err
		}
	}
	for name, damageFile := range map[string]func(vfs.FS, vfs.File, string) error{
		"header":     overwriteAt(6),
		"record":     overwriteAt(sectorBytes + saltBytes),
		"truncation": func(_ vfs.FS, file vfs.File, _ string) error { return file.Truncate(1000) },
		"deletion":   func(fs vfs.FS, _ vfs.File, path string) error { return fs.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			intact := vfs.NewMemory()
			log, _, _ := openAndVerify(t, intact)
			writeRecords(t, log, 1, 20)
			require.NoError(t, log.Prepare())
			for number := uint64(2); number <= log.current.number; number++ {
				fs, path := intact.Clone(), log.formatPath(number, fileSuffix)
				file, err := fs.Open(path)
				require.NoError(t, err)
				require.NoError(t, damageFile(fs, file, path))
				_, err = Open(fs, "wal", smallFiles, ignoreRecord)
				require.ErrorIs(t, err, bincodec.ErrCorrupt, path)
			}
		})
	}
}

func TestTruncatedRecordLargerThanAFileIsCorruption(t *testing.T) {
	for _, earlierCount := range []Sequence{0, 2, 20} {
		intact := vfs.NewMemory()
		log, _, _ := openAndVerify(t, intact)
		writeRecords(t, log, 1, earlierCount)
		require.NoError(t, log.Release(earlierCount))
		record := bytes.Repeat([]byte{1}, int(2*smallFiles.MaxFileBytes))
		_, err := log.Write(Record{Data: record})
		require.NoError(t, err)
		for size := log.current.offset - 1; size >= 0; size -= 100 {
			fs := intact.Clone()
			file, err := fs.Open(log.formatPath(log.current.number, fileSuffix))
			require.NoError(t, err)
			require.NoError(t, file.Truncate(size))
			_, err = Open(fs, "wal", smallFiles, ignoreRecord)
			require.ErrorIs(t, err, bincodec.ErrCorrupt, "%d earlier records, truncated to %d bytes", earlierCount, size)
		}
	}
}

func TestRecordLargerThanAFileIsNotPrecededByZeroes(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openAndVerify(t, fs)
	writeCount := 0
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationWrite {
			writeCount++
		}
		return nil
	})
	_, err := log.Write(Record{Data: make([]byte, 4*fillChunkBytes)})
	require.NoError(t, err)
	require.Equal(t, 2, writeCount, "the file header and the record")
}

func TestRecordAfterAFailedFileReplacementIsDurable(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openAndVerify(t, fs)
	injectError(fs, vfs.OperationSyncDir, syscall.ENOSPC)
	_, err := log.Write(Record{Data: make([]byte, smallFiles.MaxFileBytes)})
	require.ErrorIs(t, err, syscall.ENOSPC)
	fs.SetHook(nil)
	writeRecords(t, log, 1, 1)
	require.NoError(t, fs.SyncDir("wal"))
	_, _, last := openAndVerify(t, fs.Crash(nil))
	require.Equal(t, Sequence(1), last)
}

func TestFileIsNotRecycledAfterAFailedDirectorySync(t *testing.T) {
	fs, options, record := vfs.NewMemory(), Options{MinFileBytes: 2048, MaxFileBytes: 2048}, make([]byte, 1000)
	log, err := Open(fs, "wal", options, ignoreRecord)
	require.NoError(t, err)
	for range 3 {
		_, err := log.Write(Record{Data: record})
		require.NoError(t, err)
	}
	injectError(fs, vfs.OperationSyncDir, syscall.ENOSPC)
	releaseErr := log.Release(3)
	require.Error(t, releaseErr)
	require.Error(t, log.Prepare())
	_, err = Open(fs.Crash(nil), "wal", options, ignoreRecord)
	require.NoError(t, err)
	require.NotErrorIs(t, releaseErr, syscall.ENOSPC)
}

func TestFailedSyncIsPermanentAndReopeningSyncsTheRecord(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openAndVerify(t, fs)
	injectError(fs, vfs.OperationSync, syscall.EIO)
	_, err := log.Write(Record{Data: buildRecord(1)})
	require.ErrorIs(t, err, syscall.EIO)
	fs.SetHook(nil)
	_, err = log.Write(Record{Data: buildRecord(1)})
	require.ErrorIs(t, err, syscall.EIO)

	openAndVerify(t, fs)
	_, _, last := openAndVerify(t, fs.Crash(nil))
	require.Equal(t, Sequence(1), last)
}

func TestWriteIsRepeatableAfterENOSPCFromAnyOperation(t *testing.T) {
	const recordCount = 10
	for failingIndex, hasFailed := 0, true; hasFailed; failingIndex++ {
		fs, operationCount := vfs.NewMemory(), 0
		log, _, _ := openAndVerify(t, fs)
		fs.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationRead {
				return nil
			}
			if operationCount++; operationCount == failingIndex+1 {
				return syscall.ENOSPC
			}
			return nil
		})
		for sequence := Sequence(1); sequence <= recordCount; sequence++ {
			_, err := log.Write(Record{Data: buildRecord(sequence)})
			if errors.Is(err, syscall.ENOSPC) {
				_, err = log.Write(Record{Data: buildRecord(sequence)})
			}
			require.NoError(t, err, "operation %d", failingIndex)
			reopened, _, last := openAndVerify(t, fs.Crash(nil))
			require.Equal(t, sequence, last, "operation %d", failingIndex)
			require.False(t, reopened.Loss().IsPossible(), "operation %d", failingIndex)
		}
		hasFailed = operationCount > failingIndex
	}
}

func TestFilesGrowWithTheBytesBetweenReleasesAndAreRecycled(t *testing.T) {
	for recordsPerRelease, expectedFileBytes := range map[int]int64{10: 8 << 10, 1000: 64 << 10} {
		log, err := Open(vfs.NewMemory(), "wal", Options{MinFileBytes: 8 << 10, MaxFileBytes: 64 << 10}, ignoreRecord)
		require.NoError(t, err)
		for count := 1; count <= 3000; count++ {
			sequence, err := log.Write(Record{Data: make([]byte, 1000)})
			require.NoError(t, err)
			if count%recordsPerRelease == 0 {
				require.NoError(t, log.Release(sequence))
			}
		}
		require.Equal(t, expectedFileBytes, log.current.size)
		require.NotEmpty(t, log.freePaths)
	}
}

func TestWriteResumesAfterFullDisk(t *testing.T) {
	fs := vfs.NewMemory()
	log, _, _ := openAndVerify(t, fs)
	fs.SetCapacity(fs.UsedBytes())
	writeRecords(t, log, 1, 2)
	_, err := log.Write(Record{Data: buildRecord(3)})
	require.ErrorIs(t, err, syscall.ENOSPC)
	fs.SetCapacity(0)
	writeRecords(t, log, 3, 10)
	_, _, last := openAndVerify(t, fs.Crash(nil))
	require.Equal(t, Sequence(10), last)
}

func FuzzOpen(f *testing.F) {
	seedFS := vfs.NewMemory()
	seedLog, _, _ := openAndVerify(f, seedFS)
	writeRecords(f, seedLog, 1, 2)
	path := seedLog.formatPath(1, fileSuffix)
	seed, err := vfs.ReadFile(seedFS, path)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := vfs.NewMemory()
		require.NoError(t, fs.MkdirAll("wal"))
		require.NoError(t, vfs.WriteFileAtomic(fs, path, content))
		log, err := Open(fs, "wal", smallFiles, ignoreRecord)
		if err != nil {
			require.True(t, errors.Is(err, bincodec.ErrCorrupt) || errors.Is(err, bincodec.ErrNewerFormat), err)
			return
		}
		_, err = log.Write(Record{Data: []byte("last")})
		require.NoError(t, err)
		var last []byte
		_, err = Open(fs, "wal", smallFiles, func(_ Sequence, record []byte) error { last = record; return nil })
		require.NoError(t, err)
		require.Equal(t, "last", string(last))
	})
}

func BenchmarkWrite(b *testing.B) {
	log, err := Open(new(vfs.OS), b.TempDir(), Options{MinFileBytes: defaultMaxFileBytes}, ignoreRecord)
	require.NoError(b, err)
	defer log.Close()
	record := make([]byte, 400)
	for b.Loop() {
		_, err := log.Write(Record{Data: record})
		require.NoError(b, err)
	}
}
