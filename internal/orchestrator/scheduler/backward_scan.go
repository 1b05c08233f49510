package scheduler

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// backwardScan reads each local stream with a prefix from its end back to the StartPosition of the retraction.
// The streams are listed from the store, because the State lacks those of deleted jobs.
type backwardScan struct {
	prefix string
	// stream is being read, and nextVersion is its last unread version.
	stream      string
	nextVersion api.Version
	hasEnded    bool
}

func newBackwardScan(prefix string) backwardScan {
	return backwardScan{prefix: prefix, nextVersion: api.NoStream}
}

// advanceScan calls visit for the next events, up to maxRetractionReads.
func (s *Scheduler) advanceScan(scan *backwardScan, visit func(api.Event) error) (err error) {
	for r := s.retraction; err == nil && !scan.hasEnded && r.readCount < maxRetractionReads; r.readCount++ {
		if scan.nextVersion < 0 {
			err = s.selectNextStream(scan)
		} else {
			err = s.visitNextEvent(scan, visit)
		}
	}
	return err
}

func (s *Scheduler) selectNextStream(scan *backwardScan) error {
	list, err := s.environment.ListStreams(api.ListStreamsRequest{Prefix: scan.prefix, After: scan.stream, Limit: 1, Stale: true})
	scan.hasEnded = len(list.Streams) == 0
	if !scan.hasEnded {
		scan.stream, scan.nextVersion = list.Streams[0].Stream, api.StreamEnd
	}
	return err
}

func (s *Scheduler) visitNextEvent(scan *backwardScan, visit func(api.Event) error) error {
	event, found, err := s.environment.Reader.ReadEvent(scan.stream, scan.nextVersion)
	if !found || event.Position <= s.retraction.StartPosition {
		scan.nextVersion = api.NoStream
		return model.IgnoreDeleted(err)
	}
	scan.nextVersion = event.Version - 1
	return visit(event)
}
