package worker

import (
	"hash/crc32"
	"strconv"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// killMarginDivisor reserves a fraction of the lease timeout for killing the job and for clock drift.
	killMarginDivisor = 10
	maxResendDelay    = 100 * time.Millisecond
)

// Lease decides when a worker may have a process for one run. It does no I/O
// and reads no clock: every time is a reading of one monotonic clock. The driver
// calls Send at NextSendTime, appends the result, and calls Complete.
//
// The lease counts from the first send of the latest acknowledged event. The
// scheduler cannot have seen that event earlier, so the lease ends here before
// the run can expire there. The acknowledgement's own time proves nothing,
// because the duplicate of an event is acknowledged after the run has ended too.
type Lease struct {
	realm, runID, nonce string
	interval, timeout   time.Duration

	sendCount                       int
	sentAt, renewedAt, nextSendTime time.Duration
	isStarted, isLost               bool
}

// NewLease returns the lease of a run for the worker process with the given nonce.
func NewLease(runID string, scheduled *model.RunScheduled, nonce string) *Lease {
	return &Lease{
		realm: model.RunRealm(runID), runID: runID, nonce: nonce,
		interval: max(time.Duration(scheduled.HeartbeatInterval), time.Millisecond), timeout: time.Duration(scheduled.LeaseTimeout),
	}
}

// NextSendTime returns when to call Send.
func (l *Lease) NextSendTime() time.Duration { return l.nextSendTime }

// SendTimeout returns after how long the driver should abandon an append and call Complete.
func (l *Lease) SendTimeout() time.Duration { return l.timeout / 2 }

// Send returns RunStarted until that is acknowledged, and then a new heartbeat each time.
func (l *Lease) Send(now time.Duration) []api.StreamAppend {
	if l.isStarted || l.sendCount == 0 {
		l.sentAt = now
		l.sendCount++
	}
	stream, batch := model.KindRun.Stream(l.realm, l.runID), model.NewBatch(l.realm, l.nonce+"-"+strconv.Itoa(l.sendCount))
	if l.isStarted {
		batch.Add(stream, api.StreamExists, model.TypeRunHeartbeat, model.Empty{})
	} else {
		batch.Add(stream, 0, model.TypeRunStarted, model.WorkerProcess{Nonce: l.nonce})
	}
	return batch.Appends()
}

// Complete reports the outcome of the append that Send returned last.
func (l *Lease) Complete(now time.Duration, err error) {
	switch {
	case err == nil:
		l.isStarted, l.renewedAt = true, l.sentAt
		// The runs of one worker share a phase, so their heartbeats share a request and a commit.
		phase := time.Duration(crc32.ChecksumIEEE([]byte(l.nonce))) * time.Microsecond
		l.nextSendTime = (l.renewedAt + phase).Truncate(l.interval) + l.interval - phase
	case model.IsConflict(err), !l.isStarted && api.CodeOf(err) == api.CodePermissionDenied:
		l.isLost = true
	default:
		l.nextSendTime = now + min(maxResendDelay, l.interval)
	}
}

// IsStarted reports whether this process's RunStarted has committed. Only then may it end the run.
func (l *Lease) IsStarted() bool { return l.isStarted }

// IsLost reports whether the run has ended or belongs to another process or user.
func (l *Lease) IsLost() bool { return l.isLost }

// Deadline returns the time at which the job must be killed, or 0 if there may be none.
func (l *Lease) Deadline() time.Duration {
	if !l.isStarted || l.isLost {
		return 0
	}
	return l.renewedAt + l.timeout - l.timeout/killMarginDivisor
}

// MayLaunch reports whether enough of the lease is left to start the job and renew in time.
func (l *Lease) MayLaunch(now time.Duration) bool { return now+l.timeout/4 < l.Deadline() }
