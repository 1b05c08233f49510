package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	// readerExitTimeout is how long a reader must keep the pipe open after it has read a page.
	readerExitTimeout = 250 * time.Millisecond
	pipePollInterval  = 20 * time.Millisecond
)

var errPipeClosed = errors.New("the reader has closed the pipe, so the consumer will print its last events again; " +
	"read the output until EOF, and use --limit instead of head to consume a fixed count")

var errNetworkOutput = errors.New("standard output is a network socket, which does not show what its reader has read, so the consumer could skip events; " +
	"write to a file, a pipe or a Unix socket, or run the command on the reader's host")

func isNetworkSocket(output io.Writer) bool {
	if !hasFileType(output, os.ModeSocket) {
		return false
	}
	domain, err := unix.GetsockoptInt(int(output.(*os.File).Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN)
	return err != nil || domain != unix.AF_UNIX
}

// pipeOutput delays the acknowledgements of a consumer that prints into a pipe or a socket.
//
// A write only fills the pipe's buffer, and a reader such as head reads more than it uses
// and then exits. So a page is acknowledged once it has left the buffer and the
// reader has kept the pipe open for another readerExitTimeout.
type pipeOutput struct {
	file *os.File
	// queueRequest is the ioctl that returns an upper bound of the unread bytes, which is 0 if there are none.
	queueRequest uint
	acknowledge  func(api.Event)
	writtenBytes atomic.Int64
	// pageAdded wakes acknowledgePages, which sends its result to outcome.
	pageAdded chan struct{}
	outcome   chan error

	mutex sync.Mutex
	// pending has the pages in the pipe's buffer and those of the last two timeouts, oldest first.
	pending []pendingPage
}

type pendingPage struct {
	endOffset int64
	lastEvent api.Event
}

// startPipeOutput returns nil unless output is a pipe or a socket. Once ctx is done, it no longer waits for unread pages.
func startPipeOutput(ctx context.Context, output io.Writer, acknowledge func(api.Event)) *pipeOutput {
	p := &pipeOutput{acknowledge: acknowledge, pageAdded: make(chan struct{}, 1), outcome: make(chan error, 1)}
	switch {
	case hasFileType(output, os.ModeNamedPipe):
		p.queueRequest = unix.TIOCINQ
	case hasFileType(output, os.ModeSocket):
		p.queueRequest = unix.SIOCOUTQ
	default:
		return nil
	}
	p.file = output.(*os.File)
	go func() { p.outcome <- p.acknowledgePages(ctx) }()
	return p
}

func (p *pipeOutput) Write(data []byte) (int, error) {
	byteCount, err := p.file.Write(data)
	p.writtenBytes.Add(int64(byteCount))
	return byteCount, err
}

// addPage records that everything up to lastEvent has been written.
func (p *pipeOutput) addPage(lastEvent api.Event) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// These fields would retain the allocation of the whole page.
	lastEvent.NewEvent, lastEvent.Stream = api.NewEvent{}, ""
	p.pending = append(p.pending, pendingPage{p.writtenBytes.Load(), lastEvent})
	notify.Signal(p.pageAdded)
	return nil
}

// waitForReader returns when no further page will be acknowledged.
func (p *pipeOutput) waitForReader() error {
	close(p.pageAdded)
	return <-p.outcome
}

func (p *pipeOutput) acknowledgePages(ctx context.Context) error {
	for range p.pageAdded {
		for hasUnread := true; hasUnread; {
			isInterrupted := ctx.Err() != nil
			// In this order, a concurrent write can only lower the offset.
			writtenBytes := p.writtenBytes.Load()
			unreadBytes, err := unix.IoctlGetUint32(int(p.file.Fd()), p.queueRequest)
			if err != nil {
				return err
			}
			readPages, unreadCount := p.takePages(writtenBytes - int64(unreadBytes))
			if err := p.acknowledgeIfOpen(readPages, unreadCount); err != nil {
				return err
			}
			hasUnread = unreadCount > 0 && !isInterrupted
		}
	}
	return nil
}

// takePages removes the pages that end at or before offset.
func (p *pipeOutput) takePages(offset int64) (pages []pendingPage, remainingCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.pending) > 0 && p.pending[0].endOffset <= offset {
		pages, p.pending = append(pages, p.pending[0]), p.pending[1:]
	}
	return pages, len(p.pending)
}

func (p *pipeOutput) acknowledgeIfOpen(readPages []pendingPage, unreadCount int) (err error) {
	if len(readPages) > 0 {
		if err = p.requireOpenAfter(readerExitTimeout); err == nil {
			p.acknowledge(readPages[len(readPages)-1].lastEvent)
		}
	} else if unreadCount > 0 {
		err = p.requireOpenAfter(pipePollInterval)
	}
	return err
}

func (p *pipeOutput) requireOpenAfter(delay time.Duration) error {
	time.Sleep(delay)
	// Without requested events, poll reports only POLLERR and POLLHUP. It fails with EINTR only if it has found no event.
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(p.file.Fd())}}, 0)
	switch {
	case errors.Is(err, unix.EINTR):
		return nil
	case err == nil && readyCount > 0:
		return errPipeClosed
	}
	return err
}
