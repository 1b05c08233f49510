package simulation

import "time"

// Network carries messages between named nodes.
type Network struct {
	// A message takes between Latency and twice that, so messages are reordered.
	Latency time.Duration
	// These are the probabilities that a message is lost, delivered twice, or delayed by up to MaxDelay.
	LossProbability, DuplicateProbability, DelayProbability float64
	MaxDelay                                                time.Duration

	scheduler *Scheduler
	// maxBytes has the size of the largest message that each faulty directed link passes.
	maxBytes map[[2]string]int
	// sentBytes counts the bytes of the virtual second that starts at sentSince.
	sentBytes int
	sentSince time.Duration
}

// NewNetwork returns a network without faults.
func NewNetwork(scheduler *Scheduler) *Network {
	return &Network{Latency: 100 * time.Microsecond, scheduler: scheduler, maxBytes: map[[2]string]int{}}
}

// LimitSize makes the link in one direction drop messages of more than maxBytes.
func (n *Network) LimitSize(from, to string, maxBytes int) {
	n.maxBytes[[2]string{from, to}] = maxBytes
}

// Block makes the link in one direction drop every message.
func (n *Network) Block(from, to string) { n.LimitSize(from, to, -1) }

// Unblock repairs the link in one direction.
func (n *Network) Unblock(from, to string) { delete(n.maxBytes, [2]string{from, to}) }

// Heal repairs all links.
func (n *Network) Heal() { clear(n.maxBytes) }

// CanDeliver reports whether the link passes a message of byteCount bytes.
func (n *Network) CanDeliver(from, to string, byteCount int) bool {
	limit, faulty := n.maxBytes[[2]string{from, to}]
	return !faulty || byteCount <= limit
}

// Send schedules zero, one or two calls of deliver.
func (n *Network) Send(from, to string, byteCount int, deliver func()) {
	if !n.CanDeliver(from, to, byteCount) || n.scheduler.DrawBool(n.LossProbability) {
		return
	}
	n.countSentBytes(from, to, byteCount)
	n.scheduler.After(n.DrawDelay(), deliver)
	if n.scheduler.DrawBool(n.DuplicateProbability) {
		n.scheduler.After(n.DrawDelay(), deliver)
	}
}

// DrawDelay returns the time that one message takes.
func (n *Network) DrawDelay() time.Duration {
	if n.scheduler.DrawBool(n.DelayProbability) {
		return n.Latency + n.scheduler.DrawDuration(n.MaxDelay)
	}
	return n.Latency + n.scheduler.DrawDuration(n.Latency)
}

// DrawConditions selects the latency and the probabilities at random.
func (n *Network) DrawConditions() {
	n.Latency = DrawItem(n.scheduler, 100*time.Microsecond, 5*time.Millisecond)
	n.LossProbability = DrawItem(n.scheduler, 0, 0.01)
	n.DuplicateProbability = DrawItem(n.scheduler, 0, 0.02)
	n.DelayProbability, n.MaxDelay = DrawItem(n.scheduler, 0, 0.02), 2*time.Second
}

// countSentBytes makes a message storm a violation before it exhausts the memory of the host.
func (n *Network) countSentBytes(from, to string, byteCount int) {
	const maxBytesPerSecond = 256 << 20
	if second := n.scheduler.Now().Truncate(time.Second); second != n.sentSince {
		n.sentSince, n.sentBytes = second, 0
	}
	n.sentBytes += byteCount
	if n.sentBytes > maxBytesPerSecond {
		n.scheduler.Failf("over %d bytes were sent in one second, the last %d from %s to %s", maxBytesPerSecond, byteCount, from, to)
	}
}
