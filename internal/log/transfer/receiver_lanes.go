package transfer

import (
	"fmt"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

type receiverLane struct {
	unpacker eventlog.Unpacker
	// released, unless nil, is closed once the lane's last job no longer uses unpacker.
	released chan struct{}
}

// receiverLanes has the models of a Receiver.
type receiverLanes struct {
	codec eventlog.Codec
	// announcedLimit is that of the last kindLaneLimit, and highestLimit the highest so far.
	announcedLimit, highestLimit int
	lanes                        [maxLaneCount]*receiverLane
	currentIndex                 int
}

func (l *receiverLanes) selectLane(body *bincodec.Reader) error {
	index, count := int(body.Byte()), int(body.Byte())
	if index >= count || count > l.highestLimit {
		return fmt.Errorf("%w: lane %d of %d, limit %d", bincodec.ErrMalformed, index, count, l.highestLimit)
	}
	l.currentIndex = index
	clear(l.lanes[count:])
	return body.Finish()
}

func (l *receiverLanes) findCurrent() *receiverLane {
	if l.lanes[l.currentIndex] == nil {
		l.lanes[l.currentIndex] = &receiverLane{unpacker: eventlog.Unpacker{Codec: l.codec, Encoding: eventlog.Plain}}
	}
	return l.lanes[l.currentIndex]
}

// storePacked is storeBlocks for the whole of a packed batch.
func (r *Receiver) storePacked(packed []byte) (isSealed bool, err error) {
	r.batchBytes = 0
	isSealed = eventlog.IsPackedBlockSealed(packed)
	if end, err := r.options.Codec.PeekSealedEnd(packed, r.sealedEnd); err == nil && isSealed && r.canUsePipeline(end) {
		return true, r.submitPacked(packed, end)
	}
	scratch := bufferpool.Get(4 * len(packed))
	defer bufferpool.Put(scratch)
	return isSealed, r.runAfterPipeline(isSealed, func() (int, error) {
		raw, err := r.lanes.findCurrent().unpacker.Unpack((*scratch)[:0], packed, r.options.ReadTail())
		if err != nil {
			return len(packed), err
		}
		header, err := r.parseRequestedBlock(raw)
		if err != nil {
			return len(packed), err
		}
		r.recordBlocks(header)
		return len(packed), r.sink.AppendBlock(raw, false)
	})
}

// canUsePipeline reports whether the sealed blocks up to end can be verified without the sink, and need not be stored at once.
// More input always follows them, with which the receiver notices a failure of the pipeline.
func (r *Receiver) canUsePipeline(end event.Mark) bool {
	return r.backlog.plan.laneCount > 1 && r.sealedEnd.Position > 0 && end.Position < min(r.sourceEnd, r.request.until)
}

// runAfterPipeline calls step on the caller's goroutine, once all earlier blocks are stored.
func (r *Receiver) runAfterPipeline(isBulk bool, step func() (byteCount int, err error)) error {
	if err := r.pipeline.drain(); err != nil {
		return err
	}
	r.sealedEnd = event.Mark{}
	return runStep(r.selectSchedule(), isBulk, step)
}

func (r *Receiver) submitStored(raw []byte, end event.Mark) error {
	blocks := slices.Clone(raw)
	return r.submitJob(&pipelineJob{inputBytes: len(raw), prepare: func() ([]byte, error) {
		for rest := blocks; len(rest) > 0; {
			header, err := eventlog.ParseHeader(rest)
			if err == nil {
				err = header.VerifyEvents()
			}
			if err != nil {
				return nil, err
			}
			rest = rest[header.Length:]
		}
		return blocks, nil
	}}, end)
}

// submitPacked starts from the end that the previous block claims. That block's own job verifies it before this one is stored.
func (r *Receiver) submitPacked(item []byte, end event.Mark) error {
	packed, previous, lane, released := slices.Clone(item), r.sealedEnd, r.lanes.findCurrent(), make(chan struct{})
	releaseModel := sync.OnceFunc(func() { close(released) })
	job := &pipelineJob{inputBytes: len(packed), prerequisite: lane.released, release: releaseModel, prepare: func() ([]byte, error) {
		scratch := bufferpool.Get(4 * len(packed))
		defer bufferpool.Put(scratch)
		raw, err := lane.unpacker.UnpackSealed((*scratch)[:0], packed, previous, releaseModel)
		return slices.Clone(raw), err
	}}
	lane.released = released
	return r.submitJob(job, end)
}

func (r *Receiver) submitJob(job *pipelineJob, end event.Mark) error {
	job.sourceEnd, job.schedule, r.sealedEnd = r.sourceEnd, r.selectSchedule(), end
	return r.pipeline.submit(job)
}

// storeVerified is called by the pipeline, with the sealed blocks of consecutive jobs of which last is the newest.
func (r *Receiver) storeVerified(blocks []byte, last *pipelineJob) error {
	header, err := eventlog.ParseHeader(last.blocks)
	if err == nil {
		r.backlog.recordBlock(header)
		err = r.sink.AppendBlock(blocks, false)
	}
	if err == nil && r.options.OnProgress != nil {
		r.options.OnProgress(r.sink.End(), last.sourceEnd)
	}
	return err
}
