package transfer

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// A lane is a model at each end. It packs runs of consecutive blocks and keeps what it has learned between them,
// so the lanes of a transfer work at the same time, and lose far less than independent groups would.
const (
	maxLaneCount = 4
	runBlocks    = 16
	// laneBytesPerSecond is the rate of a link for which one core packs with time to spare.
	laneBytesPerSecond = 2e6
	// singleLaneBlocks are packed ahead with one lane, and otherwise a run for each, within maxAheadBytes of stored blocks.
	singleLaneBlocks = 4
	maxAheadBytes    = 4 << 20
	// minAheadEvents at the end of the source are packed when they are due, like live events.
	minAheadEvents = 1024
	// usualBlockBytes is the initial size of a buffer for one stored block.
	usualBlockBytes = 32 << 10
)

var errServeEnded = errors.New("the transfer has ended")

// workerGroup has the goroutines that pack ahead.
type workerGroup struct {
	sync.WaitGroup
	isStopped atomic.Bool
}

func (g *workerGroup) stop() {
	g.isStopped.Store(true)
	g.Wait()
}

type senderLane struct {
	packer eventlog.Packer
	// lastJob, unless nil, uses packer until it is done.
	lastJob *packJob
}

// laneSelection is the body of a kindLane. The zero value is the initial one.
type laneSelection struct{ index, lastIndex byte }

// packJob is a sealed block that is packed before it is due.
type packJob struct {
	// The worker owns the fields below until it closes done.
	done     chan struct{}
	block    *[]byte
	isPacked bool
	err      error

	lane        laneSelection
	storedBytes int
}

// senderLanes has the models of a Sender, and the blocks that it has read ahead.
type senderLanes struct {
	// workers is nil unless the Sender may start goroutines.
	workers *workerGroup
	// limit is that of the last kindLaneLimit, or 0.
	limit int
	lanes []*senderLane
	// current is the lane of the next block to pack, which has runLength blocks so far, and announced the last that was sent.
	current, announced laneSelection
	runLength          int
	jobs               []*packJob
	aheadBytes         int
}

func (l *senderLanes) setLimit(limit int) { l.limit = min(max(limit, 1), maxLaneCount) }

// selectLane makes the lane at index the current one of count, and drops the other models.
func (l *senderLanes) selectLane(index, count int) {
	codec := eventlog.ColumnarCodec
	if l.limit > 0 {
		codec = eventlog.LinkCodec
	}
	for len(l.lanes) < count {
		l.lanes = append(l.lanes, &senderLane{packer: eventlog.Packer{Codec: codec}})
	}
	l.lanes = slices.Delete(l.lanes, count, len(l.lanes))
	l.current, l.runLength = laneSelection{byte(index), byte(count - 1)}, 0
}

// announceLane appends a kindLane to buffer if the receiver has another lane.
func (l *senderLanes) announceLane(buffer []byte, lane laneSelection) []byte {
	if lane == l.announced {
		return buffer
	}
	l.announced = lane
	return appendMessage(buffer, kindLane, []byte{lane.index, lane.lastIndex + 1})
}

// countNeededLanes never falls within a backlog, unless the receiver says so, because each new model must learn.
func (s *Sender) countNeededLanes() int {
	count := max(len(s.lanes.lanes), 1+int(min(s.packing.bytes.perSecond/laneBytesPerSecond, maxLaneCount)))
	if s.packing.saturatedCount > 0 {
		count = maxLaneCount
	}
	return max(min(count, s.lanes.limit), 1)
}

// shouldPackNext reports whether to pack the next block.
func (s *Sender) shouldPackNext() bool {
	s.accumulatedShare = s.accumulatedShare%FullShare + min(s.packing.share, s.receiverShare)
	return s.accumulatedShare >= FullShare
}

