package budget

import "math"

// Class is a use of a Budget.
type Class int

// The classes. A holder of one waits only for a later one, so waits form no cycle.
const (
	// Connection is the buffers and goroutines of an open connection.
	Connection Class = iota
	// Call is the goroutines of a call in progress, and a request of up to FreeRequestBytes.
	Call
	// WaitingRequest is the received part of a request that waits for one of the next two classes.
	WaitingRequest
	// SmallRequest is a request of up to MaxSmallRequestBytes, and LargeRequest a longer one.
	SmallRequest
	LargeRequest
	// Result is the answers that an append stream owes its client.
	Result
	// Forward is an append that waits for another realm.
	Forward
	// Read is a page, from before it is read until it is written to a socket.
	Read
	// Replay is the same for bulk reads, which therefore cannot delay others.
	Replay
	classCount
)

// shareCount is the count of equal shares of the capacity in which classLimit is given.
const shareCount = 32

type classLimit struct {
	name string
	// Other classes never use guaranteedShares. The class can borrow up to maxShares from those that are guaranteed to none.
	guaranteedShares, maxShares int64
	// maxBytes is the size beyond which more memory would only lengthen queues.
	maxBytes int64
}

// At DefaultCapacity a share has 16 MiB.
var classLimits = [classCount]classLimit{
	Connection:     {"connection", 2, 12, math.MaxInt64},
	Call:           {"call", 2, 16, math.MaxInt64},
	WaitingRequest: {"waiting_request", 1, 8, 256 << 20},
	SmallRequest:   {"small_request", 1, 6, 192 << 20},
	// Large requests fill at most two thirds of the bytes that consensus admits.
	LargeRequest: {"large_request", 3, 4, 64 << 20},
	Result:       {"result", 1, 2, 64 << 20},
	Forward:      {"forward", 1, 8, MaxForwardBytes},
	Read:         {"read", 2, 16, 256 << 20},
	Replay:       {"replay", 1, 8, 512 << 20},
}

// MaxForwardBytes bounds the class Forward at any capacity.
const MaxForwardBytes = 128 << 20

func (c Class) String() string { return classLimits[c].name }
