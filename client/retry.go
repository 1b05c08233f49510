package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// Bounds of the jittered exponential backoff between attempts.
const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
)

// maxOverloadRetries bounds the appends of a client that retry after a refusal
// for overload. The others are queued, at no cost to the client or the node.
const maxOverloadRetries = 1024

// diskFullRetryTimeout allows a leader with a full disk to transfer its leadership.
const diskFullRetryTimeout = time.Second

// callKind says what a call may do after an attempt with an unknown outcome.
type callKind int

const (
	// readCall has no effect, so its outcome is never unknown.
	readCall callKind = iota
	// idempotentWrite is repeated.
	idempotentWrite
	// singleWrite is not repeated.
	singleWrite
	// mirrorWrite is a singleWrite that, like a read, needs a node with a whole mirror.
	mirrorWrite
)

// retrier decides about the attempts of one call.
type retrier struct {
	client   *Client
	kind     callKind
	failedAt time.Time
	delay    time.Duration
	// mayCommit is set once an attempt has had an unknown outcome.
	mayCommit bool
	// holdsOverloadSlot is set while the call counts toward maxOverloadRetries.
	holdsOverloadSlot bool
	// refusingNode is set if the last attempt needed a mirror, and its node answered it as unavailable.
	refusingNode *node
	// usesFallback is set if the session of the last attempt was not the router's.
	usesFallback bool
}

// acquireSession returns the session for the next attempt.
func (r *retrier) acquireSession(ctx context.Context) (*session, error) {
	var fallback *session
	if r.refusingNode != nil {
		fallback, _ = r.client.router.fallbacks.Load().openSession(ctx, r.refusingNode)
	}
	r.usesFallback = fallback != nil
	if r.usesFallback {
		return fallback, nil
	}
	return r.client.router.acquireSession(ctx)
}

// acquireOverloadSlot reports whether the call may go on after err. After its first
// refusal for overload, it waits for a slot for the rest of the retry timeout.
func (r *retrier) acquireOverloadSlot(ctx context.Context, err error) bool {
	if r.holdsOverloadSlot || api.CodeOf(err) != api.CodeOverloaded || r.client.retryTimeout <= 0 {
		return true
	}
	r.failedAt = cmp.Or(r.failedAt, time.Now())
	ctx, cancel := context.WithDeadline(ctx, r.failedAt.Add(r.client.retryTimeout))
	defer cancel()
	r.holdsOverloadSlot = r.client.overloadSlots.Acquire(ctx, 1) == nil
	return r.holdsOverloadSlot
}

func (r *retrier) releaseOverloadSlot() {
	if r.holdsOverloadSlot {
		r.client.overloadSlots.Release(1)
	}
}

// awaitRetry records that an attempt on failed, which may be nil, returned err.
// It reports whether to try again, after a backoff that a change of node ends early.
func (r *retrier) awaitRetry(ctx context.Context, failed *session, err error) bool {
	r.mayCommit = r.mayCommit || api.CodeOf(err) == api.CodeOutcomeUnknown
	r.refusingNode = nil
	if (r.kind == readCall || r.kind == mirrorWrite) && api.CodeOf(err) == api.CodeUnavailable && failed.isLive() {
		r.refusingNode = failed.node
	}
	if code := api.CodeOf(err); failed.isLive() && (code == api.CodeUnavailable || code == api.CodeDiskFull) && ctx.Err() == nil {
		notify.Signal(r.client.router.refusals)
	}
	if r.failedAt.IsZero() {
		r.failedAt = time.Now()
	}
	// The end of a fallback session also interrupts a healthy waiting read, so the router's node has the last attempt.
	if time.Since(r.failedAt) >= r.selectTimeout(err) && (!r.usesFallback || failed.isLive()) {
		return false
	}
	if ctx.Err() != nil {
		return false
	}
	r.delay = min(max(2*r.delay, minRetryDelay), maxRetryDelay)
	if r.usesFallback {
		// The router's session is already on another node, which must not end the backoff.
		failed = r.client.router.session.Load()
	}
	r.client.router.awaitReplacement(ctx, failed, r.delay/2+rand.N(r.delay/2))
	return ctx.Err() == nil
}

// selectTimeout returns for how long after the first failure err is retried.
func (r *retrier) selectTimeout(err error) time.Duration {
	switch code := api.CodeOf(err); {
	case api.IsTransient(err), code == api.CodeOutcomeUnknown && r.kind != singleWrite && r.kind != mirrorWrite:
		return r.client.retryTimeout
	case code == api.CodeDiskFull:
		return min(r.client.retryTimeout, diskFullRetryTimeout)
	default:
		return 0
	}
}

// finish returns the error of a call whose last attempt returned err. It is
// never a refusal while an earlier attempt may commit.
func (r *retrier) finish(ctx context.Context, err error) error {
	if r.mayCommit && api.CodeOf(err) != api.CodeOutcomeUnknown {
		err = api.Errorf(api.CodeOutcomeUnknown, "an earlier attempt may have taken effect; the last one returned %v", err)
	}
	if ctx.Err() != nil && !errors.Is(err, ctx.Err()) {
		return &interruptedError{err, ctx.Err()}
	}
	return err
}

// interruptedError has the error of the last attempt and that of the context. It is formatted
// only on demand, because under overload most calls end with one.
type interruptedError [2]error

func (e *interruptedError) Error() string   { return fmt.Sprintf("%v (%v)", e[0], e[1]) }
func (e *interruptedError) Unwrap() []error { return e[:] }

// invoke makes a unary call with retries.
func (c *Client) invoke(ctx context.Context, kind callKind, method string, request, reply proto.Message) error {
	encoded, err := encodeRequest(method, request)
	if err != nil {
		return err
	}
	retry := retrier{client: c, kind: kind}
	for {
		session, err := retry.acquireSession(ctx)
		if err == nil {
			startedAt := time.Now()
			err = session.invoke(ctx, kind, method, encoded, reply)
			if err == nil {
				return nil
			}
			if kind == readCall && time.Since(startedAt) > maxIdleTime+2*idleProbeInterval {
				// Only a healthy node holds a call this long: a waiting read. This failure is a new one.
				retry.failedAt = time.Time{}
			}
		}
		if !retry.awaitRetry(ctx, session, err) {
			return retry.finish(ctx, err)
		}
	}
}

// encodeRequest refuses what gRPC would report like a transport failure.
func encodeRequest(method string, request proto.Message) (protoconv.Encoded, error) {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return nil, api.AsError(err, api.CodeInvalidArgument)
	}
	maxBytes := protoconv.MaxSmallRequestBytes
	if protoconv.IsLargeUnaryMethod(method) {
		maxBytes = protoconv.MaxRequestBytes
	}
	if len(encoded) > maxBytes {
		return nil, api.Errorf(api.CodeTooLarge, "the request has %d bytes; the limit is %d", len(encoded), maxBytes)
	}
	return encoded, nil
}

// invokeConverted is invoke for api types. The parameters message and reply are
// empty messages for request and Response.
func invokeConverted[Response any](ctx context.Context, c *Client, kind callKind, method string, request any, message, reply proto.Message) (Response, error) {
	err := c.invoke(ctx, kind, method, protoconv.ToMessage(request, message), reply)
	return protoconv.FromMessage[Response](reply), err
}
