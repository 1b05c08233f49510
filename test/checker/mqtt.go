package checker

import (
	"errors"
	"fmt"
)

// DeviceHistory is what one MQTT client has sent to one topic, and what the other end has in the end. Messages are numbered from 0.
type DeviceHistory struct {
	Device string
	// IsDuplicateFree is true for messages with IDs, and for QoS 2 in a persistent session.
	IsDuplicateFree bool
	// The messages below AcknowledgedCount were acknowledged, and those below SentCount were sent at least once.
	AcknowledgedCount, SentCount int
	// WindowSize, unless it is 0, bounds the messages that were in flight at once, and so how far a repeat can go back.
	WindowSize int
	// Stored has the numbers in the order of the stream, or of the deliveries to a subscriber.
	Stored []int
}

// CheckDevices requires that no acknowledged message is lost, none is invented, each is first
// stored after its predecessor, and that only a device without IsDuplicateFree has duplicates.
func CheckDevices(histories ...DeviceHistory) (violations error) {
	for _, history := range histories {
		if err := history.check(); err != nil {
			violations = errors.Join(violations, fmt.Errorf("device %s: %w", history.Device, err))
		}
	}
	return violations
}

func (h DeviceHistory) check() error {
	next := 0
	for index, number := range h.Stored {
		switch {
		case number < 0 || number >= h.SentCount:
			return fmt.Errorf("item %d is message %d, which was never sent", index, number)
		case number > next:
			return fmt.Errorf("item %d is message %d, but message %d is missing before it", index, number, next)
		case number == next:
			next++
		case h.IsDuplicateFree:
			return fmt.Errorf("item %d repeats message %d", index, number)
		case h.WindowSize > 0 && number < next-h.WindowSize:
			return fmt.Errorf("item %d repeats message %d after message %d, which was sent after its acknowledgement", index, number, next-1)
		}
	}
	if next < h.AcknowledgedCount {
		return fmt.Errorf("%d messages were acknowledged, but message %d is missing", h.AcknowledgedCount, next)
	}
	return nil
}
