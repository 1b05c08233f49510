package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	// lateAnswerTimeout is the idle time after which a node with a recent call is probed. Twice
	// this and minProbeTimeout end before the realm can have replaced a silent leader.
	lateAnswerTimeout = 250 * time.Millisecond
	// idleProbeInterval replaces it for calls that may wait indefinitely, such as subscriptions.
	idleProbeInterval = time.Second
	// failoverProbeInterval separates probes while the node in use has been unusable for less than fallbackIdleTime.
	failoverProbeInterval = 80 * time.Millisecond
	// outageSurveyInterval separates the surveys after that.
	outageSurveyInterval = 400 * time.Millisecond
	// redirectProbeTimeout includes connecting to the target of a redirect.
	redirectProbeTimeout = 500 * time.Millisecond
	// Each redirect to a follower applies for twice as long as the previous one, within these bounds, so that a client does not oscillate.
	minFollowerStay = 5 * time.Second
	maxFollowerStay = 5 * time.Minute
)

// routeUpdate is a message of WatchRoute, or with err set, the failure of that call.
type routeUpdate struct {
	answer
	redirect string
}

// monitor decides when the router leaves the node of one session. It sends
// nothing while that node answers, and nothing while there are no calls.
//
//   - The node reports changes of its role, and redirects the client, through WatchRoute.
//   - A node that is paused or cut off reports nothing. It is probed once calls have waited
//     for lateAnswerTimeout without any received byte.
//   - A refusal causes a probe as well, which covers nodes without WatchRoute.
//
// From an unusable answer or a failed probe on, and as long as there are calls, one other node is asked for
// an alternative. All are surveyed only after fallbackIdleTime: the TLS handshakes of thousands of surveys
// would delay the other nodes, whose clients would then survey too.
type monitor struct {
	router  *router
	session *session
	// minStay is positive if the leader has sent the client to this node. nextStay is the same for the next session.
	minStay, nextStay time.Duration
	// witness is the other node that has last answered, or nil.
	witness *node
	// isActive is true from a call until the node has answered all calls, or a probe.
	isActive bool
	// unusableSince is zero while the node is usable.
	unusableSince time.Time
}

// monitorSession returns when current has ended or been replaced. The parameter minStay and
// the result are min_stay_ms of WatchRoute, for this session and the next.
func (r *router) monitorSession(current *session, minStay time.Duration) time.Duration {
	ctx, cancel := context.WithCancel(current.ctx)
	defer cancel()
	updates := make(chan routeUpdate)
	go watchRoute(ctx, current.node, &pb.WatchRouteRequest{AcceptsFollower: r.acceptsFollower, MinStayMs: uint32(minStay.Milliseconds())}, updates)
	m := monitor{router: r, session: current, minStay: minStay}
	// The channel check is nil while there are no calls.
	var check <-chan time.Time
	for r.session.Load() == current {
		activity, refusals := r.activity, r.refusals
		if m.isActive {
			activity, refusals = nil, nil
		}
		select {
		case <-ctx.Done():
			if minStay > 0 {
				m.askWitness()
			}
			r.reportActivity()
			return m.nextStay
		case <-activity:
			if check == nil {
				// The node had no reason to send anything before this call.
				current.node.lastReceipt.Store(int64(readClock()))
			}
			m.isActive = true
		case <-refusals:
			m.probeNode()
			m.isActive = true
		case update := <-updates:
			m.applyUpdate(update)
		case <-check:
			m.checkNode()
		}
		check = m.scheduleCheck()
	}
	return m.nextStay
}

func (m *monitor) awaitsAnswer() bool {
	return m.session.pendingCount.Load() > 0 || m.session.node.hasUnansweredCall.Load()
}

func (m *monitor) scheduleCheck() <-chan time.Time {
	switch isUsable := m.unusableSince.IsZero(); {
	case !m.isActive && !m.awaitsAnswer():
		return nil
	case isUsable && m.isActive:
		return time.After(lateAnswerTimeout)
	case isUsable:
		return time.After(idleProbeInterval - m.session.node.measureIdleTime())
	case time.Since(m.unusableSince) < fallbackIdleTime:
		return time.After(failoverProbeInterval)
	default:
		return time.After(outageSurveyInterval)
	}
}

func (m *monitor) checkNode() {
	hadCall, hadRefusal := takeSignal(m.router.activity), takeSignal(m.router.refusals)
	timeout := idleProbeInterval
	if m.isActive {
		timeout = lateAnswerTimeout
	}
	m.isActive = hadCall || m.isActive && m.awaitsAnswer()
	if m.unusableSince.IsZero() && (hadRefusal || m.awaitsAnswer() && m.session.node.measureIdleTime() >= timeout) {
		m.probeNode()
		m.isActive = hadCall
	}
	if m.unusableSince.IsZero() {
		return
	}
	if max(time.Since(m.unusableSince), m.session.node.measureIdleTime()) >= fallbackIdleTime {
		m.setUsable(m.router.selectNode(m.session))
		return
	}
	if m.session.node.measureIdleTime() < time.Since(m.unusableSince) {
		m.probeNode()
	}
	// The clients of a follower wait out an election.
	if !m.unusableSince.IsZero() && (m.minStay == 0 || time.Since(m.unusableSince) >= lateAnswerTimeout/2) {
		m.askWitness()
	}
}

