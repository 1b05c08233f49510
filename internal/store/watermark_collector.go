package store

import (
	"context"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// collectionDelay covers the differences between the nodes' readings of the realm clock, by which they time their proposals.
const collectionDelay = 10 * time.Millisecond

// watermarkCollector joins the watermarks that several nodes have chosen into one command. Every
// node applies each command and wakes its readers, at a cost that hardly depends on the count of watermarks.
type watermarkCollector struct {
	mutex sync.Mutex
	// open takes further watermarks, unless it is nil.
	open *watermarkGroup
}

type watermarkGroup struct {
	watermarks []Watermark
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// CommitWatermarksInGroup commits the watermarks of command, a result of View.PlanWatermarks on any node, with those
// of the other calls within collectionDelay. It returns once this node has applied them.
func (s *Store) CommitWatermarksInGroup(ctx context.Context, command []byte) error {
	watermarks, err := machine.DecodeWatermarks(command)
	if err != nil {
		return err
	}
	group := s.joinWatermarkGroup(watermarks)
	select {
	case <-group.done:
		return group.err
	case <-ctx.Done():
		return api.AsError(ctx.Err(), api.CodeOutcomeUnknown)
	}
}

func (s *Store) joinWatermarkGroup(watermarks []Watermark) *watermarkGroup {
	s.collector.mutex.Lock()
	defer s.collector.mutex.Unlock()
	if s.collector.open == nil {
		s.collector.open = &watermarkGroup{done: make(chan struct{})}
		time.AfterFunc(collectionDelay, s.commitWatermarkGroup)
	}
	s.collector.open.watermarks = append(s.collector.open.watermarks, watermarks...)
	return s.collector.open
}

func (s *Store) commitWatermarkGroup() {
	s.collector.mutex.Lock()
	group := s.collector.open
	s.collector.open = nil
	s.collector.mutex.Unlock()
	group.err = s.commit(s.lifetime, machine.EncodeWatermarks(group.watermarks))
	close(group.done)
}