// packAhead starts jobs for the next sealed blocks of a backlog that ends at last. It leaves any other case, such as an error, to queueBatch.
func (s *Sender) packAhead(last api.Position) {
	l := &s.lanes
	for l.workers != nil && min(s.packing.share, s.receiverShare) > 0 && s.request.first+minAheadEvents <= last {
		if len(l.jobs) >= max(singleLaneBlocks, runBlocks*len(l.lanes)*int(min(l.current.lastIndex, 1))) || l.aheadBytes >= maxAheadBytes {
			return
		}
		block := bufferpool.Get(usualBlockBytes)
		raw, end, err := s.source.Log.Export((*block)[:0], eventlog.Range{First: s.request.first, Last: last}, 0)
		var header eventlog.Header
		if err == nil {
			header, err = eventlog.ParseHeader(raw)
		}
		if err != nil || !header.IsSealed || header.End.Position != end || end == last {
			bufferpool.Put(block)
			return
		}
		*block = raw
		job := &packJob{done: make(chan struct{}), block: block, storedBytes: len(raw)}
		s.request.first, l.jobs, l.aheadBytes = end+1, append(l.jobs, job), l.aheadBytes+len(raw)
		if s.shouldPackNext() {
			s.startJob(job, header)
		} else {
			close(job.done)
		}
	}
}

func (s *Sender) startJob(job *packJob, header eventlog.Header) {
	l := &s.lanes
	if count := s.countNeededLanes(); l.runLength >= runBlocks || count != len(l.lanes) {
		l.selectLane(min(int(l.current.index)+1, len(l.lanes))%count, count)
	}
	lane := l.lanes[l.current.index]
	previous := lane.lastJob
	job.lane, lane.lastJob = l.current, job
	l.runLength++
	l.workers.Go(func() {
		defer close(job.done)
		if previous != nil {
			<-previous.done
		}
		if job.err = errServeEnded; l.workers.isStopped.Load() {
			return
		}
		job.err = runStep(s.schedule, true, func() (_ int, err error) {
			scratch := bufferpool.Get(header.Length)
			defer bufferpool.Put(scratch)
			var packed []byte
			if packed, job.isPacked, err = lane.packer.Pack((*scratch)[:0], header); job.isPacked {
				*job.block = append((*job.block)[:0], packed...)
			}
			return 0, err
		})
	})
}

func (j *packJob) isDone() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

// queuePackedAhead queues the blocks of the oldest jobs that are done, up to about maxBytes, because each write waits for the scheduler.
func (s *Sender) queuePackedAhead(end api.Position, maxBytes int) error {
	l := &s.lanes
	if s.receivedPrefix != nil {
		// omitReceivedPrefix expects one batch.
		maxBytes = 1
	}
	for len(l.jobs) > 0 && l.jobs[0].isDone() && len(s.buffer) < min(maxBytes, maxStoreBytes) {
		job := l.jobs[0]
		if job.err != nil {
			return job.err
		}
		l.jobs, l.aheadBytes = slices.Delete(l.jobs, 0, 1), l.aheadBytes-job.storedBytes
		kind, message := byte(kindBatch), s.buffer
		if job.isPacked {
			kind, message = kindPackedBatch, s.announceLane(message, job.lane)
		}
		message = appendBatchMessage(message, kind, end)
		s.setBatch(append(message, *job.block...), len(message))
		bufferpool.Put(job.block)
		s.isBulk, job.block = true, nil
	}
	return nil
}

// announceLane keeps a kindLane from preceding the first batch, which omitReceivedPrefix expects at the start of the buffer.
func (s *Sender) announceLane(buffer []byte, lane laneSelection) []byte {
	if s.receivedPrefix != nil && lane.index == 0 {
		return buffer
	}
	return s.lanes.announceLane(buffer, lane)
}

// packBatch replaces the queued batch, which is the one block of header, by its packed form if that is smaller. No job may be pending.
func (s *Sender) packBatch(kind byte, end api.Position, header eventlog.Header) error {
	if !header.IsSealed || len(s.lanes.lanes) == 0 {
		// A live tail keeps one model.
		s.lanes.selectLane(0, 1)
	}
	scratch := bufferpool.Get(len(s.buffer))
	defer bufferpool.Put(scratch)
	return runStep(s.schedule, s.isBulk, func() (int, error) {
		message := appendBatchMessage((*scratch)[:0], kind, end)
		batch, isPacked, err := s.lanes.lanes[s.lanes.current.index].packer.Pack(message, header)
		if isPacked {
			announcement := s.announceLane(s.buffer[:0], s.lanes.current)
			s.setBatch(append(announcement, batch...), len(announcement)+len(message))
		}
		return 0, err
	})
}
