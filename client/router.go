package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
)

const (
	// activeProbeInterval and idleProbeInterval separate the probes of the node
	// in use, with and without calls since the last probe.
	activeProbeInterval = 100 * time.Millisecond
	idleProbeInterval   = time.Second
	// minSurveyInterval bounds the rate of surveys while no node is usable.
	minSurveyInterval = 20 * time.Millisecond
	// drainTimeout is how long calls may finish on a responsive node that was replaced.
	drainTimeout = time.Second
	// electionSilence is the silence of a leader after which its realm soon elects another.
	electionSilence = 600 * time.Millisecond
	// fallbackSilence is the silence after which any node that answers is preferred.
	fallbackSilence = 3 * time.Second
	// maxSilence is the silence after which calls fail although no other node answers.
	maxSilence = 8 * time.Second
)

var errClosed = api.Errorf(api.CodeFailedPrecondition, "the client is closed")

// router selects the node that calls go to.
//
// Calls have no timers of their own. One goroutine probes the node in use, and
// surveys all nodes when that node fails, does not answer in time or is not the
// leader. A late probe alone never aborts calls, because that would add retries
// to an overload: the router leaves a silent node at once only if another node
// has become the leader. Any node serves every call, so a wrong choice costs
// latency but never correctness.
type router struct {
	nodes   *nodeSet
	ctx     context.Context
	cancel  context.CancelFunc
	stopped chan struct{}
	// activity is signaled by every call.
	activity chan struct{}
	session  atomic.Pointer[session]
	// fallbacks is set before the first session.
	fallbacks atomic.Pointer[fallbackNodes]
	// surveyed is notified after every survey.
	surveyed notify.Broadcaster

	mutex sync.Mutex
	// surveyError says why the last survey found no node.
	surveyError error
}

func startRouter(nodes *nodeSet) *router {
	r := &router{nodes: nodes, stopped: make(chan struct{}), activity: make(chan struct{}, 1)}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	go r.run()
	return r
}

func (r *router) stop() {
	r.cancel()
	<-r.stopped
}

func (r *router) reportActivity() {
	select {
	case r.activity <- struct{}{}:
	default:
	}
}

// acquireSession returns the live session. If there is none, it waits for one survey.
func (r *router) acquireSession(ctx context.Context) (*session, error) {
	for ctx.Err() == nil {
		if current := r.session.Load(); current.isLive() {
			r.reportActivity()
			return current, nil
		}
		if err := r.awaitSurvey(ctx); err != nil {
			return nil, err
		}
	}
	return nil, api.Errorf(api.CodeUnavailable, "the request was not sent")
}

func (r *router) awaitSurvey(ctx context.Context) error {
	surveyed := r.surveyed.Changed()
	if r.session.Load().isLive() {
		return nil
	}
	r.reportActivity()
	select {
	case <-ctx.Done():
		return nil
	case <-r.ctx.Done():
	case <-surveyed:
	}
	if r.ctx.Err() != nil {
		return errClosed
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.surveyError
}

// awaitReplacement waits up to timeout for a live session on another node than that of failed, which may be nil.
func (r *router) awaitReplacement(ctx context.Context, failed *session, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r.reportActivity()
	_ = r.surveyed.WaitUntil(ctx, func() bool {
		current := r.session.Load()
		return current.isLive() && (failed == nil || current.node != failed.node)
	})
}

func (r *router) run() {
	defer close(r.stopped)
	defer r.nodes.close()
	usesLeader := false
	for r.ctx.Err() == nil {
		current := r.session.Load()
		if current.isLive() {
			r.awaitProbeTime(current)
		}
		if !current.isLive() {
			select {
			case <-r.activity:
			case <-r.ctx.Done():
				return
			}
		} else if usesLeader && r.nodes.confirmLeader(current.ctx, current.node) {
			continue
		}
		usesLeader = r.selectNode(current)
		r.surveyed.Broadcast()
		_ = notify.Sleep(r.ctx, minSurveyInterval)
	}
}

func (r *router) awaitProbeTime(current *session) {
	select {
	case <-r.activity:
		if notify.Sleep(current.ctx, activeProbeInterval) != nil {
			r.reportActivity()
		}
	case <-time.After(idleProbeInterval):
	case <-current.ctx.Done():
	}
}

// selectProbeTimeout is short during the part of a silence of current in which an election is expected.
func selectProbeTimeout(current *session) time.Duration {
	if current.isLive() {
		if silence := current.node.measureSilence(); electionSilence < silence && silence < fallbackSilence {
			return failoverProbeTimeout
		}
	}
	return minProbeTimeout
}

// selectNode surveys the nodes and replaces current, which may be nil, if
// another node is better. It reports whether the node now in use is the leader.
func (r *router) selectNode(current *session) bool {
	startedAt := time.Now()
	best, err := r.nodes.survey(r.ctx, selectProbeTimeout(current))
	r.mutex.Lock()
	r.surveyError = err
	r.mutex.Unlock()
	if err == nil {
		r.fallbacks.Store(&fallbackNodes{r.nodes.listNodes(), best.status})
	}
	if !current.isLive() {
		if err == nil {
			r.session.Store(newSession(r.ctx, best.node))
		}
		return best.isLeader()
	}
	silence := current.node.measureSilence()
	isSilent := silence >= time.Since(startedAt)
	switch {
	case err != nil && silence > maxSilence:
		current.cancel()
	case err == nil && best.node != current.node && (best.isLeader() || silence > fallbackSilence || best.isReady() && !current.node.isReady.Load()):
		r.session.Store(newSession(r.ctx, best.node))
		if isSilent && silence > minProbeTimeout+activeProbeInterval {
			current.cancel()
		} else {
			time.AfterFunc(drainTimeout, current.cancel)
		}
	case isSilent:
		// Calls that are blocked on the node report no activity.
		r.reportActivity()
	}
	return best.isLeader()
}
