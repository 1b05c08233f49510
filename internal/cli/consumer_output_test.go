package cli

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/api"
)

// printOneEvent prints a page with cursor 1 as a consumer does, calls afterWrite, and returns the acknowledged cursor.
func printOneEvent(t *testing.T, output io.Writer, afterWrite func()) (acknowledged api.Cursor, err error) {
	printer := eventPrinter{command: &cobra.Command{}}
	printer.command.SetOut(output)
	pages := func(yield func(api.EventPage, error) bool) {
		if yield(api.EventPage{Events: []api.Event{{Cursor: 1}}}, nil) {
			afterWrite()
		}
	}
	err = printer.printConsumer(t.Context(), pages, func(event api.Event) { acknowledged = event.Cursor })
	return acknowledged, err
}

func TestConsumerAcknowledgesOnlyWhatTheReaderOfASocketHasRead(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
		// As in a pipeline of ksh93.
		require.NoError(t, unix.Shutdown(descriptors[0], unix.SHUT_WR))
		acknowledged, err := printOneEvent(t, writer, func() {
			if isRead {
				_, err = reader.Read(make([]byte, 4096))
			} else {
				err = reader.Close()
			}
			require.NoError(t, err)
		})
		require.Equal(t, isRead, acknowledged == 1)
		require.Equal(t, isRead, err == nil, err)
		_, _ = reader.Close(), writer.Close()
	}
}

func TestConsumerRefusesToPrintIntoATCPSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// The connection is never accepted, so no program reads it.
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	file, err := connection.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	acknowledged, err := printOneEvent(t, file, func() {})
	require.Zero(t, acknowledged)
	require.ErrorContains(t, err, "network socket")
}

func TestConsumerAcknowledgesOnlyWhatItHasSyncedToAFile(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "events"))
	require.NoError(t, err)
	defer file.Close()
	acknowledged, err := printOneEvent(t, file, func() {})
	require.NoError(t, err)
	require.EqualValues(t, 1, acknowledged)

	// This regular file accepts writes, and fails every sync.
	unsyncable, err := os.OpenFile("/proc/self/comm", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer unsyncable.Close()
	name, err := os.ReadFile(unsyncable.Name())
	require.NoError(t, err)
	defer func() { _, _ = unsyncable.Write(name[:len(name)-1]) }()
	acknowledged, err = printOneEvent(t, unsyncable, func() {})
	require.ErrorContains(t, err, "sync")
	require.Zero(t, acknowledged)
}

func TestConsumerStartsANewLineAfterAPartialOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The parameter pending is the rest of another process's write.
		appendOneEvent := func(content, pending string) string {
			path := filepath.Join(t.TempDir(), "events")
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(t, err)
			defer file.Close()
			time.AfterFunc(100*time.Millisecond, func() { _, _ = file.WriteString(pending) })
			_, err = printOneEvent(t, file, func() {})
			require.NoError(t, err)
			written, err := os.ReadFile(path)
			require.NoError(t, err)
			return string(written)
		}
		line := appendOneEvent("", "")
		require.NotEqual(t, "\n", line[:1])
		require.Equal(t, "whole\n"+line, appendOneEvent("whole\n", ""))
		require.Equal(t, "partial\n"+line, appendOneEvent("partial", ""))
		require.Equal(t, "concurrent\n"+line, appendOneEvent("concur", "rent\n"))
	})
}
