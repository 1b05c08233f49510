package core

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// maxRequestCount bounds the administrative requests in progress on one node.
const maxRequestCount = 64

// request is an administrative request of this node. It is repeated at every tick until it ends.
type request struct {
	wire.Request
	future   *Future
	deadline time.Duration
}

func (c *Core) startRequest(message wire.Request) *Future {
	if len(c.requests) >= maxRequestCount {
		return newFuture().resolve(api.Errorf(api.CodeOverloaded, "%d administrative requests are in progress; retry later", len(c.requests)))
	}
	message.ID = c.config.Random.Uint64()
	started := &request{Request: message, future: newFuture(), deadline: c.now + requestTimeout}
	c.requests = append(c.requests, started)
	c.sendRequest(started)
	return started.future
}

// selectServer returns the name of the node that serves pending; empty if there is no leader.
func (c *Core) selectServer(pending *request) string {
	if pending.Operation == wire.OperationBootstrap {
		return c.selectCoordinator()
	}
	return c.findLeaderName()
}

func (c *Core) sendRequest(pending *request) {
	if isChangeDone(c.state.Membership, pending.Request) {
		return // finishMembershipChanges ends it.
	}
	if pending.Operation != wire.OperationBootstrap {
		pending.Term, pending.MembershipIndex = c.term(), c.state.Membership.Index
	}
	if server := c.selectServer(pending); server == c.config.Node {
		c.serveRequest(server, pending.Request)
	} else if receiver := c.peers.find(server); receiver != nil {
		c.sendControl(receiver, wire.Control{Request: new(pending.Request)})
	}
}

func (c *Core) retryRequests() {
	c.finishRequests(func(pending *request) (bool, *api.Error) {
		if c.now < pending.deadline {
			return false, nil
		}
		return true, api.Errorf(api.CodeOutcomeUnknown, "the %s request to node %q had no result within %v; check that the nodes are running, then repeat it",
			pending.Operation, c.selectServer(pending), requestTimeout)
	})
	// Serving a request on this node can finish any of them.
	for _, pending := range slices.Clone(c.requests) {
		if slices.Contains(c.requests, pending) {
			c.sendRequest(pending)
		}
	}
}

// finishRequests ends each request for which decide returns true, with the error that it returns.
func (c *Core) finishRequests(decide func(*request) (bool, *api.Error)) {
	c.requests = slices.DeleteFunc(c.requests, func(pending *request) bool {
		finished, err := decide(pending)
		if finished {
			pending.future.resolve(err)
		}
		return finished
	})
}

func (c *Core) serveRequest(requester string, message wire.Request) {
	if message.Operation == wire.OperationBootstrap {
		c.serveBootstrap(requester, message)
	} else if refusal := c.serveMembershipChange(message); refusal != nil {
		c.sendResponse(requester, message, refusal)
	}
}

func (c *Core) sendResponse(requester string, message wire.Request, err *api.Error) {
	response := wire.Response{ID: message.ID, Term: message.Term, Error: err}
	if receiver := c.peers.find(requester); receiver != nil {
		c.sendControl(receiver, wire.Control{Response: &response})
	} else {
		c.receiveResponse(response)
	}
}

func (c *Core) receiveResponse(response wire.Response) {
	c.finishRequests(func(pending *request) (bool, *api.Error) {
		return pending.ID == response.ID && pending.Term == response.Term, response.Error
	})
}
