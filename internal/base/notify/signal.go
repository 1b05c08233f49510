package notify

// Signal wakes the one goroutine that receives from channel, which must have
// capacity 1. Signals that arrive before it wakes are merged.
func Signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
