package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/wire"
)

// maxPooledRequestBytes bounds the request of an appendCall that is kept for reuse.
const maxPooledRequestBytes = 256 << 10

// appendCall is an encoded append. Each attempt gets one outcome, and one before
// it if its context ends, after which the call is not used again.
type appendCall struct {
	request  wire.Encoded
	outcomes chan appendOutcome
	// ctx is nil once the caller has been released.
	ctx context.Context
	// older links the queue of an appendStream, and queuedBytes and queuedCount sum the requests up to this one.
	older                    *appendCall
	queuedBytes, queuedCount atomic.Int64
	// queuedAt is a duration since the creation of the node. The sender of a failed attempt can still read it.
	queuedAt atomic.Int64
}

type appendOutcome struct {
	results []api.AppendResult
	err     error
}

var appendCallPool = sync.Pool{New: func() any { return &appendCall{outcomes: make(chan appendOutcome, 2)} }}

// Append implements api.Store. It retries transient errors and unknown outcomes
// with the same event IDs, so a result can have Duplicate set although the
// caller appended only once. Any error other than api.CodeOutcomeUnknown means
// that no attempt wrote anything or ever will. It does not keep appends.
func (c *Client) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	// An oversized message would end the stream that other appends share.
	err := api.ValidateAppend(appends)
	if err != nil {
		return nil, err
	}
	call := appendCallPool.Get().(*appendCall)
	if call.request, err = wire.EncodeAppend(call.request, appends); err != nil {
		return nil, api.AsError(err, api.CodeInvalidArgument)
	}
	retry := retrier{client: c, kind: idempotentWrite}
	defer retry.releaseOverloadSlot()
	for {
		var results []api.AppendResult
		session, err := c.router.acquireSession(ctx)
		if err == nil {
			results, err = session.getAppendStream().attempt(ctx, call)
		}
		if err == nil {
			// After a failed attempt, the sender of that stream could still read call.request.
			if retry.failedAt.IsZero() && len(call.request) <= maxPooledRequestBytes {
				appendCallPool.Put(call)
			}
			return nameResults(results, appends)
		}
		if excludesEarlierAttempts(api.AsError(err, api.CodeInternal), appends) {
			return nil, err
		}
		if !retry.acquireOverloadSlot(ctx, err) || !retry.awaitRetry(ctx, session, err) {
			return nil, retry.finish(ctx, err)
		}
	}
}

func nameResults(results []api.AppendResult, appends []api.StreamAppend) ([]api.AppendResult, error) {
	if len(results) != len(appends) {
		return nil, api.Errorf(api.CodeOutcomeUnknown, "the node returned %d results for %d streams", len(results), len(appends))
	}
	for index := range results {
		results[index].Stream = appends[index].Stream
	}
	return results, nil
}

// excludesEarlierAttempts reports whether refusal proves that no attempt of
// appends has committed or can commit. A conflict is linearizable and event IDs
// are checked first, so no attempt committed before it. A delayed attempt can
// commit after it, unless the conflict is permanent: stored IDs and seals stay,
// and versions only rise.
func excludesEarlierAttempts(refusal *api.Error, appends []api.StreamAppend) bool {
	switch refusal.Code {
	case api.CodeEventIDConflict, api.CodeStreamSealed:
		return true
	case api.CodeWrongExpectedVersion:
		return refusal.CurrentVersion != nil && slices.ContainsFunc(appends, func(part api.StreamAppend) bool {
			return part.Stream == refusal.Stream && api.NoStream <= part.ExpectedVersion && part.ExpectedVersion < *refusal.CurrentVersion
		})
	default:
		return false
	}
}
