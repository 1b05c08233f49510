package client

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// maxPooledRequestBytes bounds the request of an appendCall that is kept for reuse.
const maxPooledRequestBytes = 256 << 10

const (
	noDeadline       = time.Duration(math.MaxInt64)
	maxAnswerReserve = time.Second
)

// appendCall is an encoded append. Each attempt gets one outcome, and one before
// it if its context ends, after which the call is not used again.
type appendCall struct {
	request  protoconv.Encoded
	outcomes chan appendOutcome
	ctx      context.Context
	// older links the queue of an appendStream, and queuedBytes and queuedCount sum the requests up to this one.
	older                    *appendCall
	queuedBytes, queuedCount atomic.Int64
	// queuedAt is from readClock, as are the other times.
	queuedAt time.Duration
	// deadline is that of the caller. After sendBy, an overloaded node is unlikely to answer in time.
	deadline, sendBy time.Duration
	// realm owns the streams. nestedCount counts toward wire.MaxNestedMessages.
	realm       string
	nestedCount int
}

func (c *appendCall) countChargedBytes() int64 { return int64(max(len(c.request), minChargedBytes)) }

// setDeadline leaves half of the timeout of ctx, up to maxAnswerReserve, for the node's answer.
func (c *appendCall) setDeadline(ctx context.Context) {
	c.deadline, c.sendBy = noDeadline, noDeadline
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		c.deadline = deadline.Sub(clockOrigin)
		c.sendBy = c.deadline - min(time.Until(deadline)/2, maxAnswerReserve)
	}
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
	var scratch [2]api.StreamAppend
	results, err := c.appendWithRetries(ctx, c.histories.completeAppends(appends, scratch[:0]))
	if slices.ContainsFunc(appends, func(part api.StreamAppend) bool { return part.ExpectedVersion >= api.MinUnreachableVersion }) {
		return results, err // A probe does not replace the versions that the caller holds, so it must not give them its history.
	}
	if err != nil {
		c.histories.recordError(err)
		return nil, c.explainConflict(ctx, err, appends)
	}
	for index := range results {
		c.histories.recordStream(results[index].Stream, results[index].History)
	}
	if realm, _ := api.SplitStream(results[0].Stream); realm != c.router.fallbacks.Load().status.Realm {
		c.unmirrored.addResults(results)
	}
	return results, nil
}

func (c *Client) appendWithRetries(ctx context.Context, appends []api.StreamAppend) ([]api.AppendResult, error) {
	// An oversized message would end the stream that other appends share.
	err := api.ValidateAppend(appends)
	if err != nil {
		return nil, err
	}
	call := appendCallPool.Get().(*appendCall)
	call.request, err = protoconv.EncodeAppend(call.request, appends)
	if err != nil {
		return nil, api.AsError(err, api.CodeInvalidArgument)
	}
	// The sender compares these names, which needs no memory access if they have one address.
	call.realm = c.histories.findRealm(appends[0].Stream).name
	call.nestedCount = 1 + len(appends)
	for index := range appends {
		call.nestedCount += len(appends[index].Events)
	}
	isControl := event.IsControlAppend(appends)
	call.setDeadline(ctx)
	retry := retrier{client: c, kind: idempotentWrite}
	defer retry.releaseOverloadSlot()
	for {
		var results []api.AppendResult
		session, err := c.router.acquireSession(ctx)
		if err == nil {
			results, err = session.getAppendStream(isControl).attempt(ctx, call)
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
		mayRetry := isControl || retry.acquireOverloadSlot(ctx, err)
		if !mayRetry || !retry.awaitRetry(ctx, session, err) {
			return nil, retry.finish(ctx, err)
		}
	}
}

// explainConflict replaces the conflict with which a node of format version 2 answers SkipDuplicates.
func (c *Client) explainConflict(ctx context.Context, refusal error, appends []api.StreamAppend) error {
	if api.CodeOf(refusal) != api.CodeEventIDConflict || !api.HasSkippingPart(appends) {
		return refusal
	}
	if status, err := c.Status(ctx); err == nil && status.FormatVersion < int(format.V3) {
		return api.Errorf(api.CodeFailedPrecondition, `on_duplicate "skip" needs format version %d; upgrade every node of realm %q`, format.V3, status.Realm)
	}
	return refusal
}

func nameResults(results []api.AppendResult, appends []api.StreamAppend) ([]api.AppendResult, error) {
	if len(results) != len(appends) {
		return nil, api.Errorf(api.CodeOutcomeUnknown, "the node returned %d results for %d streams", len(results), len(appends))
	}
	for index := range results {
		result := &results[index]
		result.Stream = appends[index].Stream
		// A node of format version 2 ignores SkipDuplicates. If it succeeds, the events are all new or all stored.
		for offset := len(result.Events); appends[index].SkipDuplicates && offset < len(appends[index].Events); offset++ {
			result.Events = append(result.Events, api.EventResult{Version: result.FirstVersion + api.Version(offset), Duplicate: result.Duplicate})
		}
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
