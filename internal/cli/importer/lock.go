package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
)

const lockPollInterval = 100 * time.Millisecond

var errLockRequired = errors.New("the anchor has no condition, and another import holds the lock of the file")

// inputLock serializes the imports of one file on one host, for those whose anchor cannot be conditional.
//
// It is the name of an abstract Unix socket, which the end of the process releases. A lock on the file itself could block its writer.
type inputLock struct {
	// address is nil if the input is no regular file.
	address *net.UnixAddr
	socket  *net.UnixConn
}

func newInputLock(input io.Reader, stream string) *inputLock {
	if file, isFile := input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			stat := info.Sys().(*syscall.Stat_t)
			return &inputLock{address: &net.UnixAddr{Name: fmt.Sprintf("@realmlog-import-%x-%x-%.48s", stat.Dev, stat.Ino, stream)}}
		}
	}
	return &inputLock{}
}

// tryAcquire returns false if another import holds the lock. Any other error, as in a sandbox without Unix sockets, leaves the import unlocked.
func (l *inputLock) tryAcquire() bool {
	if l.address == nil || l.socket != nil {
		return true
	}
	var err error
	l.socket, err = net.ListenUnixgram("unixgram", l.address)
	return !errors.Is(err, syscall.EADDRINUSE)
}

func (l *inputLock) acquire(ctx context.Context) error {
	for !l.tryAcquire() {
		if err := notify.Sleep(ctx, lockPollInterval); err != nil {
			return fmt.Errorf("another import of this file is still running: %w", err)
		}
	}
	return nil
}

func (l *inputLock) release() {
	if l.socket != nil {
		_ = l.socket.Close()
	}
}
