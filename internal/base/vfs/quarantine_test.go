package vfs

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFilesystemCorruptionIsDataLoss(t *testing.T) {
	system := new(OS)
	file, path := createOSFile(t, system)
	for name, call := range map[string]systemCallCase{
		"Open":   {unix.SYS_OPENAT, func() error { return discardValue(system.Open(path)) }},
		"List":   {unix.SYS_GETDENTS64, func() error { return discardValue(system.List(filepath.Dir(path))) }},
		"Stamp":  {unix.SYS_STATX, func() error { return discardValue(system.Stamp(path)) }},
		"ReadAt": {unix.SYS_PREAD64, func() error { return discardValue(file.ReadAt([]byte{0}, 0)) }},
	} {
		for _, errno := range []syscall.Errno{unix.EUCLEAN, unix.EBADMSG} {
			err := runWithInjectedErrno(t, call.number, errno, call.operation)
			require.ErrorIs(t, err, syscall.EIO, name)
			require.True(t, IsDataLoss(err), name)
		}
	}
}

// corruptInodeFS fails the lookup of the file or directory with the stamp corrupt.
type corruptInodeFS struct {
	*Memory
	corrupt Stamp
}

func (c corruptInodeFS) Stamp(path string) (Stamp, error) {
	stamp, err := c.Memory.Stamp(path)
	if stamp == c.corrupt {
		return Stamp{}, syscall.EUCLEAN
	}
	return stamp, err
}

func TestEntryWithACorruptInodeBecomesAMissingOne(t *testing.T) {
	for corruptName, expectedNames := range map[string][]string{"1.seg": {"2.seg", "index"}, "index": {"1.seg", "2.seg"}} {
		memory := NewMemory()
		require.NoError(t, memory.MkdirAll("/data/store/own/index"))
		for _, name := range []string{"1.seg", "2.seg"} {
			require.NoError(t, WriteFileAtomic(memory, "/data/store/own/"+name, []byte(name)))
		}
		stamp, err := memory.Stamp("/data/store/own/" + corruptName)
		require.NoError(t, err)
		for range 2 {
			require.NoError(t, QuarantineCorruptEntries(corruptInodeFS{memory, stamp}, "/data"))
		}
		crashed := memory.Crash(nil)
		names, err := crashed.List("/data/store/own")
		require.NoError(t, err)
		require.Equal(t, expectedNames, names)
		names, err = memory.List("/data/" + QuarantineName)
		require.NoError(t, err)
		require.Len(t, names, 1)
	}
}
