package budget

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// callBytes is the reservation of the class Call.
	callBytes = 16 << 10
	// FreeRequestBytes is the size up to which a request needs no reservation, so that a heartbeat never waits for memory.
	FreeRequestBytes = 4 << 10
	// MaxSmallRequestBytes separates the classes SmallRequest and LargeRequest.
	MaxSmallRequestBytes = 256 << 10
	// SmallWindowBytes is what flow control lets a call send that the node does not read yet. It limits a busy stream.
	SmallWindowBytes = 64 << 10
	// LargeWindowBytes replaces it for largeWindowClientCount clients of a port. Thousands would exceed the memory.
	LargeWindowBytes       = 1 << 20
	largeWindowClientCount = 32
	// requestCopyCount accounts for a request as received and as decoded.
	requestCopyCount = 2
	// MaxRequestWait is how long a call with a single request waits for memory before it is refused.
	MaxRequestWait = 5 * time.Second
)

// AdmitCall returns the reservation for a call of c, which may be nil, or api.CodeOverloaded.
func (c *Client) AdmitCall() (*Reservation, error) {
	reservation := c.NewReservation(Call)
	return reservation, reservation.TryReserve(callBytes)
}

// ReserveForStream is reservation.Reserve for a stream of c, which may be nil. See pauseStream.
func (c *Client) ReserveForStream(ctx context.Context, reservation *Reservation, byteCount int) error {
	if reservation.TryReserve(byteCount) == nil {
		return nil
	}
	return c.pauseStream(func() error { return reservation.Reserve(ctx, byteCount) })
}

// AcquireForStream is the same for slots.Acquire.
func (c *Client) AcquireForStream(ctx context.Context, slots *semaphore.Weighted, slotCount int64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if slots.TryAcquire(slotCount) {
		return nil
	}
	return c.pauseStream(func() error { return slots.Acquire(ctx, slotCount) })
}

// pauseStream counts the window of a stream as a WaitingRequest during wait, when the stream does not receive.
// Without room for that it closes c, because an ended call keeps its window until its answers are read.
func (c *Client) pauseStream(wait func() error) error {
	waiting := c.NewReservation(WaitingRequest)
	defer waiting.Release()
	if err := waiting.TryReserve(c.WindowBytes()); err != nil {
		slog.Warn("closing a client connection whose stream must wait, because the memory budget has no room for its window", "address", c.RemoteAddr().String())
		_ = c.Close()
		return err
	}
	return wait()
}

// HoldWindow adds an ended call and its window to the empty reservation, unless that is released. Without room it closes c.
func (c *Client) HoldWindow(reservation *Reservation) {
	if reservation.TryReserve(callBytes+c.WindowBytes()) == nil {
		reservation.MarkUnsent()
		return
	}
	isHeld := false
	reservation.update(func() { isHeld = true })
	if isHeld {
		slog.Warn("closing a client connection that does not read an ended stream, because the memory budget has no room for its window", "address", c.RemoteAddr().String())
		_ = c.Close()
	}
}

// Request is the memory of a request that is being received. It is not safe for concurrent use.
type Request struct {
	// Client is nil for a request without a budget.
	Client *Client
	// Timeout, unless 0, bounds each wait.
	Timeout time.Duration

	capacity    int
	reservation *Reservation
}

// Capacity returns the size up to which the request may be received.
func (r *Request) Capacity() int { return max(r.capacity, FreeRequestBytes) }

// Grow waits until the request may have capacity bytes, or returns api.CodeOverloaded. While it waits, its
// receivedBytes count as a WaitingRequest: requests that kept their class meanwhile could fill it, and none would complete.
func (r *Request) Grow(ctx context.Context, receivedBytes, capacity int) error {
	if capacity <= r.Capacity() {
		return nil
	}
	class := SmallRequest
	if capacity > MaxSmallRequestBytes {
		class = LargeRequest
	}
	r.Release()
	grown := r.Client.NewReservation(class)
	if grown.TryReserve(requestCopyCount*capacity) != nil {
		if err := r.awaitReservation(ctx, grown, receivedBytes, capacity); err != nil {
			return err
		}
	}
	r.capacity, r.reservation = capacity, grown
	return nil
}

func (r *Request) awaitReservation(ctx context.Context, grown *Reservation, receivedBytes, capacity int) error {
	waiting := r.Client.NewReservation(WaitingRequest)
	defer waiting.Release()
	if err := waiting.TryReserve(receivedBytes + r.Client.WindowBytes()); err != nil {
		return err
	}
	if r.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.Timeout)
		defer cancel()
	}
	return grown.Reserve(ctx, requestCopyCount*capacity)
}

// TakeReservation empties r. The caller releases the result, which is nil for a request within FreeRequestBytes.
func (r *Request) TakeReservation() *Reservation {
	taken := r.reservation
	r.capacity, r.reservation = 0, nil
	return taken
}

// Release empties r.
func (r *Request) Release() { r.TakeReservation().Release() }
