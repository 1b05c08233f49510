package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
)

// fallbackProbeTimeout bounds the delay that each silent node adds to a retried read.
const fallbackProbeTimeout = time.Second

// fallbackNodes serve the reads that the node in use refuses as unavailable.
// A leader can lack mirrored events or intact blocks that a majority has.
type fallbackNodes struct {
	nodes []*node
	// status is the best answer of the survey that listed nodes.
	status api.Status
}

// openSession returns a session on a random node that answers, other than refusing, or nil if that
// node is not usable. The router does not monitor the node, so the session ends after maxIdleTime.
// The result hasTimedOut is true if a probe has exceeded fallbackProbeTimeout and no node has answered.
func (f *fallbackNodes) openSession(ctx context.Context, refusing *node) (opened *session, hasTimedOut bool) {
	for _, index := range rand.Perm(len(f.nodes)) {
		if f.nodes[index] == refusing {
			continue
		}
		probeCtx, cancel := context.WithTimeout(ctx, fallbackProbeTimeout)
		answer := f.nodes[index].probe(probeCtx)
		hasTimedOut = hasTimedOut || probeCtx.Err() != nil
		cancel()
		if answer.err != nil {
			continue // A refusal can take seconds, so the retry timeout allows few attempts.
		}
		if !f.isUsable(answer) {
			return nil, false
		}
		opened = newSession(ctx, answer.node)
		time.AfterFunc(maxIdleTime, opened.cancel)
		return opened, false
	}
	return nil, hasTimedOut
}

func (f *fallbackNodes) isUsable(answer answer) bool {
	return answer.isReady() && !answer.isHTTP && answer.status.Realm == f.status.Realm && answer.status.Leader == f.status.Leader
}
