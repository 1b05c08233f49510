package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/wal/waltest"
)

func TestEveryFlippedBitOfTheLastRecordIsALossWithItsSummary(t *testing.T) {
	intact := vfs.NewMemory()
	log, _, _ := openAndVerify(t, intact)
	writeRecords(t, log, 1, 1)
	// A payload of zeroes must not pass for unwritten sectors.
	_, err := log.Write(Record{Data: make([]byte, 700), Summary: []byte("summary")})
	require.NoError(t, err)
	record, err := waltest.FindLastRecord(intact, "wal")
	require.NoError(t, err)
	for offset := record.Start; offset < record.End; offset++ {
		if offset%sectorBytes >= sectorContentBytes {
			continue
		}
		fs, content := intact.Crash(nil), bytes.Clone(record.File)
		content[offset] ^= 1 << (offset % 8)
		require.NoError(t, waltest.OverwriteFile(fs, record.Path, content))
		damaged, _, _ := openAndVerify(t, fs)
		require.Equal(t, Loss{HasDamagedTail: true, Summary: []byte("summary")}, damaged.Loss(), "offset %d", offset)
	}
}

func TestLostRecordIsReportedUntilTheNextIsWritten(t *testing.T) {
	intact, random := vfs.NewMemory(), rand.New(rand.NewPCG(5, 6))
	log, _, _ := openAndVerify(t, intact)
	lossCount := 0
	for synced := Sequence(1); synced <= 60; synced++ {
		writeRecords(t, log, synced, synced)
		require.NoError(t, log.Release(synced))
		for range 20 {
			fs := intact.Crash(nil)
			require.NoError(t, waltest.DamageLastRecord(random, fs, "wal"))
			damaged, err := Open(fs, "wal", smallFiles, ignoreRecord)
			if errors.Is(err, bincodec.ErrCorrupt) || damaged.lastSequence == synced {
				continue
			}
			lossCount++
			require.True(t, damaged.Loss().HasDamagedTail)
			fs = fs.Crash(random)
			reopened, _, last := openAndVerify(t, fs)
			require.True(t, reopened.Loss().IsPossible())
			writeRecords(t, reopened, last+1, last+1)
			recovered, _, _ := openAndVerify(t, fs.Crash(random))
			require.False(t, recovered.Loss().IsPossible())
		}
	}
	require.Greater(t, lossCount, 500)
}

func TestSectorOfZeroesIsInvalidAtEveryIndex(t *testing.T) {
	require.Greater(t, computeSectorChecksum(make([]byte, sectorBytes), 0), uint32(2*maxRecordBytes/sectorContentBytes))
}

