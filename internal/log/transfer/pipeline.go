package transfer

import (
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
)

const (
	// A pipeline has room for a run of each lane, and for part of the next.
	maxPipelineJobs       = (maxLaneCount + 1) * runBlocks
	maxPipelineInputBytes = 1 << 20
	// Above maxPipelineOutputBytes of blocks that wait for earlier ones, only the oldest job starts.
	maxPipelineOutputBytes = 4 << 20
)

// pipelineJob turns received bytes into verified sealed blocks.
type pipelineJob struct {
	inputBytes int
	sourceEnd  api.Position
	// prerequisite, unless nil, is closed before the job starts. release, unless nil, is called when it has ended.
	prerequisite <-chan struct{}
	release      func()
	// prepare runs as a step of schedule, which may be nil.
	schedule func(step func() (int, error)) error
	prepare  func() (blocks []byte, err error)

	isPrepared bool
	blocks     []byte
	err        error
}

// pipeline runs jobs concurrently, and stores their blocks in the order of submission.
//
// A block is stored only after its own job and all earlier ones have succeeded. So the sink is the same prefix as
// without a pipeline, and the error is that of the first bad block. One goroutine calls the methods.
type pipeline struct {
	// isActive is true from submit until drain. Meanwhile only the pipeline uses the sink.
	isActive bool
	store    func(blocks []byte, last *pipelineJob) error
	workers  sync.WaitGroup

	mutex   sync.Mutex
	changed sync.Cond
	// jobs has those that are not stored yet, and is empty once err is set.
	jobs                    []*pipelineJob
	inputBytes, outputBytes int
	isStoring               bool
	err                     error
}

func (p *pipeline) initialize(store func(blocks []byte, last *pipelineJob) error) {
	p.store, p.changed.L = store, &p.mutex
}

// submit waits for room and starts job, or returns the error of an earlier one.
func (p *pipeline) submit(job *pipelineJob) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.err == nil && (len(p.jobs) >= maxPipelineJobs || p.inputBytes >= maxPipelineInputBytes) {
		p.changed.Wait()
	}
	if p.err == nil {
		p.isActive, p.jobs, p.inputBytes = true, append(p.jobs, job), p.inputBytes+job.inputBytes
		p.workers.Go(func() { p.runJob(job) })
	}
	return p.err
}

// isDrained reports whether drain has nothing left to store.
func (p *pipeline) isDrained() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.jobs) == 0
}

// drain waits until every job has ended, and returns the first error.
func (p *pipeline) drain() error {
	p.workers.Wait()
	p.isActive = false
	return p.err
}

func (p *pipeline) runJob(job *pipelineJob) {
	if job.release != nil {
		defer job.release()
	}
	if job.prerequisite != nil {
		<-job.prerequisite
	}
	if !p.waitForOutputRoom(job) {
		return
	}
	// The blocks are stored within a step too, and wait for no other.
	if err := runStep(job.schedule, true, func() (int, error) {
		blocks, err := job.prepare()
		p.finishJob(job, blocks, err)
		return job.inputBytes, nil
	}); err != nil {
		p.finishJob(job, nil, err)
	}
}

// waitForOutputRoom returns false if the pipeline has failed.
func (p *pipeline) waitForOutputRoom(job *pipelineJob) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.err == nil && p.outputBytes >= maxPipelineOutputBytes && p.jobs[0] != job {
		p.changed.Wait()
	}
	return p.err == nil
}

// finishJob stores the oldest jobs that are prepared, unless another goroutine does.
func (p *pipeline) finishJob(job *pipelineJob, blocks []byte, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	job.isPrepared, job.blocks, job.err = true, blocks, err
	p.outputBytes += len(blocks)
	for !p.isStoring && len(p.jobs) > 0 && p.jobs[0].isPrepared {
		if p.err = p.jobs[0].err; p.err == nil {
			p.storeOldest()
		}
		if p.err != nil {
			p.jobs = nil
		}
		p.changed.Broadcast()
	}
}

// storeOldest releases the mutex while it writes.
func (p *pipeline) storeOldest() {
	scratch := bufferpool.Get(maxStoreBytes)
	defer bufferpool.Put(scratch)
	blocks, count, inputBytes := (*scratch)[:0], 0, 0
	for _, job := range p.jobs {
		if !job.isPrepared || job.err != nil || count > 0 && len(blocks)+len(job.blocks) > maxStoreBytes {
			break
		}
		blocks, count, inputBytes = append(blocks, job.blocks...), count+1, inputBytes+job.inputBytes
	}
	last := p.jobs[count-1]
	p.isStoring = true
	p.mutex.Unlock()
	err := p.store(blocks, last)
	p.mutex.Lock()
	p.jobs, p.inputBytes, p.outputBytes = slices.Delete(p.jobs, 0, count), p.inputBytes-inputBytes, p.outputBytes-len(blocks)
	p.isStoring, p.err = false, err
}
