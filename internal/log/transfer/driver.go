package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// ServeOptions configure Serve.
type ServeOptions struct {
	// TailDelay is the minimum interval between batches of live events. Larger
	// batches compress better. The first event after a pause is sent at once.
	TailDelay time.Duration
	// Pace, unless nil, may block. It is called before each write of sealed blocks.
	Pace func(ctx context.Context, byteCount int) error
	// Schedule, unless nil, may block before it calls step, which packs a sealed block. Calls are concurrent.
	Schedule func(step func() (byteCount int, err error)) error
	// ScheduleScan is like Schedule, for a step of a Filter that scans more than a short live tail.
	ScheduleScan func(step func() (byteCount int, err error)) error
}

// closeTimeout is how long a failed sender waits for the receiver to close first.
// Closing a TCP socket with unread credit resets it, which can discard the failure message.
const closeTimeout = 5 * time.Second

// Serve answers one request on conn and closes conn. It returns nil if the
// receiver ends the stream. resolve returns the log for a requested name.
func Serve(ctx context.Context, conn io.ReadWriteCloser, resolve func(name string) (Source, error), options ServeOptions) error {
	driver := &senderDriver{conn: conn, options: options, sender: NewSender(resolve, options.TailDelay), received: make(chan struct{}, 1)}
	driver.sender.schedule, driver.sender.scheduleScan = options.Schedule, options.ScheduleScan
	driver.sender.lanes.workers = new(workerGroup)
	defer driver.sender.lanes.workers.stop()
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	reader.Go(func() { cancel(driver.readInput()) })
	if err := useConnection(ctx, conn, func() error { return driver.writeOutput(ctx) }); driver.failure == nil && !errors.Is(err, io.EOF) {
		return err
	}
	return driver.failure
}

// useConnection calls run and closes conn, early if ctx ends. It then reports the cause of ctx.
func useConnection(ctx context.Context, conn io.Closer, run func() error) error {
	closeConnection := sync.OnceFunc(func() { _ = conn.Close() })
	defer closeConnection()
	defer context.AfterFunc(ctx, closeConnection)()
	err := run()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// senderDriver reads and writes on separate goroutines, so that a blocked write never blocks the receiver's.
type senderDriver struct {
	conn     io.ReadWriter
	options  ServeOptions
	received chan struct{}
	// failure is the error of the sender, as opposed to one of the connection.
	failure error

	mutex  sync.Mutex
	sender *Sender
}

func (d *senderDriver) readInput() error {
	buffer := make([]byte, 512)
	for {
		count, err := d.conn.Read(buffer)
		if err != nil {
			return err
		}
		d.mutex.Lock()
		d.sender.Receive(buffer[:count])
		d.mutex.Unlock()
		notify.Signal(d.received)
	}
}

func (d *senderDriver) writeOutput(ctx context.Context) (err error) {
	for err == nil {
		var output Output
		d.mutex.Lock()
		start := time.Now()
		output, d.failure = d.sender.Poll(start)
		d.sender.packing.recordWork(start, time.Now(), len(output.Data))
		d.mutex.Unlock()
		switch {
		case d.failure != nil:
			return notify.Sleep(ctx, closeTimeout)
		case output.IsPacking:
			start = time.Now()
			err = d.waitForWork(ctx, output)
			d.sender.packing.recordWork(start, time.Now(), 0)
		case len(output.Data) == 0:
			err = d.waitForWork(ctx, output)
		default:
			err = d.writeData(ctx, output)
		}
	}
	return err
}

func (d *senderDriver) writeData(ctx context.Context, output Output) error {
	if output.IsBulk && d.options.Pace != nil {
		start := time.Now()
		if err := d.options.Pace(ctx, len(output.Data)); err != nil {
			return err
		}
		d.sender.packing.recordWork(start, time.Now(), 0)
	}
	_, err := d.conn.Write(output.Data)
	return err
}

func (d *senderDriver) waitForWork(ctx context.Context, output Output) error {
	var timeout <-chan time.Time
	if !output.WakeAt.IsZero() {
		timeout = time.After(time.Until(output.WakeAt))
	}
	select {
	case <-d.received:
	case <-output.Changed:
	case <-timeout:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Fetch appends to sink the events that follow its end in the source's log
// called name, and closes conn. It returns nil only when sink has reached
// options.Until, and at once if it already has. A fork is a *ForkError.
func Fetch(ctx context.Context, conn io.ReadWriteCloser, name string, sink Sink, options FetchOptions) error {
	return runReceiver(ctx, conn, func() (*Receiver, error) { return NewReceiver(name, sink, options) })
}

// Repair replaces a range from log.Damaged by the blocks of the source's log
// called name, and closes conn. Blocks repaired before an error stay repaired.
func Repair(ctx context.Context, conn io.ReadWriteCloser, name string, log *eventlog.Log, damaged eventlog.Range) error {
	return runReceiver(ctx, conn, func() (*Receiver, error) { return NewRepairReceiver(name, log, damaged) })
}

func runReceiver(ctx context.Context, conn io.ReadWriteCloser, createReceiver func() (*Receiver, error)) error {
	return useConnection(ctx, conn, func() error {
		receiver, err := createReceiver()
		if err != nil {
			return err
		}
		defer receiver.backlog.finish()
		idleBuffer := make([]byte, maxIdleBufferBytes)
		for err == nil && !receiver.Done() {
			err = exchangeData(conn, receiver, idleBuffer)
		}
		// The blocks that have arrived before a cut are stored.
		return cmp.Or(receiver.pipeline.drain(), err)
	})
}

var bulkBuffers = sync.Pool{New: func() any { return new([MaxWriteBytes]byte) }}

// exchangeData sends the receiver's output and gives it the result of one read.
func exchangeData(conn io.ReadWriter, receiver *Receiver, buffer []byte) error {
	if output := receiver.Poll(time.Now()); len(output) > 0 {
		if _, err := conn.Write(output); err != nil {
			return err
		}
	}
	// A bulk buffer of packed blocks would take 50 ms, during which the sender gets no credit.
	if hasBacklog := receiver.sourceEnd > receiver.findEnd(); hasBacklog && (receiver.announcedShare == 0 || receiver.pipeline.isActive) {
		bulkBuffer := bulkBuffers.Get().(*[MaxWriteBytes]byte)
		defer bulkBuffers.Put(bulkBuffer)
		buffer = bulkBuffer[:]
	}
	count, err := io.ReadAtLeast(conn, buffer, 1)
	if err != nil {
		return fmt.Errorf("receive log %q after position %d: %w", receiver.request.name, receiver.findEnd(), err)
	}
	start := time.Now()
	sealedBytes, err := receiver.Receive(start, buffer[:count])
	end := time.Now()
	receiver.recordWork(start, end, count)
	if sealedBytes > 0 {
		receiver.window.recordPause(start, end)
	}
	return err
}