// openWithOldCopy returns a log in ROOT/wal. ROOT/old is a copy from before its last record. The function runScript runs in ROOT.
func openWithOldCopy(t *testing.T) (log *Log, runScript func(script string)) {
	root := t.TempDir()
	runScript = func(script string) {
		// A change time is distinct only once the kernel's coarse clock has advanced.
		command := exec.Command("sh", "-ec", "touch start; until touch now; [ now -nt start ]; do :; done; "+script)
		command.Dir = root
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	log, err := Open(new(vfs.OS), filepath.Join(root, "wal"), Options{MinFileBytes: 8192}, ignoreRecord)
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	writeRecords(t, log, 1, 11)
	runScript("cp -a wal old")
	writeRecords(t, log, 12, 12)
	require.EqualValues(t, 2, log.current.number)
	return log, runScript
}

func TestOpenDetectsWhatToolsDoToTheFiles(t *testing.T) {
	for script, expected := range map[string]Loss{
		"cat wal/* > backup; mv wal moved; mv moved wal": {},
		"cp old/* wal":                {IsOutdated: true},
		"cp old/*2.wal wal":           {IsOutdated: true},
		"rm wal/*2.wal":               {IsOutdated: true},
		"rm wal/*2.wal wal/progress":  {IsOutdated: true},
		"cp -a old/* wal":             {IsTouched: true},
		"rm -r wal; mv old wal":       {IsTouched: true},
		"tar -cC old . | tar -xC wal": {IsTouched: true},
		"chmod -R g+r wal":            {IsTouched: true},
	} {
		log, runScript := openWithOldCopy(t)
		runScript(script)
		reopened, err := Open(log.fs, log.directory, smallFiles, ignoreRecord)
		require.NoError(t, err, script)
		require.Equal(t, expected, reopened.Loss(), script)
		require.NoError(t, reopened.Close())
	}
}

func TestWriteFailsOnceItsFileIsDeletedOrReplaced(t *testing.T) {
	for _, script := range []string{"rm -r wal", "rm wal/*2.wal", "mv wal moved; cp -a moved wal", "cp -a old/* wal", "truncate -s 0 wal/*2.wal"} {
		log, runScript := openWithOldCopy(t)
		runScript(script)
		for range 2 {
			_, err := log.Write(Record{})
			require.ErrorIs(t, err, vfs.ErrReplaced, script)
		}
	}
}

func TestWriteAfterAChmodLeavesNoLoss(t *testing.T) {
	log, runScript := openWithOldCopy(t)
	for _, script := range []string{"chmod -R g+r wal", "touch wal/*"} {
		runScript(script)
		isTouched, err := log.CheckFiles()
		require.NoError(t, err)
		require.True(t, isTouched)
		writeRecords(t, log, log.lastSequence+1, log.lastSequence+1)
	}
	reopened, err := Open(log.fs, log.directory, smallFiles, ignoreRecord)
	require.NoError(t, err)
	defer reopened.Close()
	require.Zero(t, reopened.Loss())

	require.NoError(t, os.Remove(log.formatPath(1, fileSuffix)))
	_, err = reopened.CheckFiles()
	require.ErrorIs(t, err, vfs.ErrReplaced)
}

func TestLegacyLogKeepsItsVersionUntilItIsUpgraded(t *testing.T) {
	fs, random := vfs.NewMemory(), rand.New(rand.NewPCG(7, 8))
	content := make([]byte, sectorBytes, smallFiles.MinFileBytes)
	copy(content, encodeFileHeader(legacyVersion, salt{1}, 1, smallFiles.MinFileBytes))
	content = appendRecord(content, salt{1}.recordFraming(), 1, buildRecord(1))[:smallFiles.MinFileBytes]
	require.NoError(t, errors.Join(fs.MkdirAll("wal"), vfs.WriteFileAtomic(fs, "wal/0000000000000001.wal", content)))
	for last := Sequence(1); last < 30; last += 3 {
		fs = fs.Crash(random)
		log, _, found := openAndVerify(t, fs)
		require.Equal(t, last, found)
		require.False(t, log.Loss().IsPossible())
		if last == 16 {
			log.UpgradeFormat()
		}
		writeRecords(t, log, last+1, last+3)
		require.Equal(t, last < 16, log.current.version == legacyVersion)
	}
}

func TestRecordThatIsTornAtAnyByteOfTheTrailerLeavesNoLoss(t *testing.T) {
	for dataBytes := 400; dataBytes <= sectorBytes; dataBytes++ {
		fs := vfs.NewMemory()
		log, _, _ := openAndVerify(t, fs)
		var files [][]byte
		for _, data := range [][]byte{make([]byte, dataBytes), []byte("torn")} {
			_, err := log.Write(Record{Data: data, Summary: []byte("summary")})
			file, readErr := vfs.ReadFile(fs, log.current.path)
			require.NoError(t, errors.Join(err, readErr))
			files = append(files, file)
		}
		for index, file := range files {
			torn := fs.Crash(nil)
			require.NoError(t, waltest.OverwriteFile(torn, log.current.path, slices.Concat(file[:2*sectorBytes], files[1-index][2*sectorBytes:])))
			reopened, err := Open(torn, "wal", smallFiles, ignoreRecord)
			require.NoError(t, err, "%d bytes", dataBytes)
			require.False(t, reopened.Loss().IsPossible())
		}
	}
}
