package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	// minSurveyInterval bounds the rate of surveys while no node is usable.
	minSurveyInterval = 20 * time.Millisecond
	// drainTimeout is how long calls may finish on a responsive node that was replaced.
	drainTimeout = time.Second
	// electionIdleTime is the idle time of a leader after which its realm soon elects another.
	electionIdleTime = 600 * time.Millisecond
	// fallbackIdleTime is the idle time after which any node that answers is preferred.
	fallbackIdleTime = 3 * time.Second
	// maxIdleTime is the idle time after which calls fail although no other node answers.
	maxIdleTime = 8 * time.Second
)

var errClosed = api.Errorf(api.CodeFailedPrecondition, "the client is closed")

// router selects the node that calls go to.
//
// Calls have no timers of their own. One goroutine monitors the node in use, as
// described at monitor, and surveys all nodes when that node fails, is silent or
// cannot serve. A late probe alone never aborts calls, because that would add retries
// to an overload: the router leaves a silent node early only if another node
// is the leader. Any node serves every call, so a wrong choice costs
// latency but never correctness.
type router struct {
	nodes   *nodeSet
	ctx     context.Context
	cancel  context.CancelFunc
	stopped chan struct{}
	// activity is signaled by every call.
	activity chan struct{}
	// refusals is signaled when the node in use refuses a call that another node might serve.
	refusals chan struct{}
	session  atomic.Pointer[session]
	// acceptsFollower is false without retries, because a change of node can abort calls.
	acceptsFollower bool
	// followerStay is for how long the last redirect to a follower applied. Only the router's goroutine uses it.
	followerStay time.Duration
	// fallbacks is set before the first session.
	fallbacks atomic.Pointer[fallbackNodes]
	// surveyed is notified after every survey.
	surveyed notify.Broadcaster

	mutex sync.Mutex
	// surveyError says why the last survey found no node.
	surveyError error
}

func startRouter(nodes *nodeSet, acceptsFollower bool) *router {
	r := &router{nodes: nodes, stopped: make(chan struct{}), activity: make(chan struct{}, 1), refusals: make(chan struct{}, 1), acceptsFollower: acceptsFollower}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	go r.run()
	return r
}

func (r *router) stop() {
	r.cancel()
	<-r.stopped
}

func (r *router) reportActivity() { notify.Signal(r.activity) }

// acquireSession returns the live session. If there is none, it waits for one survey.
func (r *router) acquireSession(ctx context.Context) (*session, error) {
	for ctx.Err() == nil {
		if current := r.session.Load(); current.isLive() {
			if !current.node.hasUnansweredCall.Load() {
				current.node.hasUnansweredCall.Store(true)
			}
			r.reportActivity()
			return current, nil
		}
		if err := r.awaitSurvey(ctx); err != nil {
			return nil, err
		}
	}
	return nil, new(*errNotSent)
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
	for minStay := time.Duration(0); r.ctx.Err() == nil; {
		if current := r.session.Load(); current.isLive() {
			minStay = r.monitorSession(current, minStay)
		} else if notify.WaitForSignal(r.ctx, r.activity) {
			r.selectNode(current)
			_ = notify.Sleep(r.ctx, minSurveyInterval)
		}
	}
}

// replaceSession sends further calls to target. Those on current are aborted after timeout.
func (r *router) replaceSession(current *session, target *node, timeout time.Duration) {
	r.session.Store(newSession(r.ctx, target))
	time.AfterFunc(timeout, current.cancel)
	r.surveyed.Broadcast()
}

// selectProbeTimeout is short during the part of the idle time of current in which an election is expected.
func selectProbeTimeout(current *session) time.Duration {
	if current.isLive() {
		if idleTime := current.node.measureIdleTime(); electionIdleTime < idleTime && idleTime < fallbackIdleTime {
			return failoverProbeTimeout
		}
	}
	return minProbeTimeout
}

// selectNode surveys the nodes and replaces current, which may be nil, if
// another node is better. It reports whether no further survey is needed.
func (r *router) selectNode(current *session) bool {
	defer r.surveyed.Broadcast()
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
		return err == nil && best.isUsable()
	}
	idleTime := current.node.measureIdleTime()
	isSilent := idleTime >= time.Since(startedAt)
	switch {
	case err != nil && idleTime > maxIdleTime:
		current.cancel()
	case err != nil || best.node == current.node:
	case best.status.Node == current.node.loadName() && idleTime <= fallbackIdleTime:
		// Another address of the same member has answered sooner, because no transfer delays its probes.
	case best.isLeader() || idleTime > fallbackIdleTime || best.isReady() && !current.node.isReady.Load() || best.isUsable() && current.node.isImpaired.Load():
		timeout := drainTimeout
		if isSilent && idleTime > lateAnswerTimeout {
			timeout = 0
		}
		r.replaceSession(current, best.node, timeout)
	}
	return err == nil && best.isUsable() && !isSilent && current.node.isReady.Load()
}
