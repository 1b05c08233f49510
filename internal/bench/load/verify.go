package load

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// ErrWrongAnswer marks an answer that contradicts an acknowledgement or an ordering guarantee.
var ErrWrongAnswer = errors.New("wrong answer")

// replayChecker checks the order of one replay and accumulates its digest.
type replayChecker struct {
	ledger   *Ledger
	request  api.ReadEventsRequest
	cursor   api.Cursor
	position api.Position
	total    digest
	// streams is nil in a subscriber, of which there may be thousands.
	streams []digest
}

func newReplayChecker(ledger *Ledger, request api.ReadEventsRequest) *replayChecker {
	return &replayChecker{ledger: ledger, request: request, cursor: request.After}
}

func (c *replayChecker) checkEvent(event *api.Event) error {
	prefix := c.request.Filter.StreamPrefix
	if event.Cursor <= c.cursor || prefix == "" && event.Cursor != c.cursor+1 {
		return fmt.Errorf("%w: cursor %d follows cursor %d", ErrWrongAnswer, event.Cursor, c.cursor)
	}
	c.cursor = event.Cursor
	if !strings.HasPrefix(event.Stream, prefix) {
		return fmt.Errorf("%w: stream %q does not match the filter %q", ErrWrongAnswer, event.Stream, prefix)
	}
	streamIndex, found := c.ledger.findStreamIndex(event.Stream)
	if !found {
		return nil
	}
	if event.Position <= c.position {
		return fmt.Errorf("%w: position %d follows position %d", ErrWrongAnswer, event.Position, c.position)
	}
	c.position = event.Position
	eventDigest := computeEventDigest(streamIndex, event.Version, event.Position, &event.NewEvent)
	c.total.add(eventDigest)
	if c.streams == nil {
		return nil
	}
	return extendStreamDigest(&c.streams[streamIndex], event, eventDigest)
}

func extendStreamDigest(stream *digest, event *api.Event, eventDigest digest) error {
	if event.Version != api.Version(stream.count) {
		return fmt.Errorf("%w: stream %s has version %d at position %d, expected version %d", ErrWrongAnswer, event.Stream, event.Version, event.Position, stream.count)
	}
	stream.add(eventDigest)
	return nil
}

func (c *replayChecker) countEvents() uint64 { return c.total.count }

func (c *replayChecker) checkComplete() error {
	prefix := c.request.Filter.StreamPrefix
	for index, actual := range c.streams {
		if name := c.ledger.StreamName(index); strings.HasPrefix(name, prefix) {
			if err := compareDigests(name, actual, c.ledger.readDigest(index)); err != nil {
				return err
			}
		}
	}
	return compareDigests(c.ledger.realm, c.total, c.ledger.sumDigests(prefix))
}

// streamChecker checks the events of one stream from version 0.
type streamChecker struct {
	ledger      *Ledger
	streamIndex int
	total       digest
}

func (c *streamChecker) checkEvent(event *api.Event) error {
	if name := c.ledger.StreamName(c.streamIndex); event.Stream != name {
		return fmt.Errorf("%w: a read of stream %s returned an event of stream %q", ErrWrongAnswer, name, event.Stream)
	}
	return extendStreamDigest(&c.total, event, computeEventDigest(c.streamIndex, event.Version, event.Position, &event.NewEvent))
}

func (c *streamChecker) countEvents() uint64 { return c.total.count }

func (c *streamChecker) checkComplete() error {
	return compareDigests(c.ledger.StreamName(c.streamIndex), c.total, c.ledger.readDigest(c.streamIndex))
}

func compareDigests(subject string, actual, expected digest) error {
	if actual.count != expected.count {
		return fmt.Errorf("%w: read %d events of %s, but %d were acknowledged", ErrWrongAnswer, actual.count, subject, expected.count)
	}
	if actual.sum != expected.sum {
		return fmt.Errorf("%w: the %d events of %s differ from the acknowledged ones in position, version, ID, type or data", ErrWrongAnswer, actual.count, subject)
	}
	return nil
}

// VerifyReplay replays to the head and checks that cursors and versions have no
// gaps and that the ledger's streams hold exactly the acknowledged events. The
// request must start before the first of them, and its only filter may be
// StreamPrefix. No append to the ledger may be in progress. The result counts the ledger's events.
func (l *Ledger) VerifyReplay(ctx context.Context, driver Driver, request api.ReadEventsRequest) (eventCount uint64, err error) {
	checker := newReplayChecker(l, request)
	checker.streams = make([]digest, len(l.streams))
	for event, err := range driver.ReadEvents(ctx, request) {
		if err == nil {
			err = checker.checkEvent(&event)
		}
		if err != nil {
			return 0, fmt.Errorf("replay of %s after cursor %d: %w", l.realm, checker.cursor, err)
		}
	}
	return checker.countEvents(), checker.checkComplete()
}

// VerifyStream is VerifyReplay for a read of one whole stream.
func (l *Ledger) VerifyStream(ctx context.Context, driver Driver, streamIndex int) (eventCount uint64, err error) {
	checker := streamChecker{ledger: l, streamIndex: streamIndex}
	for event, err := range driver.ReadStream(ctx, api.ReadStreamRequest{Stream: l.StreamName(streamIndex)}) {
		if api.CodeOf(err) == api.CodeNotFound {
			break
		}
		if err == nil {
			err = checker.checkEvent(&event)
		}
		if err != nil {
			return 0, err
		}
	}
	return checker.countEvents(), checker.checkComplete()
}
