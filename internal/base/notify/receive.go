package notify

import "context"

// WaitForSignal receives one Signal from channel. It returns false if ctx is done.
func WaitForSignal(ctx context.Context, channel <-chan struct{}) bool {
	select {
	case <-channel:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
