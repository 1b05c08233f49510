package client

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// session is a period in which calls go to one node. Canceling it aborts those
// calls, which then retry, and makes the router select a node again.
type session struct {
	node   *node
	ctx    context.Context
	cancel context.CancelFunc
	// appendStream and controlStream return the current streams, which their first calls open. Heartbeats
	// use the second, so that they never wait behind a request for which the node has no memory yet.
	appendStream, controlStream atomic.Pointer[func() *appendStream]
	// pendingCount counts the calls that wait for the node. The calls of an append stream count as one.
	pendingCount atomic.Int64
}

func newSession(ctx context.Context, node *node) *session {
	s := &session{node: node}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.resetAppendStream(&s.appendStream)
	s.resetAppendStream(&s.controlStream)
	return s
}

func (s *session) getAppendStream(isControl bool) *appendStream {
	if isControl {
		return (*s.controlStream.Load())()
	}
	return (*s.appendStream.Load())()
}

// resetAppendStream makes the next append through field open a new stream.
func (s *session) resetAppendStream(field *atomic.Pointer[func() *appendStream]) {
	field.Store(new(sync.OnceValue(func() *appendStream {
		return startAppendStream(s, func() { s.resetAppendStream(field) })
	})))
}

// isLive reports whether s, which may be nil, accepts calls.
func (s *session) isLive() bool { return s != nil && s.ctx.Err() == nil }

// bindContext returns a context that ends with ctx or with the session. Until it is canceled, the router monitors the node.
func (s *session) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.ctx, cancel)
	s.pendingCount.Add(1)
	return ctx, sync.OnceFunc(func() {
		s.pendingCount.Add(-1)
		stop()
		cancel()
	})
}

func (s *session) invoke(ctx context.Context, kind callKind, method string, request protoconv.Encoded, reply any) error {
	ctx, cancel := s.bindContext(ctx)
	defer cancel()
	if err := s.node.connection.Invoke(ctx, method, request, reply); err != nil {
		return s.classifyError(err, kind)
	}
	return nil
}

// classifyError converts the gRPC error of a call that may have reached the
// node. It cancels the session if the connection has failed.
func (s *session) classifyError(err error, kind callKind) *api.Error {
	if answer := protoconv.FromStatusError(err); answer != nil {
		return answer
	}
	if status.Code(err) == codes.Unavailable {
		s.cancel()
	}
	if kind == readCall {
		return s.describeFailure(api.CodeUnavailable, err)
	}
	return s.describeFailure(api.CodeOutcomeUnknown, err)
}

func (s *session) describeFailure(code api.Code, err error) *api.Error {
	return api.Errorf(code, "no answer from %s: %s", s.node.address, status.Convert(err).Message())
}