// askWitness moves a redirected client to another usable node, and any other client to a new leader.
// If it cannot use the leader, it leaves an impaired follower for the witness.
func (m *monitor) askWitness() {
	nodes, current := m.router.nodes, m.session.node
	others := slices.DeleteFunc(nodes.listNodes(), func(other *node) bool { return other == current })
	if len(others) == 0 {
		return
	}
	answer := nodes.probeNode(m.router.ctx, cmp.Or(m.witness, others[rand.N(len(others))]), 2*m.selectProbeTimeout())
	m.witness = nil
	if !answer.isUsable() {
		return
	}
	m.witness = answer.node
	switch {
	case m.minStay > 0 && answer.status.Node == current.loadName():
		m.witness = nil // It is the same member at another address.
	case m.minStay > 0:
		m.nextStay = m.minStay
		m.leaveNode(answer.node)
	case answer.status.Leader != current.name.Load():
		m.followRedirect(answer.status, answer.status.Leader)
		if m.router.session.Load() == m.session && current.isImpaired.Load() {
			m.leaveNode(answer.node)
		}
	}
}

// selectProbeTimeout is longer and random for the many clients of a follower, so that a short delay does not move them all at once.
func (m *monitor) selectProbeTimeout() time.Duration {
	if m.minStay > 0 {
		return lateAnswerTimeout + rand.N(lateAnswerTimeout)
	}
	return minProbeTimeout
}

func (m *monitor) probeNode() {
	m.setUsable(m.router.nodes.probeNode(m.session.ctx, m.session.node, m.selectProbeTimeout()).isUsable())
}

// leaveNode lets the calls in progress finish, unless their node has missed a probe.
func (m *monitor) leaveNode(target *node) {
	timeout := drainTimeout
	if !m.unusableSince.IsZero() && m.session.node.measureIdleTime() > lateAnswerTimeout {
		timeout = 0
	}
	m.router.replaceSession(m.session, target, timeout)
}

func (m *monitor) setUsable(isUsable bool) {
	if isUsable {
		m.unusableSince = time.Time{}
	} else if m.unusableSince.IsZero() {
		m.unusableSince = time.Now()
	}
}

func (m *monitor) applyUpdate(update routeUpdate) {
	r := m.router
	if update.err == nil {
		update.err = r.nodes.learnFrom(update.answer)
	}
	m.setUsable(update.isUsable())
	if update.err != nil {
		// An idle client must leave a failed node too, or it would not learn of new members.
		m.isActive = true
		return
	}
	r.fallbacks.Store(&fallbackNodes{r.nodes.listNodes(), update.status})
	if update.redirect != "" {
		m.followRedirect(update.status, update.redirect)
	}
}

// followRedirect moves to the member of source with name, if that is usable and has the same leader.
func (m *monitor) followRedirect(source api.Status, name string) {
	r := m.router
	target := r.nodes.findMember(source, name)
	if target == nil {
		target = r.nodes.identifyEndpoints(m.session.ctx, name)
	}
	if target == nil {
		return
	}
	answer := r.nodes.probeNode(m.session.ctx, target, redirectProbeTimeout)
	if !answer.isUsable() || answer.status.Leader != source.Leader {
		return
	}
	m.leaveNode(target)
	if !answer.isLeader() {
		r.followerStay = min(max(2*r.followerStay, minFollowerStay), maxFollowerStay)
		m.nextStay = r.followerStay
	}
}

// watchRoute passes the updates from source on until ctx ends. It returns at once if that node has no WatchRoute.
func watchRoute(ctx context.Context, source *node, request *pb.WatchRouteRequest, updates chan<- routeUpdate) {
	deliver := func(update routeUpdate) {
		select {
		case updates <- update:
		case <-ctx.Done():
		}
	}
	for {
		stream, err := pb.NewRoutingClient(source.connection).WatchRoute(ctx, request)
		for err == nil {
			var message *pb.RouteUpdate
			message, err = stream.Recv()
			if err == nil {
				deliver(routeUpdate{source.recordStatus(message.Status), message.Redirect})
			}
		}
		if status.Code(err) == codes.Unimplemented {
			return
		}
		deliver(routeUpdate{answer: answer{node: source, err: err}})
		if notify.Sleep(ctx, idleProbeInterval) != nil {
			return
		}
	}
}

// takeSignal reports whether channel was signaled, and resets it.
func takeSignal(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
