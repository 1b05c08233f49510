package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
)

// fallbackProbeTimeout bounds the delay that a silent node adds to a retried read.
const fallbackProbeTimeout = time.Second

// fallbackNodes serve the reads that the node in use refuses as unavailable although it is
// ready. A leader can lack mirrored events or intact blocks that a majority has.
type fallbackNodes struct {
	nodes []*node
	// status is the best answer of the survey that listed nodes.
	status api.Status
}

// openSession probes one random node other than refusing, and returns a session on it or nil.
// The router does not monitor that node, so the session ends after maxSilence.
func (f *fallbackNodes) openSession(ctx context.Context, refusing *node) *session {
	for _, index := range rand.Perm(len(f.nodes)) {
		if f.nodes[index] == refusing {
			continue
		}
		if !f.isUsable(ctx, f.nodes[index]) {
			return nil
		}
		opened := newSession(ctx, f.nodes[index])
		time.AfterFunc(maxSilence, opened.cancel)
		return opened
	}
	return nil
}

func (f *fallbackNodes) isUsable(ctx context.Context, candidate *node) bool {
	ctx, cancel := context.WithTimeout(ctx, fallbackProbeTimeout)
	defer cancel()
	answer := candidate.probe(ctx)
	return answer.isReady() && !answer.isHTTP && answer.status.Realm == f.status.Realm && answer.status.Leader == f.status.Leader
}
